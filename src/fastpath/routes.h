#pragma once

// Reads the kernel's routing state, which the programs bypass and therefore need a copy of.

#include <array>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/address.h"
#include "fastpath/bpf/border_maps.h"

namespace blocknat::fastpath {

inline constexpr unsigned kLoopbackIndex = 1;

inline BigEndian<std::uint32_t> to_wire(Ipv4Address address) {
  return {convert_byte_order(address.get_value())};
}

inline BigEndian<std::uint16_t> to_wire(std::uint16_t port) {
  return {convert_byte_order(port)};
}

bool is_ethernet(unsigned interface_index);

/// Returns the Ethernet interfaces that have an IPv4 address, or that have `address` if it is set.
/// `address` as a /32 does not count, because a routed host may copy it to each guest's device.
std::vector<unsigned> list_addressed_interfaces(std::optional<Ipv4Address> address = std::nullopt);

struct RouteQuery {
  Ipv4Address source;
  Ipv4Address destination;
  /// 0 for a packet that this machine originates.
  unsigned input_interface_index = 0;
  /// Rejects a route on which `destination` itself is the neighbor.
  bool requires_gateway = false;
};

/// The key of an entry in the kernel's neighbor table. With BGP unnumbered it is an IPv6 address.
struct Neighbor {
  unsigned interface_index = 0;
  std::vector<std::uint8_t> address;

  auto operator<=>(const Neighbor&) const = default;
};

struct ResolvedRoute {
  /// Zero if the route is not an Ethernet route, or its neighbor is unknown.
  NextHop next_hop{};
  /// Also set while the neighbor is unknown.
  Neighbor neighbor;
  /// The source address of a packet that this machine would originate, if the query has none.
  Ipv4Address preferred_source;
};

/// Creates the entry of `neighbor` and starts its address resolution. An existing entry is left
/// unchanged: a lookup can miss one, and resolving a permanent entry would erase it (N610).
void resolve_new_neighbor(const Neighbor& neighbor);

/// Looks up the next hops that the kernel would use. It caches links and neighbors, so one object
/// serves one pass over the routes.
class RouteResolver {
 public:
  /// Like a packet, the call starts address resolution for a neighbor that is unknown or stale.
  ResolvedRoute resolve_route(const RouteQuery& query);
  /// The result's MTU is also limited to what the programs can encapsulate.
  ResolvedRoute resolve_tunnel_route(Ipv4Address source, Ipv4Address destination);
  /// The result has the interface's MTU and source MAC address, or is zero unless it is Ethernet.
  const NextHop& resolve_interface(unsigned interface_index);

 private:
  const NextHop& resolve_neighbor(const Neighbor& neighbor);

  std::map<unsigned, NextHop> interfaces_;
  std::map<Neighbor, NextHop> neighbors_;
};

/// Updates a next hop that a program is reading. The program leaves a packet to the daemon while
/// the MTU is 0.
void store_next_hop(NextHop& stored, const NextHop& next_hop);

/// Returns the interfaces of all next hops of the route from `source` to `destination`.
std::set<unsigned> list_route_interfaces(Ipv4Address source, Ipv4Address destination);

struct RouteSummary {
  /// The /16 prefixes that overlap a route of any table, default routes excepted. With more than
  /// 20,000 routes, or after an error, every prefix.
  PrefixSet routed_prefixes{};
  /// The Ethernet interfaces that have an IPv4 address or a route.
  std::set<unsigned> interface_indexes;
};

RouteSummary summarize_routes();

/// Returns true if a routing rule selects packets by their headers, or if the rules cannot be read.
/// The route of one packet then says nothing about another's.
bool has_header_routing_rules();

/// Returns `count` pseudorandom public addresses outside `routed_prefixes`, or fewer if there are
/// hardly any. They are for route lookups only, and the same in each call.
std::vector<Ipv4Address> sample_default_destinations(const PrefixSet& routed_prefixes,
                                                     std::size_t count);

}  // namespace blocknat::fastpath
