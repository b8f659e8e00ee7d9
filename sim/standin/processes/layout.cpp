#include "sim/standin/processes/layout.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <thread>

#include "sim/standin/processes/cpu_assignment.h"
#include "sim/standin/processes/manifests.h"

namespace blocknat::sim {
namespace {

using launcher::AddressGroup;
using launcher::NodeKind;
using launcher::NodeSpec;

constexpr std::uint16_t kCoordinatorPort = 7430;
// Processes that share a machine's address count up from these ports.
constexpr std::uint16_t kFirstInternetWorkerPort = 7500;
constexpr std::uint16_t kFirstVmWorkerPort = 7750;
constexpr std::uint16_t kFirstAgentPort = 10000;
/// The router ports follow the at most 64 internet workers in their address group.
constexpr std::size_t kFirstRouterPortIndex = 64;
constexpr std::size_t kMaxAgentsPerMachine = 2000;
constexpr std::size_t kMaxRackCount = 65536 / kRackAddressCount;

/// Gives each host that a fault names its own process, and groups the others within their zones.
void add_agents(const RunSettings& settings, const Plan& plan, Layout& layout) {
  std::set<std::uint32_t> dedicated_hosts;
  for (const PlannedFault& fault : plan.faults) {
    if (fault.definition.target == FaultTarget::Host && !fault.definition.uses_api()) {
      dedicated_hosts.insert(fault.targets.begin(), fault.targets.end());
    }
  }
  layout.agent_by_host.resize(plan.scenario.host_count);
  std::uint32_t previous_zone = 0;
  const auto add_host = [&](std::uint32_t host, std::size_t max_host_count) {
    const std::uint32_t zone = plan.scenario.get_zone(FaultTarget::Host, host);
    if (std::exchange(previous_zone, zone) != zone || layout.agents.empty() ||
        layout.agents.back().host_names.size() >= max_host_count) {
      layout.agents.push_back({.kind = NodeKind::Agent,
                               .name = get_host_name(host),
                               .extra_arguments = settings.agent_arguments});
    }
    layout.agents.back().host_names.push_back(get_host_name(host));
    layout.agent_by_host[host] = layout.agents.size() - 1;
  };
  for (std::uint32_t host = 0; host < plan.scenario.host_count; ++host) {
    if (!dedicated_hosts.contains(host)) {
      add_host(host, settings.hosts_per_process);
    }
  }
  for (const std::uint32_t host : dedicated_hosts) {
    add_host(host, 1);
  }
}

std::vector<NodeSpec> make_nodes(NodeKind kind, std::string_view prefix, std::uint32_t count,
                                 const std::vector<std::string>& arguments) {
  std::vector<NodeSpec> nodes(count, {.kind = kind, .extra_arguments = arguments});
  for (std::uint32_t index = 0; index < count; ++index) {
    nodes[index].name = fmt::format("{}-{}", prefix, index);
  }
  return nodes;
}

/// Returns how many workers can exchange the scenario's traffic with `peer_count` processes.
std::uint32_t choose_worker_count(const Plan& plan, std::size_t peer_count) {
  constexpr double kConnectionRatePerWorker = 440'000;
  constexpr double kDatagramRatePerWorker = 140'000;
  constexpr double kUnbundledDatagramsPerConnection = 6;
  constexpr double kMaxDatagramRatePerPeer = 3'500;
  // A datagram that wakes an idle CPU costs its sender about 25 us.
  constexpr double kMaxPeersPerWorker = 1000;
  constexpr double kConnectionsPerExchange = 2 / kUnbundledDatagramsPerConnection;
  double rate = 0;
  for (const TrafficClass& traffic_class : plan.scenario.classes) {
    const double exchange_count =
        traffic_class.lifetime && traffic_class.exchange_interval
            ? to_seconds(std::min(traffic_class.lifetime->median, plan.get_end_time())) /
                  to_seconds(*traffic_class.exchange_interval)
            : 0;
    rate += traffic_class.rate * (1 + exchange_count * kConnectionsPerExchange);
  }
  const double datagram_rate = std::min(rate * kUnbundledDatagramsPerConnection,
                                        static_cast<double>(peer_count) * kMaxDatagramRatePerPeer);
  const double count =
      std::ceil(std::max(rate / kConnectionRatePerWorker + datagram_rate / kDatagramRatePerWorker,
                         static_cast<double>(peer_count) / kMaxPeersPerWorker));
  return std::max(1.0, std::min<double>(count, std::thread::hardware_concurrency() / 5.0));
}

void assign_local_addresses(const RunSettings& settings, const Plan& plan, Layout& layout) {
  const auto get_address = [&](AddressGroup group, std::size_t index) {
    return launcher::get_group_address(Ipv4Address(settings.local_network), group, index);
  };
  const auto assign_nodes = [&](std::vector<NodeSpec>& nodes, AddressGroup group) {
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      nodes[index].address = get_address(group, index);
    }
  };
  const auto make_workers = [&](AddressGroup group, std::uint32_t count, std::size_t peer_count) {
    std::vector<WorkerSpec> workers(count != 0 ? count : choose_worker_count(plan, peer_count));
    for (std::size_t index = 0; index < workers.size(); ++index) {
      workers[index].endpoint = {get_address(group, index), kLinkPort};
    }
    return workers;
  };
  layout.coordinator = {get_address(AddressGroup::Launcher, 0), kCoordinatorPort};
  layout.fabric_address = layout.coordinator.address;
  layout.egress_ports = {{{layout.fabric_address, kLinkPort}}};
  assign_nodes(layout.controllers, AddressGroup::Controller);
  assign_nodes(layout.borders, AddressGroup::Border);
  assign_nodes(layout.agents, AddressGroup::Host);
  layout.vm_workers =
      make_workers(AddressGroup::VmWorker, settings.vm_worker_count, layout.agents.size());
  layout.internet_workers =
      make_workers(AddressGroup::Router, settings.internet_worker_count, layout.borders.size());
  for (std::size_t index = 0; settings.uses_namespaces() && index < layout.borders.size();
       ++index) {
    layout.uplinks.push_back(
        {{get_address(AddressGroup::Router, kFirstRouterPortIndex + index), kLinkPort}});
  }
  // One worker per agent process makes the largest bundles, if the processes divide evenly.
  const std::size_t worker_count = layout.vm_workers.size();
  const std::size_t process_count = (plan.scenario.host_count - 1) / settings.hosts_per_process + 1;
  const bool divides_evenly =
      process_count % worker_count == 0 || process_count >= 4 * worker_count;
  for (std::uint32_t host = 0; host < plan.scenario.host_count; ++host) {
    layout.vm_worker_by_host.push_back(divides_evenly
                                           ? layout.agent_by_host[host] % worker_count
                                           : host * worker_count / plan.scenario.host_count);
  }
}

/// Deals each zone's agent processes in turn to the zone's share of `machine_count` machines.
std::vector<std::size_t> deal_agents(const Plan& plan, const Layout& layout,
                                     std::size_t machine_count) {
  const std::size_t zone_count = plan.scenario.zone_count;
  std::vector<std::size_t> zones(layout.agents.size());
  for (std::uint32_t host = 0; host < plan.scenario.host_count; ++host) {
    zones[layout.agent_by_host[host]] = plan.scenario.get_zone(FaultTarget::Host, host);
  }
  std::vector<std::size_t> dealt_counts(zone_count);
  std::vector<std::size_t> machines;
  for (const std::size_t zone : zones) {
    const std::size_t first = zone * machine_count / zone_count;
    machines.push_back(first +
                       dealt_counts[zone]++ % ((zone + 1) * machine_count / zone_count - first));
  }
  return machines;
}

/// The machines run, in this order: the internet, one controller each, one border each, and hosts
/// together with their VMs.
Status assign_machines(const RunSettings& settings, const Plan& plan, Layout& layout) {
  layout.machine_count = settings.machine_addresses.size();
  const std::size_t dedicated_count = layout.controllers.size() + layout.borders.size();
  if (layout.machine_count < dedicated_count + 2) {
    return make_error("--machines lists {} addresses, but this scenario needs at least {}",
                      layout.machine_count, dedicated_count + 2);
  }
  const std::size_t shared_count = layout.machine_count - dedicated_count;
  const std::size_t internet_count = std::clamp<std::size_t>(
      settings.internet_worker_count != 0 ? settings.internet_worker_count : shared_count / 4, 1,
      shared_count / 2);
  const std::size_t first_host_machine = internet_count + dedicated_count;
  const std::size_t host_machine_count = layout.machine_count - first_host_machine;
  if (host_machine_count < plan.scenario.zone_count) {
    return make_error("--machines leaves {} machines for the hosts of {} zones", host_machine_count,
                      plan.scenario.zone_count);
  }
  if (layout.agents.size() > host_machine_count * kMaxAgentsPerMachine) {
    return make_error("a machine would run more than {} agent processes", kMaxAgentsPerMachine);
  }
  const auto assign_node = [&](NodeSpec& node, std::size_t machine) {
    node.address = Ipv4Address(settings.machine_addresses[machine]);
    node.is_local = machine == settings.machine_index;
  };
  const auto make_workers = [&](std::size_t count, std::size_t first_machine,
                                std::size_t machine_count, std::uint16_t first_port) {
    std::vector<WorkerSpec> workers(std::max<std::size_t>(1, count / machine_count) *
                                    machine_count);
    for (std::size_t index = 0; index < workers.size(); ++index) {
      const std::size_t machine = first_machine + index % machine_count;
      workers[index] = {{Ipv4Address(settings.machine_addresses[machine]),
                         static_cast<std::uint16_t>(first_port + index / machine_count)},
                        machine == settings.machine_index};
    }
    return workers;
  };
  layout.coordinator = {Ipv4Address(settings.machine_addresses[0]), kCoordinatorPort};
  layout.internet_workers =
      make_workers(settings.internet_worker_count, 0, internet_count, kFirstInternetWorkerPort);
  layout.vm_workers = make_workers(settings.vm_worker_count, first_host_machine, host_machine_count,
                                   kFirstVmWorkerPort);
  std::size_t next_machine = internet_count;
  for (auto* nodes : {&layout.controllers, &layout.borders}) {
    for (NodeSpec& node : *nodes) {
      assign_node(node, next_machine++);
    }
  }
  for (const NodeSpec& border : layout.borders) {
    if (settings.uses_namespaces()) {
      layout.uplinks.push_back({border.get_link_endpoint(), border.is_local});
    }
  }
  const std::vector<std::size_t> machine_by_agent = deal_agents(plan, layout, host_machine_count);
  const std::size_t workers_per_machine = layout.vm_workers.size() / host_machine_count;
  std::vector<std::size_t> agent_counts(host_machine_count);
  std::vector<std::uint32_t> worker_by_agent;
  for (std::size_t index = 0; index < layout.agents.size(); ++index) {
    NodeSpec& agent = layout.agents[index];
    const std::size_t machine = machine_by_agent[index];
    const std::size_t local_index = agent_counts[machine]++;
    assign_node(agent, first_host_machine + machine);
    worker_by_agent.push_back(local_index % workers_per_machine * host_machine_count + machine);
    if (settings.uses_namespaces()) {
      continue;
    }
    agent.tunnel_port = kFirstAgentPort + local_index * 3;
    agent.link_port = agent.tunnel_port + 1;
    agent.metrics_port = agent.tunnel_port + 2;
  }
  for (const std::uint32_t agent : layout.agent_by_host) {
    layout.vm_worker_by_host.push_back(worker_by_agent[agent]);
  }
  return {};
}

/// Moves every daemon and worker from its machine's address to one of its own in the machine's /24.
Status assign_rack_addresses(const RunSettings& settings, Layout& layout) {
  const std::vector<std::uint32_t>& machines = settings.machine_addresses;
  std::vector<std::uint32_t> address_counts(machines.size());
  const auto replace_address = [&](Ipv4Address& address) {
    const std::uint32_t machine =
        std::ranges::find(machines, address.get_value()) - machines.begin();
    address = Ipv4Address(settings.rack_network + machine * kRackAddressCount +
                          ++address_counts[machine]);
    if (machine == settings.machine_index) {
      layout.local_rack_addresses.push_back(address);
    }
  };
  if (settings.uses_namespaces()) {
    for (std::size_t machine = 0; machine < machines.size(); ++machine) {
      Ipv4Address address(machines[machine]);
      replace_address(address);
      layout.egress_ports.push_back({{address, kLinkPort}, machine == settings.machine_index});
      layout.coordinator.address = machine == 0 ? address : layout.coordinator.address;
    }
    layout.fabric_address = layout.local_rack_addresses.front();
  }
  for (auto* nodes : {&layout.controllers, &layout.borders, &layout.agents}) {
    std::ranges::for_each(*nodes, replace_address, &NodeSpec::address);
  }
  for (auto* workers : {&layout.vm_workers, &layout.internet_workers, &layout.uplinks}) {
    for (WorkerSpec& worker : *workers) {
      replace_address(worker.endpoint.address);
    }
  }
  if (settings.uses_namespaces()) {
    layout.local_rack_addresses.resize(
        1);  // The others are in namespaces, or on the loopback device.
  }
  const std::uint32_t max_count = std::ranges::max(address_counts);
  if (machines.size() > kMaxRackCount || max_count > kRackAddressCount - 2) {
    return make_error("--rack-network supports {} machines of {} processes, not {} of {}",
                      kMaxRackCount, kRackAddressCount - 2, machines.size(), max_count);
  }
  return {};
}

}  // namespace

