#pragma once

#include <algorithm>
#include <atomic>
#include <utility>

#include "border_runtime/border_clock.h"
#include "io/datagram/datagram_socket.h"

namespace blocknat::border {

/// Detects that a worker was paused or is blocked. The packets that it held meanwhile are
/// discarded, because their ports may have passed to other flows.
class StallGuard {
 public:
  static constexpr Duration kMaxBatchGap = 500ms;

  /// Called by the worker before each batch. Returns whether it was stalled since the last call.
  bool record_progress(MonotonicTime current_time) {
    const bool was_stalled = is_stalled(current_time);
    last_progress_time_.store(current_time, std::memory_order_relaxed);
    return was_stalled;
  }

  /// Returns the time after which the current batch may not be sent. A signal stops a thread when a
  /// system call returns, so this is checked before each one. Thread-safe, like is_stalled.
  MonotonicTime get_deadline() const {
    return last_progress_time_.load(std::memory_order_relaxed) + kMaxBatchGap;
  }
  bool is_stalled(MonotonicTime current_time) const { return current_time > get_deadline(); }

  /// Records packets or datagrams that were not sent by the deadline.
  void count_discarded(std::size_t count) { discarded_count_ += count; }
  std::size_t take_discarded_count() { return std::exchange(discarded_count_, 0); }

 private:
  std::size_t discarded_count_ = 0;
  std::atomic<MonotonicTime> last_progress_time_ = get_border_time();
};

/// Passes datagrams on to `sink` unless the worker stalled during the current batch.
class GuardedSink final : public DatagramSink {
 public:
  GuardedSink(DatagramSink& sink, StallGuard& guard) : sink_(sink), guard_(guard) {}

  void send_datagrams(std::span<const Datagram> datagrams) override {
    while (!datagrams.empty() && !guard_.is_stalled(get_border_time())) {
      const std::size_t count = std::min(datagrams.size(), DatagramSocket::kSendBatchSize);
      sink_.send_datagrams(datagrams.first(count));
      datagrams = datagrams.subspan(count);
    }
    guard_.count_discarded(datagrams.size());
  }
  std::size_t get_bundle_limit(Endpoint destination) override {
    return sink_.get_bundle_limit(destination);
  }

 private:
  DatagramSink& sink_;
  StallGuard& guard_;
};

}  // namespace blocknat::border
