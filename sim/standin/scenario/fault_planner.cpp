#include "sim/standin/scenario/fault_planner.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "sim/standin/scenario/migration_planner.h"

namespace blocknat::sim {
namespace {

using Indexes = std::vector<std::uint32_t>;

/// The VMs of a restarted host start this many ticks after its agent.
constexpr Tick kVmBootTicks = 500;
constexpr std::size_t kMaxReplacementCount = 1'000'000;

Indexes make_range(std::uint32_t first, std::uint32_t count) {
  Indexes indexes(count);
  std::iota(indexes.begin(), indexes.end(), first);
  return indexes;
}

bool separates_from(const Fault& fault, PeerKind peer) {
  return fault.action == FaultAction::Partition &&
         std::ranges::find(fault.peers, peer) != fault.peers.end();
}

class FaultPlanner {
 public:
  FaultPlanner(Plan& plan, Random& random)
      : plan_(plan),
        random_(random),
        gateway_by_address_(plan.initial_gateway_by_address),
        current_vms_(make_range(0, plan.initial_vm_count)) {}

  Status add_fault(const Fault& definition) {
    PlannedFault fault{.definition = definition};
    fault.start_tick = to_ticks(plan_.scenario.warmup + definition.start);
    fault.end_tick = fault.start_tick;
    if (definition.action == FaultAction::MoveAddress) {
      BLOCKNAT_RETURN_IF_ERROR(plan_moves(fault));
    } else if (definition.action == FaultAction::ReplaceVms) {
      BLOCKNAT_RETURN_IF_ERROR(plan_replacements(fault));
    } else if (definition.action == FaultAction::MigrateVms) {
      BLOCKNAT_RETURN_IF_ERROR(select_migrating_vms(fault));
    } else if (definition.action == FaultAction::EvacuateVms) {
      BLOCKNAT_RETURN_IF_ERROR(plan_evacuation(fault));
    } else if (definition.action == FaultAction::ConfirmDown) {
      BLOCKNAT_RETURN_IF_ERROR(select_failed_targets(fault));
    } else {
      BLOCKNAT_RETURN_IF_ERROR(plan_node_fault(fault));
    }
    plan_.faults.push_back(std::move(fault));
    return {};
  }

 private:
  Result<Indexes> draw_targets(const Fault& definition, Indexes candidates) {
    const std::size_t count = definition.count.value_or(candidates.size());
    if (count > candidates.size()) {
      return make_error("{}: count={} exceeds the {} candidates of this fault", definition.location,
                        count, candidates.size());
    }
    std::ranges::shuffle(candidates, random_);
    candidates.resize(count);
    return candidates;
  }

  Indexes list_node_candidates(const Fault& definition) const {
    const Scenario& scenario = plan_.scenario;
    if (!definition.class_index) {
      return make_range(0, scenario.get_node_count(definition.target));
    }
    const TrafficClass& traffic_class = scenario.classes[*definition.class_index];
    std::set<std::uint32_t> hosts;
    for (const auto vm : make_range(plan_.get_first_vm(traffic_class), traffic_class.vm_count)) {
      hosts.insert(plan_.vms[current_vms_[vm]].host);
    }
    return {hosts.begin(), hosts.end()};
  }

  Status plan_node_fault(PlannedFault& fault) {
    const Fault& definition = fault.definition;
    fault.end_tick = definition.length ? std::min(fault.start_tick + to_ticks(*definition.length),
                                                  to_ticks(plan_.get_end_time()))
                                       : kNever;
    fault.targets = definition.indexes;
    if (fault.targets.empty() && definition.target != FaultTarget::Leader) {
      BLOCKNAT_ASSIGN_OR_RETURN(targets,
                                draw_targets(definition, list_node_candidates(definition)));
      fault.targets = targets;
    }
    add_outages(fault);
    if (definition.target == FaultTarget::Host) {
      move_probes_to_hosts(fault.targets);
    }
    return {};
  }

  Indexes list_target_hosts(const PlannedFault& fault) const {
    if (fault.definition.target == FaultTarget::Zone) {
      return plan_.list_zone_members(FaultTarget::Host, fault.targets);
    }
    return fault.definition.target == FaultTarget::Host ? fault.targets : Indexes{};
  }

  bool is_host_failed(std::uint32_t host, Tick tick) const {
    return std::ranges::any_of(plan_.outages_by_host[host], [&](const HostOutage& outage) {
      return outage.start_tick <= tick && tick < outage.end_tick;
    });
  }