std::vector<const NodeSpec*> Layout::list_fault_nodes(const Plan& plan, const PlannedFault& fault,
                                                      std::uint32_t leader) const {
  std::vector<const NodeSpec*> nodes;
  std::set<const NodeSpec*> listed_nodes;
  const auto add_nodes = [&](FaultTarget kind, const std::vector<std::uint32_t>& indexes) {
    for (const std::uint32_t index : indexes) {
      if (listed_nodes.insert(&get_node(kind, index)).second) {
        nodes.push_back(&get_node(kind, index));
      }
    }
  };
  const FaultTarget target = fault.definition.target;
  if (target != FaultTarget::Zone) {
    add_nodes(target, target == FaultTarget::Leader ? std::vector{leader} : fault.targets);
    return nodes;
  }
  std::vector<std::uint32_t> members =
      plan.list_zone_members(FaultTarget::Controller, fault.targets);
  if (fault.definition.includes_leader && std::ranges::count(members, leader) == 0) {
    members.resize(std::max<std::size_t>(members.size(), 1));
    members.front() = leader;
  }
  add_nodes(FaultTarget::Controller, members);
  for (const FaultTarget kind : {FaultTarget::Border, FaultTarget::Host}) {
    add_nodes(kind, plan.list_zone_members(kind, fault.targets));
  }
  return nodes;
}

