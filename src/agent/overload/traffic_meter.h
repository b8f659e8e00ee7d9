#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>

#include "agent/flow/vm_limits.h"
#include "base/ids.h"
#include "base/time.h"

namespace blocknat::agent {

/// One direction of one VM, as totals or per second.
struct DirectionLoad {
  double bytes = 0;
  double packets = 0;
  /// Dropped for the VM's share, and not counted in the other two.
  double dropped_packets = 0;
};

struct VmLoad {
  double flows = 0;
  /// Indexed by flow::Direction.
  std::array<DirectionLoad, 2> directions{};

  /// Includes the dropped ones.
  double count_packets() const {
    return directions[0].packets + directions[0].dropped_packets + directions[1].packets +
           directions[1].dropped_packets;
  }
};

/// Turns the counters that all packet paths share into each VM's rates.
class TrafficMeter {
 public:
  struct Vm {
    VmLoad totals;
    /// In the last interval, and 0 in the VM's first.
    VmLoad rates;
    /// AdmissionControl's leaky bucket of the flows beyond a light VM's rate.
    double excess_flow_count = 0;
    MonotonicTime last_packet_time = MonotonicTime::min();
    MonotonicTime read_time;
    /// 0 in the VM's first interval.
    double interval_seconds = 0;
  };

  /// Ends an interval for one VM.
  void read_counters(const flow::VmState& state, const flow::VmLimits& limits,
                     MonotonicTime current_time);
  /// The same for the flow rates alone, which takes a third of the cache lines.
  Vm& read_flow_count(const flow::VmState& state, MonotonicTime current_time);
  /// Forgets the VMs that were not read at `current_time`.
  void finish_interval(MonotonicTime current_time);
  const boost::unordered_flat_map<VmId, Vm>& get_vms() const { return vms_; }
  Vm* find_vm(VmId vm_id) {
    const auto entry = vms_.find(vm_id);
    return entry != vms_.end() ? &entry->second : nullptr;
  }

 private:
  boost::unordered_flat_map<VmId, Vm> vms_;
};

}  // namespace blocknat::agent
