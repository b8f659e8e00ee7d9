#include "io/background_cpus.h"

#include <fmt/ranges.h>
#include <sched.h>

#include <optional>
#include <thread>

#include "io/file_descriptor.h"

namespace blocknat {
namespace {

std::optional<cpu_set_t>& get_background_cpus() {
  static std::optional<cpu_set_t> cpus;
  return cpus;
}

}  // namespace

Status set_background_cpus(std::span<const unsigned> cpus) {
  if (cpus.empty()) {
    return {};
  }
  cpu_set_t cpu_set{};
  for (const unsigned cpu : cpus) {
    CPU_SET(cpu, &cpu_set);
  }
  Status status;
  // Only the kernel knows which CPUs are online and in the process's cpuset.
  std::thread([&] {
    if (sched_setaffinity(0, sizeof cpu_set, &cpu_set) == 0) {
      get_background_cpus() = cpu_set;
    } else {
      status = make_system_error("--background-cpus: cannot run on {}", fmt::join(cpus, ","));
    }
  }).join();
  return status;
}

void move_to_background_cpus() {
  if (const std::optional<cpu_set_t>& cpus = get_background_cpus()) {
    // If the CPUs have gone offline, the thread keeps its affinity.
    sched_setaffinity(0, sizeof *cpus, &*cpus);
  }
}

}  // namespace blocknat
