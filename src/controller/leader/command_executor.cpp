#include "controller/leader/command_executor.h"

#include <algorithm>

#include "controller/allocation/address_scaler.h"
#include "controller/fencing/border_membership.h"
#include "controller/interface/controller_options.h"
#include "controller/nodes/peer_directory.h"
#include "state/resources/apply_error.h"
#include "state/resources/apply_planner.h"

namespace blocknat::controller {
namespace {

/// Planning and applying 60,000 VMs blocks a controller for longer than kPeerTimeout.
constexpr Duration kLargeCommandGracePeriod = 4s;
constexpr std::size_t kMaxExecutionCount = 65536;
/// A command waits for the next entry once this much is staged.
constexpr std::size_t kMaxStagedBytes = std::size_t{256} << 10;
/// Leaves space in the entry for the other records.
constexpr std::size_t kMaxChangeSetBytes = store::kMaxEntryBytes - (std::size_t{1} << 20);

/// The leader's clock ends a drain, and that of the controller that took the request may differ.
void set_drain_deadlines(proto::ApplyRequest& request, WallTime wall_time) {
  if (request.drain_timeout_ms() != 0) {
    for (proto::AddressDrain& drain : *request.mutable_address_drains()) {
      drain.set_deadline_unix_ms(wall_time.get_latest_unix_ms() + request.drain_timeout_ms());
    }
  }
}

void execute_confirm_down(const proto::ConfirmDownRequest& request, Revoker& revoker,
                          MonotonicTime current_time, proto::CommandResult& result) {
  if (!request.zone().empty()) {
    if (auto error = revoker.confirm_zone_down(request.zone(), current_time)) {
      *result.mutable_error() = std::move(*error);
    }
    return;
  }
  const std::vector<std::string> names(request.borders().begin(), request.borders().end());
  if (const Status status = revoker.confirm_borders_down(names, current_time); !status) {
    *result.mutable_error() = make_apply_error(proto::ApplyError::CONFLICT, status.error().message);
  }
}

}  // namespace

void execute_apply(const proto::ApplyRequest& request, const MoveConditions& move_conditions,
                   EntryBuilder& builder, proto::CommandResult& result) {
  if (builder.get_state().has_request_id(request.request_id())) {
    return;
  }
  auto change_set =
      plan_apply(builder.get_state().get_resources(), request, move_conditions,
                 std::bind_front(rate_free_address, std::cref(builder.get_state().get_leases())));
  if (!change_set) {
    *result.mutable_error() = std::move(change_set.error());
    return;
  }
  std::vector<proto::LogRecord> move_updates = builder.get_state().get_moves().plan_updates(
      builder.get_state().get_resources(), *change_set);
  std::size_t byte_count = change_set->ByteSizeLong();
  for (const proto::LogRecord& record : move_updates) {
    byte_count += record.ByteSizeLong();
  }
  if (const Status status = check_member_addresses(builder.get_state(), *change_set); !status) {
    *result.mutable_error() = make_apply_error(proto::ApplyError::CONFLICT, status.error().message);
  } else if (byte_count > kMaxChangeSetBytes) {
    *result.mutable_error() = make_apply_error(
        proto::ApplyError::INVALID,
        fmt::format("the {} changes take {} bytes, above the limit of {} per request: split it",
                    change_set->changes_size(), byte_count, kMaxChangeSetBytes));
  } else if (!change_set->changes().empty() || request.request_id() != 0) {
    change_set->set_request_id(request.request_id());
    *result.mutable_changes() = *change_set;
    builder.stage_records(std::move(move_updates));
    proto::LogRecord record;
    *record.mutable_resource_changes() = std::move(*change_set);
    builder.stage_record(std::move(record));
  }
}

std::optional<proto::CommandTicket> CommandExecutor::add_command(const std::string& origin,
                                                                 const proto::Command& command,
                                                                 MonotonicTime current_time) {
  auto entry = executions_.find(command.command_id());
  if (entry != executions_.end()) {
    RoutedResult repeated{.origin = origin};
    const std::string& encoded_result = entry->second.encoded_result;
    if (!encoded_result.empty() && repeated.result.ParseFromString(encoded_result)) {
      released_results_.push_back(std::move(repeated));
    }
  } else if (executions_.size() < kMaxExecutionCount) {
    const Execution execution{.position = ++last_position_,
                              .is_confirmed = !command.needs_confirmation()};
    entry = executions_.emplace(command.command_id(), execution).first;
    queue_.push_back({origin, command, current_time});
    if (command.ByteSizeLong() > kMaxStagedBytes) {
      grace_period_ = kLargeCommandGracePeriod;
      resume_time_ = current_time + 2 * kTickInterval;
    }
  }
  if (entry == executions_.end() || entry->second.is_confirmed) {
    return std::nullopt;
  }
  proto::CommandTicket ticket;
  ticket.set_command_id(command.command_id());
  ticket.set_position(entry->second.position);
  return ticket;
}

void CommandExecutor::confirm_ticket(const proto::CommandTicket& ticket) {
  const auto entry = executions_.find(ticket.command_id());
  if (entry != executions_.end() && entry->second.position == ticket.position()) {
    entry->second.is_confirmed = true;
  }
}

bool CommandExecutor::advance_to_confirmed_command(MonotonicTime current_time) {
  const auto is_confirmed = [this](const QueuedCommand& queued) {
    return executions_.at(queued.command.command_id()).is_confirmed;
  };
  for (; !queue_.empty() && !is_confirmed(queue_.front()); queue_.pop_front()) {
    const Duration timeout =
        std::ranges::any_of(queue_, is_confirmed) ? kPeerTimeout : kCommandTimeout;
    if (current_time - queue_.front().arrival_time < timeout) {
      return false;
    }
    // If its client still waits, the origin repeats the command, which gets a new position.
    executions_.erase(queue_.front().command.command_id());
  }
  return !queue_.empty();
}

bool CommandExecutor::plan_commands(EntryBuilder& builder, Revoker& revoker,
                                    const MoveConditions& move_conditions, WallTime wall_time,
                                    MonotonicTime current_time) {
  remove_expired_executions(current_time);
  for (; current_time >= resume_time_ && builder.get_staged_bytes() < kMaxStagedBytes &&
         advance_to_confirmed_command(current_time);
       queue_.pop_front()) {
    proto::Command& command = queue_.front().command;
    expirations_.emplace_back(current_time + 2 * kCommandTimeout, command.command_id());
    uncommitted_results_.push_back({.origin = queue_.front().origin});
    proto::CommandResult& result = uncommitted_results_.back().result;
    result.set_command_id(command.command_id());
    if (command.has_apply()) {
      set_drain_deadlines(*command.mutable_apply(), wall_time);
      execute_apply(command.apply(), move_conditions, builder, result);
    } else {
      execute_confirm_down(command.confirm_down(), revoker, current_time, result);
    }
  }
  return !uncommitted_results_.empty();
}

void CommandExecutor::handle_commit(const Revision& revision) {
  for (RoutedResult& routed_result : std::exchange(uncommitted_results_, {})) {
    proto::CommandResult& result = routed_result.result;
    *result.mutable_revision() = to_proto(revision);
    executions_.at(result.command_id()).encoded_result = result.SerializeAsString();
    released_results_.push_back(std::move(routed_result));
  }
}

void CommandExecutor::remove_expired_executions(MonotonicTime current_time) {
  while (!expirations_.empty() && expirations_.front().first <= current_time &&
         !executions_.at(expirations_.front().second).encoded_result.empty()) {
    executions_.erase(expirations_.front().second);
    expirations_.pop_front();
  }
}

}  // namespace blocknat::controller
