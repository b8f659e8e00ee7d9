// The nftables rules that connect each gateway port to its VM's interface, and to nothing else.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "io/device/links.h"

namespace blocknat::attachment {

/// The agent's chains with this priority follow the host's.
inline constexpr std::int32_t kLastChainPriority = 2147483646;
/// The bit of the packet mark that selects a routed connection's routes. Packets have it only
/// between the last prerouting chain and the first forward chain.
inline constexpr std::uint32_t kRouteMark = 0x20;

/// `family` is an NFPROTO_* value.
bool is_own_table(std::uint8_t family, std::string_view name);

std::string get_gateway_port_name(unsigned vm_interface_index);
/// Returns the index in a gateway port's name, or 0 for another interface.
unsigned get_vm_interface_index(const Link& link);

/// The end of a gateway port that faces the VM.
struct GatewayConnection {
  unsigned vm_interface_index = 0;
  /// Only for an interface without a bridge. It must satisfy is_valid_name.
  std::string vm_interface_name;
  unsigned port_index = 0;
  std::string port_name;
  Ipv4Address vm_address;
  MacAddress gateway_mac_address{};
  bool is_bridged = false;
  /// The bridge passes its frames to the host's IPv4 chains.
  bool calls_iptables = false;
  /// Without a bridge: the NAT reads the VM's interface itself, and only sends through the port.
  bool is_released = false;
  /// Without a bridge: the host routes the IPv4 packets. See GatewayRoutes.
  bool is_routed = false;
  /// Only for a routed connection. Replies to any other station are dropped.
  MacAddress guest_mac_address{};
  /// See GatewayRoutes::owns_forwarding.
  bool owns_forwarding = false;
  /// The rules for zones and source addresses would otherwise turn connection tracking on.
  bool is_tracked = false;

  bool operator==(const GatewayConnection&) const = default;
};

/// Returns the address under which a bridge knows a gateway port. The rules substitute it for the
/// gateway's during the bridge's lookups. The port is locked to it, so without the rules the bridge
/// forwards nothing between the NAT and any VM.
MacAddress get_transit_mac_address(unsigned port_index);

struct GatewayRules {
  /// For `nft -f`. It replaces the agent's tables in one transaction.
  std::string script;
  /// Has the same result, and fails unless the bridge and ip tables that it needs exist with their
  /// sets. It keeps their hooks, because a frame that passes one old and one new hook is dropped.
  /// It is empty if it needs neither.
  std::string update_script;
  std::size_t chain_count = 0;
};

/// `connections` must be sorted by vm_interface_index, so that an older VM keeps its zone.
GatewayRules format_gateway_rules(std::span<const GatewayConnection> connections);

}  // namespace blocknat::attachment
