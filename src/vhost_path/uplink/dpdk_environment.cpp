// DPDK's environment abstraction layer.

#include <fmt/format.h>
#include <rte_eal.h>
#include <rte_errno.h>
#include <rte_lcore.h>
#include <rte_log.h>
#include <sched.h>

#include <future>

#include "vhost_path/uplink/dpdk_nic.h"

namespace blocknat::vhost_path {
namespace {

/// Holds the uplinks' buffers. Only the pages in use are resident.
constexpr const char* kHeapMegabytes = "1024";

std::vector<unsigned> list_allowed_cpus() {
  cpu_set_t allowed_cpus;
  CPU_ZERO(&allowed_cpus);
  sched_getaffinity(0, sizeof allowed_cpus, &allowed_cpus);
  std::vector<unsigned> cpus;
  for (unsigned cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed_cpus)) {
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

/// Only a PCI device needs huge pages and a scan of the bus.
std::vector<std::string> make_arguments(const std::vector<std::string>& device_arguments) {
  std::vector<std::string> arguments{
      "blocknat-vhost", "--no-telemetry", "--log-level=warning",
      // An absent peer of a virtual device would cause a message for each connection attempt.
      "--log-level=lib.vhost.*:critical",
      fmt::format("--lcores=0@({})", fmt::join(list_allowed_cpus(), ","))};
  bool has_pci_device = false;
  for (const std::string& device : device_arguments) {
    const bool is_virtual = device.starts_with("net_");
    has_pci_device |= !is_virtual;
    arguments.push_back((is_virtual ? "--vdev=" : "--allow=") + device);
  }
  if (has_pci_device) {
    arguments.emplace_back("--in-memory");
  } else {
    arguments.insert(arguments.end(),
                     {"--no-pci", "--no-huge", "--no-shconf", "-m", kHeapMegabytes});
  }
  return arguments;
}

Status initialize_environment(std::vector<std::string> arguments) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) {
    pointers.push_back(argument.data());
  }
  pointers.push_back(nullptr);
  rte_openlog_stream(stderr);
  if (rte_eal_init(static_cast<int>(arguments.size()), pointers.data()) < 0) {
    return make_error("cannot initialize DPDK with '{}': {}", fmt::join(arguments, " "),
                      rte_strerror(rte_errno));
  }
  return {};
}

}  // namespace

// rte_eal_init changes the affinity and the name of its thread.
Status initialize_dpdk(const std::vector<std::string>& device_arguments) {
  return std::async(std::launch::async, initialize_environment, make_arguments(device_arguments))
      .get();
}

Status register_dpdk_thread() {
  if (rte_thread_register() != 0) {
    return make_error("cannot register a thread with DPDK: {}", rte_strerror(rte_errno));
  }
  return {};
}

}  // namespace blocknat::vhost_path
