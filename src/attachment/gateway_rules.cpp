#include "attachment/gateway_rules.h"

#include <fmt/format.h>
#include <linux/netfilter.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <map>
#include <set>
#include <vector>

#include "fastpath/bpf/host_watch.h"

namespace blocknat::attachment {
namespace {

using fastpath::kIpTableName;
using fastpath::kLinkTableName;

constexpr std::string_view kPortPrefix = "bngw";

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

// The host's rules see each packet of a routed connection between the first chain and the last.
// A packet that they send elsewhere is dropped, because the host may route the VM's address to
// another guest. For the same reason, the host never reports an expired TTL.
constexpr std::string_view kIpTable = R"(table ip {0} {{
  set gateway_ports {{ type iface_index; elements = {{ {1} }}; }}
  set port_pairs {{ type iface_index . iface_index; elements = {{ {2} }}; }}
  set nat_destinations {{ type iface_index . ether_addr; elements = {{ {3} }}; }}
  set closed_interfaces {{ type iface_index; elements = {{ {4} }}; }}
  chain select_route {{
    ip ttl 1 ip ttl set 2
    meta mark set meta mark | {5}
  }}
  chain enter_route {{
    type filter hook prerouting priority 2147483646;
    iif @gateway_ports goto select_route
    iif . ether daddr @nat_destinations goto select_route
  }}
  chain protect_host {{
    type filter hook input priority -2147483647;
    iif @gateway_ports drop
    iif . ether daddr @nat_destinations drop
  }}
  chain leave_route {{
    type filter hook forward priority -2147483647;
    iif . oif @port_pairs meta mark set meta mark & {6} accept
    iif @closed_interfaces drop
    oif @gateway_ports drop
    iif . ether daddr @nat_destinations drop
  }}
  chain save_station {{
    type filter hook postrouting priority 2147483646;
    oif @gateway_ports meta mark set {7}
  }}
}}
)";

constexpr std::string_view kIpTableFlush = R"(flush table ip {0}
flush set ip {0} gateway_ports
flush set ip {0} port_pairs
flush set ip {0} nat_destinations
flush set ip {0} closed_interfaces
flush set ip {0} vm_addresses
flush set ip {0} quoted_addresses
flush set ip {0} gateway_addresses
flush set ip {0} routed_requests
flush set ip {0} unique_destinations
)";

// Without zones, the host would join the connections and the fragments of VMs with one address.
// Reassembly has the priority -400. The second chain leaves the raw chains' choice of a zone.
constexpr std::string_view kZoneChains = R"(table ip {0} {{
  chain select_zone {{
    ct zone set iif map {{ {1} }} accept
    ct zone set iif . ether daddr map {{ {2} }}
  }}
  chain separate_fragments {{
    type filter hook prerouting priority -401;
    ip frag-off & 0x3fff != 0 goto select_zone
  }}
  chain separate_connections {{
    type filter hook prerouting priority -201;
    goto select_zone
  }}
}}
)";

// The NAT drops a request whose source the host has masqueraded. A connection gets only its first
// source translation, and no NAT chain can have a lower priority. With br_netfilter, the output
// interface is the bridge, so only the frame's destination identifies a request.
constexpr std::string_view kSourceChain = R"(table ip {0} {{
  chain keep_source {{
    type nat hook postrouting priority -199;
    @ll,0,48 {{ {1} }} snat to ip saddr
  }}
}}
)";

