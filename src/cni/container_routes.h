// A container's routes to the NAT. Call these functions in its network namespace.
//
// 0.0.0.0/1 and 128.0.0.0/1 lead to the NAT, and each internal prefix follows the default route. No
// route of another plugin is changed.
#pragma once

#include <span>
#include <vector>

#include "base/prefix.h"

namespace blocknat::cni {

struct Route {
  Ipv4Prefix destination;
  /// 0 for a route that is unreachable or has several next hops.
  unsigned interface_index = 0;
  /// 0.0.0.0 for a destination on the link.
  Ipv4Address gateway;
};

/// Returns the routes that it has added. Fails if another interface has the routes to the NAT.
Result<std::vector<Route>> add_nat_routes(unsigned interface_index,
                                          std::span<const Ipv4Prefix> internal_prefixes);

/// Returns the routes of add_nat_routes, unless they are for another interface.
Result<std::vector<Route>> list_nat_routes(unsigned interface_index);

/// Returns the destinations of the routes that take precedence over those to the NAT.
Result<std::vector<Ipv4Prefix>> list_specific_prefixes();

/// Fails if a routing rule keeps the packets from `source` away from those routes.
Status check_routing_rules(Ipv4Address source);

Status delete_nat_routes(unsigned interface_index);

}  // namespace blocknat::cni
