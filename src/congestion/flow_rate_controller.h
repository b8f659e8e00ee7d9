#pragma once

#include <optional>

#include "congestion/pressure.h"

namespace blocknat::congestion {

/// The traffic through one queue during one sample interval. The rates are per second.
struct FlowLoad {
  /// The new flows of the VM that opens the most, and those of all VMs.
  double highest_flow_rate = 0;
  double total_flow_rate = 0;
  double packet_rate = 0;
  /// The part of `total_flow_rate` from light VMs, which have not reached a limit.
  double light_flow_rate = 0;
};

/// Finds the one limit on each VM's new flows per second at which a queue stays short. The heaviest
/// VMs reach it first, so the queue's capacity is shared max-min fairly. Stalls and the work that
/// was admitted earlier can take that limit far below the fair share, so light VMs have their own.
/// journal/decisions/admission-control.md has the reasons for the constants.
class FlowRateController {
 public:
  /// No overload refuses a VM that opens fewer flows per second.
  static constexpr double kMinLimit = 1;
  /// A light VM may open this many, unless light VMs cause the overload.
  static constexpr double kLightFlowRate = 16;
  /// With more packets for each new flow, the load is bulk traffic or a flood, which refusals would
  /// not relieve.
  static constexpr double kMaxPacketsPerFlow = 64;
  /// The limit ends after this long without a backlog and without a VM near it, so that it
  /// outlasts a stall of the senders.
  static constexpr Duration kReleaseDelay = 1s;

  void record_sample(const Pressure& pressure, const FlowLoad& load, MonotonicTime current_time);
  std::optional<double> get_limit() const {
    return limit_ != 0 ? std::optional(limit_) : std::nullopt;
  }
  /// Returns what a light VM may open if get_limit is lower. At most kLightFlowRate.
  double get_light_limit() const { return light_limit_; }

 private:
  bool is_limit_unused() const;
  void lower_limit(double fraction, bool is_lasting);
  void raise_limit(MonotonicTime current_time);

  /// 0 for none.
  double limit_ = 0;
  double return_limit_ = 0;
  double light_limit_ = kLightFlowRate;
  /// A decaying maximum and three decaying sums.
  FlowLoad load_;
  /// An exponential average.
  double idle_fraction_ = 0;
  /// The consecutive samples with a permanent backlog, and those that have raised the limit.
  int saturated_count_ = 0;
  int increase_count_ = 0;
  bool had_pressure_ = false;
  bool awaits_effect_ = false;
  MonotonicTime last_pressure_time_;
  MonotonicTime last_use_time_;
};

}  // namespace blocknat::congestion
