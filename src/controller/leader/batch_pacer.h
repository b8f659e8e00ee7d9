#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/ids.h"
#include "base/time.h"

namespace blocknat::controller {

/// How soon a request needs its entry, in increasing order.
enum class RequestPriority : std::uint8_t {
  AheadOfNeed,
  /// Urgent, from a gateway that makes such requests all the time.
  FrequentUrgent,
  OccasionalUrgent,
};

/// Sets the minimum interval between log entries. An entry costs the region about 10 ms of CPU time
/// whatever its size: a store transaction, and an fsync and reports on every border.
///
/// The interval grows with the number of gateways that make requests, and not with the number of
/// requests. For an occasional urgent one it stays below the time of a commit, so a storm delays
/// only the gateways that take part in it. See journal/measurements/grant-latency.md.
class BatchPacer {
 public:
  RequestPriority record_demand(GatewayId gateway_id, bool is_urgent, MonotonicTime current_time);
  void record_entry(MonotonicTime current_time) { entry_time_ = current_time; }
  MonotonicTime get_next_entry_time(RequestPriority priority) const;

 private:
  /// The demands of one second.
  struct Window {
    /// Has an element for every gateway with a demand.
    boost::unordered_flat_map<GatewayId, std::uint32_t> urgent_demand_counts;
    std::size_t urgent_gateway_count = 0;
  };

  MonotonicTime entry_time_;
  MonotonicTime window_start_time_;
  Window window_;
  Window previous_window_;
};

}  // namespace blocknat::controller
