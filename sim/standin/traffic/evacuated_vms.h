#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <utility>

#include "sim/standin/traffic/arrival_process.h"
#include "sim/standin/traffic/statistics.h"

namespace blocknat::sim {

/// Times each evacuated VM's first connection of each of its classes. Until then the VM makes
/// additional attempts, so that the result does not depend on the class's rate.
class EvacuatedVms {
 public:
  static constexpr Duration kAttemptInterval = 500ms;

  EvacuatedVms(const Plan& plan, TrafficStatistics& statistics);

  /// `vm` boots at `current_time`. Its evacuation began at `start_tick`.
  void add_vm(std::uint32_t vm, Tick start_tick, Duration current_time);
  void record_reply(std::uint32_t vm, std::uint8_t class_index, Tick current_tick);
  /// Returns some of the attempts that are due.
  ArrivalBatch take_attempts(Duration current_time);

 private:
  const Plan& plan_;
  TrafficStatistics& statistics_;
  /// The start of the evacuation, for each VM and class without a reply.
  std::map<std::pair<std::uint32_t, std::uint8_t>, Tick> start_ticks_;
  /// Sorted by time, apart from the first attempts.
  std::deque<Arrival> attempts_;
};

}  // namespace blocknat::sim
