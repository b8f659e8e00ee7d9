#include "agent/control/report_scheduler.h"

#include <algorithm>

#include "base/random.h"

namespace blocknat::agent {

ReportScheduler::ReportScheduler(std::uint64_t seed, MonotonicTime current_time) {
  Random random(seed);
  next_heartbeat_time_ = current_time + random.draw_duration(0s, kHeartbeatInterval);
  next_statistics_time_ = current_time + random.draw_duration(0s, kStatisticsInterval);
}

void ReportScheduler::set_report_spacing(Duration spacing) {
  report_spacing_ = std::min(spacing, kHeartbeatInterval);
}

void ReportScheduler::update_interval(const RequestStatus& status) {
  if (report_interval_ != 0s) {
    report_interval_ = compute_interval(status);
  }
}

void ReportScheduler::record_report(const RequestStatus& status, MonotonicTime current_time) {
  if (are_statistics_due(current_time)) {
    next_statistics_time_ = current_time + kStatisticsInterval;
  }
  last_report_time_ = current_time;
  has_unreported_request_ = false;
  report_interval_ = compute_interval(status);
}

MonotonicTime ReportScheduler::get_report_deadline() const {
  return last_report_time_ + std::max(report_interval_, kMinReportInterval);
}

void ReportScheduler::record_heartbeat(Duration host_timeout, MonotonicTime current_time) {
  const Duration interval = host_timeout == 0s
                                ? kHeartbeatInterval
                                : std::clamp<Duration>(host_timeout / 5, 50ms, kHeartbeatInterval);
  // Keeping the phase keeps the hosts of a process spread out after a stall.
  next_heartbeat_time_ += interval * ((current_time - next_heartbeat_time_) / interval + 1);
  if (current_time >= last_report_time_ + interval * 3 / 4) {
    request_immediate_report();
  }
}

Duration ReportScheduler::compute_interval(const RequestStatus& status) const {
  const Duration spacing = status.is_urgent || status.has_constrained_pool ? 0s : report_spacing_;
  // A controller answers a repeat at once, which keeps the session from timing out.
  const Duration retry_interval =
      status.has_unanswered_request ? kSlowRetryInterval : std::max(spacing, kSlowRetryInterval);
  if (has_unreported_request_) {
    return std::min(spacing, retry_interval);
  }
  if (status.has_request) {
    return status.is_urgent ? kRequestRetryInterval : retry_interval;
  }
  // The heartbeat precedes the longest interval, so an idle host wakes up once per heartbeat.
  return status.awaits_update ? kSlowRetryInterval : 2 * kHeartbeatInterval;
}

}  // namespace blocknat::agent
