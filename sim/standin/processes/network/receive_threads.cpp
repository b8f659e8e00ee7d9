#include "sim/standin/processes/network/receive_threads.h"

#include <fcntl.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <fstream>

#include "io/detached_mount.h"
#include "io/file.h"

namespace blocknat::sim {
namespace {

constexpr std::string_view kThreadPrefix = "napi/";

Status set_offload(const FileDescriptor& control, const std::string& device, std::uint32_t command,
                   bool is_enabled) {
  ethtool_value value{command, is_enabled ? 1U : 0U};
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&value);
  return ioctl(control.get(), SIOCETHTOOL, &request) == 0
             ? Status{}
             : make_system_error("cannot run ethtool command={:#x} on {}", command, device);
}

Status write_attribute(const FileDescriptor& sysfs, const std::string& device, const char* name,
                       std::uint64_t value) {
  const std::string path = fmt::format("class/net/{}/{}", device, name);
  const FileDescriptor file(openat(sysfs.get(), path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file.is_valid() || !write_all(file.get(), std::to_string(value))) {
    return make_system_error("cannot write {} to /sys/{}", value, path);
  }
  return {};
}

}  // namespace

Status enable_receive_threads(const dev::NetworkNamespace& network_namespace,
                              const std::vector<std::string>& devices,
                              const RunSettings& settings) {
  return network_namespace.call_inside([&]() -> Status {
    const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    BLOCKNAT_ASSIGN_OR_RETURN(sysfs, create_detached_mount("sysfs"));
    for (const std::string& device : devices) {
      // A veth device uses NAPI only if it has GRO and its peer has no TSO.
      BLOCKNAT_RETURN_IF_ERROR(set_offload(control, device, ETHTOOL_STSO, false));
      BLOCKNAT_RETURN_IF_ERROR(set_offload(control, device, ETHTOOL_SGRO, true));
      if (device.front() == static_cast<char>(DeviceRole::FabricPort)) {
        BLOCKNAT_RETURN_IF_ERROR(set_offload(control, device, ETHTOOL_STXCSUM, false));
      }
      if (!settings.uses_receive_threads()) {
        continue;
      }
      // After a poll that found packets, a timer starts the next one instead of the sender.
      BLOCKNAT_RETURN_IF_ERROR(write_attribute(sysfs, device, "napi_defer_hard_irqs", 1));
      BLOCKNAT_RETURN_IF_ERROR(write_attribute(sysfs, device, "gro_flush_timeout",
                                               settings.interrupt_interval_us * 1000ULL));
      BLOCKNAT_RETURN_IF_ERROR(write_attribute(sysfs, device, "threaded", 1));
    }
    return {};
  });
}

// A thread is named napi/DEVICE-ID.
std::vector<ReceiveThread> list_receive_threads(const RunSettings& settings) {
  const std::string tag = get_device_tag(settings);
  std::vector<ReceiveThread> threads;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", error)) {
    const auto thread_id =
        static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10));
    std::string name;
    if (thread_id <= 0 || !(std::ifstream(entry.path() / "comm") >> name) ||
        !name.starts_with(kThreadPrefix)) {
      continue;
    }
    const auto role = static_cast<DeviceRole>(name[kThreadPrefix.size()]);
    const std::size_t tag_offset = kThreadPrefix.size() + (role == DeviceRole::FabricPort ? 2 : 1);
    if (name.find(tag, tag_offset) == tag_offset) {
      threads.push_back({thread_id, role});
    }
  }
  return threads;
}

Status confine_receive_threads(const RunSettings& settings, std::size_t expected_count) {
  const std::vector<ReceiveThread> threads = list_receive_threads(settings);
  if (settings.uses_receive_threads() && threads.size() < expected_count) {
    return make_error(
        "/proc shows {} of {} NAPI threads, so their CPU time cannot be measured: run this outside "
        "a PID namespace",
        threads.size(), expected_count);
  }
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof(allowed), &allowed);
  for (const ReceiveThread& thread : threads) {
    if (sched_setaffinity(thread.thread_id, sizeof(allowed), &allowed) != 0) {
      return make_system_error("cannot set the CPUs of NAPI thread {}", thread.thread_id);
    }
  }
  return {};
}

}  // namespace blocknat::sim
