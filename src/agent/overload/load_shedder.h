#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace blocknat::agent {

/// Limits new flows while the process cannot keep up with its receive queues, so that overload
/// causes explicit refusals instead of lost packets of established flows.
///
/// Under the limit, every kPacketsPerFlow packets earn one new flow. A bulk transfer that saturates
/// the process therefore causes no refusal, while a flood of short connections does.
class LoadShedder {
 public:
  /// A shorter backlog is a burst, or the end of a stall, and is only delayed.
  static constexpr Duration kInitialGracePeriod = 1s;
  /// Applies instead for kOverloadMemory after the limit was reached, and keeps the queues short.
  static constexpr Duration kOverloadGracePeriod = 10ms;
  static constexpr Duration kOverloadMemory = 2s;
  static constexpr Duration kDiscardMemory = 100ms;
  /// See should_drop_syns. Both are well below the delay at which a queue is discarded.
  static constexpr Duration kMaxSynDelay = 125ms;
  static constexpr Duration kMaxOverloadSynDelay = 50ms;
  static constexpr std::size_t kPacketsPerFlow = 64;
  static constexpr std::size_t kBurstFlowCount = 1024;

  /// A queue that was discarded for its length counts as a backlog for kDiscardMemory. One stall
  /// can cause that, but a repetition is overload, and ends the initial grace period.
  void record_discard(MonotonicTime current_time) {
    if (current_time >= discard_end_time_ && current_time < discard_end_time_ + kOverloadMemory) {
      overload_end_time_ = current_time + kOverloadMemory;
    }
    discard_end_time_ = current_time + kDiscardMemory;
  }

  /// `has_backlog` says whether packets remain queued after a batch.
  void record_backlog(bool has_backlog, MonotonicTime current_time) {
    has_backlog |= current_time < discard_end_time_;
    backlog_start_time_ = has_backlog ? std::min(backlog_start_time_, current_time) : kNoDeadline;
    const Duration grace_period =
        current_time < overload_end_time_ ? kOverloadGracePeriod : kInitialGracePeriod;
    is_limiting_ = current_time - grace_period >= backlog_start_time_;
    if (!is_limiting_) {
      credit_ = kMaxCredit;
    }
  }

  /// `new_flow_count` may exceed the limit, which does not apply to a VM below its floor.
  void record_packets(std::size_t packet_count, std::size_t new_flow_count,
                      MonotonicTime current_time) {
    if (!is_limiting_) [[likely]] {
      return;
    }
    if (new_flow_count >= get_new_flow_limit()) {
      overload_end_time_ = current_time + kOverloadMemory;
    }
    credit_ -= std::min(credit_, new_flow_count * kPacketsPerFlow);
    credit_ = std::min(credit_ + packet_count, kMaxCredit);
  }

  /// Returns how many flows the next batch may create.
  std::size_t get_new_flow_limit() const { return credit_ / kPacketsPerFlow; }

  /// Returns true if a queue whose next packet has waited for `queue_delay` must drop its SYNs
  /// before any lookup. A refusal costs as much as a forwarded packet, so a process that cannot
  /// even refuse in time would otherwise discard that queue, with the established flows' packets.
  bool should_drop_syns(Duration queue_delay) const {
    return queue_delay > (is_limiting_ ? kMaxOverloadSynDelay : kMaxSynDelay);
  }

 private:
  static constexpr std::size_t kMaxCredit = kBurstFlowCount * kPacketsPerFlow;

  MonotonicTime backlog_start_time_ = kNoDeadline;
  MonotonicTime overload_end_time_ = MonotonicTime::min();
  MonotonicTime discard_end_time_ = MonotonicTime::min();
  bool is_limiting_ = false;
  /// In packets.
  std::size_t credit_ = kMaxCredit;
};

}  // namespace blocknat::agent
