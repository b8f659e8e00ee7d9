// Opens the network interfaces of this process's network namespace. Every returned descriptor is
// non-blocking, and its frames start with an OffloadHeader.
#pragma once

#include <string>

#include "base/result.h"
#include "io/device/ethernet.h"
#include "io/file_descriptor.h"

namespace blocknat {

Status set_interface_up(const std::string& name);

/// Sets the `txqueuelen` of the interface `name` to `frame_count`, unless it is larger.
Status raise_queue_length(const std::string& name, int frame_count);

/// Attaches to the TUN device `name`, which is created if needed. A new device is down.
Result<FileDescriptor> open_tun_device(const std::string& name, bool is_multi_queue);

/// Makes the TUN or TAP device `name` of `descriptor` remain after its descriptors are closed.
Status make_device_persistent(int descriptor, const std::string& name);

/// Like open_tun_device, for a TAP device. Sets the device up.
Result<FileDescriptor> open_transient_tap_device(const std::string& name);

/// Like open_tun_device, for a TAP device that persists after the descriptor is closed, so that
/// its bridge membership survives a restart. Sets the device up.
Result<FileDescriptor> open_tap_device(const std::string& name);

/// An `ether_type` that selects every frame, before tc programs and bridges see it.
inline constexpr std::uint16_t kEtherTypeAll = 0x0003;

/// Opens a packet socket for the incoming frames of `ether_type` that are ARP messages or are
/// addressed to `mac_address`. With kEtherTypeAll, it gets no frame with a VLAN tag. With another
/// type, Linux removes the tag first.
Result<FileDescriptor> open_packet_socket(unsigned interface_index, std::uint16_t ether_type,
                                          const MacAddress& mac_address);

/// Sets the filter of open_packet_socket, which keeps the kernel from copying east-west traffic.
bool attach_gateway_filter(const FileDescriptor& descriptor, const MacAddress& mac_address);

/// Returns the name of the first interface that has the local `address`, with a prefix of at most
/// `max_prefix_length` bits.
Result<std::string> find_interface(Ipv4Address address, unsigned max_prefix_length = 32);

Result<unsigned> query_interface_mtu(const std::string& name);

}  // namespace blocknat
