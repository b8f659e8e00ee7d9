#pragma once

#include "border/forwarding/shared_state.h"
#include "border/replication/peer.h"
#include "protocol/link.h"

namespace blocknat::border {

struct ReachInputs {
  HostObservations observations;
  bool has_hosts = false;
  bool has_controller = false;
  /// Counting itself, the border hears more than half of the members.
  bool hears_most_borders = false;
};

/// Returns the percentage of the hosts to which a border can deliver replies.
std::uint32_t get_delivery_percent(const HostObservations& observations);

/// Ranks a border by what it reaches. A border cannot tell a partition from an outage of the nodes
/// behind it, so no rank withdraws it: after an outage, all borders have the same rank.
class ReachTracker {
 public:
  void update_reach(const ReachInputs& inputs, const PeerMap& peers, MonotonicTime current_time);

  /// Returns false if the border's condition is HostsUnreachable or worse.
  bool reaches_hosts() const { return max_state_ == link::HelloState::Up; }
  /// Returns the highest state that the border may ask of the router.
  link::HelloState get_max_state() const { return max_state_; }

 private:
  /// For each of link::kRoutedHelloStates, when the last evidence for it expires.
  std::array<MonotonicTime, link::kRoutedHelloStates.size()> deadlines_{};
  link::HelloState max_state_ = link::HelloState::Disconnected;
};

}  // namespace blocknat::border
