#pragma once

#include <filesystem>
#include <string>

#include "io/device/ethernet.h"
#include "sim/standin/processes/run_settings.h"

// The names and link-layer addresses of the devices of a run in namespaces.
namespace blocknat::sim {

/// The first letter of a veth device's name.
enum class DeviceRole : char {
  HostUnderlay = 'h',
  BorderUnderlay = 'b',
  BorderUplink = 'u',
  /// The other end of any of these, in the fabric.
  FabricPort = 'p'
};

/// Every veth device has this address, so that no neighbor needs to be resolved.
inline constexpr MacAddress kLinkMacAddress{2, 0, 0, 0, 0, 1};
inline constexpr const char* kLinkMacAddressText = "02:00:00:00:00:01";

/// Returns the part of the veth devices' names that no other run on this machine has.
inline std::string get_device_tag(const RunSettings& settings) {
  return fmt::format("{:x}-", settings.launcher_id);
}

/// Returns the device of the host or border with this `index`.
inline std::string get_device_name(const RunSettings& settings, DeviceRole role,
                                   std::size_t index) {
  return fmt::format("{}{}{}", static_cast<char>(role), get_device_tag(settings), index);
}

inline std::string get_fabric_port_name(const std::string& device_name) {
  return static_cast<char>(DeviceRole::FabricPort) + device_name;
}

inline std::string get_guest_device_name(std::uint32_t vm) {
  return fmt::format("vnet{}", vm);
}

/// Returns the directory of the vhost-user sockets of a host's VMs.
inline std::filesystem::path get_socket_directory(const RunSettings& settings,
                                                  std::uint32_t host_index) {
  return std::filesystem::path(settings.work_directory) / "sockets" / std::to_string(host_index);
}

}  // namespace blocknat::sim
