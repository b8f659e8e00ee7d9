#include "sim/standin/processes/cpu_assignment.h"

#include <fmt/ranges.h>
#include <sched.h>

#include <algorithm>
#include <span>

#include "io/child_process.h"

namespace blocknat::sim {
namespace {

using Cpus = std::span<const int>;

std::vector<std::string> make_taskset_command(Cpus cpus) {
  return {"taskset", "--cpu-list", fmt::format("{}", fmt::join(cpus, ","))};
}

Cpus take_cpus(Cpus& available, std::size_t count) {
  return std::exchange(available, available.subspan(count)).first(count);
}

/// Binds each process to one CPU, in turn, if that loads the CPUs about evenly, and otherwise to
/// all of `cpus`.
void distribute_processes(auto&& processes, Cpus cpus) {
  const std::size_t count = processes.size();
  const bool is_even = count < cpus.size() || count % cpus.size() == 0 || count >= 8 * cpus.size();
  for (std::size_t index = 0; index < count; ++index) {
    processes[index].command_prefix =
        make_taskset_command(is_even ? cpus.subspan(index % cpus.size(), 1) : cpus);
  }
}

/// Gives each large process a CPU of its own, if that leaves 30% of `available` to the borders.
/// Every other process may run on any CPU that remains in `available`, so it waits for none while
/// another is idle. The targets of faults, which have one host each, are the last of `agents`.
void assign_agent_cpus(std::span<launcher::NodeSpec> agents, Cpus& available) {
  const bool is_packed = agents.front().host_names.size() > 1;
  std::size_t large_count = std::ranges::count_if(
      agents, [&](const auto& agent) { return !is_packed || agent.host_names.size() > 1; });
  if (large_count > available.size() * 7 / 10) {
    large_count = 0;
  }
  for (launcher::NodeSpec& agent : agents.first(large_count)) {
    agent.command_prefix = make_taskset_command(take_cpus(available, 1));
  }
  for (launcher::NodeSpec& agent : agents.subspan(large_count)) {
    agent.command_prefix = make_taskset_command(available);
  }
}

void set_background_cpus(std::span<launcher::NodeSpec> nodes, Cpus cpus) {
  for (launcher::NodeSpec& node : nodes) {
    node.extra_arguments.push_back(fmt::format("--background-cpus={}", fmt::join(cpus, ",")));
  }
}

bool is_prefix_permitted(std::vector<std::string> prefix) {
  prefix.emplace_back("true");
  auto process = ChildProcess::start({.arguments = prefix, .log_path = "/dev/null"});
  return process && process->wait_for_exit(10s) == 0;
}

/// Removes two costs that only hundreds of agents on one CPU have
/// (journal/measurements/separate-machines.md). With randomized addresses they evict each other's
/// branch history, and the fair scheduler makes one that ran for 5 ms wait until each of the others
/// has had as much.
void prepare_for_shared_cpus(std::vector<launcher::NodeSpec>& agents) {
  const std::vector<std::vector<std::string>> prefixes{{"setarch", "--addr-no-randomize"},
                                                       {"chrt", "--rr", "1"}};
  for (const auto& prefix : prefixes) {
    if (is_prefix_permitted(prefix)) {
      for (launcher::NodeSpec& agent : agents) {
        agent.command_prefix.insert(agent.command_prefix.end(), prefix.begin(), prefix.end());
      }
    }
  }
}

}  // namespace

std::vector<int> list_allowed_cpus() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof(allowed), &allowed);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed)) {
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

Status assign_cpus(const RunSettings& settings, Layout& layout) {
  Cpus available = settings.pinned_cpus;
  // With hundreds of agent processes, nearly every packet costs a wake-up.
  const bool has_many_agents = layout.agents.size() > 200;
  const std::size_t control_count = std::max<std::size_t>(1, available.size() / 16);
  const std::size_t required_count =
      control_count + layout.vm_workers.size() + layout.internet_workers.size() + 3;
  // Small runs stay unpinned, so that they can share a machine
  // (journal/measurements/region-peak.md).
  const bool is_heavy = layout.vm_workers.size() >= 4 &&
                        available.size() >= std::max<std::size_t>(24, required_count);
  if (!settings.requires_pinning && !is_heavy) {
    return {};
  }
  if (available.size() < required_count) {
    return make_error("--pin-cpus needs {} CPUs, but {} are available", required_count,
                      available.size());
  }
  const Cpus control_cpus = take_cpus(available, control_count);
  distribute_processes(layout.vm_workers, take_cpus(available, layout.vm_workers.size()));
  distribute_processes(layout.internet_workers,
                       take_cpus(available, layout.internet_workers.size()));
  if (has_many_agents) {
    distribute_processes(layout.agents, take_cpus(available, available.size() * 7 / 9));
    prepare_for_shared_cpus(layout.agents);
  } else {
    assign_agent_cpus(layout.agents, available);
  }
  distribute_processes(layout.borders, available);
  // Bursts of grants and the borders' replication need more than the control CPUs. The agents'
  // background threads stay there, because their page faults cannot be preempted.
  std::vector<int> shared_cpus(control_cpus.begin(), control_cpus.end());
  if (!has_many_agents) {
    shared_cpus.insert(shared_cpus.end(), available.begin(), available.end());
  }
  for (launcher::NodeSpec& controller : layout.controllers) {
    controller.command_prefix = make_taskset_command(shared_cpus);
  }
  set_background_cpus(layout.agents, control_cpus);
  set_background_cpus(layout.borders, shared_cpus);
  return {};
}

}  // namespace blocknat::sim
