#pragma once

#include <optional>

#include "agent/nat/flow_tables.h"

namespace blocknat::nat {

/// Decides whether a server that answers a SYN with an acknowledgment of another connection means
/// one that the VM still uses. That has the same public port and another destination, which leads
/// to the same server.
class CollisionDetector {
 public:
  struct Result {
    /// Also true if the search would take too long.
    bool may_be_live = false;
    std::optional<flow::Flow> live_flow;
  };

  explicit CollisionDetector(const FlowTables& tables) : tables_(tables) {}

  /// `context` has the segment for which track_packet has returned StaleConnection.
  Result find_connection(const flow::Context& context, MonotonicTime current_time);

 private:
  const FlowTables& tables_;
  /// When the searches so far would have ended at their permitted rate.
  MonotonicTime search_time_;
};

}  // namespace blocknat::nat
