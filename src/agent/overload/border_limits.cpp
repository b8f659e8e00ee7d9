#include "agent/overload/border_limits.h"

#include <algorithm>

namespace blocknat::agent {
namespace {

constexpr double kMinLimit = congestion::FlowRateController::kMinLimit;

std::uint32_t to_wire_rate(double rate) {
  return static_cast<std::uint32_t>(std::min<double>(rate, UINT32_MAX));
}

}  // namespace

void BorderLimits::record_congestion(Endpoint border, HostId host_id, MonotonicTime current_time) {
  Border& entry = borders_[border.address];
  entry.endpoint = border;
  entry.host_id = host_id;
  entry.end_time = current_time + kLifetime;
}

void BorderLimits::handle_limit(Ipv4Address source, const tunnel::FlowRateLimit& limit,
                                MonotonicTime current_time) {
  const auto entry = borders_.find(source);
  if (entry == borders_.end()) {
    return;
  }
  if (!limit.is_congested) {
    borders_.erase(entry);
    return;
  }
  entry->second.limit = limit.limit;
  entry->second.light_limit = limit.light_limit;
  entry->second.skipped_report_count = limit.skipped_report_count;
  entry->second.end_time = entry->second.limit_end_time = current_time + kLifetime;
}

void BorderLimits::send_reports(const congestion::FlowLoad& load, MonotonicTime current_time) {
  std::erase_if(borders_, [=](const auto& entry) { return current_time >= entry.second.end_time; });
  for (auto& [address, border] : borders_) {
    if (current_time >= border.limit_end_time) {
      border.limit = 0;
    }
    if (border.remaining_skip_count > 0) {
      --border.remaining_skip_count;
      continue;
    }
    // A host whose VMs no limit can reach adds no report to the border's load.
    if (load.highest_flow_rate > kMinLimit || border.limit != 0) {
      border.remaining_skip_count = border.skipped_report_count;
      tunnel::append_control(
          tunnel_, border.endpoint,
          tunnel::FlowRateReport{border.host_id, to_wire_rate(load.highest_flow_rate),
                                 to_wire_rate(load.total_flow_rate),
                                 to_wire_rate(load.light_flow_rate)});
    }
  }
}

std::optional<double> BorderLimits::get_limit() const {
  std::optional<double> lowest_limit;
  for (const auto& [address, border] : borders_) {
    if (border.limit != 0) {
      const double limit = std::max<double>(border.limit, kMinLimit);
      lowest_limit = std::min(limit, lowest_limit.value_or(limit));
    }
  }
  return lowest_limit;
}

double BorderLimits::get_light_limit() const {
  double lowest_limit = congestion::FlowRateController::kLightFlowRate;
  for (const auto& [address, border] : borders_) {
    if (border.limit != 0) {
      lowest_limit = std::min<double>(lowest_limit, border.light_limit);
    }
  }
  return lowest_limit;
}

}  // namespace blocknat::agent
