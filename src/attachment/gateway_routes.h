// Makes the host route between a VM's interface and its gateway port, so that NAT traffic passes
// the prerouting, forward and postrouting chains with the VM's interface as its input or output.
//
// Each of the two interfaces has a routing rule, and a table whose only route leads to the other.
// The rule of the VM's interface takes only the packets with kRouteMark. A second rule discards the
// rest, unless the operator has turned on that interface's forwarding. All of that outlives the
// process. Every function may block.
#pragma once

#include <set>

#include "attachment/gateway_rules.h"
#include "io/device/links.h"

namespace blocknat::attachment {

/// Fails if the host would take a VM's replies to `vm_address` itself.
Status check_routable(Ipv4Address vm_address);

class GatewayRoutes {
 public:
  /// `links` must outlive the result.
  static Result<GatewayRoutes> query(const LinkTable& links);

  /// Returns whether only the agent lets the host forward the packets of `link`.
  bool owns_forwarding(const Link& link) const;
  /// Adds what `connection` lacks.
  Status ensure_routes(const GatewayConnection& connection) const;
  /// Removes the rules and routes of all interfaces but the routed ones of `connections`.
  void delete_other_routes(std::span<const GatewayConnection> connections) const;

 private:
  struct Rule {
    unsigned interface_index = 0;
    /// Linux finds a rule's interface by this name.
    std::string interface_name;
    bool is_blackhole = false;
    bool needs_mark = false;
    std::uint32_t priority = 0;

    auto operator<=>(const Rule&) const = default;
  };

  explicit GatewayRoutes(const LinkTable& links) : links_(&links) {}
  std::uint32_t get_priority(bool is_blackhole) const;
  static Status change_rule(std::uint16_t type, const Rule& rule);
  Status ensure_forwarding(Rule lookup, bool owns_forwarding) const;

  const LinkTable* links_;
  std::set<Rule> rules_;
  /// Of the host's first rule after those with the priority 0.
  std::uint32_t first_host_priority_ = UINT32_MAX;
};

}  // namespace blocknat::attachment
