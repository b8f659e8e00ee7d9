#include "agent/control/refusal_times.h"

#include "agent/nat/translator.h"

namespace blocknat::agent {

void RefusalTimes::sample_counters(const nat::Translator& translator, MonotonicTime current_time) {
  if (sample_time_ && current_time - *sample_time_ < kSampleInterval) {
    return;
  }
  std::map<VmId, Sample> samples;
  for (const nat::VmStatus& vm : translator.list_vms()) {
    if (vm.refusals.get_total() != 0 || vm.spoofed_packets != 0) {
      samples[vm.config.id] = {vm.refusals, find_times(vm), vm.spoofed_packets,
                               find_spoofed_time(vm, current_time)};
    }
  }
  samples_ = std::move(samples);
  sample_time_ = current_time;
}

RefusalTimes::TimesByReason RefusalTimes::find_times(const nat::VmStatus& vm) const {
  const auto entry = samples_.find(vm.config.id);
  Sample sample = entry != samples_.end() ? entry->second : Sample();
  for (std::size_t index = 0; index < vm.refusals.values.size(); ++index) {
    const auto reason = static_cast<nat::RefusalReason>(index);
    if (vm.refusals[reason] == 0) {
      sample.times.erase(reason);
    } else if (reason == vm.last_refusal_reason ||
               (sample_time_ && vm.refusals[reason] != sample.counts[reason])) {
      sample.times[reason] = vm.last_refusal_time;
    }
  }
  return sample.times;
}

std::optional<MonotonicTime> RefusalTimes::find_spoofed_time(const nat::VmStatus& vm,
                                                             MonotonicTime current_time) const {
  const auto entry = samples_.find(vm.config.id);
  const bool has_sample = entry != samples_.end();
  if (sample_time_ && vm.spoofed_packets > (has_sample ? entry->second.spoofed_packets : 0)) {
    return current_time;
  }
  return has_sample ? entry->second.spoofed_time : std::nullopt;
}

}  // namespace blocknat::agent
