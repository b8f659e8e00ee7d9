#include "apps/agent/upgrader.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "agent_runtime/handover.h"
#include "apps/agent/reload_command.h"
#include "base/version.h"
#include "io/clock.h"
#include "io/entropy.h"

namespace blocknat::agent {
namespace {

constexpr Duration kCheckTimeout = 30s;
/// Twice the time for which one packet waits for a port.
constexpr Duration kPendingPacketTimeout = 1s;
/// The longest time for which a GuestPort defers a batch.
constexpr Duration kHeldPacketTimeout = 3s;
constexpr Duration kFlowLogTimeout = 5s;
constexpr Duration kPollInterval = 10ms;

}  // namespace

Upgrader::Upgrader(EventLoop& loop, AgentDaemon& daemon, CommandLine command_line,
                   proto::ReloadStatus last_reload)
    : daemon_(daemon),
      command_line_(std::move(command_line)),
      last_reload_(std::move(last_reload)),
      poll_timer_(loop, [this] { check_process_ ? poll_check() : poll_handover(); }),
      report_timer_(loop, [this] { report_handover(); }),
      signal_watcher_(loop, {SIGHUP},
                      [this](int /*signal_number*/) { start_check(generate_nonce() | 1U); }) {
  last_reload_.set_version(get_version());
  daemon_.set_reload_handler(std::bind_front(&Upgrader::request_reload, this));
  set_handover_signal_blocked(false);
  if (last_reload_.reload_id() != 0) {
    report_handover();
  }
}

void Upgrader::report_handover() {
  if (const proto::ReloadStatus status = request_reload(/*reload_id=*/0);
      status.state() == proto::ReloadStatus::RUNNING) {
    report_timer_.set_timeout(kPollInterval);
  } else {
    report_reload(status.error());
  }
}

proto::ReloadStatus Upgrader::request_reload(std::uint64_t reload_id) {
  if (reload_id != 0 && reload_id != last_reload_.reload_id() &&
      last_reload_.state() != proto::ReloadStatus::RUNNING) {
    start_check(reload_id);
  }
  // A reload has not succeeded before the new programs run.
  proto::ReloadStatus status = last_reload_;
  const std::optional<Status> load_status = daemon_.get_fast_path_status();
  if (status.state() == proto::ReloadStatus::SUCCEEDED && !load_status) {
    status.set_state(proto::ReloadStatus::RUNNING);
  } else if (status.state() == proto::ReloadStatus::SUCCEEDED && !*load_status) {
    status.set_state(proto::ReloadStatus::FAILED);
    status.set_error(load_status->error().message);
  }
  return status;
}

void Upgrader::record_failure(const std::string& reason) {
  spdlog::error("live handover cancelled, the running agent continues: {}", reason);
  last_reload_.set_state(proto::ReloadStatus::FAILED);
  last_reload_.set_error(reason);
  report_reload(reason);
  daemon_.get_flow_log().resume_writing();
}

void Upgrader::start_check(std::uint64_t reload_id) {
  last_reload_.set_reload_id(reload_id);
  last_reload_.set_state(proto::ReloadStatus::RUNNING);
  last_reload_.clear_error();
  report_timer_.cancel();
  if (!check_process_) {
    poll_timer_.cancel();  // This reload replaces one that waits in poll_handover.
    daemon_.get_flow_log().resume_writing();
  }
  ChildProcess::Options options{.arguments = command_line_.arguments};
  options.arguments.emplace_back("--check");
  Result<ChildProcess> process = ChildProcess::start(options);
  if (!process) {
    record_failure(process.error().message);
    return;
  }
  check_process_ = std::move(*process);
  check_deadline_ = get_monotonic_time() + kCheckTimeout;
  poll_timer_.set_timeout(kPollInterval);
}

void Upgrader::poll_check() {
  const std::optional<int> exit_code = check_process_->wait_for_exit(0s);
  if (!exit_code && get_monotonic_time() < check_deadline_) {
    poll_timer_.set_timeout(kPollInterval);
    return;
  }
  check_process_.reset();
  const std::string& program = command_line_.arguments.front();
  if (!exit_code) {
    record_failure(fmt::format("{} --check did not finish within {}", program,
                               format_duration(kCheckTimeout)));
  } else if (*exit_code != 0) {
    record_failure(fmt::format("{} --check exited with status {}", program, *exit_code));
  } else {
    handover_deadline_ = get_monotonic_time() + kPendingPacketTimeout;
    poll_handover();
  }
}

void Upgrader::poll_handover() {
  const MonotonicTime current_time = get_monotonic_time();
  // execve waits for a thread that is blocked on a disk, and no packet is forwarded meanwhile.
  const bool is_flow_log_paused = daemon_.get_flow_log().request_pause();
  if (!is_flow_log_paused && current_time >= handover_deadline_ + kFlowLogTimeout) {
    record_failure("the disk of the flow log does not respond");
  } else if (!is_flow_log_paused ||
             (daemon_.has_pending_packets() && current_time < handover_deadline_) ||
             (daemon_.has_deferred_packets() &&
              current_time < handover_deadline_ + kHeldPacketTimeout)) {
    poll_timer_.set_timeout(kPollInterval);
  } else {
    hand_over();
  }
}

void Upgrader::hand_over() {
  spdlog::info("live handover to {}", command_line_.arguments.front());
  proto::HandoverProcess state = daemon_.export_state();
  state.set_reload_id(last_reload_.reload_id());
  const auto& [arguments, effective_arguments] = command_line_;
  state.mutable_arguments()->Assign(arguments.begin(), arguments.end());
  state.mutable_effective_arguments()->Assign(effective_arguments.begin(),
                                              effective_arguments.end());
  record_failure(execute_successor(state).message);
}

}  // namespace blocknat::agent
