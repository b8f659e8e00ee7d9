#include "attachment/gateway_rules.h"

#include <fmt/format.h>

#include <boost/endian/conversion.hpp>
#include <vector>

namespace blocknat::attachment {
namespace {

// The transit addresses exist only between the last prerouting chain and the first forward chain,
// so the host's rules see the gateway's address. A reply that the bridge floods, or sends to a
// neighbor that has taken the VM's MAC address, is dropped. So is a request that it floods.
//
// Neither table passes a frame with a VLAN tag: the host's IPv4 rules do not match it, and Linux
// removes the tag before the agent's socket gets it. The bridge adds its own tag after prerouting.
constexpr std::string_view kBridgeTable = R"(table bridge {0} {{
  set gateway_ports {{ type iface_index; elements = {{ {1} }}; }}
  set port_pairs {{ type iface_index . iface_index; elements = {{ {2} }}; }}
  map transit_destinations {{ type iface_index . ether_addr : ether_addr; elements = {{ {3} }}; }}
  map transit_sources {{ type iface_index : ether_addr; elements = {{ {4} }}; }}
  map gateway_addresses {{ type iface_index : ether_addr; elements = {{ {5} }}; }}
  set nat_destinations {{ type iface_index . ether_addr; elements = {{ {6} }}; }}
  chain enter_transit {{
    type filter hook prerouting priority 2147483646;
    ether type != {{ ip, arp }} iif . ether daddr @nat_destinations drop
    ether daddr set iif . ether daddr map @transit_destinations accept
    ether saddr set iif map @transit_sources
  }}
  chain leave_transit {{
    type filter hook forward priority -2147483647;
    iif @gateway_ports iif . oif @port_pairs ether saddr set iif map @gateway_addresses accept
    iif @gateway_ports drop
    oif != @gateway_ports iif . ether daddr @nat_destinations drop
    oif != @gateway_ports accept
    oif . iif != @port_pairs drop
    meta pkttype != broadcast ether daddr set oif map @gateway_addresses accept
    ether type != arp drop
  }}
}}
)";

constexpr std::string_view kBridgeTableFlush = R"(flush table bridge {0}
flush set bridge {0} gateway_ports
flush set bridge {0} port_pairs
flush map bridge {0} transit_destinations
flush map bridge {0} transit_sources
flush map bridge {0} gateway_addresses
flush set bridge {0} nat_destinations
)";

// A hook is bound to a name, which another interface can get, so each rule also checks the index.
constexpr std::string_view kNetdevRequestChain = R"(table netdev {0} {{
  chain from_vm_{1} {{
    type filter hook ingress device "{2}" priority 2147483646;
    iif {1} ether daddr {5} ether type {{ ip, arp }} fwd to {3}
    iif {1} ether type arp dup to {3}
  }}
}}
)";
constexpr std::string_view kNetdevReplyChain = R"(table netdev {0} {{
  chain to_vm_{1} {{
    type filter hook ingress device "{4}" priority 2147483646;
    iif {3} ether saddr {5} fwd to {1}
  }}
}}
)";

std::string format_bridge_table(const std::vector<GatewayConnection>& connections) {
  const auto format_elements = [&](std::string_view format) {
    std::string elements;
    for (const GatewayConnection& connection : connections) {
      elements += fmt::format(
          fmt::runtime(format), fmt::arg("vm", connection.vm_interface_index),
          fmt::arg("port", connection.port_index),
          fmt::arg("gateway", format_mac_address(connection.gateway_mac_address)),
          fmt::arg("transit", format_mac_address(get_transit_mac_address(connection.port_index))));
    }
    return elements;
  };
  return fmt::format(
      kBridgeTable, kRuleTableName, format_elements("{port}, "), format_elements("{port} . {vm}, "),
      format_elements("{vm} . {gateway} : {transit}, "), format_elements("{port} : {transit}, "),
      format_elements("{port} : {gateway}, "),
      format_elements("{vm} . {gateway}, {vm} . {transit}, "));
}

// Declaring a table first makes its deletion succeed if it does not exist.
std::string format_table_deletion(std::string_view family) {
  return fmt::format("table {0} {1}\ndelete table {0} {1}\n", family, kRuleTableName);
}

}  // namespace

MacAddress get_transit_mac_address(unsigned port_index) {
  MacAddress mac_address{0x02, 0x63};
  boost::endian::store_big_u32(&mac_address[2], port_index);
  return mac_address;
}

GatewayRules format_gateway_rules(std::span<const GatewayConnection> connections) {
  GatewayRules rules;
  rules.script = format_table_deletion("netdev");
  std::vector<GatewayConnection> bridged;
  for (const GatewayConnection& connection : connections) {
    if (connection.is_bridged) {
      bridged.push_back(connection);
      continue;
    }
    const auto add_chain = [&](std::string_view format) {
      rules.script +=
          fmt::format(fmt::runtime(format), kRuleTableName, connection.vm_interface_index,
                      connection.vm_interface_name, connection.port_index, connection.port_name,
                      format_mac_address(connection.gateway_mac_address));
      ++rules.chain_count;
    };
    if (!connection.is_released) {
      add_chain(kNetdevRequestChain);
    }
    add_chain(kNetdevReplyChain);
  }
  if (!bridged.empty()) {
    rules.script += format_bridge_table(bridged);
    rules.chain_count += 2;
    rules.update_script = fmt::format(kBridgeTableFlush, kRuleTableName) + rules.script;
  }
  rules.script.insert(0, format_table_deletion("bridge"));
  return rules;
}

}  // namespace blocknat::attachment
