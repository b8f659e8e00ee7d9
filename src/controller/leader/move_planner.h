#pragma once

#include "controller/allocation/entry_builder.h"
#include "controller/interface/controller_output.h"
#include "controller/nodes/cluster_view.h"
#include "state/resources/move_table.h"

namespace blocknat::controller {

/// Returns whether `report`, from the host `host_id`, can change a move of `state`.
bool is_move_report_due(const ClusterState& state, HostId host_id, const proto::MoveReport& report);

/// Transfers the blocks of the moves in the log, and ends them (S13).
class MovePlanner {
 public:
  MovePlanner(ClusterView view, EntryBuilder& builder, ControllerOutput& output)
      : view_(view), builder_(builder), output_(output) {}

  /// Stages what the move reports of `request` call for. Returns the number of transferred blocks.
  /// Blocks are transferred only if the leader `may_grant`.
  std::size_t plan_reports(const proto::HostRequest& request, bool may_grant,
                           std::int64_t time_unix_ms, MonotonicTime current_time);
  /// The result refers to this object.
  MoveConditions get_conditions(MonotonicTime current_time) const;
  /// Ends the moves with a silent host, or whose agents cannot move flows.
  void end_abandoned_moves(MonotonicTime current_time);

 private:
  std::size_t transfer_blocks(HostId host_id, const proto::AgentReport& agent_report);
  /// Returns whether every border that may get replies has applied the entry `sequence`.
  bool have_borders_applied(std::uint64_t sequence, MonotonicTime current_time) const;
  bool is_silent(std::uint32_t host_uid, MonotonicTime current_time) const;
  bool is_outdated(std::uint32_t host_uid) const;
  void abort_move(const proto::Move& move, std::string_view reason);
  /// Gives the VM of the switched `move` a new attachment on the source, and cancels `move`.
  void return_flows(const proto::Move& move, std::int64_t time_unix_ms, MonotonicTime current_time);
  void stage_update(VmId move_id, proto::MoveUpdate::Step step, std::string failure = {});

  ClusterView view_;
  EntryBuilder& builder_;
  ControllerOutput& output_;
  /// A host's silence before this time is unknown.
  MonotonicTime listening_start_time_;
  MonotonicTime check_time_ = MonotonicTime::min();
};

}  // namespace blocknat::controller
