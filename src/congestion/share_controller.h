#pragma once

#include <optional>
#include <span>

#include "base/time.h"

namespace blocknat::congestion {

/// One direction of an uplink during one interval. Rates are flow::get_share_cost per second.
struct UplinkSample {
  bool is_congested = false;
  /// A VM has lost packets to its share.
  bool has_limited_vm = false;
  /// What each VM has passed its limits with. Not empty.
  std::span<const double> vm_rates;
  /// What the uplink has carried in all, and what of that was not the VMs'.
  double total_rate = 0;
  double other_rate = 0;
  /// The time that the uplink's queue needs to drain, if that is known.
  double queue_seconds = 0;
};

/// Finds the one rate limit that, applied to every VM, shares a congested uplink max-min fairly.
/// It needs no configured capacity: that is what the uplink carries while it is congested.
/// Performs no I/O. journal/decisions/bandwidth-sharing.md has the reasons for the constants.
class ShareController {
 public:
  /// 1 Mbit/s.
  static constexpr double kMinLimit = 125'000;
  /// The limit ends after this long without congestion and without a limited VM.
  static constexpr Duration kReleaseDelay = 1s;
  /// Congestion that persists this long at a much lower load is not the VMs', as with a queue that
  /// shapes only the host's backups. It is then ignored for a time that doubles at each repetition.
  static constexpr Duration kIneffectiveDuration = 500ms;
  static constexpr Duration kMinBackoff = 1s;
  static constexpr Duration kMaxBackoff = 64s;

  void record_sample(const UplinkSample& sample, MonotonicTime current_time);
  std::optional<double> get_limit() const { return limit_; }

 private:
  void release_limit();

  std::optional<double> limit_;
  double capacity_ = 0;
  /// The highest `capacity_` since the limit was set.
  double peak_capacity_ = 0;
  /// Lowers the target utilization while congestion persists.
  double penalty_ = 0;
  /// The last sample with congestion or a limited VM.
  MonotonicTime last_demand_time_;
  /// The last sample without congestion, or with a load near `peak_capacity_`.
  MonotonicTime last_effective_time_;
  Duration backoff_ = kMinBackoff;
  MonotonicTime backoff_end_time_ = MonotonicTime::min();
};

}  // namespace blocknat::congestion
