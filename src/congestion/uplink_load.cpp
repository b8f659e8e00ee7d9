#include "congestion/uplink_load.h"

#include <algorithm>
#include <utility>

namespace blocknat::congestion {

Pressure UplinkPressure::record_load(const UplinkLoad& load, MonotonicTime current_time) {
  const double previous_queue_seconds = std::exchange(queue_seconds_, load.queue_seconds);
  if (!load.is_congested() || load.packets_per_second == 0) {
    if (current_time >= congestion_time_ + kMaxGap) {
      congestion_start_time_ = kNoDeadline;
    }
    return {};
  }
  congestion_time_ = current_time;
  congestion_start_time_ = std::min(congestion_start_time_, current_time);
  const double drop_rate = load.dropped_packets_per_second;
  const Duration grace_period =
      load.is_saturated ? kSaturationGracePeriod : kReceiveDropGracePeriod;
  return {.backlog_fraction = 1,
          .loss_fraction = drop_rate / (drop_rate + load.packets_per_second),
          .is_draining = drop_rate == 0 && load.queue_seconds < 0.9 * previous_queue_seconds,
          .is_lasting = current_time - congestion_start_time_ >= grace_period};
}

}  // namespace blocknat::congestion
