#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <vector>

#include "sim/standin/scenario/sampling.h"
#include "sim/standin/traffic/large_array.h"

namespace blocknat::sim {

/// A connection that is due. Times are relative to the start of the warm-up.
struct Arrival {
  Duration scheduled_time{};
  std::uint32_t vm = 0;
  std::uint32_t server_rank = 0;
  Tick lifetime = 0;
  std::uint8_t class_index = 0;
  bool is_ignored = false;
  bool has_late_reply = false;
};

using ArrivalBatch = boost::container::static_vector<Arrival, kBatchSize>;

/// The open-loop Poisson arrivals of one traffic class at the VMs of one worker.
class ArrivalProcess {
 public:
  /// `is_local_vm` has an element per initial VM.
  ArrivalProcess(const Plan& plan, std::uint8_t class_index, const std::vector<bool>& is_local_vm,
                 std::uint64_t seed);

  /// Returns the time of the next arrival, or Duration::max() after the last one.
  Duration get_next_time() const { return next_time_; }

  /// Returns the next arrivals, at initial VMs, that are due at `current_time`.
  ArrivalBatch take_arrivals(Duration current_time);

  /// Returns the expected peak number of open connections if each lasts `extra_time` longer than
  /// its lifetime.
  double estimate_open_connections(Duration extra_time) const;

 private:
  void schedule_next_arrival();

  const TrafficClass& class_;
  std::uint8_t class_index_;
  Random random_;
  /// Separate, so that the arrivals do not depend on how they are batched.
  Random endpoint_random_;
  std::uint32_t first_vm_;
  WeightedSampler vm_sampler_{std::vector<double>()};
  WeightedSampler server_sampler_;
  LifetimeDistribution lifetimes_;
  double rate_ = 0;
  /// Burst windows open at `origin_time_` plus multiples of the period.
  Duration origin_time_{};
  Duration stop_time_;
  /// Zero for a class with a start time or bursts.
  Duration ramp_{};
  /// Time spent inside burst windows between `origin_time_` and the next arrival.
  std::chrono::duration<double> active_time_{};
  Duration next_time_ = Duration::max();
};

}  // namespace blocknat::sim
