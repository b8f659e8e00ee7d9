#include "controller/leader/move_planner.h"

#include <set>

#include "controller/leader/command_executor.h"
#include "state/features.h"

namespace blocknat::controller {
namespace {

constexpr Duration kCheckInterval = 250ms;

}  // namespace

bool is_move_report_due(const ClusterState& state, HostId host_id,
                        const proto::MoveReport& report) {
  const proto::Move* move = state.get_moves().find_move(VmId(report.move_id()));
  if (move != nullptr && HostId(move->source().host_uid()) == host_id && !move->is_declared()) {
    return report.state() == proto::MoveReport::RETURNED ||
           (report.state() == proto::MoveReport::CANCELLED && move->is_cancelled() &&
            report.source_generation() == move->source().generation()) ||
           (report.state() == proto::MoveReport::SEALED &&
            (!move->is_switched() || move->is_cancelled()));
  }
  if (move == nullptr || HostId(move->destination().host_uid()) != host_id) {
    return false;
  }
  const bool is_transferred = move->transfer_sequence() != 0;
  return report.state() == proto::MoveReport::FAILED ||
         (report.state() == proto::MoveReport::SETTLED && is_transferred) ||
         (report.state() == proto::MoveReport::RECEIVED && move->is_declared() && !is_transferred);
}

std::size_t MovePlanner::plan_reports(const proto::HostRequest& request, bool may_grant,
                                      std::int64_t time_unix_ms, MonotonicTime current_time) {
  const ClusterState& state = builder_.get_state();
  const HostId host_id(request.host_id());
  const std::uint64_t incarnation = request.report().incarnation();
  if (incarnation == 0 || incarnation != state.get_incarnation(host_id).number) {
    return 0;
  }
  std::size_t block_count = 0;
  for (const proto::MoveReport& report : request.report().moves()) {
    if (!is_move_report_due(state, host_id, report)) {
      continue;
    }
    const proto::Move& move = *state.get_moves().find_move(VmId(report.move_id()));
    if (report.state() == proto::MoveReport::FAILED) {
      abort_move(move, "the destination has given them up; see its log");
    } else if (report.state() == proto::MoveReport::RECEIVED) {
      block_count += may_grant && !state.get_history_loss() ? transfer_blocks(move, report) : 0;
    } else if (report.state() == proto::MoveReport::SETTLED) {
      if (have_borders_applied(move.transfer_sequence(), current_time)) {
        stage_update(get_move_id(move), proto::MoveUpdate::END);
      }
    } else if (report.state() == proto::MoveReport::CANCELLED) {
      stage_update(get_move_id(move), proto::MoveUpdate::END);
    } else if (!move.is_switched()) {
      stage_update(get_move_id(move), proto::MoveUpdate::SWITCH);
    } else {
      return_flows(move, time_unix_ms, current_time);
    }
  }
  return block_count;
}

std::size_t MovePlanner::transfer_blocks(const proto::Move& move, const proto::MoveReport& report) {
  const LeaseMap& leases = builder_.get_state().get_leases();
  const VmId move_id = get_move_id(move);
  proto::LogRecord record;
  proto::Grant& grant = *record.mutable_grant();
  grant.set_host_id(move.destination().host_uid());
  grant.add_vm_ids(move.destination().attachment_id());
  grant.set_transferred(true);
  for (const std::uint64_t lease_id :
       std::set<std::uint64_t>(report.lease_ids().begin(), report.lease_ids().end())) {
    const HostBlock* block =
        leases.find_host_block(HostId(move.source().host_uid()), LeaseId(lease_id));
    if (block != nullptr && block->state == BlockState::Leased &&
        block->vm_id == VmId(move.source().attachment_id())) {
      grant.add_block_keys(block->key.to_integer());
    }
  }
  const std::size_t block_count = grant.block_keys_size();
  if (block_count != 0) {
    builder_.stage_record(std::move(record));
  }
  stage_update(move_id, proto::MoveUpdate::TRANSFER);
  return block_count;
}

bool MovePlanner::have_borders_applied(std::uint64_t sequence, MonotonicTime current_time) const {
  const auto& members = view_.get_member_borders();
  return std::all_of(members.begin(), members.end(), [&](const proto::Border& border) {
    const BorderRecord* record = view_.borders.find_record(border.name());
    return (record != nullptr && view_.log.get_shared_sequence(
                                     from_proto(record->report.applied_revision())) >= sequence) ||
           !view_.is_border_heard(border, current_time);
  });
}

MoveConditions MovePlanner::get_conditions(MonotonicTime current_time) const {
  const ClusterState& state = builder_.get_state();
  if (!has_feature(state.get_enabled_features(), Feature::Migration)) {
    return {};
  }
  return {&state.get_moves(), [this, current_time](HostId host_id) {
            return view_.hosts.get_record(host_id).get_move_support(current_time);
          }};
}

void MovePlanner::end_abandoned_moves(MonotonicTime current_time) {
  if (current_time < check_time_) {
    return;
  }
  // A leader that was paused or cut off has heard nobody.
  const bool hears_border = std::ranges::any_of(
      view_.borders.get_records(),
      [&](const auto& entry) { return !entry.second.has_liveness_gap(0s, current_time); });
  if (!hears_border || current_time > check_time_ + kCheckInterval) {
    listening_start_time_ = current_time;
  }
  check_time_ = current_time + kCheckInterval;
  const auto& moves = builder_.get_state().get_moves().get_moves();
  for (auto entry = moves.begin(); entry != moves.end();) {
    const proto::Move& move = (entry++)->second;
    if (is_silent(move.destination().host_uid(), current_time)) {
      abort_move(move, "the destination is silent");
    } else if (move.transfer_sequence() == 0 && is_silent(move.source().host_uid(), current_time)) {
      abort_move(move, "the source is silent");
    } else if (is_outdated(move.source().host_uid()) ||
               is_outdated(move.destination().host_uid())) {
      abort_move(move, "one of its agents must be upgraded");
    }
  }
}

bool MovePlanner::is_silent(std::uint32_t host_uid, MonotonicTime current_time) const {
  const HostRecord& record = view_.hosts.get_record(HostId(host_uid));
  const MonotonicTime heard_time =
      std::max({listening_start_time_, record.report_time.value_or(listening_start_time_),
                record.border_report_time.value_or(listening_start_time_)});
  return current_time - heard_time > view_.get_host_timeout();
}

bool MovePlanner::is_outdated(std::uint32_t host_uid) const {
  const HostRecord& record = view_.hosts.get_record(HostId(host_uid));
  return record.config_digest != 0 &&
         !has_feature(record.node_version.features(), Feature::Migration);
}

void MovePlanner::abort_move(const proto::Move& move, std::string_view reason) {
  output_.log_event(fmt::format("the flows of vm {} do not move from host {} to host {}: {}",
                                move.source().name(), move.source().host(),
                                move.destination().host(), reason));
  stage_update(get_move_id(move), proto::MoveUpdate::END);
}

void MovePlanner::return_flows(const proto::Move& move, std::int64_t time_unix_ms,
                               MonotonicTime current_time) {
  const proto::Vm* vm =
      builder_.get_state().get_resources().get_vms().find_by_uid(move.source().uid());
  if (vm == nullptr || vm->attachment_id() != move.source().attachment_id()) {
    abort_move(move, "its next move has ended");
    return;
  }
  output_.log_event(fmt::format("the flows of vm {} return to host {}: {}", vm->name(), vm->host(),
                                move.is_cancelled() ? "its migration was cancelled after the switch"
                                                    : "its guest sends there"));
  proto::ApplyRequest request;
  request.set_actor(fmt::format("agent/{}", move.source().host()));
  request.set_time_unix_ms(time_unix_ms);
  proto::VmMigration& migration = *request.add_vm_migrations();
  migration.set_name(move.source().name());
  migration.set_action(move.is_cancelled() ? proto::VmMigration::REATTACH
                                           : proto::VmMigration::CANCEL);
  proto::CommandResult result;
  execute_apply(request, get_conditions(current_time), builder_, result);
}

void MovePlanner::stage_update(VmId move_id, proto::MoveUpdate::Step step) {
  proto::LogRecord record;
  record.mutable_move_update()->set_move_id(move_id.get_value());
  record.mutable_move_update()->set_step(step);
  builder_.stage_record(std::move(record));
}

}  // namespace blocknat::controller
