#include "attachment/gateway_routes.h"

#include <linux/fib_rules.h>
#include <linux/ip.h>
#include <linux/neighbour.h>
#include <linux/rtnetlink.h>
#include <spdlog/spdlog.h>

#include "io/device/routing_request.h"
#include "io/device/virtual_links.h"

namespace blocknat::attachment {
namespace {

/// Leaves room for the rules that `ip rule add` puts before the first one.
constexpr std::uint32_t kMaxPriority = 99;
/// The table of an interface's packets is this plus the interface's index.
constexpr std::uint32_t kFirstTableId = 0x6200'0000;
/// 192.0.0.7, the last address of RFC 7335's prefix, which no packet on a link has.
constexpr Ipv4Address kNextHopAddress(192, 0, 0, 7);

constexpr std::uint16_t kReplaceFlags = NLM_F_ACK | NLM_F_CREATE | NLM_F_REPLACE;

RoutingRequest make_route_request(std::uint16_t type, std::uint16_t flags, unsigned input_index) {
  RoutingRequest request(type, flags,
                         rtmsg{.rtm_family = AF_INET,
                               .rtm_protocol = RTPROT_KERNEL,
                               .rtm_type = RTN_UNICAST,
                               .rtm_flags = RTNH_F_ONLINK});
  mnl_attr_put_u32(request.get_message(), RTA_TABLE, kFirstTableId + input_index);
  return request;
}

/// Sends the marked packets of `input_index` to the station `mac_address` behind `output_index`.
Status set_route(unsigned input_index, unsigned output_index, const MacAddress& mac_address) {
  RoutingRequest request = make_route_request(RTM_NEWROUTE, kReplaceFlags, input_index);
  mnl_attr_put_u32(request.get_message(), RTA_OIF, output_index);
  mnl_attr_put_u32(request.get_message(), RTA_GATEWAY,
                   convert_byte_order(kNextHopAddress.get_value()));
  BLOCKNAT_RETURN_IF_ERROR(add_permanent_neighbor(output_index, kNextHopAddress, mac_address));
  // An interface that is down can have no route. Its link notification causes another attempt.
  if (!request.execute() && errno != ENETDOWN) {
    return make_system_error("cannot add a route through interface_index={}", output_index);
  }
  return {};
}

/// The operator may have turned it on since `link` was read, as in a script that then adds rules.
bool is_forwarding_now(const Link& link) {
  if (link.forwards_ipv4) {
    return true;
  }
  RoutingRequest request(RTM_GETLINK, /*flags=*/0,
                         ifinfomsg{.ifi_index = static_cast<int>(link.index)});
  return request.execute() && parse_link(request.get_message()).forwards_ipv4;
}

}  // namespace

Status check_routable(Ipv4Address vm_address) {
  RoutingRequest request(RTM_GETROUTE, /*flags=*/0,
                         rtmsg{.rtm_family = AF_INET, .rtm_dst_len = 32});
  mnl_attr_put_u32(request.get_message(), RTA_DST, convert_byte_order(vm_address.get_value()));
  if (request.execute() && get_body<rtmsg>(request.get_message()).rtm_type != RTN_UNICAST) {
    return make_error("the host cannot route to address={}, which it uses itself",
                      to_string(vm_address));
  }
  return {};
}

Result<GatewayRoutes> GatewayRoutes::query(const LinkTable& links) {
  GatewayRoutes routes(links);
  const auto add_rule = [&](const nlmsghdr* message) {
    const auto find = [&](std::uint16_t type) {
      return find_attribute<fib_rule_hdr>(message, type);
    };
    const auto priority = read_value<std::uint32_t>(find(FRA_PRIORITY));
    const auto table_id = read_value<std::uint32_t>(find(FRA_TABLE));
    if (priority <= kMaxPriority && table_id > kFirstTableId &&
        read_value<std::uint8_t>(find(FRA_PROTOCOL)) == RTPROT_KERNEL) {
      routes.rules_.insert({table_id - kFirstTableId, read_string(find(FRA_IIFNAME)),
                            get_body<fib_rule_hdr>(message).action == FR_ACT_BLACKHOLE,
                            find(FRA_FWMARK) != nullptr, priority});
    } else if (priority != 0) {
      routes.first_host_priority_ = std::min(routes.first_host_priority_, priority);
    }
    return true;
  };
  if (!RoutingRequest(RTM_GETRULE, NLM_F_DUMP, fib_rule_hdr{.family = AF_INET})
           .execute_dump(add_rule, [&] { routes.rules_.clear(); })) {
    return make_system_error("cannot list the routing rules");
  }
  return routes;
}

// An earlier rule of the host could take the packets, which the agent's chain would then drop.
std::uint32_t GatewayRoutes::get_priority(bool is_blackhole) const {
  return std::clamp(first_host_priority_ - 1, 1U, kMaxPriority) - (is_blackhole ? 0 : 1);
}

bool GatewayRoutes::owns_forwarding(const Link& link) const {
  return !is_forwarding_now(link) || std::ranges::any_of(rules_, [&](const Rule& rule) {
    return rule.interface_index == link.index && rule.is_blackhole;
  });
}

Status GatewayRoutes::ensure_routes(const GatewayConnection& connection) const {
  const unsigned vm_index = connection.vm_interface_index;
  const unsigned port_index = connection.port_index;
  BLOCKNAT_RETURN_IF_ERROR(set_route(vm_index, port_index, connection.gateway_mac_address));
  BLOCKNAT_RETURN_IF_ERROR(set_route(port_index, vm_index, connection.guest_mac_address));
  BLOCKNAT_RETURN_IF_ERROR(
      ensure_forwarding({port_index, connection.port_name}, /*owns_forwarding=*/true));
  return ensure_forwarding({.interface_index = vm_index,
                            .interface_name = connection.vm_interface_name,
                            .needs_mark = true},
                           connection.owns_forwarding);
}

Status GatewayRoutes::ensure_forwarding(Rule lookup, bool owns_forwarding) const {
  lookup.priority = get_priority(/*is_blackhole=*/false);
  const unsigned index = lookup.interface_index;
  // The blackhole comes first, because a guest must not reach the underlay through the main table.
  if (const Rule blackhole{.interface_index = index,
                           .interface_name = lookup.interface_name,
                           .is_blackhole = true,
                           .priority = get_priority(/*is_blackhole=*/true)};
      owns_forwarding && !rules_.contains(blackhole)) {
    BLOCKNAT_RETURN_IF_ERROR(change_rule(RTM_NEWRULE, blackhole));
  }
  if (!rules_.contains(lookup)) {
    BLOCKNAT_RETURN_IF_ERROR(change_rule(RTM_NEWRULE, lookup));
  }
  if (const Link* link = links_->find_by_index(index);
      link != nullptr && link->forwards_ipv4 && rules_.contains(lookup)) {
    return {};
  }
  if (!lookup.needs_mark) {
    // For rp_filter, a reply's reverse route is then the marked one of the VM's interface.
    BLOCKNAT_RETURN_IF_ERROR(set_ipv4_setting(index, IPV4_DEVCONF_SRC_VMARK, 1));
  }
  return set_ipv4_setting(index, IPV4_DEVCONF_FORWARDING, 1);
}

void GatewayRoutes::delete_other_routes(std::span<const GatewayConnection> connections) const {
  std::set<unsigned> routed_indexes;
  for (const GatewayConnection& connection : connections) {
    if (connection.is_routed) {
      routed_indexes.insert({connection.vm_interface_index, connection.port_index});
    }
  }
  for (const Rule& rule : rules_) {
    const Link* link = links_->find_by_index(rule.interface_index);
    const bool is_routed = routed_indexes.contains(rule.interface_index);
    if (is_routed && link != nullptr && link->name == rule.interface_name &&
        rule.priority == get_priority(rule.is_blackhole)) {
      continue;
    }
    if (!is_routed && rule.is_blackhole && link != nullptr &&
        !set_ipv4_setting(link->index, IPV4_DEVCONF_FORWARDING, 0)) {
      continue;
    }
    if (!is_routed && !rule.is_blackhole) {
      make_route_request(RTM_DELROUTE, NLM_F_ACK, rule.interface_index).execute();
      delete_neighbor(rule.interface_index, kNextHopAddress);
    }
    change_rule(RTM_DELRULE, rule).or_else([](const Error& error) {
      spdlog::warn("{}", error.message);
    });
  }
}

// systemd-networkd deletes the routes and rules of other programs, unless they have this protocol.
Status GatewayRoutes::change_rule(std::uint16_t type, const Rule& rule) {
  RoutingRequest request(
      type, NLM_F_ACK | (type == RTM_NEWRULE ? NLM_F_CREATE : 0),
      fib_rule_hdr{.family = AF_INET,
                   .action = std::uint8_t(rule.is_blackhole ? FR_ACT_BLACKHOLE : FR_ACT_TO_TBL)});
  nlmsghdr* message = request.get_message();
  mnl_attr_put_u32(message, FRA_PRIORITY, rule.priority);
  mnl_attr_put_u32(message, FRA_TABLE, kFirstTableId + rule.interface_index);
  mnl_attr_put_u8(message, FRA_PROTOCOL, RTPROT_KERNEL);
  mnl_attr_put_strz(message, FRA_IIFNAME, rule.interface_name.c_str());
  if (rule.needs_mark) {
    mnl_attr_put_u32(message, FRA_FWMARK, kRouteMark);
    mnl_attr_put_u32(message, FRA_FWMASK, kRouteMark);
  }
  if (!request.execute()) {
    return make_system_error("cannot change a routing rule of interface {}", rule.interface_name);
  }
  return {};
}

}  // namespace blocknat::attachment