Result<Layout> make_layout(const RunSettings& settings, const Plan& plan) {
  Layout layout;
  if (settings.nat == NatKind::Blocknat) {
    layout.controllers = make_nodes(NodeKind::Controller, "controller",
                                    plan.scenario.controller_count, settings.controller_arguments);
  }
  layout.borders =
      make_nodes(NodeKind::Border, "border", plan.scenario.border_count, settings.border_arguments);
  add_agents(settings, plan, layout);
  if (settings.machine_addresses.empty()) {
    assign_local_addresses(settings, plan, layout);
    BLOCKNAT_RETURN_IF_ERROR(assign_cpus(settings, layout));
  } else {
    BLOCKNAT_RETURN_IF_ERROR(assign_machines(settings, plan, layout));
  }
  if (settings.rack_network != 0) {
    BLOCKNAT_RETURN_IF_ERROR(assign_rack_addresses(settings, layout));
  }
  if (!settings.uses_namespaces() || settings.nat != NatKind::Blocknat || !plan.scenario.settings ||
      !plan.scenario.settings->direct_egress()) {
    layout.egress_ports.clear();
  }
  if (settings.uses_namespaces()) {
    return layout;
  }
  for (const NodeSpec& border : layout.borders) {
    layout.uplinks.push_back({border.get_link_endpoint(), border.is_local});
  }
  return layout;
}

}  // namespace blocknat::sim
