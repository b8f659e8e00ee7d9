// Creates veth pairs and configures bridge ports. Every function waits for the kernel's RTNL lock.
#pragma once

#include <map>
#include <string>

#include "base/result.h"
#include "io/device/ethernet.h"

namespace blocknat {

struct VethPairOptions {
  std::string name;
  std::string peer_name;
  unsigned mtu = 1500;
  /// The bridge of which `name` becomes a port, or 0.
  unsigned bridge_index = 0;
  /// Of each end, in each direction, or 0 for the kernel's default.
  unsigned queue_count = 0;
};

struct VethPair {
  unsigned index = 0;
  unsigned peer_index = 0;
};

/// Creates a pair that is down, and on which the host answers no ARP and has no IPv6 address. Its
/// MAC address is the highest one, which a bridge does not adopt.
Result<VethPair> create_veth_pair(const VethPairOptions& options);
Status delete_link(unsigned interface_index);
Status set_link_alias(unsigned interface_index, const std::string& alias);
Status add_alternative_name(unsigned interface_index, const std::string& name);
Status delete_alternative_name(unsigned interface_index, const std::string& name);
Status set_link_mtu(unsigned interface_index, unsigned mtu);
/// Makes Linux 6.8 and later handle a change of the interface's carrier now instead of within 1 s.
Status sync_link_state(unsigned interface_index);
/// Sets the interface down and up, which empties its qdiscs.
Status restart_link(unsigned interface_index);
/// Sets net.ipv4.conf.NAME.*. `setting` is an IPV4_DEVCONF_* value.
Status set_ipv4_setting(unsigned interface_index, std::uint16_t setting, std::uint32_t value);
/// See Link::tag.
Status set_link_tag(unsigned interface_index, std::uint32_t tag);
/// Adds or replaces the entry. Unless it is 0, `port_id` is that of the request's netlink socket.
Status add_permanent_neighbor(unsigned interface_index, Ipv4Address address,
                              const MacAddress& mac_address, std::uint32_t port_id = 0);
/// Returns false, with `errno`, if the entry may still exist.
bool delete_neighbor(unsigned interface_index, Ipv4Address address);

/// Makes a bridge accept from the port only the source addresses of its static entries, and flood
/// nothing to it but, if `gets_broadcasts`, broadcasts.
Status lock_bridge_port(unsigned port_index, bool gets_broadcasts);
/// Returns the VLAN of each bridge port's untagged frames, by interface index.
Result<std::map<unsigned, std::uint16_t>> list_port_vlans();
Status set_port_vlan(unsigned port_index, std::uint16_t vlan_id);

enum class BridgeEntry : std::uint8_t {
  /// The bridge terminates the frames instead of flooding them.
  Local,
  /// The bridge forwards the frames to the port, wherever else it sees the address.
  Static,
};

/// Adds an entry in each VLAN that the port has now. The kernel removes them with the port.
Status add_bridge_entry(unsigned port_index, const MacAddress& mac_address, BridgeEntry entry);
Status delete_bridge_entry(unsigned port_index, const MacAddress& mac_address);

}  // namespace blocknat
