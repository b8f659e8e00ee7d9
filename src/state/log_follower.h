#pragma once

#include <optional>
#include <string_view>

#include "protocol/control.pb.h"
#include "state/cluster_state.h"

namespace blocknat {

/// A border's copy of the cluster state. It accepts snapshots and entries from any source
/// (controllers, peers, the disk) in any order, and its revision never decreases.
class LogFollower {
 public:
  const ClusterState& get_state() const { return state_; }
  const Revision& get_revision() const { return state_.get_revision(); }

  /// Replaces the state if the snapshot's revision is later, which includes a new epoch that
  /// forked before the current revision (S4). Returns whether it did. An error changes nothing.
  Result<bool> apply_snapshot(std::string_view encoded_snapshot, StateChanges& changes,
                              TaskRunner& runner = TaskRunner::get_inline_runner());
  /// Like apply_snapshot, for one that is already decoded.
  bool replace_state(ClusterState state, StateChanges& changes);

  /// Applies the entry if it is the successor of the current revision, and returns whether it
  /// did. An error changes nothing, unless the successor has an invalid record: the state is then
  /// emptied, `changes.reloaded` is set, and the border must catch up again (S9).
  Result<bool> apply_entry(std::string_view encoded_entry, StateChanges& changes);

  /// States whether the present state may count as StateSummary.is_confirmed. Initially it may not.
  void set_confirmed(bool is_confirmed) { is_confirmed_ = is_confirmed; }
  /// Returns BorderReport.replaced_state for the border with `boot_id`, if there is one.
  std::optional<proto::StateSummary> describe_replaced_state(std::uint64_t boot_id) const;

 private:
  /// Must precede each RevokeAll that reaches `state_`.
  void save_replaced_state();
  /// Frees the replaced state once no leader needs it.
  void release_replaced_state();

  ClusterState state_;
  bool is_confirmed_ = false;
  std::optional<proto::StateSummary> replaced_state_;
  LongHoldMessages replaced_holds_;
};

}  // namespace blocknat
