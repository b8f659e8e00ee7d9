#include "agent/control/session_monitor.h"

#include <algorithm>

#include "base/random.h"

namespace blocknat::agent {
namespace {

constexpr int kMaxBackoffFactor = 4;

MonotonicTime compute_deadline(std::optional<MonotonicTime> start_time, Duration timeout) {
  return start_time ? *start_time + timeout : kNoDeadline;
}

}  // namespace

SessionMonitor::SessionMonitor(std::uint64_t seed)
    : unavailable_timeout_(
          Random(seed).draw_duration(kUnavailableTimeout * 3 / 4, kUnavailableTimeout)) {}

void SessionMonitor::handle_open() {
  is_open_ = true;
  is_reachable_on_open_ = is_reachable_;
}

void SessionMonitor::handle_close(MonotonicTime current_time) {
  is_open_ = false;
  failing_since_ = failing_since_.value_or(unanswered_since_.value_or(current_time));
  unanswered_since_.reset();
  unavailable_since_.reset();
}

void SessionMonitor::record_report(bool has_request, MonotonicTime current_time) {
  has_request_ = has_request;
  unanswered_since_ = unanswered_since_.value_or(current_time);
}

void SessionMonitor::record_update(const proto::AgentUpdate& update, MonotonicTime current_time) {
  unanswered_since_.reset();
  if (update.leader_unreachable() || update.status() == proto::AgentUpdate::NOT_READY) {
    is_region_starting_ = !is_reachable_on_open_ && !update.leader_unreachable();
    unavailable_since_ = unavailable_since_.value_or(current_time);
    failing_since_ = failing_since_.value_or(current_time);
    return;
  }
  unavailable_since_.reset();
  failing_since_.reset();
  is_reachable_ = true;
  backoff_factor_ = 1;
}

void SessionMonitor::handle_stall(Duration duration) {
  if (unanswered_since_) {
    *unanswered_since_ += duration;
  }
}

std::optional<std::string_view> SessionMonitor::handle_timeout(MonotonicTime current_time) {
  std::optional<std::string_view> reason;
  if (current_time >= get_answer_deadline()) {
    reason = "the controller did not answer a report";
  } else if (current_time >= get_availability_deadline()) {
    reason = "the controller is not ready or has no leader";
  }
  if (reason) {
    backoff_factor_ = std::min(2 * backoff_factor_, kMaxBackoffFactor);
    handle_close(current_time);
  }
  if (current_time >= get_reachability_deadline()) {
    is_reachable_ = false;
  }
  return reason;
}

MonotonicTime SessionMonitor::get_next_deadline() const {
  return std::min(
      {get_answer_deadline(), get_availability_deadline(), get_reachability_deadline()});
}

MonotonicTime SessionMonitor::get_answer_deadline() const {
  return compute_deadline(unanswered_since_,
                          has_request_ ? backoff_factor_ * kRequestTimeout : kHeartbeatTimeout);
}

MonotonicTime SessionMonitor::get_availability_deadline() const {
  const int factor = is_region_starting_ ? kMaxBackoffFactor : backoff_factor_;
  return compute_deadline(unavailable_since_, factor * unavailable_timeout_);
}

MonotonicTime SessionMonitor::get_reachability_deadline() const {
  return is_reachable_ ? compute_deadline(failing_since_ ? failing_since_ : unanswered_since_,
                                          kReachabilityTimeout)
                       : kNoDeadline;
}

}  // namespace blocknat::agent
