#pragma once

#include <string>
#include <vector>

#include "launcher/cluster_layout.h"
#include "sim/standin/processes/run_settings.h"
#include "sim/standin/scenario/plan.h"

namespace blocknat::sim {

struct WorkerSpec {
  Endpoint endpoint;
  bool is_local = true;
  /// Program and arguments that execute the worker.
  std::vector<std::string> command_prefix;
};

/// The address of every process of a run.
struct Layout {
  Endpoint coordinator;
  std::uint32_t machine_count = 1;
  std::vector<launcher::NodeSpec> controllers;
  std::vector<launcher::NodeSpec> borders;
  std::vector<launcher::NodeSpec> agents;
  std::vector<WorkerSpec> vm_workers;
  std::vector<WorkerSpec> internet_workers;
  /// For each border, the endpoint with which the routers exchange its packets: the border's own
  /// stand-in link or, with namespaces, that of its router port process.
  std::vector<WorkerSpec> uplinks;
  /// With direct egress: for each machine, the process that passes its hosts' packets to the
  /// routers.
  std::vector<WorkerSpec> egress_ports;
  /// With namespaces: the source address of this machine's launcher and supervisor.
  Ipv4Address fabric_address;
  std::vector<std::uint32_t> agent_by_host;
  std::vector<std::uint32_t> vm_worker_by_host;
  /// The addresses that this machine's rack switch provides.
  std::vector<Ipv4Address> local_rack_addresses;

  /// Returns the process of the controller, border or host with this `index`.
  const launcher::NodeSpec& get_node(FaultTarget kind, std::uint32_t index) const {
    if (kind == FaultTarget::Host) {
      return agents[agent_by_host.at(index)];
    }
    return (kind == FaultTarget::Border ? borders : controllers).at(index);
  }

  /// Returns the processes that `fault` disturbs, each once. `leader` is the index of the
  /// controller that leads at its start.
  std::vector<const launcher::NodeSpec*> list_fault_nodes(const Plan& plan,
                                                          const PlannedFault& fault,
                                                          std::uint32_t leader) const;
};

Result<Layout> make_layout(const RunSettings& settings, const Plan& plan);

}  // namespace blocknat::sim