// The host routes the ICMP errors and TCP resets that it generates by its main table, which may
// lead to another guest or to the underlay. They carry no trace of the offending packet's
// interface. An error that quotes a VM's address therefore passes only if the quoted addresses were
// seen outside the NAT, or if it leaves through the interface of the only VM with that address.
//
// @nh,96,64 is the pair of source and destination address. @th,160,32 and @th,192,32 are those of
// the quoted packet. nft 1.0.6 does not look up a raw payload in a set of addresses.
constexpr std::string_view kErrorChains = R"(table ip {0} {{
  set vm_addresses {{ type ipv4_addr; elements = {{ {5} }}; }}
  set quoted_addresses {{ typeof @th,160,32; elements = {{ {1} }}; }}
  set gateway_addresses {{ type ether_addr; elements = {{ {2} }}; }}
  set routed_requests {{ type iface_index . ether_addr; {3} }}
  set unique_destinations {{ type iface_index . ipv4_addr; {4} }}
  set pairs_to_host {{ typeof @nh,96,64; flags dynamic, timeout; timeout 5s; size 65536; }}
  set pairs_to_vms {{ typeof @nh,96,64; flags dynamic, timeout; timeout 5s; size 65536; }}
  set nat_pairs_to_host {{ typeof @nh,96,64; flags dynamic, timeout; timeout 5s; size 65536; }}
  chain record_nat_request {{
    iif . ether daddr @routed_requests drop
    ip saddr @vm_addresses update @nat_pairs_to_host {{ @nh,96,64 }} accept
    drop
  }}
  chain record_pairs {{
    type filter hook prerouting priority -2147483647;
    ether daddr @gateway_addresses fib daddr type local goto record_nat_request
    ether daddr @gateway_addresses accept
    ether saddr @gateway_addresses accept
    ip saddr @vm_addresses fib daddr type local update @pairs_to_host {{ @nh,96,64 }}
    ip daddr @vm_addresses update @pairs_to_vms {{ @nh,96,64 }}
  }}
  chain check_error {{
    fib daddr type local accept
    @th,192,32 @quoted_addresses @th,160,64 != @pairs_to_vms drop
    @th,160,32 != @quoted_addresses accept
    @th,160,64 @pairs_to_host @th,160,64 != @nat_pairs_to_host accept
    oif . ip daddr != @unique_destinations drop
  }}
  chain check_reset {{
    ip saddr @vm_addresses drop
    ip daddr @vm_addresses oif . ip daddr != @unique_destinations drop
  }}
  chain confine_errors {{
    type filter hook output priority 2147483646;
    icmp type {{ destination-unreachable, redirect, time-exceeded, parameter-problem }} \
      goto check_error
    tcp flags & rst != 0 fib saddr type != local goto check_reset
  }}
}}
)";

/// Routing replaces a request's source MAC address, by which the NAT identifies the guest. The mark
/// therefore carries this hash of it to the gateway port, where a map restores it.
constexpr std::string_view kStationHash = "jhash ether saddr mod 0xffffffff seed 0x626e6174";

// A hook is bound to a name, which another interface can get, so each rule also checks the index.
constexpr std::string_view kRequestChain = R"(  chain from_vm_{vm} {{
    type filter hook ingress device "{vm_name}" priority 2147483646;
    iif {vm} ether daddr {gateway} ether type {{ ip, arp }} fwd to {port}
    iif {vm} ether type arp dup to {port}
  }}
)";
constexpr std::string_view kReplyChain = R"(  chain to_vm_{vm} {{
    type filter hook ingress device "{port_name}" priority 2147483646;
    iif {port} ether saddr {gateway} fwd to {vm}
  }}
)";
// nft 1.0.6 makes `ether saddr` depend on an input interface, which an egress chain lacks.
constexpr std::string_view kRoutedChains = R"(  map stations_{vm} {{
    typeof meta mark : @ll,48,48; flags dynamic, timeout; timeout 10s; size 256;
  }}
  chain from_vm_{vm} {{
    type filter hook ingress device "{vm_name}" priority 2147483646;
    iif {vm} ether daddr {gateway} ip saddr != {address} drop
    iif {vm} ether daddr {gateway} ether type ip \
      update @stations_{vm} {{ {station_hash} : @ll,48,48 }} meta pkttype set host accept
    iif {vm} ether daddr {gateway} ether type arp fwd to {port}
    iif {vm} ether type arp dup to {port}
  }}
  chain to_nat_{vm} {{
    type filter hook egress device "{port_name}" priority 2147483646;
    meta protocol ip @ll,48,48 set meta mark map @stations_{vm} meta mark set 0 accept
    meta protocol ip drop
  }}
  chain to_vm_{vm} {{
    type filter hook ingress device "{port_name}" priority 2147483646;
    iif {port} ether saddr {gateway} ether type arp fwd to {vm}
    iif {port} ether saddr {gateway} ether daddr {guest} meta pkttype set host accept
    drop
  }}
)";

