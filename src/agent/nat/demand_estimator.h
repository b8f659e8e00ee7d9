#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace blocknat::nat {

/// An event count that halves every 2^HalfLifeLog2 nanoseconds.
template <int HalfLifeLog2>
class DecayingCounter {
 public:
  void add_event(MonotonicTime current_time) {
    count_ = get_count(current_time) + 1;
    period_ = get_period(current_time);
  }

  std::uint32_t get_count(MonotonicTime current_time) const {
    return count_ >> std::min(get_period(current_time) - period_, 31U);
  }

 private:
  static std::uint32_t get_period(MonotonicTime time) {
    return static_cast<std::uint32_t>(time.time_since_epoch().count() >> HalfLifeLog2);
  }

  std::uint32_t count_ = 0;
  std::uint32_t period_ = 0;
};

enum class Horizon {
  /// 0.25 to 0.5 s of connections. It reacts within the first milliseconds of a step in the rate.
  Burst,
  /// 3 to 6 s of connections, which outlasts the batching of a request and a change of leader.
  Trend,
};

/// Predicts how many ports beyond those in use a pool needs, from the recent connections to its
/// busiest destination. See journal/demand-prediction.md.
class DemandEstimator {
 public:
  void record_connection(MonotonicTime current_time) {
    burst_counter_.add_event(current_time);
    trend_counter_.add_event(current_time);
  }

  std::uint32_t get_headroom(MonotonicTime current_time, Horizon horizon) const {
    const std::uint32_t burst = kBurstFactor * burst_counter_.get_count(current_time);
    const std::uint32_t trend = kTrendFactor * trend_counter_.get_count(current_time);
    return kMinHeadroom + std::max(burst, horizon == Horizon::Trend ? trend : 0);
  }

  /// Returns the ports that the current rate consumes before a batched grant could arrive. A few
  /// connections in one half-life are no evidence of a rate.
  std::uint32_t get_urgent_headroom(MonotonicTime current_time) const {
    const std::uint32_t count = burst_counter_.get_count(current_time);
    return count < kMinBurstCount ? count : get_headroom(current_time, Horizon::Burst);
  }

 private:
  static constexpr std::uint32_t kMinBurstCount = 6;
  static constexpr std::uint32_t kMinHeadroom = 12;
  static constexpr std::uint32_t kBurstFactor = 8;
  static constexpr std::uint32_t kTrendFactor = 3;

  DecayingCounter<25> burst_counter_;  // 34 ms
  DecayingCounter<30> trend_counter_;  // 1.07 s
};

}  // namespace blocknat::nat
