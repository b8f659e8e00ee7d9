#include "border/reach_tracker.h"

#include <algorithm>

namespace blocknat::border {
namespace {

constexpr Duration kReachTimeout = 175ms;
/// Below this, the ratio of two sampled percentages is too noisy.
constexpr std::uint32_t kMinBetterPercent = 50;

bool may_reach_more_hosts(const Peer& peer, std::uint32_t own_percent, MonotonicTime current_time) {
  if (peer.is_alive(current_time)) {
    return peer.reach_percent >= std::max(kMinBetterPercent, 2 * own_percent);
  }
  // A silent member may be on the other side of a partition, with every host that it last reached
  // and that this border does not. Those must outnumber this border's.
  const std::uint32_t last_percent = peer.boot_id == 0 ? 100 : peer.peak_reach_percent;
  return last_percent >= kMinBetterPercent && last_percent > 2 * own_percent;
}

link::HelloState evaluate_reach(const ReachInputs& inputs, const PeerMap& peers,
                                MonotonicTime current_time) {
  const std::uint32_t agent_percent = inputs.observations.reach_percent;
  if (is_most_hosts(agent_percent) || !inputs.has_hosts) {
    return link::HelloState::Up;
  }
  // Either most agents are down, or this border is on the smaller side of a partition. That side
  // may have any of the controllers.
  const std::uint32_t delivery_percent = get_delivery_percent(inputs.observations);
  const bool has_better_peer = std::ranges::any_of(peers, [&](const auto& entry) {
    return may_reach_more_hosts(entry.second, delivery_percent, current_time);
  });
  if (agent_percent > 0 && inputs.has_controller && !has_better_peer) {
    return link::HelloState::Up;
  }
  if (is_most_hosts(delivery_percent)) {
    return link::HelloState::PreferOthers;
  }
  return delivery_percent > 0 || inputs.has_controller || inputs.hears_most_borders
             ? link::HelloState::PartiallyConnected
             : link::HelloState::Disconnected;
}

}  // namespace

std::uint32_t get_delivery_percent(const HostObservations& observations) {
  return std::max(observations.reach_percent, observations.kernel_reach_percent);
}

void ReachTracker::update_reach(const ReachInputs& inputs, const PeerMap& peers,
                                MonotonicTime current_time) {
  const link::HelloState current_state = evaluate_reach(inputs, peers, current_time);
  max_state_ = current_state;
  for (std::size_t index = 0; index < deadlines_.size(); ++index) {
    const link::HelloState state = link::kRoutedHelloStates[index];
    if (state == current_state) {
      deadlines_[index] = current_time + kReachTimeout;
    } else if (current_time < deadlines_[index]) {
      max_state_ = std::max(max_state_, state);
    }
  }
}

}  // namespace blocknat::border
