#pragma once

#include <algorithm>
#include <concepts>
#include <cstddef>

#include "congestion/pressure.h"

namespace blocknat::congestion {

/// Distinguishes an overloaded reader from a stalled one by the state of its own receive queue.
/// Only the time in which the reader makes progress counts toward a backlog: a stalled reader makes
/// none, and its queue drains afterward.
class QueueMonitor {
 public:
  /// A longer interval between two reads is a stall, and counts as this long.
  static constexpr Duration kMaxReadInterval = 40ms;
  /// What arrives during a read waits for its end, so a slow read counts as a backlog.
  static constexpr Duration kSlowReadDuration = 5ms;
  static constexpr Duration kSizeInterval = 10ms;
  /// A queue that is empty this soon after a drop is empty because of that drop.
  static constexpr Duration kDropMemory = 20ms;

  /// One batch, from before its reception until it has been handled.
  struct Read {
    MonotonicTime start_time;
    MonotonicTime end_time;
    /// Packets remain in the queue.
    bool has_backlog = false;
    /// The time for which the reader was preempted. Fewer flows would not shorten it.
    Duration cpu_wait_duration{};

    bool is_slow() const { return end_time - start_time - cpu_wait_duration >= kSlowReadDuration; }
  };

  /// A backlog of `grace_period` is an overload.
  explicit QueueMonitor(Duration grace_period) : grace_period_(grace_period) {}

  /// Called after each read. `query_size` returns the size of the queue in any unit, or 0 if that
  /// is unknown. It is called only during a backlog, and at most every kSizeInterval.
  void record_read(const Read& read, const std::invocable auto& query_size) {
    if (!read.has_backlog && !is_in_episode_ && !read.is_slow()) [[likely]] {
      sample_read_duration_ += read.end_time - read.start_time;
      return;
    }
    advance_episode(read);
    if (!read.has_backlog) {
      queue_size_ = 0;
    } else if (read.end_time >= size_time_ + kSizeInterval) {
      size_time_ = read.end_time;
      queue_size_ = query_size();
    }
  }

  /// Reports that the reader has dropped packets to shorten the queue.
  void record_drop(MonotonicTime current_time) { memory_end_time_ = current_time + kDropMemory; }

  /// Returns for how long the reader has worked without emptying its queue.
  Duration get_backlog_duration() const { return episode_duration_; }

  /// Ends a sample interval. The result has no `loss_fraction`, and an `idle_fraction` only if a
  /// read without a backlog had a duration.
  Pressure take_sample(MonotonicTime current_time);

 private:
  void advance_episode(const Read& read);

  Duration grace_period_;
  bool is_in_episode_ = false;
  Duration episode_duration_{};
  Read last_read_;
  /// Until then, an empty queue does not end the episode.
  MonotonicTime memory_end_time_ = MonotonicTime::min();
  MonotonicTime size_time_ = MonotonicTime::min();
  std::size_t queue_size_ = 0;

  MonotonicTime sample_start_time_;
  /// Of the reads that are not part of `sample_backlog_duration_`.
  Duration sample_read_duration_{};
  /// Includes the stalls, unlike `episode_duration_`.
  Duration sample_backlog_duration_{};
  std::size_t sample_start_size_ = 0;
};

}  // namespace blocknat::congestion
