#include "border_runtime/link_sampler.h"

#include <algorithm>

#include "border_runtime/border_clock.h"

namespace blocknat::border {
namespace {

constexpr Duration kUncongestedInterval = 200ms;
/// In that interval.
constexpr std::uint64_t kMinBusyPacketCount = 100;
/// The workers' queues have the IDs from 0.
constexpr std::size_t kFirstQueueId = SIZE_MAX - 1;
/// Bytes fill a link, so a larger packet counts as several of this size.
constexpr double kUnitPacketSize = 100;

}  // namespace

void LinkSampler::check_traffic(std::uint64_t packet_count, std::size_t border_count,
                                const std::function<std::vector<Ipv4Address>()>& list_addresses,
                                MonotonicTime current_time) {
  border_count_ = std::max<std::size_t>(border_count, 1);
  const bool is_congested = limits_.is_congested(current_time);
  if ((current_time < next_sample_time_ && !is_congested) ||
      (worker_ && worker_->get_pending_count() != 0)) {
    return;
  }
  next_sample_time_ = current_time + kUncongestedInterval;
  if (packet_count - std::exchange(packet_count_, packet_count) < kMinBusyPacketCount &&
      !is_congested) {
    pressures_ = {};
    return;
  }
  if (!worker_) {
    worker_.emplace(loop_);
  }
  worker_->submit_job(
      [this, addresses = list_addresses()] { return monitor_.query_loads(addresses); },
      std::bind_front(&LinkSampler::finish_sample, this));
}

void LinkSampler::finish_sample(const congestion::UplinkLoads& loads) {
  const MonotonicTime current_time = get_border_time();
  for (std::size_t direction = 0; direction < loads.size(); ++direction) {
    const congestion::UplinkLoad& load = loads[direction];
    if (load.is_congested()) {
      limits_.record_backlog(current_time);
    }
    // The hosts report their new flows through all borders, of which this one carries a share.
    const double packet_rate =
        static_cast<double>(border_count_) *
        std::max(load.packets_per_second, load.bytes_per_second / kUnitPacketSize);
    limits_.record_sample(kFirstQueueId + direction,
                          {.pressure = pressures_[direction].record_load(load, current_time),
                           .packet_rate = packet_rate,
                           .outbound_packet_rate = packet_rate},
                          current_time);
  }
}

}  // namespace blocknat::border
