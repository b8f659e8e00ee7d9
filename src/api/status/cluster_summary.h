#pragma once

#include <array>
#include <vector>

#include "controller/interface/control_plane.h"
#include "protocol/border_health.pb.h"

/// Aggregates of the observed state, shared by the JSON routes and the metrics.

namespace blocknat::api {

inline constexpr std::array kBlockStates{BlockState::Leased, BlockState::Free, BlockState::Fencing,
                                         BlockState::Quarantined};

class BlockCounts {
 public:
  std::size_t& operator[](BlockState state) { return counts_[static_cast<std::size_t>(state)]; }
  std::size_t operator[](BlockState state) const {
    return counts_[static_cast<std::size_t>(state)];
  }

 private:
  std::array<std::size_t, kBlockStates.size()> counts_{};
};

BlockCounts count_blocks(const LeaseMap& leases);
BlockCounts count_blocks(const AddressBlocks& address);

/// Returns "active", "draining", or "pending" while another gateway's leases remain on `address`.
std::string_view get_address_state(const ClusterState& state, const proto::Gateway& gateway,
                                   Ipv4Address address);

struct BorderSummary {
  const proto::Border* border = nullptr;
  /// Default values if the border has not reported.
  controller::BorderStatus report;
  /// Empty for a border that is not connected.
  proto::BorderHealth health;
  /// "down", "joining", "catching_up", "draining", "drained" or "up".
  std::string_view state;
  /// The border is less than a second behind, and its table's digest is right.
  bool is_in_sync = false;
  /// The state is "down", but the fault may be this controller's.
  bool is_state_uncertain = false;
};

/// Returns one summary per declared border, in name order.
std::vector<BorderSummary> summarize_borders(const controller::ControlPlane& control_plane);

struct HostCounts {
  std::size_t total = 0;
  std::size_t connected = 0;
  std::size_t in_sync = 0;
  /// The first few, in name order.
  std::vector<std::string> disconnected_names;
};

HostCounts count_hosts(controller::ControlPlane& control_plane);

}  // namespace blocknat::api
