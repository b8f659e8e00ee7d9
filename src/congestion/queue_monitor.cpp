#include "congestion/queue_monitor.h"

#include <utility>

namespace blocknat::congestion {
namespace {

/// A queue drains if one sample interval shortens it to this fraction.
constexpr double kDrainingSizeRatio = 0.95;

}  // namespace

void QueueMonitor::advance_episode(const Read& read) {
  const Read previous = std::exchange(last_read_, read);
  const bool continues_episode =
      is_in_episode_ && (previous.has_backlog || read.start_time < memory_end_time_);
  if (read.is_slow()) {
    memory_end_time_ = std::max(memory_end_time_, read.end_time + kSlowReadDuration);
  }
  is_in_episode_ = read.has_backlog || read.end_time < memory_end_time_;
  const MonotonicTime start_time = continues_episode ? previous.end_time : read.start_time;
  episode_duration_ = is_in_episode_ ? (continues_episode ? episode_duration_ : 0s) +
                                           std::min(read.end_time - start_time, kMaxReadInterval)
                                     : 0s;
  const bool has_waited = continues_episode && previous.has_backlog;
  if (has_waited || read.has_backlog || read.is_slow()) {
    const MonotonicTime wait_start_time = has_waited ? previous.end_time : read.start_time;
    sample_backlog_duration_ += read.end_time - std::max(wait_start_time, sample_start_time_);
  } else {
    sample_read_duration_ += read.end_time - read.start_time;
  }
}

Pressure QueueMonitor::take_sample(MonotonicTime current_time) {
  const Duration interval = current_time - std::exchange(sample_start_time_, current_time);
  const Duration backlog_duration = std::exchange(sample_backlog_duration_, {});
  const auto start_size = static_cast<double>(std::exchange(sample_start_size_, queue_size_));
  const Duration read_duration = std::exchange(sample_read_duration_, {});
  const Duration idle_duration = std::max(interval - backlog_duration - read_duration, Duration{});
  const auto to_fraction = [=](Duration duration) {
    return interval > 0s ? to_seconds(duration) / to_seconds(interval) : 0;
  };
  return {.backlog_fraction = to_fraction(backlog_duration),
          .is_draining = static_cast<double>(queue_size_) < kDrainingSizeRatio * start_size,
          .is_lasting = episode_duration_ >= grace_period_,
          .idle_fraction = read_duration > 0s ? to_fraction(idle_duration) : 0};
}

}  // namespace blocknat::congestion