std::string format_connection(std::string_view format, const GatewayConnection& connection) {
  return fmt::format(
      fmt::runtime(format), fmt::arg("vm", connection.vm_interface_index),
      fmt::arg("vm_name", connection.vm_interface_name), fmt::arg("port", connection.port_index),
      fmt::arg("port_name", connection.port_name),
      fmt::arg("gateway", format_mac_address(connection.gateway_mac_address)),
      fmt::arg("guest", format_mac_address(connection.guest_mac_address)),
      fmt::arg("transit", format_mac_address(get_transit_mac_address(connection.port_index))),
      fmt::arg("address", to_string(connection.vm_address)),
      fmt::arg("address_value", connection.vm_address.get_value()),
      fmt::arg("station_hash", kStationHash));
}

std::string format_elements(std::string_view format,
                            const std::vector<GatewayConnection>& connections) {
  std::string elements;
  for (const GatewayConnection& connection : connections) {
    elements += format_connection(format, connection);
  }
  return elements;
}

std::string format_bridge_table(const std::vector<GatewayConnection>& connections) {
  const auto format = [&](std::string_view text) { return format_elements(text, connections); };
  return fmt::format(kBridgeTable, kLinkTableName, format("{port}, "), format("{port} . {vm}, "),
                     format("{vm} . {gateway} : {transit}, "), format("{port} : {transit}, "),
                     format("{port} : {gateway}, "),
                     format("{vm} . {gateway}, {vm} . {transit}, "));
}

std::string format_ip_table(const std::vector<GatewayConnection>& connections) {
  const auto format = [&](std::string_view text) { return format_elements(text, connections); };
  std::string closed_interfaces;
  for (const GatewayConnection& connection : connections) {
    closed_interfaces +=
        format_connection(connection.owns_forwarding ? "{vm}, {port}, " : "{port}, ", connection);
  }
  return fmt::format(kIpTable, kIpTableName, format("{port}, "),
                     format("{vm} . {port}, {port} . {vm}, "), format("{vm} . {gateway}, "),
                     closed_interfaces, kRouteMark, ~kRouteMark, kStationHash);
}

std::string format_zone_chains(const std::vector<GatewayConnection>& connections) {
  std::string reply_zones;
  std::string request_zones;
  std::set<std::pair<Ipv4Address, unsigned>> used_zones;
  for (const GatewayConnection& connection : connections) {
    // Only the VMs with one address need different zones.
    unsigned zone = 0;
    for (unsigned offset = 0; offset <= 0x7fffU; ++offset) {
      zone = 0x8000U | ((connection.vm_interface_index + offset) & 0x7fffU);
      if (used_zones.emplace(connection.vm_address, zone).second) {
        break;
      }
    }
    reply_zones += fmt::format("{} : {}, ", connection.port_index, zone);
    request_zones +=
        fmt::format("{} : {}, ", format_connection("{vm} . {gateway}", connection), zone);
  }
  return fmt::format(kZoneChains, kIpTableName, reply_zones, request_zones);
}

std::string format_source_chain(const std::vector<GatewayConnection>& connections) {
  std::string addresses;
  for (const GatewayConnection& connection : connections) {
    addresses += fmt::format("0x{:02x}, ", fmt::join(connection.gateway_mac_address, ""));
  }
  return fmt::format(kSourceChain, kIpTableName, addresses);
}

std::string format_error_chains(const std::vector<GatewayConnection>& connections) {
  std::map<Ipv4Address, unsigned> vm_counts;
  for (const GatewayConnection& connection : connections) {
    ++vm_counts[connection.vm_address];
  }
  std::string routed_requests;
  std::string unique_destinations;
  for (const GatewayConnection& connection : connections) {
    if (connection.is_routed) {
      routed_requests += format_connection("{vm} . {gateway}, ", connection);
      if (vm_counts[connection.vm_address] == 1) {
        unique_destinations += format_connection("{vm} . {address}, ", connection);
      }
    }
  }
  // nft refuses an empty list.
  const auto format_list = [](const std::string& elements) {
    return elements.empty() ? "" : fmt::format("elements = {{ {} }};", elements);
  };
  return fmt::format(kErrorChains, kIpTableName, format_elements("{address_value}, ", connections),
                     format_elements("{gateway}, ", connections), format_list(routed_requests),
                     format_list(unique_destinations), format_elements("{address}, ", connections));
}

