#pragma once

#include <optional>

#include "controller/allocation/entry_builder.h"
#include "protocol/control.pb.h"

namespace blocknat::controller {

/// Returns true if the log must get the report's batch of long holds, and can.
bool has_new_long_holds(const ClusterState& state, HostId host_id,
                        const proto::AgentReport& report);

/// Commits the hosts' long holds, and runs the hold clock for one term of leadership (S10).
class LongHoldPlanner {
 public:
  explicit LongHoldPlanner(EntryBuilder& builder) : builder_(builder) {}

  /// Stages the batch of a report from the host's current incarnation. Returns the number of holds.
  std::size_t plan_batch(HostId host_id, const proto::AgentReport& report,
                         MonotonicTime current_time);
  /// Advances the clock when a hold ends, and otherwise often enough that the next leader loses
  /// little time.
  void plan_clock(MonotonicTime current_time);

 private:
  Duration read_clock(MonotonicTime current_time);

  EntryBuilder& builder_;
  /// The monotonic time at which the hold clock would have been 0, as of this term's first reading.
  std::optional<MonotonicTime> origin_time_;
};

}  // namespace blocknat::controller
