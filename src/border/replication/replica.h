#pragma once

#include <span>
#include <string_view>

#include "border/replication/recent_log.h"
#include "border/replication/state_persister.h"
#include "state/log_follower.h"

namespace blocknat::border {

/// A border's copy of the log: the state, its recent entries and its state file.
class Replica {
 public:
  /// `state_file` is the contents of the state file, and may be empty or damaged.
  explicit Replica(std::string_view state_file);

  /// Applies whatever part of `snapshot` (may be empty) and `entries` is new, and stops at the
  /// first invalid one.
  Status apply_update(std::string_view snapshot,
                      const google::protobuf::RepeatedPtrField<std::string>& entries,
                      StateChanges& changes);
  void promise_epoch(std::uint64_t epoch) { promised_epoch_ = std::max(promised_epoch_, epoch); }

  const ClusterState& get_state() const { return follower_.get_state(); }
  const Revision& get_revision() const { return follower_.get_revision(); }
  std::optional<proto::StateSummary> describe_replaced_state(std::uint64_t boot_id) const {
    return follower_.describe_replaced_state(boot_id);
  }
  const RecentLog& get_recent_log() const { return recent_log_; }
  /// Includes a promise that is not durable yet.
  std::uint64_t get_promised_epoch() const { return promised_epoch_; }
  /// Returns whether the state file held a lease map when the process started.
  bool has_disk_state() const { return has_disk_state_; }
  StatePersister& get_persister() { return persister_; }
  const StatePersister& get_persister() const { return persister_; }

 private:
  /// Replaces the state with the same revision in StateScope::Full, if `snapshot` has that scope
  /// and the recent entries follow it. No derived table changes.
  void complete_state(std::string_view snapshot);

  LogFollower follower_;
  RecentLog recent_log_;
  StatePersister persister_;
  std::uint64_t promised_epoch_ = 0;
  bool has_disk_state_ = false;
};

}  // namespace blocknat::border
