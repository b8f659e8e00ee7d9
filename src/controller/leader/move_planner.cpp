#include "controller/leader/move_planner.h"

#include "controller/leader/block_transfer.h"
#include "controller/leader/command_executor.h"
#include "state/features.h"

namespace blocknat::controller {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr std::size_t kMaxFailureLength = 200;

/// Returns the `failure` of `report`, which is an agent's text, in a form that is safe to print.
std::string sanitize_failure(const proto::MoveReport& report) {
  std::string failure = report.failure().substr(0, kMaxFailureLength);
  std::ranges::replace_if(
      failure, [](char character) { return character < ' ' || character > '~'; }, '?');
  return failure;
}

}  // namespace

bool is_move_report_due(const ClusterState& state, HostId host_id,
                        const proto::MoveReport& report) {
  if (report.state() == proto::MoveReport::LONG_HOLDS_REPORTED) {
    const proto::Move* failed =
        state.get_moves().get_failed_moves().find_move(VmId(report.move_id()));
    return failed != nullptr && failed->awaits_long_holds() &&
           HostId(failed->destination().host_uid()) == host_id;
  }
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
         (report.state() == proto::MoveReport::CONNECTED && !move->is_declared() &&
          !move->is_connected()) ||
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
  for (const proto::MoveReport& report : request.report().moves()) {
    if (report.state() == proto::MoveReport::RECEIVED ||
        !is_move_report_due(state, host_id, report)) {
      continue;
    }
    if (report.state() == proto::MoveReport::LONG_HOLDS_REPORTED) {
      stage_update(VmId(report.move_id()), proto::MoveUpdate::CONFIRM_LONG_HOLDS);
      continue;
    }
    const proto::Move& move = *state.get_moves().find_move(VmId(report.move_id()));
    if (report.state() == proto::MoveReport::FAILED) {
      abort_move(move, report.failure().empty() ? "the destination has given them up"
                                                : sanitize_failure(report));
    } else if (report.state() == proto::MoveReport::CONNECTED) {
      stage_update(get_move_id(move), proto::MoveUpdate::CONNECT);
    } else if (report.state() == proto::MoveReport::SETTLED) {
      if (have_borders_applied(move.transfer_sequence(), current_time)) {
        stage_update(get_move_id(move), proto::MoveUpdate::END, sanitize_failure(report));
      }
    } else if (report.state() == proto::MoveReport::CANCELLED) {
      stage_update(get_move_id(move), proto::MoveUpdate::END);
    } else if (!move.is_switched()) {
      stage_update(get_move_id(move), proto::MoveUpdate::SWITCH);
    } else {
      return_flows(move, time_unix_ms, current_time);
    }
  }
  return may_grant && !state.get_history_loss() ? transfer_blocks(host_id, request.report()) : 0;
}

std::size_t MovePlanner::transfer_blocks(HostId host_id, const proto::AgentReport& agent_report) {
  const ClusterState& state = builder_.get_state();
  std::vector<const proto::MoveReport*> reports;
  for (const proto::MoveReport& report : agent_report.moves()) {
    if (report.state() == proto::MoveReport::RECEIVED &&
        is_move_report_due(state, host_id, report)) {
      reports.push_back(&report);
    }
  }
  TransferPlan plan = plan_transfers(state, host_id, reports);
  std::size_t block_count = 0;
  for (proto::Grant& grant : plan.grants) {
    block_count += grant.block_keys_size();
    proto::LogRecord record;
    *record.mutable_grant() = std::move(grant);
    builder_.stage_record(std::move(record));
  }
  for (const proto::MoveReport* report : reports) {
    if (const auto move = plan.has_lost_block_by_move.extract(VmId(report->move_id()))) {
      stage_update(move.key(), proto::MoveUpdate::TRANSFER,
                   move.mapped() ? "some of the source's blocks were revoked before the transfer"
                                 : sanitize_failure(*report));
    }
  }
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
            return view_.hosts.get_move_support(
                host_id, builder_.get_state().get_incarnation(host_id).number != 0, current_time);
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
  const auto& failed_moves = builder_.get_state().get_moves().get_failed_moves().get_moves();
  for (auto entry = failed_moves.begin(); entry != failed_moves.end();) {
    // The source has the long holds of the streams that it has relayed to such a destination.
    if (const proto::Move& move = (entry++)->second;
        move.awaits_long_holds() && (is_silent(move.destination().host_uid(), current_time) ||
                                     is_outdated(move.destination().host_uid()))) {
      stage_update(get_move_id(move), proto::MoveUpdate::CONFIRM_LONG_HOLDS);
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
  stage_update(get_move_id(move), proto::MoveUpdate::END, std::string(reason));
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

void MovePlanner::stage_update(VmId move_id, proto::MoveUpdate::Step step, std::string failure) {
  proto::LogRecord record;
  record.mutable_move_update()->set_move_id(move_id.get_value());
  record.mutable_move_update()->set_step(step);
  record.mutable_move_update()->set_failure(std::move(failure));
  builder_.stage_record(std::move(record));
}

}  // namespace blocknat::controller
