#pragma once

#include <functional>

#include "agent/flow/context.h"
#include "agent/nat/status.h"

namespace blocknat::nat {

/// Reads a VM's counters, and may change its limits.
using LimitUpdater = std::function<void(const flow::VmState&, flow::VmLimits&)>;

/// Returns `&limits` if one of them is in force, and otherwise null: the value of
/// flow::TableView::limits, so that the packets of a VM without limits read no further cache line.
inline flow::VmLimits* get_active_limits(flow::VmLimits& limits, std::uint64_t time_ns) {
  return limits.has_bandwidth_limit || time_ns < limits.overload_end_ns ||
                 time_ns < limits.isolation_end_ns
             ? &limits
             : nullptr;
}

/// Returns true, and counts a drop, if a tracked packet of `length` exceeds a bandwidth limit.
inline bool exceeds_bandwidth(const flow::TableView& view, flow::Direction direction,
                              std::uint64_t time_ns, std::uint32_t length) {
  return view.limits != nullptr &&
         !flow::admit_transfer(*view.limits, {direction, time_ns, /*packet_count=*/1, length});
}

/// Adds the drops of every packet path for a bandwidth limit.
void add_bandwidth_drops(const flow::VmLimits& limits, DropRecords& records);
void add_bandwidth_drops(const flow::VmLimits& limits, ReasonCounters<DropReason>& counters);

}  // namespace blocknat::nat
