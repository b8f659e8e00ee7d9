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

  /// `queue_id` is any number that stays the same for one queue.
  void record_sample(std::size_t queue_id, const QueueSample& sample, MonotonicTime current_time);
  /// Requests reports before a sample shows the backlog.
  void record_backlog(MonotonicTime current_time) {
    congestion_end_time_.store(current_time + kCongestionMemory, std::memory_order_relaxed);
  }
  /// `report` is from a declared host.
  tunnel::FlowRateLimit answer_report(const tunnel::FlowRateReport& report,
                                      MonotonicTime current_time);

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
};

}  // namespace blocknat::border