  /// Without `indexes`, draws among the hosts or zones that have an outage at the fault's start.
  Status select_failed_targets(PlannedFault& fault) {
    const Fault& definition = fault.definition;
    fault.targets = definition.indexes;
    if (!fault.targets.empty()) {
      return {};
    }
    Indexes candidates = list_node_candidates(definition);
    std::erase_if(candidates, [&](std::uint32_t target) {
      return !std::ranges::all_of(
          list_target_hosts({.definition = definition, .targets = {target}}),
          [&](std::uint32_t host) { return is_host_failed(host, fault.start_tick); });
    });
    BLOCKNAT_ASSIGN_OR_RETURN(targets, draw_targets(definition, candidates));
    fault.targets = targets;
    return {};
  }

  /// Deals the targets' VMs, other than probes, to the running hosts in turn.
  Status plan_evacuation(PlannedFault& fault) {
    BLOCKNAT_RETURN_IF_ERROR(select_failed_targets(fault));
    const Indexes source_list = list_target_hosts(fault);
    const std::set sources(source_list.begin(), source_list.end());
    // A VM that returned to a host would find its device's name in use.
    evacuated_hosts_.insert(sources.begin(), sources.end());
    Indexes destinations = make_range(0, plan_.scenario.host_count);
    std::erase_if(destinations, [&](std::uint32_t host) {
      return evacuated_hosts_.contains(host) || is_host_failed(host, fault.start_tick);
    });
    if (destinations.empty() || has_migrations()) {
      return make_error("{}: evacuate_vms requires a running host, and no earlier migrate_vms",
                        fault.definition.location);
    }
    std::ranges::shuffle(destinations, random_);
    for (const std::uint32_t initial_vm : make_range(0, plan_.first_vm_by_group.back())) {
      const std::uint32_t old_vm = current_vms_[initial_vm];
      if (sources.contains(plan_.vms[old_vm].host)) {
        BLOCKNAT_RETURN_IF_ERROR(replace_vm(
            fault, initial_vm, destinations[fault.replacements.size() % destinations.size()]));
        plan_.name_index_by_vm[current_vms_[initial_vm]] = plan_.get_name_index(old_vm);
      }
    }
    return {};
  }

  bool has_migrations() const {
    return std::ranges::any_of(plan_.faults,
                               [](const PlannedFault& fault) { return !fault.migrations.empty(); });
  }

  void add_outages(const PlannedFault& fault) {
    const Fault& definition = fault.definition;
    HostOutage outage{OutageKind::Disconnected, fault.start_tick, fault.end_tick};
    Indexes hosts = list_target_hosts(fault);
    if (definition.action == FaultAction::Kill) {
      outage.kind = OutageKind::Killed;
      outage.end_tick += fault.end_tick == kNever ? 0 : kVmBootTicks;
    } else if (definition.action == FaultAction::Pause) {
      outage.kind = OutageKind::Paused;
    } else if (definition.target == FaultTarget::Border &&
               separates_from(definition, PeerKind::Host) &&
               fault.targets.size() == plan_.scenario.border_count) {
      hosts = make_range(0, plan_.scenario.host_count);
    } else if (!separates_from(definition, PeerKind::Border)) {
      return;
    }
    for (const std::uint32_t host : hosts) {
      plan_.outages_by_host[host].push_back(outage);
    }
  }

  /// Puts up to half of the probe VMs on the hosts that faults name.
  void move_probes_to_hosts(const Indexes& hosts) {
    for (const std::uint32_t host : hosts) {
      if (moved_probe_count_ < plan_.scenario.groups.back().vm_count / 2) {
        plan_.vms[plan_.first_vm_by_group.back() + moved_probe_count_++].host = host;
      }
    }
  }

  Status plan_moves(PlannedFault& fault) {
    const Fault& definition = fault.definition;
    Indexes candidates = make_range(0, gateway_by_address_.size());
    std::erase_if(candidates, [&](std::uint32_t address) {
      return plan_.gateways[gateway_by_address_[address]].group_index != definition.group_index;
    });
    // Leave each gateway one address if `count` allows that.
    Indexes spare = candidates;
    std::ranges::shuffle(spare, random_);
    std::set<std::uint32_t> seen_gateways;
    std::erase_if(spare, [&](std::uint32_t address) {
      return seen_gateways.insert(gateway_by_address_[address]).second;
    });
    const bool has_spare = definition.count && *definition.count <= spare.size();
    BLOCKNAT_ASSIGN_OR_RETURN(addresses, draw_targets(definition, has_spare ? spare : candidates));
    for (const std::uint32_t address : addresses) {
      Indexes gateways = make_range(0, plan_.gateways.size());
      std::erase_if(gateways, [&](std::uint32_t gateway) {
        return gateway == gateway_by_address_[address] ||
               plan_.gateways[gateway].group_index != definition.destination_group_index;
      });
      if (gateways.empty()) {
        return make_error("{}: to_tenants has no tenant other than the address's owner",
                          definition.location);
      }
      const std::uint32_t gateway = gateways[random_.draw_below(gateways.size())];
      fault.moves.push_back({address, gateway_by_address_[address], gateway});
      gateway_by_address_[address] = gateway;
    }
    return {};
  }

