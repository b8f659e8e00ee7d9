#include "sim/standin/processes/participants/node_faults.h"

#include <algorithm>
#include <set>

#include "sim/standin/processes/network/prefix_cover.h"

namespace blocknat::sim {
namespace {

using launcher::NodeSpec;
using launcher::NodeState;

constexpr LinkFault kPartition{.partitioned = true};

launcher::DiskState to_disk_state(RestartDisk disk) {
  constexpr std::array kStates{launcher::DiskState::Keep, launcher::DiskState::Empty,
                               launcher::DiskState::Old};
  return kStates[static_cast<int>(disk)];
}

std::set<Ipv4Address> list_addresses(const Layout& layout, PeerKind peer) {
  std::set<Ipv4Address> addresses;
  if (peer == PeerKind::Router) {
    for (const WorkerSpec& worker : layout.internet_workers) {
      addresses.insert(worker.endpoint.address);
    }
    return addresses;
  }
  const std::array nodes_by_peer{&layout.controllers, &layout.borders, &layout.agents};
  for (const NodeSpec& node : *nodes_by_peer[static_cast<int>(peer)]) {
    addresses.insert(node.address);
  }
  return addresses;
}

/// Returns rules that separate `members` from all other nodes of the kinds `peers`.
std::vector<LinkFaultRule> make_zone_rules(const Layout& layout, const NodeFaults::Nodes& members,
                                           const std::vector<PeerKind>& peers) {
  std::set<Ipv4Address> blocked;
  std::set<Ipv4Address> reachable{layout.coordinator.address, layout.fabric_address};
  for (const PeerKind peer :
       {PeerKind::Controller, PeerKind::Border, PeerKind::Host, PeerKind::Router}) {
    (std::ranges::count(peers, peer) != 0 ? blocked : reachable)
        .merge(list_addresses(layout, peer));
  }
  for (const auto* workers : {&layout.vm_workers, &layout.uplinks, &layout.egress_ports}) {
    for (const WorkerSpec& worker : *workers) {
      // With rack switches, the workers of other zones would split their machines' prefixes.
      if (worker.is_local) {
        reachable.insert(worker.endpoint.address);
      }
    }
  }
  for (const NodeSpec* node : members) {
    blocked.erase(node->address);
    reachable.insert(node->address);
  }
  std::vector<LinkFaultRule> rules;
  for (const auto& [address, length] : compute_prefix_cover(blocked, reachable)) {
    rules.push_back({address, length, kPartition});
  }
  return rules;
}

}  // namespace

Status NodeFaults::save_old_disks() {
  const Layout& layout = context_.layout;
  std::set<const NodeSpec*> nodes;
  for (const PlannedFault& fault : context_.plan.faults) {
    for (std::uint32_t leader = 0;
         fault.definition.disk == RestartDisk::Old && leader < layout.controllers.size();
         ++leader) {
      std::ranges::copy(layout.list_fault_nodes(context_.plan, fault, leader),
                        std::inserter(nodes, nodes.end()));
    }
  }
  for (const NodeSpec* node : nodes) {
    if (node->is_local) {
      BLOCKNAT_RETURN_IF_ERROR(cluster_.save_disk(node->name));
    }
  }
  return {};
}

Status NodeFaults::start_fault(std::size_t fault_index, const Nodes& nodes) {
  nodes_by_active_fault_[fault_index] = nodes;
  const Fault& fault = get_fault(fault_index);
  if (fault.target == FaultTarget::Zone && fault.action == FaultAction::Partition) {
    zone_rules_by_fault_[fault_index] = make_zone_rules(context_.layout, nodes, fault.peers);
  }
  // A zone fails at once, but the exit of each large process takes time.
  if (fault.target == FaultTarget::Zone && fault.action == FaultAction::Kill) {
    for (const NodeSpec* node : nodes) {
      if (node->is_local && cluster_.get_node_state(node->name) == NodeState::Running) {
        BLOCKNAT_RETURN_IF_ERROR(cluster_.pause_node(node->name));
      }
    }
  }
  return update_nodes(nodes, RestartDisk::Keep);
}

Status NodeFaults::end_fault(std::size_t fault_index) {
  const Nodes nodes = std::move(nodes_by_active_fault_[fault_index]);
  nodes_by_active_fault_.erase(fault_index);
  zone_rules_by_fault_.erase(fault_index);
  return update_nodes(nodes, get_fault(fault_index).disk);
}

Status NodeFaults::update_nodes(const Nodes& nodes, RestartDisk disk) {
  for (const NodeSpec* node : nodes) {
    if (node->is_local) {
      BLOCKNAT_RETURN_IF_ERROR(update_link_rules(*node));
    }
  }
  for (const NodeSpec& controller : context_.layout.controllers) {
    if (controller.is_local) {
      BLOCKNAT_RETURN_IF_ERROR(update_link_rules(controller));
    }
  }
  BLOCKNAT_RETURN_IF_ERROR(fabric_faults_.apply_rules());
  for (const NodeSpec* node : nodes) {
    if (node->is_local) {
      BLOCKNAT_RETURN_IF_ERROR(update_process(*node, disk));
    }
  }
  return {};
}

std::set<PeerKind> NodeFaults::list_partitioned_peers(const NodeSpec& node) const {
  std::set<PeerKind> peers;
  for (const Fault* fault : list_active_faults(node)) {
    if (fault->target != FaultTarget::Zone) {
      peers.insert(fault->peers.begin(), fault->peers.end());
    }
    // A power-off can take seconds to detach the kernel programs, which would keep opening flows.
    if (fault->action == FaultAction::Kill && node.kind == launcher::NodeKind::Agent &&
        context_.settings.uses_namespaces()) {
      peers.insert(PeerKind::Border);
    }
  }
  return peers;
}

std::vector<const Fault*> NodeFaults::list_active_faults(const NodeSpec& node) const {
  std::vector<const Fault*> faults;
  for (const auto& [fault_index, nodes] : nodes_by_active_fault_) {
    if (std::ranges::find(nodes, &node) != nodes.end()) {
      faults.push_back(&get_fault(fault_index));
    }
  }
  return faults;
}

/// Also restarts a border that the fence command has killed.
Status NodeFaults::update_process(const NodeSpec& node, RestartDisk disk) {
  const std::vector<const Fault*> faults = list_active_faults(node);
  const auto has_action = [&](FaultAction action) {
    return std::ranges::find(faults, action, &Fault::action) != faults.end();
  };
  BLOCKNAT_ASSIGN_OR_RETURN(state, cluster_.get_node_state(node.name));
  if (has_action(FaultAction::Kill)) {
    return cluster_.power_off_node(node.name);
  }
  if (has_action(FaultAction::Crash)) {
    return state == NodeState::Stopped ? Status{} : cluster_.kill_node(node.name);
  }
  if (state == NodeState::Stopped) {
    BLOCKNAT_RETURN_IF_ERROR(cluster_.start_node(node.name, to_disk_state(disk)));
  }
  if (has_action(FaultAction::Pause)) {
    return state == NodeState::Paused ? Status{} : cluster_.pause_node(node.name);
  }
  return state == NodeState::Paused ? cluster_.resume_node(node.name) : Status{};
}

Status NodeFaults::update_link_rules(const NodeSpec& node) {
  LinkFault losses;
  for (const Fault* fault : list_active_faults(node)) {
    if (fault->action == FaultAction::DropUpdates) {
      losses.control_fraction = std::max<float>(losses.control_fraction, fault->fraction);
    } else if (fault->action == FaultAction::DropPackets) {
      losses.packet_fraction = std::max<float>(losses.packet_fraction, fault->fraction);
    } else if (fault->action == FaultAction::Throttle) {
      losses.throttle_mbit_per_second = fault->mbit_per_second;
    }
  }
  std::vector<LinkFaultRule> rules;
  if (losses.control_fraction > 0 || losses.packet_fraction > 0 ||
      losses.throttle_mbit_per_second != 0) {
    rules.push_back({.prefix_length = 0, .fault = losses});
  }
  for (const PeerKind peer : list_partitioned_peers(node)) {
    add_partition_rules(node, peer, rules);
  }
  add_zone_rules(node, rules);
  // A connection between etcd members is cut only by the rules of the member that opened it.
  for (const NodeSpec& other : context_.layout.controllers) {
    if (node.kind == launcher::NodeKind::Controller && &other != &node &&
        list_partitioned_peers(other).contains(PeerKind::Controller)) {
      rules.push_back({other.address, 32, kPartition});
    }
  }
  if (context_.settings.uses_namespaces() && node.kind != launcher::NodeKind::Controller) {
    move_rules_to_fabric(node, rules);
    // A pause stands for a stall of the whole host, which is revoked after host_timeout.
    if (node.kind != launcher::NodeKind::Border &&
        std::ranges::count(list_active_faults(node), FaultAction::Pause, &Fault::action) != 0) {
      fabric_faults_.drop_kernel_echoes(node.address);
    }
  }
  return write_link_faults(cluster_.get_link_faults_path(node), rules);
}

/// Leaves only the faults of control messages in `rules`.
void NodeFaults::move_rules_to_fabric(const NodeSpec& node, std::vector<LinkFaultRule>& rules) {
  const Layout& layout = context_.layout;
  fabric_faults_.set_rules(node.address, rules);
  if (node.kind == launcher::NodeKind::Border) {
    fabric_faults_.set_rules(layout.uplinks[&node - layout.borders.data()].endpoint.address, rules);
  }
  for (LinkFaultRule& rule : rules) {
    rule.fault = {.throttle_mbit_per_second = rule.fault.throttle_mbit_per_second,
                  .control_fraction = rule.fault.control_fraction};
  }
}

void NodeFaults::add_zone_rules(const NodeSpec& node, std::vector<LinkFaultRule>& rules) const {
  for (const auto& [fault_index, zone_rules] : zone_rules_by_fault_) {
    const Nodes& members = nodes_by_active_fault_.at(fault_index);
    if (std::ranges::count(members, &node) != 0) {
      rules.insert(rules.end(), zone_rules.begin(), zone_rules.end());
    } else if (node.kind == launcher::NodeKind::Controller &&
               std::ranges::count(get_fault(fault_index).peers, PeerKind::Controller) != 0) {
      for (const NodeSpec* member : members) {
        if (member->kind == launcher::NodeKind::Controller) {
          rules.push_back({member->address, 32, kPartition});
        }
      }
    }
  }
}

void NodeFaults::add_partition_rules(const NodeSpec& node, PeerKind peer,
                                     std::vector<LinkFaultRule>& rules) const {
  if (peer == PeerKind::Host && context_.layout.machine_count == 1) {
    // The hosts have the upper half of the cluster's /16.
    rules.push_back({Ipv4Address(context_.settings.local_network | 0x8000), 17, kPartition});
    return;
  }
  for (const Ipv4Address address : list_addresses(context_.layout, peer)) {
    if (address != node.address) {
      rules.push_back({address, 32, kPartition});
    }
  }
}

}  // namespace blocknat::sim
