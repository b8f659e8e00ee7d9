#pragma once

#include <optional>
#include <vector>

#include "border/forwarding/flow_rate_limits.h"
#include "io/device/link_load_monitor.h"
#include "io/worker_thread.h"

namespace blocknat::border {

/// Passes the congestion of a border's network devices to its FlowRateLimits. Their queues are the
/// only ones of the fast path. A border with little traffic is not sampled.
class LinkSampler {
 public:
  LinkSampler(EventLoop& loop, FlowRateLimits& limits) : loop_(loop), limits_(limits) {}

  /// Called about every congestion::kSampleInterval. `packet_count` is the total of all packet
  /// paths, and `list_addresses` returns this border's addresses on the underlay and the uplinks.
  void check_traffic(std::uint64_t packet_count, std::size_t border_count,
                     const std::function<std::vector<Ipv4Address>()>& list_addresses,
                     MonotonicTime current_time);

 private:
  void finish_sample(const congestion::UplinkLoads& loads);

  EventLoop& loop_;
  FlowRateLimits& limits_;
  std::uint64_t packet_count_ = 0;
  std::size_t border_count_ = 1;
  MonotonicTime next_sample_time_;
  std::array<congestion::UplinkPressure, 2> pressures_;
  /// Belongs to `worker_`.
  LinkLoadMonitor monitor_;
  std::optional<WorkerThread> worker_;
};

}  // namespace blocknat::border
