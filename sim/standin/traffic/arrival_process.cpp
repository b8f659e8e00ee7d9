#include "sim/standin/traffic/arrival_process.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "sim/standin/traffic/address_plan.h"

namespace blocknat::sim {

ArrivalProcess::ArrivalProcess(const Plan& plan, std::uint8_t class_index,
                               const std::vector<bool>& is_local_vm, std::uint64_t seed)
    : class_(plan.scenario.classes[class_index]),
      class_index_(class_index),
      random_(seed),
      endpoint_random_(mix_bits(seed)),
      first_vm_(plan.get_first_vm(class_)),
      server_sampler_(make_zipf_weights(class_.destination_count, class_.destination_skew)),
      lifetimes_(class_),
      stop_time_(plan.scenario.warmup +
                 std::min(class_.stop.value_or(Duration::max()), plan.scenario.duration)) {
  std::vector<double> weights = make_zipf_weights(class_.vm_count, class_.source_skew);
  // Every worker must shuffle the ranks in the same way.
  std::ranges::shuffle(weights, Random(combine_hashes(plan.scenario.seed, class_index)));
  const double weight_sum = std::reduce(weights.begin(), weights.end());
  for (std::uint32_t index = 0; index < class_.vm_count; ++index) {
    weights[index] *= is_local_vm[first_vm_ + index] ? 1 : 0;
  }
  rate_ = class_.rate * std::reduce(weights.begin(), weights.end()) / weight_sum;
  if (class_.start) {
    origin_time_ = plan.scenario.warmup + *class_.start;
  } else if (class_.burst) {
    origin_time_ = plan.scenario.warmup % class_.burst->period;
  } else {
    ramp_ = plan.scenario.ramp;
  }
  if (rate_ > 0) {
    vm_sampler_ = WeightedSampler(weights);
    schedule_next_arrival();
  }
}

ArrivalBatch ArrivalProcess::take_arrivals(Duration current_time) {
  ArrivalBatch batch;
  while (batch.size() < kBatchSize && next_time_ <= current_time) {
    batch.push_back({.scheduled_time = next_time_,
                     .lifetime = lifetimes_.draw_lifetime(random_),
                     .class_index = class_index_,
                     .is_ignored = random_.draw_bool(class_.unanswered_fraction),
                     .has_late_reply = random_.draw_bool(class_.late_reply_fraction)});
    schedule_next_arrival();
  }
  const std::uint32_t rank_mask =
      (has_fixed_server_port(class_.protocol) ? kServerAddressCount : kMaxDestinationCount) - 1;
  for (Arrival& arrival : batch) {
    arrival.vm = first_vm_ + vm_sampler_.draw_index(endpoint_random_);
    arrival.server_rank = server_sampler_.draw_index(endpoint_random_) & rank_mask;
  }
  return batch;
}

double ArrivalProcess::estimate_open_connections(Duration extra_time) const {
  const Duration active_time = std::max<Duration>(stop_time_ - origin_time_, 1ms);
  return rate_ * std::min(lifetimes_.compute_truncated_mean(active_time) + to_seconds(extra_time),
                          to_seconds(active_time));
}

void ArrivalProcess::schedule_next_arrival() {
  active_time_ += draw_poisson_interval(rate_, random_);
  next_time_ = Duration::max();
  if (active_time_ >= stop_time_) {
    return;
  }
  auto offset = std::chrono::duration_cast<Duration>(active_time_);
  if (class_.burst) {
    const std::int64_t window = offset / class_.burst->length;
    if (window > stop_time_ / class_.burst->period) {
      return;
    }
    offset = window * class_.burst->period + offset % class_.burst->length;
  }
  // The inverse of the integral of a rate that rises linearly during `ramp_`.
  offset = offset >= ramp_ / 2 ? offset + ramp_ / 2
                               : std::chrono::duration_cast<Duration>(
                                     std::sqrt(2 * to_seconds(offset) * to_seconds(ramp_)) * 1s);
  if (origin_time_ + offset < stop_time_) {
    next_time_ = origin_time_ + offset;
  }
}

}  // namespace blocknat::sim
