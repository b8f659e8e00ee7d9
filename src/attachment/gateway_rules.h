// The nftables rules that connect each gateway port to its VM's interface, and to nothing else.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "io/device/ethernet.h"

namespace blocknat::attachment {

/// The name of the agent's tables, in the bridge and netdev families.
inline constexpr std::string_view kRuleTableName = "blocknat";

/// The end of a gateway port that faces the VM.
struct GatewayConnection {
  unsigned vm_interface_index = 0;
  /// Only for an interface without a bridge. It must satisfy is_valid_name.
  std::string vm_interface_name;
  unsigned port_index = 0;
  std::string port_name;
  MacAddress gateway_mac_address{};
  bool is_bridged = false;
  /// Without a bridge: the NAT reads the VM's interface itself, and only sends through the port.
  bool is_released = false;

  bool operator==(const GatewayConnection&) const = default;
};

/// Returns the address under which a bridge knows a gateway port. The rules substitute it for the
/// gateway's during the bridge's lookups. The port is locked to it, so without the rules the bridge
/// forwards nothing between the NAT and any VM.
MacAddress get_transit_mac_address(unsigned port_index);

struct GatewayRules {
  /// For `nft -f`. It replaces the agent's tables in one transaction.
  std::string script;
  /// Has the same result, and fails unless the bridge table exists with its sets. It keeps that
  /// table's hooks, because a frame that passes one old and one new hook is dropped. It is empty
  /// without a bridged connection.
  std::string update_script;
  std::size_t chain_count = 0;
};

GatewayRules format_gateway_rules(std::span<const GatewayConnection> connections);

}  // namespace blocknat::attachment
