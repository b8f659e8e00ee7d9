#pragma once

#include <vector>

#include "sim/standin/traffic/socket_table.h"
#include "sim/standin/traffic/statistics.h"

namespace blocknat::sim {

/// Attributes a connection's outcome to its class, and to the faults and the report window during
/// which it was scheduled.
class ConnectionRecorder {
 public:
  /// A fault's window lasts this long after its end, or after its start if it is permanent.
  static constexpr Duration kRecoveryTime = 2s;

  ConnectionRecorder(const Plan& plan, TrafficStatistics& statistics)
      : plan_(plan), statistics_(statistics) {
    statistics.survivor_windows.resize(
        (plan.scenario.duration - 1ns) / plan.scenario.report_window + 1);
    statistics.classes.resize(plan.scenario.classes.size());
    statistics.warmup_classes.resize(plan.scenario.classes.size());
    statistics.faults.resize(plan.faults.size());
    for (const PlannedFault& fault : plan.faults) {
      const Tick end_tick = fault.end_tick == kNever ? fault.start_tick : fault.end_tick;
      fault_windows_.push_back({fault.start_tick * 1ms, end_tick * 1ms + kRecoveryTime});
    }
  }

  /// Calls `update` with each ConnectionStatistics that covers the connection.
  template <typename Update>
  void update_statistics(const Socket& socket, Update update) {
    const Duration start_time = socket.start_time;
    const Duration measured_time = start_time - plan_.scenario.warmup;
    update((measured_time < 0s ? statistics_.warmup_classes
                               : statistics_.classes)[socket.class_index]);
    if (measured_time >= 0s && !plan_.vms[socket.key.vm].has_faults) {
      update(statistics_.survivor_windows[measured_time / plan_.scenario.report_window]);
    }
    for (std::size_t index = 0; index < fault_windows_.size(); ++index) {
      if (start_time >= fault_windows_[index].start && start_time < fault_windows_[index].end) {
        update(statistics_.faults[index]);
      }
    }
  }

 private:
  struct Window {
    Duration start;
    Duration end;
  };

  const Plan& plan_;
  TrafficStatistics& statistics_;
  std::vector<Window> fault_windows_;
};

}  // namespace blocknat::sim
