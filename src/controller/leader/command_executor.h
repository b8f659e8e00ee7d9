#pragma once

#include <deque>
#include <optional>
#include <string>
#include <unordered_map>

#include "base/wall_time.h"
#include "controller/fencing/revoker.h"
#include "protocol/controller_peer.pb.h"
#include "state/resources/move_table.h"

namespace blocknat::controller {

/// Stages the changes of `request`, or sets the error of `result`.
void execute_apply(const proto::ApplyRequest& request, const MoveConditions& move_conditions,
                   EntryBuilder& builder, proto::CommandResult& result);

/// An API client is answered, and a command is no longer repeated, after this long.
inline constexpr Duration kCommandTimeout = 10s;

/// A result and the controller whose API client waits for it.
struct RoutedResult {
  std::string origin;
  proto::CommandResult result;
};

/// Executes API commands on the leader, each at most once. A result is released only when the entry
/// that was planned with it commits, errors included, so a deposed leader answers nothing.
/// Commands run in the order of their arrival or not at all: see proto::CommandTicket.
class CommandExecutor {
 public:
  /// Returns the ticket that the origin has yet to confirm, if any. A repeated command that has a
  /// result releases that result again.
  std::optional<proto::CommandTicket> add_command(const std::string& origin,
                                                  const proto::Command& command,
                                                  MonotonicTime current_time);
  void confirm_ticket(const proto::CommandTicket& ticket);
  /// Executes as many commands as fit the entry. Returns whether results wait for its commit.
  bool plan_commands(EntryBuilder& builder, Revoker& revoker, const MoveConditions& move_conditions,
                     WallTime wall_time, MonotonicTime current_time);
  void handle_commit(const Revision& revision);
  std::vector<RoutedResult> take_results() { return std::exchange(released_results_, {}); }
  /// Returns, once, how long a large queued command may occupy the controllers, or zero.
  Duration take_grace_period() { return std::exchange(grace_period_, {}); }

 private:
  struct Execution {
    /// Empty until the commit. A large change set takes a quarter of the memory when encoded.
    std::string encoded_result;
    std::uint64_t position = 0;
    bool is_confirmed = false;
  };

  struct QueuedCommand {
    std::string origin;
    proto::Command command;
    MonotonicTime arrival_time;
  };

  /// Drops leading commands whose confirmation is overdue. Returns whether the first may run.
  bool advance_to_confirmed_command(MonotonicTime current_time);
  void remove_expired_executions(MonotonicTime current_time);

  std::unordered_map<std::uint64_t, Execution> executions_;
  std::deque<std::pair<MonotonicTime, std::uint64_t>> expirations_;
  std::deque<QueuedCommand> queue_;
  std::uint64_t last_position_ = 0;
  std::vector<RoutedResult> uncommitted_results_;
  std::vector<RoutedResult> released_results_;
  Duration grace_period_{};
  /// Commands wait until the grace period has been announced.
  MonotonicTime resume_time_ = MonotonicTime::min();
};

}  // namespace blocknat::controller