// Declaring a table first makes its deletion succeed if it does not exist.
std::string format_table_deletion(std::string_view family, std::string_view name) {
  return fmt::format("table {0} {1}\ndelete table {0} {1}\n", family, name);
}

}  // namespace

bool is_own_table(std::uint8_t family, std::string_view name) {
  return family == NFPROTO_IPV4
             ? name == kIpTableName
             : (family == NFPROTO_BRIDGE || family == NFPROTO_NETDEV) && name == kLinkTableName;
}

std::string get_gateway_port_name(unsigned vm_interface_index) {
  return fmt::format("{}{}", kPortPrefix, vm_interface_index);
}

unsigned get_vm_interface_index(const Link& link) {
  const unsigned index = link.name.starts_with(kPortPrefix)
                             ? std::strtoul(link.name.c_str() + kPortPrefix.size(), nullptr, 10)
                             : 0;
  return link.kind == "veth" && link.name == get_gateway_port_name(index) ? index : 0;
}

MacAddress get_transit_mac_address(unsigned port_index) {
  MacAddress mac_address{0x02, 0x63};
  boost::endian::store_big_u32(&mac_address[2], port_index);
  return mac_address;
}

GatewayRules format_gateway_rules(std::span<const GatewayConnection> connections) {
  GatewayRules rules;
  std::string netdev_chains;
  std::vector<GatewayConnection> bridged;
  std::vector<GatewayConnection> routed;
  std::vector<GatewayConnection> passing_ip_chains;
  for (const GatewayConnection& connection : connections) {
    if (connection.is_routed || connection.calls_iptables) {
      passing_ip_chains.push_back(connection);
    }
    const auto add_chains = [&](std::string_view format, std::size_t count) {
      netdev_chains += format_connection(format, connection);
      rules.chain_count += count;
    };
    if (connection.is_bridged) {
      bridged.push_back(connection);
    } else if (connection.is_routed) {
      routed.push_back(connection);
      add_chains(kRoutedChains, 3);
    } else {
      if (!connection.is_released) {
        add_chains(kRequestChain, 1);
      }
      add_chains(kReplyChain, 1);
    }
  }
  std::string tables = format_table_deletion("netdev", kLinkTableName);
  if (!netdev_chains.empty()) {
    tables += fmt::format("table netdev {} {{\n{}}}\n", kLinkTableName, netdev_chains);
  }
  if (!bridged.empty()) {
    tables += format_bridge_table(bridged);
    rules.chain_count += 2;
  }
  if (!routed.empty()) {
    tables += format_ip_table(routed);
    rules.chain_count += 4;
  }
  if (std::ranges::any_of(routed, &GatewayConnection::is_tracked)) {
    tables += format_zone_chains(routed);
    rules.chain_count += 2;
  }
  if (!passing_ip_chains.empty()) {
    tables += format_error_chains(passing_ip_chains);
    rules.chain_count += 2;
  }
  if (std::ranges::any_of(passing_ip_chains, &GatewayConnection::is_tracked)) {
    tables += format_source_chain(passing_ip_chains);
    rules.chain_count += 1;
  }
  const std::string bridge_deletion = format_table_deletion("bridge", kLinkTableName);
  const std::string ip_deletion = format_table_deletion("ip", kIpTableName);
  rules.script = bridge_deletion + ip_deletion + tables;
  if (!bridged.empty() || !routed.empty()) {
    rules.update_script =
        (bridged.empty() ? bridge_deletion : fmt::format(kBridgeTableFlush, kLinkTableName)) +
        (routed.empty() ? ip_deletion : fmt::format(kIpTableFlush, kIpTableName)) + tables;
  }
  return rules;
}

}  // namespace blocknat::attachment
