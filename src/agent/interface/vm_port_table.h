#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstring>
#include <optional>
#include <vector>

#include "agent/interface/environment.h"
#include "protocol/link.h"
#include "state/resources/vm_interface.h"

namespace blocknat::agent {

/// Identifies a VM's packet port. For a network device it is kDevicePortFlag plus the VmId. For a
/// stand-in VM, the high half is the index of the link peer and the low half is the port number.
using PortHandle = std::uint64_t;
inline constexpr PortHandle kDevicePortFlag = PortHandle{1} << 63U;

/// The port of a VM that only a move keeps on its host. No device has its invalid VmId.
inline constexpr PortHandle kNoPort = kDevicePortFlag;

constexpr PortHandle get_device_port(VmId vm_id) {
  return kDevicePortFlag | vm_id.get_value();
}

constexpr bool is_device_port(PortHandle port) {
  return (port & kDevicePortFlag) != 0;
}

/// The inverse of get_device_port.
constexpr VmId get_device_vm_id(PortHandle port) {
  return VmId(port & ~kDevicePortFlag);
}

/// The VM that sends on a port.
struct PortOwner {
  HostIndex host_index = 0;
  nat::VmIndex vm_index = 0;

  bool operator==(const PortOwner&) const = default;
};

/// Maps the packet ports of one process to VMs, and sends packets to them. A VM's identity is its
/// port, never its source address (S5).
class VmPortTable {
 public:
  /// `link_sink` is null if the process has no stand-in link.
  VmPortTable(DatagramSink* link_sink, DeviceBackend& devices);

  /// Opens the port that `vm.interface` names.
  Result<PortHandle> open_port(const proto::Vm& vm);
  void set_owner(PortHandle port, PortOwner owner) { owners_[port] = owner; }
  /// Leaves the port to its current owner if that is not `owner`.
  void close_port(PortHandle port, PortOwner owner);

  const PortOwner* find_owner(PortHandle port) const {
    const auto found = owners_.find(port);
    return found == owners_.end() ? nullptr : &found->second;
  }
  /// Returns the handle of port number 0 at `peer`, or nothing if no VM was declared there.
  std::optional<PortHandle> find_link_peer(Endpoint peer) const;

  /// Queues a copy of `packet` until the next flush.
  void send_packet(PortHandle port, std::span<const std::uint8_t> packet) {
    if (is_device_port(port)) {
      devices_.send_to_device(get_device_vm_id(port), packet);
      has_device_packets_ = true;
      return;
    }
    std::memcpy(link::append_packet(*link_, link_peers_[port >> 32U],
                                    static_cast<std::uint32_t>(port), packet.size()),
                packet.data(), packet.size());
  }
  void flush();

 private:
  Result<PortHandle> open_link_port(const DatagramInterface& interface);

  std::optional<Bundler> link_;
  DeviceBackend& devices_;
  bool has_device_packets_ = false;
  boost::unordered_flat_map<PortHandle, PortOwner> owners_;
  std::vector<Endpoint> link_peers_;
  boost::unordered_flat_map<Endpoint, PortHandle> link_peer_handles_;
};

}  // namespace blocknat::agent
