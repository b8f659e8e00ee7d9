#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "state/cluster_state.h"

namespace blocknat::controller {

/// Computes Lease.probation_ms (S11). A block that left its quarantine early carries no UDP or ICMP
/// flow until the rest of that quarantine has passed. The log has no usable time, so that is
/// counted from when this controller saw such a block of the address freed, or loaded the state.
class ProbationClock {
 public:
  /// Must follow each change of the state.
  void apply_changes(const StateChanges& changes);
  /// Time is counted only between these calls, so it is never overestimated.
  void advance_time(MonotonicTime current_time);

  Duration compute_probation(const ClusterState& state, const AddressBlocks& blocks) const;

 private:
  /// The last time of `advance_time`.
  MonotonicTime current_time_;
  /// In these two, an empty time is that of the next `advance_time`.
  std::optional<MonotonicTime> load_time_;
  boost::unordered_flat_map<Ipv4Address, std::optional<MonotonicTime>> free_times_;
  bool has_empty_time_ = false;
};

}  // namespace blocknat::controller
