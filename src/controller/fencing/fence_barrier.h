#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/condition_timer.h"
#include "base/random.h"
#include "controller/fencing/witness_planner.h"
#include "controller/interface/controller_options.h"
#include "controller/nodes/cluster_view.h"

namespace blocknat::controller {

/// A fence that has waited this long needs an operator.
inline constexpr Duration kFenceAlertDelay = 5s;

/// What has passed both rounds. It is the membership change alone, if there is one.
struct BarrierResult {
  std::vector<LeaseReference> fenced_leases;
  bool settles_witnesses = false;
};

/// Collects the two rounds of border reports that a fence, or a change of the borders or witnesses,
/// needs (S7, S8). Once the log has a marker, the first round also covers the witnesses. It may
/// lack either them or a third or one zone of the borders, and then waits for the permits to
/// expire. Later fences need a wait of their own, which overlaps the earlier ones.
///
/// Its progress belongs to one leader, and a new leader starts again.
class FenceBarrier {
 public:
  FenceBarrier(ClusterView view, WitnessPlanner& witnesses, ControllerOutput& output,
               Random& random, const ControllerOptions& options)
      : view_(view), witnesses_(witnesses), output_(output), random_(random), options_(options) {}

  /// Starts or advances the rounds. No record may be staged. Fences wait while a membership change
  /// is unsettled. `fence_serial` is that of the EntryBuilder.
  std::optional<BarrierResult> advance_rounds(std::uint64_t fence_serial,
                                              MonotonicTime current_time);
  bool is_idle() const { return !rounds_; }
  /// Returns whether a fence or a change of the witnesses may complete with the present members. A
  /// membership change would only postpone it, and without the witnesses add a wait of its own.
  bool defers_membership_change(MonotonicTime current_time) const;
  /// Abandons the rounds in progress. Must follow each membership change.
  void reset_rounds();
  /// Returns whether the first round lacks one of the borders in `names`.
  bool is_waiting_for_any(const std::vector<std::string>& names) const;
  /// Takes the operator's word that `names` are down now. Rounds omit the deleted ones from then
  /// on. If any is declared, fails unless the first round is waiting for no other border.
  Status confirm_down(const std::vector<std::string>& names, MonotonicTime current_time);

  void handle_fence_result(std::uint64_t fence_id, bool is_success, MonotonicTime current_time);
  /// Must be called at least once per kBorderSilenceTimeout.
  void track_silent_borders(MonotonicTime current_time);

  /// Returns the token that requests the second round, or 0.
  std::uint64_t get_round_token() const;
  std::optional<Alert> get_alert(MonotonicTime current_time) const;

 private:
  using BootIds = std::map<std::string, std::uint64_t>;

  /// The borders that had reported when the wait for the others' permits began.
  struct PermitWait {
    MonotonicTime end_time;
    BootIds boot_ids;
  };

  struct Rounds {
    std::uint64_t target_sequence = 0;
    std::uint64_t fence_serial = 0;
    /// True until a marker has been staged, which then is `target_sequence`.
    bool needs_marker = false;
    MonotonicTime phase_time;
    BarrierResult result;
    /// The boot ID of each border in the first round.
    BootIds boot_ids;
    std::optional<PermitWait> permit_wait;
    /// Runs while only borders that the fence command may power off are missing.
    ConditionTimer fence_command_timer;
    /// Nonzero while the fence command runs.
    std::uint64_t fence_id = 0;
    /// Nonzero in the second round.
    std::uint64_t round_token = 0;
  };

  enum class RoundState { Waiting, Complete, Failed };

  /// Returns whether a fence or a change of the border membership is waiting.
  bool has_requested_work() const;
  bool should_restart_rounds(std::uint64_t fence_serial, MonotonicTime current_time) const;
  /// Returns whether the rounds wait for the permits of missing borders, and lack later fences.
  bool should_overlap_rounds(std::uint64_t fence_serial, MonotonicTime current_time) const;
  void start_rounds(std::uint64_t fence_serial, MonotonicTime current_time);
  std::optional<BarrierResult> advance_earlier_rounds(MonotonicTime current_time);
  /// Records the boot IDs of the borders that have reported, and returns the other members.
  std::vector<const proto::Border*> collect_first_round(MonotonicTime current_time);
  void advance_first_round(MonotonicTime current_time);
  /// Returns whether the wait has ended, and then keeps only the borders that preceded it.
  bool advance_permit_wait(MonotonicTime current_time);
  /// Returns whether a border that preceded `wait` has restarted, or has long been silent.
  bool has_lost_border(const PermitWait& wait, MonotonicTime current_time) const;
  void start_second_round(Rounds& rounds, MonotonicTime current_time);
  RoundState check_second_round(const Rounds& rounds) const;
  const google::protobuf::RepeatedPtrField<proto::Border>& get_participants() const;
  int count_skippable_participants() const;
  bool is_witnessed() const;
  bool can_skip_missing_borders() const;
  bool is_deleted(const std::string& border_name) const;
  bool may_power_off(const proto::Border& border, MonotonicTime current_time) const;
  bool has_timed_out(const proto::Border& border, MonotonicTime current_time) const;

  ClusterView view_;
  WitnessPlanner& witnesses_;
  ControllerOutput& output_;
  Random& random_;
  const ControllerOptions& options_;
  std::optional<Rounds> rounds_;
  /// Oldest first. Each is in or past its permit wait, and has the fences of those before it.
  std::deque<Rounds> earlier_rounds_;
  std::optional<MonotonicTime> waiting_time_;
  std::vector<std::string> missing_borders_;
  /// The deleted participants that are confirmed down, and have been silent since. They stay down
  /// until they have left, and their disks are erased, so they count toward no quorum.
  std::set<std::string> retired_borders_;
  /// Since when nobody has heard each silent member.
  std::map<std::string, MonotonicTime> silence_times_;
  MonotonicTime fence_retry_time_ = MonotonicTime::min();
};

}  // namespace blocknat::controller