  Status plan_replacements(PlannedFault& fault) {
    const std::uint32_t group_index = fault.definition.group_index;
    const std::uint32_t host_count = plan_.scenario.host_count;
    const Indexes candidates = make_range(plan_.first_vm_by_group[group_index],
                                          plan_.scenario.groups[group_index].vm_count);
    BLOCKNAT_ASSIGN_OR_RETURN(initial_vms, draw_targets(fault.definition, candidates));
    for (const std::uint32_t initial_vm : initial_vms) {
      std::uint32_t host = plan_.vms[current_vms_[initial_vm]].host;
      if (fault.replacements.size() % 2 == 1) {
        host = (host + 1 + random_.draw_below(host_count - 1)) % host_count;
      }
      BLOCKNAT_RETURN_IF_ERROR(replace_vm(fault, initial_vm, host));
    }
    return {};
  }

  Status replace_vm(PlannedFault& fault, std::uint32_t initial_vm, std::uint32_t host) {
    if (plan_.vms.size() - plan_.initial_vm_count >= kMaxReplacementCount) {
      return make_error("{}: the faults replace more than {} VMs", fault.definition.location,
                        kMaxReplacementCount);
    }
    const std::uint32_t old_vm = std::exchange(current_vms_[initial_vm], plan_.vms.size());
    PlannedVm replacement = plan_.vms[old_vm];
    replacement.host = host;
    plan_.vms[old_vm].deletion_tick = fault.start_tick;
    plan_.vms.push_back(replacement);
    fault.replacements.push_back({old_vm, current_vms_[initial_vm]});
    return {};
  }

  /// Some probe VMs migrate too, so that `max_reply_gap` covers the moves.
  Status select_migrating_vms(PlannedFault& fault) {
    const Fault& definition = fault.definition;
    const std::uint32_t first_probe = plan_.first_vm_by_group.back();
    Indexes initial_vms;
    if (definition.empties_hosts) {
      // The VMs of an earlier migration are not on their planned hosts.
      if (has_migrations()) {
        return make_error("{}: migrate_vms with target must be the first migration",
                          definition.location);
      }
      BLOCKNAT_ASSIGN_OR_RETURN(hosts,
                                draw_targets(definition, make_range(0, plan_.scenario.host_count)));
      fault.targets = hosts;
      move_probes_to_hosts(hosts);
      std::ranges::sort(hosts);
      initial_vms = make_range(0, plan_.initial_vm_count);
      std::erase_if(initial_vms, [&](std::uint32_t vm) {
        return !std::ranges::binary_search(hosts, plan_.vms[current_vms_[vm]].host);
      });
    } else {
      BLOCKNAT_ASSIGN_OR_RETURN(
          vms, draw_targets(definition,
                            make_range(plan_.first_vm_by_group[definition.group_index],
                                       plan_.scenario.groups[definition.group_index].vm_count)));
      // The last probes are never placed on the targets of other faults.
      const auto probe_count =
          std::min<std::uint32_t>(vms.size(), (plan_.initial_vm_count - first_probe) / 4);
      initial_vms = make_range(plan_.initial_vm_count - probe_count, probe_count);
      initial_vms.insert(initial_vms.end(), vms.begin(), vms.end());
    }
    for (const std::uint32_t vm : initial_vms) {
      fault.migrations.push_back({.vm = current_vms_[vm]});
    }
    return {};
  }

  Plan& plan_;
  Random& random_;
  std::vector<std::uint16_t> gateway_by_address_;
  /// The latest replacement of each initial VM.
  Indexes current_vms_;
  std::set<std::uint32_t> evacuated_hosts_;
  std::uint32_t moved_probe_count_ = 0;
};

}  // namespace

Status plan_faults(Plan& plan, Random& random) {
  plan.outages_by_host.resize(plan.scenario.host_count);
  std::multimap<Duration, const Fault*> faults_by_start;
  for (const Fault& fault : plan.scenario.faults) {
    faults_by_start.emplace(fault.start, &fault);
  }
  FaultPlanner planner(plan, random);
  for (const auto& [start, fault] : faults_by_start) {
    BLOCKNAT_RETURN_IF_ERROR(planner.add_fault(*fault));
  }
  for (PlannedVm& vm : plan.vms) {
    vm.has_faults = vm.deletion_tick != kNever || !plan.outages_by_host[vm.host].empty();
  }
  for (const auto& [vm, name_index] : plan.name_index_by_vm) {
    plan.vms[vm].has_faults = true;
  }
  return plan_migrations(plan);
}

}  // namespace blocknat::sim
