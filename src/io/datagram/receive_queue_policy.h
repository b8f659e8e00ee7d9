#pragma once

#include <algorithm>
#include <concepts>
#include <cstddef>
#include <optional>

#include "io/backlog_timer.h"

namespace blocknat {

/// Decides when a UDP socket discards its receive queue, and how large that queue may be. A
/// "charge" is the buffer space that the kernel accounts to queued messages.
class ReceiveQueuePolicy {
 public:
  /// Discarding a datagram costs almost as much as reading it. After a discard of this many, the
  /// buffer has kFloodBufferSize until the queue has been short for kFloodTimeout, and the kernel
  /// drops the excess.
  static constexpr std::size_t kFloodDatagramCount = 4096;
  static constexpr int kFloodBufferSize = 1 << 20;
  static constexpr Duration kFloodTimeout = 5s;

  struct Batch {
    /// A lower bound of the charge of the messages that were read.
    std::size_t charge = 0;
    /// Whether a message remains in the queue.
    bool has_backlog = false;
  };

  /// `buffer_size` applies except during a flood.
  explicit ReceiveQueuePolicy(int buffer_size) : normal_buffer_size_(buffer_size) {}

  /// Called after each read. The backlog timer restarts when everything that was queued at its
  /// start has been read, so that a short queue does not expire even if it is never empty.
  /// `query_queued_charge` is called only when the timer starts.
  void record_batch(Batch batch, const std::invocable auto& query_queued_charge,
                    MonotonicTime current_time) {
    timed_charge_ -= std::min(timed_charge_, batch.charge);
    if (batch.has_backlog && (!has_backlog() || timed_charge_ == 0)) {
      previous_delay_ = backlog_timer_.get_elapsed_time(current_time);
      backlog_timer_.reset();
      timed_charge_ = query_queued_charge();
    }
    backlog_timer_.record_batch(batch.has_backlog, current_time);
    if (flood_end_time_) [[unlikely]] {
      update_flood_state(current_time);
    }
  }

  /// Called after the whole queue, of `discarded_count` messages, was discarded.
  void record_discard(std::size_t discarded_count, MonotonicTime current_time) {
    backlog_timer_.reset();
    if (discarded_count >= kFloodDatagramCount || flood_end_time_) {
      flood_end_time_ = current_time + kFloodTimeout;
    }
  }

  bool has_backlog() const { return backlog_timer_.has_backlog(); }
  /// Estimates how long the next message has waited, from the timer's current and previous runs.
  Duration get_queue_delay(MonotonicTime current_time) const {
    return has_backlog() ? std::max(previous_delay_, backlog_timer_.get_elapsed_time(current_time))
                         : 0s;
  }
  /// If this returns true, the socket must discard its queue.
  bool has_expired(MonotonicTime current_time) const {
    return backlog_timer_.has_expired(current_time);
  }
  /// Returns the value that SO_RCVBUF should have.
  int get_buffer_size() const { return flood_end_time_ ? kFloodBufferSize : normal_buffer_size_; }

 private:
  void update_flood_state(MonotonicTime current_time) {
    // The kernel doubles the buffer size, so this is a half-full queue.
    if (has_backlog() && timed_charge_ >= kFloodBufferSize) {
      flood_end_time_ = current_time + kFloodTimeout;
    } else if (current_time > flood_end_time_) {
      flood_end_time_.reset();
    }
  }

  int normal_buffer_size_;
  BacklogTimer backlog_timer_;
  /// An upper bound of the charge of the unread messages that are older than the timer.
  std::size_t timed_charge_ = 0;
  Duration previous_delay_{};
  /// Engaged while the receive buffer is reduced.
  std::optional<MonotonicTime> flood_end_time_;
};

}  // namespace blocknat
