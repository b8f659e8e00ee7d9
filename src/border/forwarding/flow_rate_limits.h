#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <mutex>

#include "congestion/flow_rate_controller.h"
#include "protocol/tunnel.h"

namespace blocknat::border {

/// One of a border's queues during one sample interval.
struct QueueSample {
  congestion::Pressure pressure;
  /// Per second. For a worker, they are scaled as if each worker had as many.
  double packet_rate = 0;
  /// The hosts' new flows load this queue only as far as it carries their packets.
  double outbound_packet_rate = 0;
};

/// Derives the limit on each VM's new flows from a border's own queues and from the reports of the
/// hosts, which they send only while the border says that it is congested. Thread-safe.
class FlowRateLimits {
 public:
  static constexpr Duration kReportLifetime = 200ms;
  /// The hosts keep reporting for this long after a backlog.
  static constexpr Duration kCongestionMemory = 500ms;
  /// More hosts than this take turns, so that their reports do not overload the border (N612).
  static constexpr std::size_t kReportsPerSample = 500;
  /// A host's limit outlasts the loss of one report or answer.
  static constexpr std::size_t kMaxSkippedReportCount = 7;
  static constexpr Duration kPathComparisonInterval = 200ms;

  /// `queue_id` is any number that stays the same for one queue.
  void record_sample(std::size_t queue_id, const QueueSample& sample, MonotonicTime current_time);
  /// Requests reports before a sample shows the backlog.
  void record_backlog(MonotonicTime current_time) {
    congestion_end_time_.store(current_time + kCongestionMemory, std::memory_order_relaxed);
  }
  /// `report` is from a declared host.
  tunnel::FlowRateLimit answer_report(const tunnel::FlowRateReport& report,
                                      MonotonicTime current_time);

  /// Takes the totals of the packets that the kernel programs and the workers have forwarded. Only
  /// one thread may call it.
  void record_packet_counts(std::uint64_t kernel_count, std::uint64_t worker_count,
                            MonotonicTime current_time);

  /// Returns true if the kernel forwards more packets than the workers. Most new flows then pass no
  /// worker, so a worker's backlog is no reason to refuse them (N611).
  bool forwards_mostly_in_kernel() const {
    return forwards_mostly_in_kernel_.load(std::memory_order_relaxed);
  }
  bool is_congested(MonotonicTime current_time) const {
    return current_time < congestion_end_time_.load(std::memory_order_relaxed);
  }
  /// Returns 0 without a limit.
  std::uint32_t get_limit() const { return limit_.load(std::memory_order_relaxed); }

 private:
  struct Report {
    tunnel::FlowRateReport rates;
    MonotonicTime end_time;
  };

  std::mutex mutex_;
  boost::unordered_flat_map<HostId, Report> reports_;
  std::map<std::size_t, congestion::FlowRateController> controllers_;
  std::uint32_t light_limit_ = 0;
  std::atomic<MonotonicTime> congestion_end_time_ = MonotonicTime::min();
  std::atomic<std::uint32_t> limit_ = 0;
  std::atomic<bool> forwards_mostly_in_kernel_ = false;
  /// At the last comparison of the two paths.
  std::uint64_t kernel_packet_count_ = 0;
  std::uint64_t worker_packet_count_ = 0;
  MonotonicTime next_comparison_time_ = MonotonicTime::min();
};

}  // namespace blocknat::border
