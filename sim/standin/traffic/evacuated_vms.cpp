#include "sim/standin/traffic/evacuated_vms.h"

namespace blocknat::sim {

EvacuatedVms::EvacuatedVms(const Plan& plan, TrafficStatistics& statistics)
    : plan_(plan), statistics_(statistics) {
  statistics.evacuations.resize(plan.scenario.classes.size());
}

void EvacuatedVms::add_vm(std::uint32_t vm, Tick start_tick, Duration current_time) {
  for (std::size_t index = 0; index < plan_.scenario.classes.size(); ++index) {
    const TrafficClass& traffic_class = plan_.scenario.classes[index];
    if (plan_.vms[vm].initial_vm - plan_.get_first_vm(traffic_class) < traffic_class.vm_count) {
      const auto class_index = static_cast<std::uint8_t>(index);
      ++statistics_.evacuations[class_index].vm_count;
      start_ticks_[{vm, class_index}] = start_tick;
      attempts_.push_front({.scheduled_time = current_time, .vm = vm, .class_index = class_index});
    }
  }
}

void EvacuatedVms::record_reply(std::uint32_t vm, std::uint8_t class_index, Tick current_tick) {
  if (const auto entry = start_ticks_.extract({vm, class_index})) {
    statistics_.evacuations[class_index].first_reply_ms.record_value(current_tick - entry.mapped());
  }
}

ArrivalBatch EvacuatedVms::take_attempts(Duration current_time) {
  ArrivalBatch batch;
  while (batch.size() < kBatchSize && !attempts_.empty() &&
         attempts_.front().scheduled_time <= current_time && current_time < plan_.get_end_time()) {
    Arrival attempt = attempts_.front();
    attempts_.pop_front();
    if (start_ticks_.contains({attempt.vm, attempt.class_index})) {
      attempt.scheduled_time = current_time;
      if (plan_.get_resume_tick(attempt.vm, to_ticks(current_time)) == to_ticks(current_time)) {
        batch.push_back(attempt);
      }
      attempt.scheduled_time += kAttemptInterval;
      attempts_.push_back(attempt);
    }
  }
  return batch;
}

}  // namespace blocknat::sim
