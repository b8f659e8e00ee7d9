#pragma once

#include <optional>

#include "apps/agent/agent_daemon.h"
#include "io/child_process.h"

namespace blocknat::agent {

/// On SIGHUP or a request from the API, hands the daemon over to the program that is now installed.
/// The new program first runs with --check while the daemon keeps forwarding; if it fails, nothing
/// changes.
class Upgrader {
 public:
  Upgrader(EventLoop& loop, AgentDaemon& daemon, CommandLine command_line,
           proto::ReloadStatus last_reload);

 private:
  proto::ReloadStatus request_reload(std::uint64_t reload_id);
  void record_failure(const std::string& reason);
  /// Calls report_reload once this process has an outcome of the reload that started it.
  void report_handover();
  void start_check(std::uint64_t reload_id);
  void poll_check();
  /// Hands over once the flow log has paused, and no packet waits for a port or
  /// `handover_deadline_` has passed.
  void poll_handover();
  void hand_over();

  AgentDaemon& daemon_;
  CommandLine command_line_;
  proto::ReloadStatus last_reload_;
  std::optional<ChildProcess> check_process_;
  MonotonicTime check_deadline_;
  MonotonicTime handover_deadline_;
  Timer poll_timer_;
  Timer report_timer_;
  SignalWatcher signal_watcher_;
};

}  // namespace blocknat::agent
