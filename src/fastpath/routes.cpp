#include "fastpath/routes.h"

#include <linux/fib_rules.h>
#include <linux/rtnetlink.h>
#include <net/if_arp.h>

#include <algorithm>
#include <atomic>
#include <cstring>

#include "base/random.h"
#include "io/device/routing_request.h"
#include "packet/address_class.h"

namespace blocknat::fastpath {
namespace {

constexpr std::size_t kMaxRouteCount = 20'000;
constexpr std::size_t kMacAddressSize = 6;

std::uint32_t read_number(const nlattr* attribute, std::uint32_t default_value = 0) {
  return attribute != nullptr ? mnl_attr_get_u32(attribute) : default_value;
}

bool copy_mac_address(const nlattr* attribute, void* output) {
  if (attribute == nullptr || mnl_attr_get_payload_len(attribute) != kMacAddressSize) {
    return false;
  }
  std::memcpy(output, mnl_attr_get_payload(attribute), kMacAddressSize);
  return true;
}

std::vector<std::uint8_t> read_bytes(const nlattr* attribute, std::size_t offset = 0) {
  const auto* payload = static_cast<const std::uint8_t*>(mnl_attr_get_payload(attribute));
  return {payload + offset, payload + mnl_attr_get_payload_len(attribute)};
}

RoutingRequest make_link_request(unsigned interface_index) {
  RoutingRequest request(RTM_GETLINK, 0, ifinfomsg{.ifi_index = static_cast<int>(interface_index)});
  mnl_attr_put_u32(request.get_message(), IFLA_EXT_MASK, RTEXT_FILTER_SKIP_STATS);
  return request;
}

RoutingRequest make_route_request(const RouteQuery& query, unsigned flags = 0) {
  RoutingRequest request(
      RTM_GETROUTE, 0,
      rtmsg{.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_src_len = 32, .rtm_flags = flags});
  mnl_attr_put_u32(request.get_message(), RTA_SRC, to_wire(query.source).raw);
  mnl_attr_put_u32(request.get_message(), RTA_DST, to_wire(query.destination).raw);
  mnl_attr_put_u32(request.get_message(), RTA_IIF, query.input_interface_index);
  return request;
}

RoutingRequest make_neighbor_request(std::uint16_t type, std::uint16_t flags,
                                     const Neighbor& neighbor, std::uint8_t neighbor_flags = 0) {
  const std::uint8_t family = neighbor.address.size() == sizeof(Ipv4Address) ? AF_INET : AF_INET6;
  RoutingRequest request(type, flags,
                         ndmsg{.ndm_family = family,
                               .ndm_ifindex = static_cast<int>(neighbor.interface_index),
                               .ndm_flags = neighbor_flags});
  mnl_attr_put(request.get_message(), NDA_DST, neighbor.address.size(), neighbor.address.data());
  return request;
}

void collect_interfaces(const nlmsghdr* route, std::set<unsigned>& indexes) {
  indexes.insert(read_number(find_attribute<rtmsg>(route, RTA_OIF)));
  const nlattr* multipath = find_attribute<rtmsg>(route, RTA_MULTIPATH);
  const std::vector<std::uint8_t> bytes =
      multipath != nullptr ? read_bytes(multipath) : std::vector<std::uint8_t>();
  rtnexthop hop{};
  for (std::size_t offset = 0; offset + sizeof hop <= bytes.size();
       offset += std::max<std::size_t>(hop.rtnh_len, sizeof hop)) {
    std::memcpy(&hop, &bytes[offset], sizeof hop);
    indexes.insert(hop.rtnh_ifindex);
  }
}

}  // namespace

bool is_ethernet(unsigned interface_index) {
  RoutingRequest request = make_link_request(interface_index);
  return request.execute() && get_body<ifinfomsg>(request.get_message()).ifi_type == ARPHRD_ETHER;
}

std::vector<unsigned> list_addressed_interfaces(std::optional<Ipv4Address> address) {
  std::vector<unsigned> indexes;
  RoutingRequest(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{.ifa_family = AF_INET})
      .execute_dump(
          [&](const nlmsghdr* message) {
            if (!address || (get_body<ifaddrmsg>(message).ifa_prefixlen < 32 &&
                             read_number(find_attribute<ifaddrmsg>(message, IFA_LOCAL)) ==
                                 to_wire(*address).raw)) {
              indexes.push_back(get_body<ifaddrmsg>(message).ifa_index);
            }
            return true;
          },
          [&] { indexes.clear(); });
  std::erase_if(indexes, std::not_fn(is_ethernet));
  return indexes;
}

ResolvedRoute RouteResolver::resolve_route(const RouteQuery& query) {
  RoutingRequest request = make_route_request(query);
  const nlmsghdr* route = request.get_message();
  // RTA_ENCAP is a tunnel.
  if (!request.execute() || get_body<rtmsg>(route).rtm_type != RTN_UNICAST ||
      find_attribute<rtmsg>(route, RTA_ENCAP) != nullptr) {
    return {};
  }
  ResolvedRoute resolved{
      .neighbor = {read_number(find_attribute<rtmsg>(route, RTA_OIF))},
      .preferred_source =
          Ipv4Address(convert_byte_order(read_number(find_attribute<rtmsg>(route, RTA_PREFSRC))))};
  if (const nlattr* via = find_attribute<rtmsg>(route, RTA_VIA)) {
    resolved.neighbor.address = read_bytes(via, sizeof(rtvia::rtvia_family));
  } else if (const nlattr* gateway = find_attribute<rtmsg>(route, RTA_GATEWAY)) {
    resolved.neighbor.address = read_bytes(gateway);
  } else if (const nlattr* destination = find_attribute<rtmsg>(route, RTA_DST);
             destination != nullptr && !query.requires_gateway) {
    resolved.neighbor.address = read_bytes(destination);
  } else {
    return {};
  }
  const nlattr* route_mtu =
      find_nested_attribute(find_attribute<rtmsg>(route, RTA_METRICS), RTAX_MTU);
  resolved.next_hop = resolve_neighbor(resolved.neighbor);
  resolved.next_hop.mtu = std::min(resolved.next_hop.mtu, read_number(route_mtu, UINT32_MAX));
  return resolved;
}

ResolvedRoute RouteResolver::resolve_tunnel_route(Ipv4Address source, Ipv4Address destination) {
  ResolvedRoute resolved = resolve_route({source, destination});
  resolved.next_hop.mtu = std::min(resolved.next_hop.mtu, kMaxTunnelRouteMtu);
  return resolved;
}

const NextHop& RouteResolver::resolve_interface(unsigned interface_index) {
  const auto [entry, is_new] = interfaces_.try_emplace(interface_index);
  NextHop& next_hop = entry->second;
  if (!is_new) {
    return next_hop;
  }
  RoutingRequest request = make_link_request(interface_index);
  const nlmsghdr* link = request.get_message();
  if (request.execute() && get_body<ifinfomsg>(link).ifi_type == ARPHRD_ETHER &&
      copy_mac_address(find_attribute<ifinfomsg>(link, IFLA_ADDRESS), next_hop.ethernet.source)) {
    next_hop.interface_index = interface_index;
    next_hop.mtu = read_number(find_attribute<ifinfomsg>(link, IFLA_MTU));
  }
  return next_hop;
}

void resolve_new_neighbor(const Neighbor& neighbor) {
  make_neighbor_request(RTM_NEWNEIGH, NLM_F_ACK | NLM_F_CREATE | NLM_F_EXCL, neighbor, NTF_USE)
      .execute();
}

const NextHop& RouteResolver::resolve_neighbor(const Neighbor& neighbor) {
  const auto [entry, is_new] = neighbors_.try_emplace(neighbor);
  NextHop next_hop = resolve_interface(neighbor.interface_index);
  if (!is_new || next_hop.interface_index == 0) {
    return entry->second;
  }
  RoutingRequest request = make_neighbor_request(RTM_GETNEIGH, 0, neighbor);
  if (!request.execute()) {
    resolve_new_neighbor(neighbor);
    return entry->second;
  }
  const unsigned state = get_body<ndmsg>(request.get_message()).ndm_state;
  if (state != NUD_NONE &&
      copy_mac_address(find_attribute<ndmsg>(request.get_message(), NDA_LLADDR),
                       next_hop.ethernet.destination)) {
    entry->second = next_hop;
  }
  if (state == NUD_NONE || state == NUD_STALE || state == NUD_FAILED) {
    make_neighbor_request(RTM_NEWNEIGH, NLM_F_ACK, neighbor, NTF_USE).execute();
  }
  return entry->second;
}

void store_next_hop(NextHop& stored, const NextHop& next_hop) {
  if (stored.interface_index != next_hop.interface_index || stored.ethernet != next_hop.ethernet) {
    std::atomic_ref(stored.mtu).exchange(0);
    // A packet that has already passed the MTU check is better sent to the old next hop.
    if (next_hop.mtu != 0) {
      stored.interface_index = next_hop.interface_index;
      stored.ethernet = next_hop.ethernet;
    }
  }
  std::atomic_ref(stored.mtu).store(next_hop.mtu);
}

std::set<unsigned> list_route_interfaces(Ipv4Address source, Ipv4Address destination) {
  std::set<unsigned> indexes;
  RoutingRequest request = make_route_request({source, destination}, RTM_F_FIB_MATCH);
  if (request.execute()) {
    collect_interfaces(request.get_message(), indexes);
  }
  return indexes;
}

RouteSummary summarize_routes() {
  RouteSummary summary;
  std::size_t route_count = 0;
  const auto add_route = [&](const nlmsghdr* route) {
    collect_interfaces(route, summary.interface_indexes);
    if (const unsigned length = get_body<rtmsg>(route).rtm_dst_len; length != 0) {
      const std::uint32_t network =
          convert_byte_order(read_number(find_attribute<rtmsg>(route, RTA_DST)));
      for (std::uint32_t index = 0; index < 1U << (16 - std::min(length, 16U)); ++index) {
        summary.routed_prefixes.insert(network + (index << 16U));
      }
    }
    return ++route_count <= kMaxRouteCount;
  };
  if (!RoutingRequest(RTM_GETROUTE, NLM_F_DUMP, rtmsg{.rtm_family = AF_INET})
           .execute_dump(add_route, [&] { route_count = 0; })) {
    std::ranges::fill(summary.routed_prefixes.words, UINT64_MAX);
    const std::vector<unsigned> addressed_indexes = list_addressed_interfaces();
    summary.interface_indexes.insert(addressed_indexes.begin(), addressed_indexes.end());
  }
  std::erase_if(summary.interface_indexes, std::not_fn(is_ethernet));
  return summary;
}

bool has_header_routing_rules() {
  const auto ignores_headers = [](const nlmsghdr* message) {
    const auto& rule = get_body<fib_rule_hdr>(message);
    return rule.src_len == 0 && rule.dst_len == 0 && rule.tos == 0 &&
           std::ranges::none_of(std::array{FRA_IP_PROTO, FRA_SPORT_RANGE, FRA_DPORT_RANGE},
                                [=](std::uint16_t type) {
                                  return find_attribute<fib_rule_hdr>(message, type) != nullptr;
                                });
  };
  RoutingRequest request(RTM_GETRULE, NLM_F_DUMP, fib_rule_hdr{.family = AF_INET});
  errno = 0;
  // A kernel without policy routing rejects the request.
  return !request.execute_dump(ignores_headers, [] {}) && errno != EOPNOTSUPP &&
         errno != EAFNOSUPPORT;
}

std::vector<Ipv4Address> sample_default_destinations(const PrefixSet& routed_prefixes,
                                                     std::size_t count) {
  constexpr std::size_t kMaxAttemptsPerSample = 32;
  std::vector<Ipv4Address> samples;
  Random random(/*seed=*/0);
  for (std::size_t attempt = 0; attempt < count * kMaxAttemptsPerSample && samples.size() < count;
       ++attempt) {
    const auto address = static_cast<std::uint32_t>(random());
    if (is_public_unicast(address) && !routed_prefixes.contains(address)) {
      samples.emplace_back(address);
    }
  }
  return samples;
}

}  // namespace blocknat::fastpath
