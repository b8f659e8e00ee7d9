#include "congestion/flow_rate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace blocknat::congestion {
namespace {

/// The weight of the earlier samples in the load. An overloaded reader works in bursts.
constexpr double kLoadMemory = 0.7;
constexpr double kSaturatedBacklogFraction = 0.8;
/// Up to this, the limit rises.
constexpr double kTargetBacklogFraction = 0.1;
/// Each consecutive saturated sample lowers the limit by one more step, up to the maximum.
constexpr double kDecreaseStep = 0.05;
constexpr double kMaxDecrease = 0.5;
constexpr double kMaxLightDecrease = 0.2;
/// After a larger decrease, one sample is skipped if it is too short to show the effect.
constexpr double kMinSlowDecrease = 0.14;
/// An overload that has outlasted the grace period starts at this step.
constexpr int kInitialSaturatedCount = 6;
/// A queue that drops more than this part does not drain by itself.
constexpr double kMaxDrainingLoss = 0.1;
/// After a backlog, the limit returns quickly to this part of the one at which that began.
constexpr double kReturnFraction = 0.93;
constexpr double kMaxReturnIncrease = 0.08;
/// Beyond that, the increase per sample doubles after each kSamplesPerDoubling, which finds a
/// capacity that has risen within two seconds.
constexpr double kInitialIncrease = 0.0025;
constexpr int kSamplesPerDoubling = 4;
constexpr int kMaxDoublingCount = 7;
/// A limit above this multiple of the highest rate refuses nothing.
constexpr double kUnusedLimitFactor = 2;
/// A reader that is idle for a larger part of the time is not near its capacity: its brief backlogs
/// come from stalls, and the limit rises by kIdleIncreaseFactor times the excess.
constexpr double kMaxLoadedIdleFraction = 0.4;
constexpr double kIdleIncreaseFactor = 0.25;

}  // namespace

void FlowRateController::record_sample(const Pressure& pressure, const FlowLoad& load,
                                       MonotonicTime current_time) {
  load_ = {std::max(load.highest_flow_rate, kLoadMemory * load_.highest_flow_rate),
           load.total_flow_rate + kLoadMemory * load_.total_flow_rate,
           load.packet_rate + kLoadMemory * load_.packet_rate,
           load.light_flow_rate + kLoadMemory * load_.light_flow_rate};
  const bool was_idle = idle_fraction_ > kMaxLoadedIdleFraction;
  idle_fraction_ = std::lerp(pressure.idle_fraction, idle_fraction_, kLoadMemory);
  const bool would_refusals_help = load_.highest_flow_rate > kMinLimit &&
                                   load_.total_flow_rate * kMaxPacketsPerFlow >= load_.packet_rate;
  const bool is_draining = pressure.is_draining && pressure.loss_fraction <= kMaxDrainingLoss;
  if (limit_ == 0) {
    if (!pressure.is_lasting || is_draining || !would_refusals_help) {
      return;
    }
    limit_ = return_limit_ = load_.highest_flow_rate;
    saturated_count_ = kInitialSaturatedCount;
  }
  const bool is_transient = !pressure.is_lasting && (was_idle || is_limit_unused());
  if (!would_refusals_help || is_transient || pressure.backlog_fraction <= kTargetBacklogFraction) {
    raise_limit(current_time);
    return;
  }
  const Duration sample_interval = current_time - std::exchange(last_pressure_time_, current_time);
  if (!std::exchange(had_pressure_, true)) {
    return_limit_ = kReturnFraction * std::min(limit_, load_.highest_flow_rate);
  }
  increase_count_ = 0;
  if (std::exchange(awaits_effect_, false) && sample_interval < 2 * kSampleInterval) {
    return;
  }
  if (is_draining) {
    saturated_count_ = 0;
  } else if (pressure.backlog_fraction >= kSaturatedBacklogFraction ||
             pressure.loss_fraction > kMaxDrainingLoss) {
    lower_limit(std::max(kDecreaseStep * ++saturated_count_, pressure.loss_fraction / 2),
                pressure.is_lasting);
  } else {
    saturated_count_ = 0;
    lower_limit(kDecreaseStep * pressure.backlog_fraction, pressure.is_lasting);
  }
}

bool FlowRateController::is_limit_unused() const {
  return limit_ > kUnusedLimitFactor * load_.highest_flow_rate;
}

void FlowRateController::lower_limit(double fraction, bool is_lasting) {
  awaits_effect_ = fraction >= kMinSlowDecrease;
  const double lowest_limit =
      std::clamp(limit_ * (1 - kMaxLightDecrease), kMinLimit, kLightFlowRate);
  limit_ = std::max(lowest_limit, std::min(limit_, load_.highest_flow_rate) *
                                      (1 - std::min(fraction, kMaxDecrease)));
  const bool are_light_vms_cause =
      2 * load_.light_flow_rate > load_.total_flow_rate || limit_ == kMinLimit;
  if (is_lasting && are_light_vms_cause && limit_ < light_limit_) {
    light_limit_ = std::max(limit_, light_limit_ * (1 - std::min(fraction, kMaxLightDecrease)));
  }
}

void FlowRateController::raise_limit(MonotonicTime current_time) {
  saturated_count_ = 0;
  had_pressure_ = awaits_effect_ = false;
  if (!is_limit_unused()) {
    last_use_time_ = current_time;
  } else if (current_time >= std::max(last_pressure_time_, last_use_time_) + kReleaseDelay) {
    limit_ = 0;
    light_limit_ = kLightFlowRate;
    return;
  }
  const int doubling_count = std::min(increase_count_++ / kSamplesPerDoubling, kMaxDoublingCount);
  const double idle_increase =
      is_limit_unused() ? 0 : kIdleIncreaseFactor * (idle_fraction_ - kMaxLoadedIdleFraction);
  const double factor =
      1 + std::max({kInitialIncrease * (1 << doubling_count), idle_increase,
                    std::min((return_limit_ / limit_ - 1) / 2, kMaxReturnIncrease)});
  limit_ *= factor;
  light_limit_ = std::min(light_limit_ * factor, kLightFlowRate);
}

}  // namespace blocknat::congestion
