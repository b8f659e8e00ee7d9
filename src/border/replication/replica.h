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
  explicit Replica(std::string_view state_file,
                   TaskRunner& runner = TaskRunner::get_inline_runner());

  /// Takes over the state of a snapshot if it is later, or completes the scope of the present one.
  void apply_state(ClusterState state, StateChanges& changes);
  /// Applies those of `entries` that are new, and stops at the first invalid one.
  Status apply_entries(const google::protobuf::RepeatedPtrField<std::string>& entries,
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
  /// Replaces the state with the same revision in StateScope::Full, if `state` has that scope
  /// and the recent entries follow it. No derived table changes.
  void complete_state(ClusterState state);

  LogFollower follower_;
  RecentLog recent_log_;
  StatePersister persister_;
  std::uint64_t promised_epoch_ = 0;
  bool has_disk_state_ = false;
};

}  // namespace blocknat::border
