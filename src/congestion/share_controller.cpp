#include "congestion/share_controller.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace blocknat::congestion {
namespace {

/// The shares leave the rest of the capacity unused, so that the queue drains.
constexpr double kTargetUtilization = 0.97;
/// A standing queue lowers the target, so that it drains in about kDrainSeconds.
constexpr double kDrainSeconds = 0.5;
constexpr double kMinUtilization = 0.65;
/// So does each congested sample: a switch's queue is invisible, and dropped replies fill it too.
constexpr double kPenaltyStep = 0.015;
constexpr double kMaxPenalty = 0.15;
constexpr double kDecreaseFactor = 0.9;
constexpr double kIncreaseFactor = 1.01;
/// Applies if the load differs from the capacity by kMaxCapacityError without congestion. Either a
/// VM has left its share unused, or the mix of packet sizes has changed.
constexpr double kFastIncreaseFactor = 1.1;
constexpr double kMaxCapacityError = 0.12;
constexpr double kIneffectiveUtilization = 0.6;
/// For each congested sample, so that the estimate follows a link that has become slower.
constexpr double kCapacityDecay = 0.99;
/// Congestion hides a VM's demand, which is taken to be this multiple of its rate.
constexpr double kDemandFactor = 2;
constexpr double kMaxIdleFraction = 0.005;

/// Returns the max-min fair share of `capacity`: the limit for each of `demands` at which they use
/// all of it. The largest demand gets whatever the others leave.
double compute_max_min_share(std::vector<double> demands, double capacity) {
  std::ranges::sort(demands);
  std::size_t remaining_count = std::max<std::size_t>(demands.size(), 1);
  for (const double demand : demands) {
    if (remaining_count == 1 || demand * static_cast<double>(remaining_count) >= capacity) {
      break;
    }
    capacity -= demand;
    --remaining_count;
  }
  return capacity / static_cast<double>(remaining_count);
}

/// Returns the max-min fair share of `capacity`. All other traffic counts as one more VM.
double compute_fair_share(const UplinkSample& sample, double capacity) {
  std::vector demands{kDemandFactor * sample.other_rate};
  for (const double rate : sample.vm_rates) {
    demands.push_back(kDemandFactor * rate);
  }
  return compute_max_min_share(std::move(demands), capacity);
}

/// Returns the share of `capacity` if every sender that is not nearly idle used its own, and at
/// most half. The penalty serves only to reveal hidden demand, so it does not apply to this.
double compute_equal_share(const UplinkSample& sample, double capacity) {
  const auto is_busy = [capacity](double rate) { return rate > kMaxIdleFraction * capacity; };
  const auto busy_count =
      std::ranges::count_if(sample.vm_rates, is_busy) + (is_busy(sample.other_rate) ? 1 : 0);
  return capacity / std::max(2.0, static_cast<double>(busy_count));
}

}  // namespace

void ShareController::record_sample(const UplinkSample& sample, MonotonicTime current_time) {
  const double load = sample.total_rate;
  const bool is_congested = sample.is_congested && current_time >= backoff_end_time_;
  if (!limit_ && !is_congested) {
    return;
  }
  const double highest_rate = std::ranges::max(sample.vm_rates);
  penalty_ = std::clamp(penalty_ + (is_congested ? kPenaltyStep : -kPenaltyStep), 0.0, kMaxPenalty);
  if (is_congested || sample.has_limited_vm) {
    last_demand_time_ = current_time;
  }
  if (!is_congested || load >= kIneffectiveUtilization * peak_capacity_) {
    last_effective_time_ = current_time;
  }
  if (current_time - last_effective_time_ >= kIneffectiveDuration) {
    backoff_ = current_time - kMaxBackoff < backoff_end_time_ ? std::min(2 * backoff_, kMaxBackoff)
                                                              : kMinBackoff;
    backoff_end_time_ = current_time + backoff_;
    release_limit();
  } else if (current_time - last_demand_time_ >= kReleaseDelay) {
    release_limit();
  } else if (is_congested) {
    capacity_ = std::max(kCapacityDecay * capacity_, load);
    peak_capacity_ = std::max(peak_capacity_, capacity_);
    const double target_rate =
        capacity_ *
        std::max(kMinUtilization, kTargetUtilization - sample.queue_seconds / kDrainSeconds);
    limit_ = std::max({kMinLimit, compute_fair_share(sample, target_rate - penalty_ * capacity_),
                       compute_equal_share(sample, target_rate),
                       kDecreaseFactor * std::min(limit_.value_or(0), highest_rate)});
  } else if (limit_ && sample.has_limited_vm && *limit_ < kDemandFactor * highest_rate) {
    *limit_ *= std::abs(load - capacity_) > kMaxCapacityError * capacity_ ? kFastIncreaseFactor
                                                                          : kIncreaseFactor;
  }
}

void ShareController::release_limit() {
  limit_.reset();
  capacity_ = peak_capacity_ = penalty_ = 0;
}

}  // namespace blocknat::congestion
