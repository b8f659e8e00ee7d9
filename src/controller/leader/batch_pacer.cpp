#include "controller/leader/batch_pacer.h"

#include <algorithm>

namespace blocknat::controller {
namespace {

constexpr Duration kWindow = 1s;

constexpr std::int64_t kUnpacedUrgentGatewayCount = 64;
constexpr Duration kUrgentIntervalPerGateway = 150us;
constexpr Duration kMaxUrgentInterval = 30ms;

constexpr Duration kIntervalPerGateway = 1ms;
/// Agents request 3 to 6 s ahead of need, and repeat such a request after 250 ms.
constexpr Duration kMaxInterval = 150ms;

}  // namespace

std::int64_t BatchPacer::GatewayCounter::get_count() const {
  return static_cast<std::int64_t>(std::max(previous_count, gateway_ids.size()));
}

void BatchPacer::record_demand(GatewayId gateway_id, bool is_urgent, MonotonicTime current_time) {
  if (const Duration elapsed = current_time - window_start_time_; elapsed >= kWindow) {
    for (GatewayCounter* counter : {&requesting_gateways_, &urgent_gateways_}) {
      counter->previous_count = elapsed < 2 * kWindow ? counter->gateway_ids.size() : 0;
      counter->gateway_ids.clear();
    }
    window_start_time_ = current_time;
  }
  requesting_gateways_.gateway_ids.insert(gateway_id);
  if (is_urgent) {
    urgent_gateways_.gateway_ids.insert(gateway_id);
  }
}

MonotonicTime BatchPacer::get_next_entry_time(bool is_urgent) const {
  if (is_urgent) {
    const std::int64_t paced_count = urgent_gateways_.get_count() - kUnpacedUrgentGatewayCount;
    return entry_time_ +
           std::clamp<Duration>(paced_count * kUrgentIntervalPerGateway, 0s, kMaxUrgentInterval);
  }
  return entry_time_ + std::clamp(requesting_gateways_.get_count() * kIntervalPerGateway,
                                  kMaxUrgentInterval, kMaxInterval);
}

}  // namespace blocknat::controller
