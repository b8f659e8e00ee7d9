#include "cni/container_routes.h"

#include <linux/rtnetlink.h>

#include "cni/container_link.h"
#include "io/device/routing_request.h"

namespace blocknat::cni {
namespace {

/// Marks the plugin's routes. No routing daemon uses this number.
constexpr std::uint8_t kRouteProtocol = 98;
constexpr std::array kInternetPrefixes{Ipv4Prefix{Ipv4Address(0, 0, 0, 0), 1},
                                       Ipv4Prefix{Ipv4Address(128, 0, 0, 0), 1}};

struct TableEntry {
  Route route;
  std::uint8_t protocol = 0;
  std::uint32_t metric = 0;
  bool is_multipath = false;
};

Result<std::vector<TableEntry>> list_main_table() {
  std::vector<TableEntry> entries;
  const auto add_entry = [&](const nlmsghdr* message) {
    const auto read_number = [&](std::uint16_t type) {
      return read_value<std::uint32_t>(find_attribute<rtmsg>(message, type));
    };
    if (const auto& body = get_body<rtmsg>(message); body.rtm_table == RT_TABLE_MAIN) {
      entries.push_back({{{Ipv4Address(convert_byte_order(read_number(RTA_DST))), body.rtm_dst_len},
                          read_number(RTA_OIF),
                          Ipv4Address(convert_byte_order(read_number(RTA_GATEWAY)))},
                         body.rtm_protocol,
                         read_number(RTA_PRIORITY),
                         find_attribute<rtmsg>(message, RTA_MULTIPATH) != nullptr});
    }
    return true;
  };
  if (!RoutingRequest(RTM_GETROUTE, NLM_F_DUMP, rtmsg{.rtm_family = AF_INET})
           .execute_dump(add_entry, [&] { entries.clear(); })) {
    return make_system_error("cannot list the container's routes");
  }
  return entries;
}

Status change_route(std::uint16_t type, const Route& route) {
  const bool has_gateway = route.gateway != Ipv4Address();
  const bool is_reachable = route.interface_index != 0;
  RoutingRequest request(
      type, NLM_F_ACK | (type == RTM_NEWROUTE ? NLM_F_CREATE | NLM_F_EXCL : 0),
      rtmsg{.rtm_family = AF_INET,
            .rtm_dst_len = static_cast<std::uint8_t>(route.destination.length),
            .rtm_table = RT_TABLE_MAIN,
            .rtm_protocol = kRouteProtocol,
            .rtm_scope =
                std::uint8_t(is_reachable && !has_gateway ? RT_SCOPE_LINK : RT_SCOPE_UNIVERSE),
            .rtm_type = std::uint8_t(is_reachable ? RTN_UNICAST : RTN_UNREACHABLE),
            // The default route may itself be `onlink`.
            .rtm_flags = has_gateway && route.gateway != kNextHopAddress ? RTNH_F_ONLINK : 0U});
  nlmsghdr* message = request.get_message();
  mnl_attr_put_u32(message, RTA_DST, convert_byte_order(route.destination.address.get_value()));
  if (is_reachable) {
    mnl_attr_put_u32(message, RTA_OIF, route.interface_index);
  }
  if (has_gateway) {
    mnl_attr_put_u32(message, RTA_GATEWAY, convert_byte_order(route.gateway.get_value()));
  }
  if (!request.execute() && errno != ESRCH) {
    return make_system_error("cannot {} the container's route to {}",
                             type == RTM_NEWROUTE ? "add" : "delete", to_string(route.destination));
  }
  return {};
}

/// Returns the route that a packet to `prefix` takes unless a longer prefix matches, or null.
const TableEntry* find_covering_entry(const std::vector<TableEntry>& entries, Ipv4Prefix prefix) {
  const TableEntry* best = nullptr;
  const auto get_rank = [](const TableEntry& entry) {
    return std::pair(entry.route.destination.length, ~entry.metric);
  };
  for (const TableEntry& entry : entries) {
    const Ipv4Prefix& destination = entry.route.destination;
    if (destination.length <= prefix.length && destination.contains(prefix.address) &&
        (best == nullptr || get_rank(entry) > get_rank(*best))) {
      best = &entry;
    }
  }
  return best;
}

Result<std::vector<Route>> plan_routes(unsigned interface_index,
                                       std::span<const Ipv4Prefix> internal_prefixes) {
  BLOCKNAT_ASSIGN_OR_RETURN(entries, list_main_table());
  for (const TableEntry& entry : entries) {
    if (entry.route.destination.length == 1) {
      return make_error(
          "the container already has a route to {}, as from a second blocknat network",
          to_string(entry.route.destination));
    }
  }
  std::vector<Route> routes;
  for (const Ipv4Prefix prefix : internal_prefixes) {
    const TableEntry* entry = find_covering_entry(entries, prefix);
    if (entry == nullptr) {
      routes.push_back({prefix});
    } else if (entry->route.destination.length == 0) {
      if (entry->is_multipath) {
        return make_error("the container's default route has several next hops");
      }
      routes.push_back({prefix, entry->route.interface_index, entry->route.gateway});
    }
  }
  routes.push_back({{kNextHopAddress}, interface_index});
  for (const Ipv4Prefix prefix : kInternetPrefixes) {
    routes.push_back({prefix, interface_index, kNextHopAddress});
  }
  return routes;
}

}  // namespace

Result<std::vector<Route>> add_nat_routes(unsigned interface_index,
                                          std::span<const Ipv4Prefix> internal_prefixes) {
  BLOCKNAT_RETURN_IF_ERROR(delete_nat_routes(interface_index));
  BLOCKNAT_ASSIGN_OR_RETURN(routes, plan_routes(interface_index, internal_prefixes));
  for (const Route& route : routes) {
    BLOCKNAT_RETURN_IF_ERROR(change_route(RTM_NEWROUTE, route));
  }
  return routes;
}

Result<std::vector<Route>> list_nat_routes(unsigned interface_index) {
  BLOCKNAT_ASSIGN_OR_RETURN(entries, list_main_table());
  std::vector<Route> routes;
  for (const auto& [route, protocol, metric, is_multipath] : entries) {
    if (protocol != kRouteProtocol) {
      continue;
    }
    if (route.gateway == kNextHopAddress && route.interface_index != interface_index) {
      return std::vector<Route>();
    }
    routes.push_back(route);
  }
  return routes;
}

Result<std::vector<Ipv4Prefix>> list_specific_prefixes() {
  BLOCKNAT_ASSIGN_OR_RETURN(entries, list_main_table());
  std::vector<Ipv4Prefix> prefixes;
  for (const TableEntry& entry : entries) {
    if (entry.route.destination.length > 1 && entry.protocol != kRouteProtocol) {
      prefixes.push_back(entry.route.destination);
    }
  }
  return prefixes;
}

Status check_routing_rules(Ipv4Address source) {
  // The dummy address of RFC 7600 stands for the internet.
  constexpr Ipv4Address kDestination(192, 0, 0, 8);
  RoutingRequest request(RTM_GETROUTE, /*flags=*/0,
                         rtmsg{.rtm_family = AF_INET,
                               .rtm_dst_len = 32,
                               .rtm_src_len = 32,
                               .rtm_flags = RTM_F_LOOKUP_TABLE});
  nlmsghdr* message = request.get_message();
  mnl_attr_put_u32(message, RTA_DST, convert_byte_order(kDestination.get_value()));
  mnl_attr_put_u32(message, RTA_SRC, convert_byte_order(source.get_value()));
  if (request.execute() && get_body<rtmsg>(message).rtm_table != RT_TABLE_MAIN) {
    return make_error(
        "a routing rule of the container, as from the plugin sbr, sends {} past the NAT",
        to_string(source));
  }
  return {};
}

Status delete_nat_routes(unsigned interface_index) {
  BLOCKNAT_ASSIGN_OR_RETURN(routes, list_nat_routes(interface_index));
  // The routes to the NAT go first, so that no internal prefix takes them meanwhile.
  std::ranges::sort(routes, {}, [](const Route& route) { return route.destination.length; });
  for (const Route& route : routes) {
    BLOCKNAT_RETURN_IF_ERROR(change_route(RTM_DELROUTE, route));
  }
  return {};
}

}  // namespace blocknat::cni
