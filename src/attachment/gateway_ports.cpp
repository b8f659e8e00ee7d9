#include "attachment/gateway_ports.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "attachment/gateway_routes.h"
#include "io/clock.h"
#include "io/device/interfaces.h"
#include "io/device/virtual_links.h"
#include "io/script_runner.h"
#include "state/resources/validation.h"

namespace blocknat::attachment {
namespace {

constexpr std::string_view kNatPrefix = "bnat";
constexpr std::string_view kStandbySuffix = " standby";
/// A single failure is expected: an interface in the rules can disappear before nft runs.
constexpr unsigned kMaxFailureCount = 3;
constexpr Duration kRuleRetryInterval = 1s;

struct PortSettings {
  /// Returns the port's alias, which is set last, and so marks a complete port with these settings.
  std::string describe() const {
    return fmt::format("blocknat gateway: vm_address={} mtu={} vlan={}{}", to_string(vm_address),
                       pair.mtu, vlan_id, is_standby ? kStandbySuffix : "");
  }

  VethPairOptions pair;
  Ipv4Address vm_address;
  /// 0 unless the bridge filters VLANs.
  std::uint16_t vlan_id = 0;
  bool is_standby = false;
};

std::map<unsigned, PortSettings> make_port_settings(const GatewayPorts::PortRequests& requests,
                                                    const LinkTable& links) {
  std::map<unsigned, PortSettings> ports;
  std::optional<std::map<unsigned, std::uint16_t>> vlan_ids;
  for (const auto& [interface_index, request] : requests) {
    const Link& link = *links.find_by_index(interface_index);
    PortSettings& port = ports[interface_index] = {
        .pair = {.name = get_gateway_port_name(interface_index),
                 .peer_name = fmt::format("{}{}", kNatPrefix, interface_index),
                 .mtu = link.mtu,
                 .bridge_index = link.master_index},
        .vm_address = request.vm_address,
        .is_standby = request.is_standby};
    if (const Link* bridge = links.find_by_index(link.master_index);
        bridge != nullptr && bridge->filters_vlans) {
      if (!vlan_ids) {
        vlan_ids = list_port_vlans().value_or(std::map<unsigned, std::uint16_t>());
      }
      port.vlan_id = (*vlan_ids)[interface_index];
    }
  }
  return ports;
}

/// The port may have another MTU and `is_standby` than `settings`.
std::optional<VethPair> find_complete_port(PortSettings settings, const LinkTable& links) {
  const Link* port = links.find_by_name(settings.pair.name);
  const Link* peer = links.find_by_name(settings.pair.peer_name);
  if (port == nullptr || peer == nullptr || !port->is_up || !peer->is_up ||
      port->master_index != settings.pair.bridge_index) {
    return std::nullopt;
  }
  settings.pair.mtu = port->mtu;
  settings.is_standby = port->alias.ends_with(kStandbySuffix);
  if (port->alias != settings.describe()) {
    return std::nullopt;
  }
  return VethPair{port->index, peer->index};
}

/// Keeps the port, because a new one would not forward until STP has passed its forward delays.
Result<VethPair> update_port(VethPair pair, const PortSettings& settings, const LinkTable& links) {
  if (links.find_by_index(pair.index)->alias == settings.describe() &&
      links.find_by_index(pair.peer_index)->mtu == settings.pair.mtu) {
    return pair;
  }
  if (settings.pair.bridge_index != 0) {
    BLOCKNAT_RETURN_IF_ERROR(lock_bridge_port(pair.index, !settings.is_standby));
  }
  BLOCKNAT_RETURN_IF_ERROR(set_link_mtu(pair.peer_index, settings.pair.mtu));
  BLOCKNAT_RETURN_IF_ERROR(set_link_mtu(pair.index, settings.pair.mtu));
  BLOCKNAT_RETURN_IF_ERROR(set_link_alias(pair.index, settings.describe()));
  return pair;
}

Result<VethPair> create_port(const PortSettings& settings) {
  BLOCKNAT_ASSIGN_OR_RETURN(pair, create_veth_pair(settings.pair));
  if (settings.pair.bridge_index != 0) {
    BLOCKNAT_RETURN_IF_ERROR(lock_bridge_port(pair.index, !settings.is_standby));
  }
  if (settings.vlan_id != 0) {
    BLOCKNAT_RETURN_IF_ERROR(set_port_vlan(pair.index, settings.vlan_id));
  }
  BLOCKNAT_RETURN_IF_ERROR(set_interface_up(settings.pair.name));
  BLOCKNAT_RETURN_IF_ERROR(set_interface_up(settings.pair.peer_name));
  BLOCKNAT_RETURN_IF_ERROR(set_link_alias(pair.index, settings.describe()));
  return pair;
}

Result<VethPair> ensure_port(const PortSettings& settings, const Link& vm_link,
                             const LinkTable& links) {
  if (vm_link.master_index == 0 && !is_valid_name(vm_link.name)) {
    return make_error("nft cannot name interface {:?}", vm_link.name);
  }
  const std::optional<VethPair> existing = find_complete_port(settings, links);
  BLOCKNAT_ASSIGN_OR_RETURN(
      pair, existing ? update_port(*existing, settings, links) : create_port(settings));
  if (vm_link.master_index != 0 && !settings.is_standby) {
    BLOCKNAT_RETURN_IF_ERROR(
        add_bridge_entry(pair.index, get_transit_mac_address(pair.index), BridgeEntry::Static));
  }
  return pair;
}

/// Returns the connection to the port `pair`, after adding its routes.
Result<GatewayConnection> connect_port(const GatewayPorts::PortRequest& request, VethPair pair,
                                       const Link& vm_link, const Result<GatewayRoutes>& routes,
                                       const HostPolicy& policy) {
  const bool is_bridged = vm_link.master_index != 0;
  GatewayConnection connection{.vm_interface_index = vm_link.index,
                               .vm_interface_name = is_bridged ? "" : vm_link.name,
                               .port_index = pair.index,
                               .port_name = get_gateway_port_name(vm_link.index),
                               .vm_address = request.vm_address,
                               .gateway_mac_address = get_gateway_mac_address(request.vm_address),
                               .is_bridged = is_bridged,
                               .calls_iptables = policy.calls_iptables(vm_link),
                               .is_released = !is_bridged && request.is_released};
  if (!is_bridged && request.is_routed) {
    BLOCKNAT_RETURN_IF_ERROR(routes);
    BLOCKNAT_RETURN_IF_ERROR(check_routable(request.vm_address));
    connection.is_routed = true;
    connection.guest_mac_address = request.guest_mac_address;
    connection.owns_forwarding = routes->owns_forwarding(vm_link);
    BLOCKNAT_RETURN_IF_ERROR(routes->ensure_routes(connection));
  }
  connection.is_tracked =
      (connection.is_routed || connection.calls_iptables) && policy.may_track_connections();
  return connection;
}

void delete_other_ports(const std::map<unsigned, PortSettings>& ports, const LinkTable& links) {
  for (const auto& [index, link] : links.get_links()) {
    const unsigned vm_interface_index = get_vm_interface_index(link);
    const auto port = ports.find(vm_interface_index);
    if (vm_interface_index != 0 &&
        (port == ports.end() || !find_complete_port(port->second, links))) {
      delete_link(index).or_else([](const Error& error) { spdlog::warn("{}", error.message); });
    }
  }
}

}  // namespace

GatewayPorts::PortIndexes GatewayPorts::reconcile_ports(const PortRequests& requests,
                                                        const LinkTable& links,
                                                        const HostPolicy& policy) {
  const std::map<unsigned, PortSettings> ports = make_port_settings(requests, links);
  delete_other_ports(ports, links);
  const Result<GatewayRoutes> routes = GatewayRoutes::query(links);
  PortIndexes indexes;
  std::vector<GatewayConnection> connections;
  for (const auto& [interface_index, settings] : ports) {
    const Link& vm_link = *links.find_by_index(interface_index);
    if (settings.is_standby) {
      // After a failure, the VM's first rule waits for a new port.
      std::ignore = ensure_port(settings, vm_link, links);
      continue;
    }
    indexes[interface_index] =
        ensure_port(settings, vm_link, links).and_then([&](VethPair pair) -> Result<unsigned> {
          BLOCKNAT_ASSIGN_OR_RETURN(
              connection, connect_port(requests.at(vm_link.index), pair, vm_link, routes, policy));
          connections.push_back(connection);
          const Link* port = links.find_by_index(pair.index);
          const bool is_forwarding = port != nullptr && port->is_forwarding;
          return !connection.is_bridged || is_forwarding ? pair.peer_index : 0;
        });
  }
  apply_rules(connections, policy);
  if (routes && connections_ == connections) {
    routes->delete_other_routes(connections);
  }
  for (const GatewayConnection& connection : connections) {
    if (!connections_ || std::ranges::count(*connections_, connection) == 0) {
      indexes[connection.vm_interface_index] =
          has_rule_error() ? tl::make_unexpected(rule_error_) : Result<unsigned>(0);
    }
  }
  return indexes;
}

void GatewayPorts::release_interfaces(const std::set<unsigned>& interface_indexes,
                                      const HostPolicy& policy) {
  if (!connections_) {
    return;
  }
  std::vector<GatewayConnection> connections = *connections_;
  for (GatewayConnection& connection : connections) {
    connection.is_released =
        !connection.is_bridged && interface_indexes.contains(connection.vm_interface_index);
  }
  if (connections != connections_) {
    apply_rules(std::move(connections), policy);
  }
}

void GatewayPorts::apply_rules(std::vector<GatewayConnection> connections,
                               const HostPolicy& policy) {
  const GatewayRules rules = format_gateway_rules(connections);
  if (policy.get_own_chain_count() == rules.chain_count &&
      (connections.empty() || connections == connections_)) {
    connections_ = std::move(connections);
    failure_count_ = 0;
    return;
  }
  if (has_rule_error() && get_monotonic_time() < retry_time_) {
    return;
  }
  // With the same connections, the chains are wrong, and only a replacement removes a surplus one.
  const bool is_updated = !rules.update_script.empty() && policy.get_own_chain_count() != 0 &&
                          connections != connections_ &&
                          run_script({"nft", "-f"}, rules.update_script);
  if (const Status status = is_updated ? Status() : run_script({"nft", "-f"}, rules.script);
      !status) {
    ++failure_count_;
    rule_error_ = {status.error().message.substr(0, status.error().message.find('\n'))};
    retry_time_ = get_monotonic_time() + kRuleRetryInterval;
    if (has_rule_error() && policy.get_own_chain_count() == 0) {
      connections_.reset();
    }
    return;
  }
  connections_ = std::move(connections);
  failure_count_ = 0;
}

bool GatewayPorts::has_rule_error() const {
  return failure_count_ >= kMaxFailureCount;
}

}  // namespace blocknat::attachment
