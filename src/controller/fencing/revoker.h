#pragma once

#include "controller/allocation/entry_builder.h"
#include "controller/fencing/abandoned_leases.h"
#include "controller/fencing/fence_barrier.h"
#include "controller/fencing/membership_verifier.h"
#include "controller/fencing/silence_monitor.h"
#include "controller/fencing/transition_queue.h"

namespace blocknat::controller {

/// The leader's side of S7 and S8: fences the leases of silent hosts, takes fenced blocks through
/// the rounds and the quarantine, and changes the border membership and the witnesses.
class Revoker {
 public:
  Revoker(ClusterView view, EntryBuilder& builder, ControllerOutput& output, Random& random,
          const ControllerOptions& options, ConfigCheck has_current_config,
          MonotonicTime current_time);

  /// Stages the records that are due. No record may be staged yet. Call it on every tick.
  void plan_revocations(MonotonicTime current_time);
  /// Stages only the markers that can let the watermark advance.
  void plan_durability(MonotonicTime current_time) { witnesses_.plan_durability(current_time); }
  /// Fails unless `names` are silent members for which a fence or a removal is waiting. See
  /// ControlPlane::confirm_borders_down for an empty list.
  Status confirm_borders_down(const std::vector<std::string>& names, MonotonicTime current_time);
  /// See ControlPlane::confirm_zone_down.
  std::optional<proto::ApplyError> confirm_zone_down(const std::string& zone,
                                                     MonotonicTime current_time);

  FenceBarrier& get_barrier() { return barrier_; }
  SilenceMonitor& get_silence_monitor() { return silence_monitor_; }
  const WitnessPlanner& get_witnesses() const { return witnesses_; }
  std::vector<Alert> get_alerts(MonotonicTime current_time) const;

 private:
  void advance_barrier(MonotonicTime current_time);
  void apply_barrier_result(const BarrierResult& result, MonotonicTime current_time);
  void change_membership(MonotonicTime current_time);
  void stage_membership(proto::BorderMembership membership);
  void end_quarantines(MonotonicTime current_time);
  void start_quarantine(const LeaseReference& lease, MonotonicTime current_time);
  void fence_ownerless_leases();
  /// Returns the number of blocks that it has fenced.
  std::size_t fence_silent_hosts(MonotonicTime current_time);
  void fence_abandoned_leases(std::size_t max_count, MonotonicTime current_time);

  ClusterView view_;
  EntryBuilder& builder_;
  ControllerOutput& output_;
  const ControllerOptions& options_;
  WitnessPlanner witnesses_;
  FenceBarrier barrier_;
  MembershipVerifier verifier_;
  SilenceMonitor silence_monitor_;
  AbandonedLeaseFinder abandoned_leases_{view_, silence_monitor_};
  TransitionQueue fenced_blocks_{BlockState::Fencing};
  TransitionQueue quarantined_blocks_{BlockState::Quarantined};
  MonotonicTime silence_check_time_;
  /// Only stored data has such leases, so one check without any is final.
  bool may_have_ownerless_leases_ = true;
};

}  // namespace blocknat::controller
