#pragma once

#include <optional>
#include <set>

#include "agent/paths/direct_egress.h"
#include "fastpath/agent/fabric_routes.h"

namespace blocknat::agent {

/// Gives the agent's programs the permit and the addresses for direct egress, and sends its probes.
class EgressDriver {
 public:
  /// Keeps a predecessor's permit and addresses until this agent has its own.
  explicit EgressDriver(const fastpath::AgentMapSet& maps);

  /// Discards the probe results of `egress` if there is a new next hop.
  void apply_state(DirectEgress& egress);
  /// See DirectEgress::ProbeSender.
  std::size_t send_probe(const tunnel::AddressProbe& probe, Ipv4Address source);

 private:
  const fastpath::AgentMapSet& maps_;
  fastpath::AgentSettings& settings_;
  /// Created for the first probe.
  std::optional<fastpath::FabricRoutes> routes_;
  /// Those in the map, once it has been written.
  std::optional<std::set<Ipv4Address>> addresses_;
};

}  // namespace blocknat::agent
