#pragma once

#include <boost/describe/class.hpp>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "launcher/cluster_layout.h"
#include "sim/standin/scenario/plan.h"

namespace blocknat::sim {

/// Behind rack switches, machine N has the Nth /24 of RunSettings::rack_network.
inline constexpr std::uint32_t kRackAddressCount = 256;

/// The inputs of a run. The launcher writes them to a file, from which each of its child
/// processes derives the same plan and layout.
struct RunSettings {
  std::string scenario_path;
  std::string scenario_text;
  double rate_scale = 1;
  std::uint32_t hosts_per_process = 1;
  /// 0 derives the count from the offered rate.
  std::uint32_t vm_worker_count = 0;
  std::uint32_t internet_worker_count = 0;
  /// The minimum time between the steps of a busy worker.
  std::uint32_t batch_interval_us = 300;
  bool uses_shared_memory = true;
  /// The CPUs to divide among the processes of a run on one machine. Empty: no pinning.
  std::vector<int> pinned_cpus;
  /// If false, only a run that needs most of a large machine is pinned.
  bool requires_pinning = false;
  std::vector<std::string> agent_arguments;
  std::vector<std::string> border_arguments;
  std::vector<std::string> controller_arguments;
  /// Empty for a run on one machine, which uses the /16 at `loopback_network`.
  std::vector<std::uint32_t> machine_addresses;
  std::uint32_t machine_index = 0;
  std::uint32_t loopback_network = 0;
  /// The first address of the /16 that rack switches route between the machines. 0: no switches.
  std::uint32_t rack_network = 0;
  /// The minimum time between the bundles that a busy rack switch sends to one machine.
  std::uint32_t switch_interval_us = 1000;
  /// Cuts the bytes between rack switches, because the simulated payloads repeat. It is off because
  /// real traffic would gain little. Turn it on if the network between the machines cannot carry a
  /// border's bytes (journal/separate-machines.md).
  bool compresses_bundles = false;
  std::string work_directory;
  std::string credentials_directory;
};
BOOST_DESCRIBE_STRUCT(RunSettings, (),
                      (scenario_path, scenario_text, rate_scale, hosts_per_process, vm_worker_count,
                       internet_worker_count, batch_interval_us, uses_shared_memory, pinned_cpus,
                       requires_pinning, agent_arguments, border_arguments, controller_arguments,
                       machine_addresses, machine_index, loopback_network, rack_network,
                       switch_interval_us, compresses_bundles, work_directory,
                       credentials_directory))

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
};

Result<Layout> make_layout(const RunSettings& settings, const Plan& plan);

struct RunContext {
  RunSettings settings;
  Plan plan;
  Layout layout;

  /// Returns the file with which API clients find the run's cluster.
  std::filesystem::path get_client_context_path() const {
    return std::filesystem::path(settings.work_directory) / "context.yaml";
  }
};

/// Parses the scenario, and derives the plan and the layout.
Result<RunContext> make_run_context(RunSettings settings);

[[nodiscard]] Status write_run_settings(const RunSettings& settings,
                                        const std::filesystem::path& path);
Result<RunContext> read_run_context(const std::filesystem::path& settings_path);

/// Returns a hash of the settings on which all machines of a run must agree.
std::uint64_t compute_fingerprint(RunSettings settings);

}  // namespace blocknat::sim
