#pragma once

#include "base/time.h"

namespace blocknat {

/// Bounds the time that packets wait in the receive queue of an overloaded reader. A reply that
/// waited for longer than its flow's timeout and reuse delay could reach the tuple's next flow
/// (P1).
class BacklogTimer {
 public:
  static constexpr Duration kMaxBacklogDuration = 250ms;

  explicit BacklogTimer(Duration max_duration = kMaxBacklogDuration)
      : max_duration_(max_duration) {}

  /// Called after each read. `has_backlog` is false if the read emptied the queue.
  void record_batch(bool has_backlog, MonotonicTime current_time) {
    if (!has_backlog) {
      reset();
    } else if (deadline_ == kNoDeadline) {
      deadline_ = current_time + max_duration_;
    }
  }
  void reset() { deadline_ = kNoDeadline; }

  bool has_backlog() const { return deadline_ != kNoDeadline; }
  /// Returns how long the timer has run, or zero without a backlog.
  Duration get_elapsed_time(MonotonicTime current_time) const {
    return has_backlog() ? max_duration_ - (deadline_ - current_time) : 0s;
  }

  /// If this returns true, the reader must discard the queue and call reset.
  bool has_expired(MonotonicTime current_time) const { return current_time > deadline_; }

 private:
  Duration max_duration_;
  MonotonicTime deadline_ = kNoDeadline;
};

}  // namespace blocknat
