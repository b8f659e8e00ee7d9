#pragma once

#include <map>
#include <optional>

#include "agent/nat/status.h"

namespace blocknat::nat {
class Translator;
}

namespace blocknat::agent {

/// Dates the last refusal of each reason. The flow memory has only the time of a VM's last refusal,
/// so a reason gets that time whenever its counter has grown since the previous sample.
class RefusalTimes {
 public:
  using TimesByReason = std::map<nat::RefusalReason, MonotonicTime>;

  /// A reason is dated late by up to this long, plus the interval between calls of sample_counters.
  static constexpr Duration kSampleInterval = 5s;

  /// Does nothing within kSampleInterval of the previous sample.
  void sample_counters(const nat::Translator& translator, MonotonicTime current_time);
  /// Omits the reasons whose counters only an earlier agent has increased, apart from its last one.
  TimesByReason find_times(const nat::VmStatus& vm) const;
  /// Returns when `vm.spoofed_packets` was last seen to have grown, if this agent has seen that.
  std::optional<MonotonicTime> find_spoofed_time(const nat::VmStatus& vm,
                                                 MonotonicTime current_time) const;

 private:
  struct Sample {
    nat::ReasonCounters<nat::RefusalReason> counts;
    TimesByReason times;
    std::uint64_t spoofed_packets = 0;
    std::optional<MonotonicTime> spoofed_time;
  };

  std::optional<MonotonicTime> sample_time_;
  /// Only of the VMs that have a refusal or a spoofed packet.
  std::map<VmId, Sample> samples_;
};

}  // namespace blocknat::agent
