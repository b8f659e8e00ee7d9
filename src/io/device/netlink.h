// The routing netlink operations that attaching a VM needs.
#pragma once

#include <string>

#include "base/result.h"
#include "io/device/ethernet.h"
#include "io/file_descriptor.h"

namespace blocknat {

struct EthernetLink {
  unsigned interface_index = 0;
  /// The Linux bridge of which the interface is a port, or 0.
  unsigned bridge_index = 0;

  bool operator==(const EthernetLink&) const = default;
};

/// Fails if `name` does not exist, is not Ethernet, or has a master other than a Linux bridge.
Result<EthernetLink> find_ethernet_link(const std::string& name);

/// The result may be too low while interfaces change, which also causes a link notification.
std::size_t count_bridge_ports(unsigned bridge_index);

/// Makes a bridge terminate frames for `mac_address`, instead of flooding them, in each VLAN that
/// its port `port_index` has now. The kernel removes the entries with the port.
Status add_local_bridge_address(unsigned port_index, const MacAddress& mac_address);

/// Unlike SIOCSIFADDR, keeps the interface's other addresses and its routes.
Status add_interface_address(unsigned interface_index, Ipv4Address address,
                             std::uint8_t prefix_length);

/// Returns a descriptor that becomes readable after any change in the RTMGRP_* `groups`.
Result<FileDescriptor> open_routing_notifications(std::uint32_t groups);
/// Discards the notifications that are queued on a descriptor from open_routing_notifications.
void discard_routing_notifications(int descriptor);

}  // namespace blocknat
