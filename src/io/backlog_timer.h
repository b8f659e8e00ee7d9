#pragma once

#include "io/clock.h"

namespace blocknat {

/// Bounds the time that packets wait in the receive queue of an overloaded reader. A reply that
/// waited for longer than its flow's timeout and reuse delay could reach the tuple's next flow
/// (P1).
class BacklogTimer {
 public:
  static constexpr Duration kMaxBacklogDuration = 250ms;

  /// Called after each read. `has_backlog` is false if the read emptied the queue.
  void record_batch(bool has_backlog) {
    if (!has_backlog) {
      deadline_ = kNoDeadline;
    } else if (deadline_ == kNoDeadline) {
      deadline_ = get_monotonic_time() + kMaxBacklogDuration;
    }
  }

  bool has_backlog() const { return deadline_ != kNoDeadline; }

  /// If this returns true, the reader must discard the queue and call record_batch(false).
  bool has_expired() const { return has_backlog() && get_monotonic_time() > deadline_; }

 private:
  MonotonicTime deadline_ = kNoDeadline;
};

}  // namespace blocknat
