#include "agent/paths/reply_path_monitor.h"

#include <algorithm>
#include <utility>

namespace blocknat::agent {

ReplyPathMonitor::Actions ReplyPathMonitor::handle_heartbeat(const Heartbeat& heartbeat,
                                                             MonotonicTime current_time) {
  // The borders' answers are up to two heartbeats old.
  constexpr Duration kIdleDetectionDelay = tunnel::ProbeReply::kUplinkIdleDelay + 2s;
  idle_time_ = heartbeat.are_uplinks_idle
                   ? std::optional(idle_time_.value_or(current_time - kIdleDetectionDelay))
                   : std::nullopt;
  Actions actions = check_failed_borders(heartbeat, current_time);
  if (idle_time_ && heartbeat.suspects_uplink_outage) {
    actions.loss_duration = std::max(actions.loss_duration, current_time - *idle_time_);
  }
  return actions;
}

ReplyPathMonitor::Actions ReplyPathMonitor::check_failed_borders(const Heartbeat& heartbeat,
                                                                 MonotonicTime current_time) {
  const bool has_lost_probe = !std::exchange(tokens_, {}).empty();
  const bool has_new_failure =
      std::exchange(failure_count_, heartbeat.failure_count) != heartbeat.failure_count;
  if (has_lost_probe || has_new_failure || !heartbeat.failure_time || !heartbeat.address) {
    run_length_ = 0;
  }
  if (!heartbeat.failure_time) {
    return {};
  }
  last_failure_time_ =
      has_new_failure ? current_time : std::max(last_failure_time_, *heartbeat.failure_time);
  const std::size_t required_length = kRunLengthPerBorder * heartbeat.border_count;
  const Duration run_duration =
      std::clamp<Duration>(heartbeat.reuse_delay / 2, 1s, kMaxRunDuration);
  Actions actions;
  if (heartbeat.can_probe ? run_length_ < required_length
                          : current_time < last_failure_time_ + kMaxWithdrawalDelay) {
    // The router may have returned to the border up to one run before the first lost probe.
    actions.loss_duration = std::min(current_time - *heartbeat.failure_time, run_duration + 1s);
  }
  if (heartbeat.can_probe && heartbeat.address) {
    const std::size_t heartbeat_count = run_duration / 1s;
    const std::size_t probe_count =
        std::min((required_length + heartbeat_count - 1) / heartbeat_count, kMaxProbesPerHeartbeat);
    while (actions.probes.size() < probe_count) {
      actions.probes.push_back(
          {heartbeat.host_id, *heartbeat.address, *tokens_.insert(random_()).first});
    }
  }
  return actions;
}

}  // namespace blocknat::agent
