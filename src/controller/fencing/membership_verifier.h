#pragma once

#include <optional>
#include <string>
#include <vector>

#include "controller/allocation/entry_builder.h"
#include "controller/nodes/cluster_view.h"

namespace blocknat::controller {

/// After a RevokeAll, learns the border members, timeouts and long holds of the replaced history
/// from the borders' previous states (S4).
///
/// A change of the members settles only when all but a third of the previous ones have it on disk.
/// If two more than that third show no later change, there was none, even if one disk is old. The
/// fence that follows therefore covers every border that may forward a replaced lease.
/// models/restore_membership.pml checks this.
class MembershipVerifier {
 public:
  MembershipVerifier(ClusterView view, EntryBuilder& builder, ControllerOutput& output,
                     MonotonicTime current_time)
      : view_(view), builder_(builder), output_(output), start_time_(current_time) {}

  bool is_verifying() const { return view_.get_state().get_border_membership().has_verification(); }
  /// Stages the end of the verification if the evidence suffices. Requires is_verifying().
  void plan_verification(MonotonicTime current_time);
  /// Takes the operator's word that no border runs beside the newest known members.
  Status confirm_unlisted_down(MonotonicTime current_time);

  /// Returns what is missing, and what an operator can do. Requires is_verifying().
  std::string describe_wait(MonotonicTime current_time) const;
  std::optional<Alert> get_alert(MonotonicTime current_time) const;

 private:
  using BorderEntry = BorderDirectory::RecordMap::value_type;

  struct Evidence {
    /// The newest that is known.
    const proto::BorderMembership* membership = nullptr;
    /// The members that have not shown a previous state from their own disks.
    std::vector<std::string> missing_names;
    bool has_quorum = false;
  };

  Evidence collect_evidence() const;
  /// Returns the members that are heard, but have yet to apply the RevokeAll.
  std::vector<std::string> list_lagging_members(const Evidence& evidence,
                                                MonotonicTime current_time) const;
  /// Returns what the borders' previous states have beyond the present one.
  proto::Inheritance collect_inheritance() const;
  /// Returns the entry of a border with the newest previous state, or null if its long holds are
  /// known. A border that is heard is preferred, and then the present source.
  const BorderEntry* find_hold_source(MonotonicTime current_time) const;
  /// Stages the holds in `report` if they are the next ones, and the request for more.
  void copy_long_holds(const proto::BorderReport& report);
  void end_verification(const Evidence& evidence);

  ClusterView view_;
  EntryBuilder& builder_;
  ControllerOutput& output_;
  MonotonicTime start_time_;
};

}  // namespace blocknat::controller
