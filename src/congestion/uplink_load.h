#pragma once

#include <array>

#include "congestion/pressure.h"

namespace blocknat::congestion {

/// One direction of a node's network devices during one interval.
struct UplinkLoad {
  /// Includes the Ethernet headers, and all traffic that is not the NAT's.
  double bytes_per_second = 0;
  double packets_per_second = 0;
  /// Dropped by a qdisc, after the NAT has counted them.
  double dropped_packets_per_second = 0;
  /// The time that the longest queue needs to drain.
  double queue_seconds = 0;
  /// A link is full, or its qdisc holds or drops packets.
  bool is_saturated = false;
  /// A device has dropped packets that it received, as it also does while a CPU is stalled.
  bool has_receive_drops = false;

  bool is_congested() const { return is_saturated || has_receive_drops; }
};

/// Outbound, then inbound.
using UplinkLoads = std::array<UplinkLoad, 2>;

/// Derives the Pressure of one direction from its consecutive loads.
class UplinkPressure {
 public:
  static constexpr Duration kSaturationGracePeriod = 150ms;
  /// Congestion that returns within this time continues, as it does if its senders back off.
  static constexpr Duration kMaxGap = 120ms;
  /// Above the longest stall that a border or an agent survives without discarding its queues.
  static constexpr Duration kReceiveDropGracePeriod = 1s;

  Pressure record_load(const UplinkLoad& load, MonotonicTime current_time);

 private:
  MonotonicTime congestion_start_time_ = kNoDeadline;
  MonotonicTime congestion_time_;
  double queue_seconds_ = 0;
};

}  // namespace blocknat::congestion
