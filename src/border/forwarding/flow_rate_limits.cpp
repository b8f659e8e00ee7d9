#include "border/forwarding/flow_rate_limits.h"

#include <algorithm>
#include <utility>

namespace blocknat::border {

void FlowRateLimits::record_sample(std::size_t queue_id, const QueueSample& sample,
                                   MonotonicTime current_time) {
  const std::scoped_lock lock(mutex_);
  erase_if(reports_, [=](const auto& entry) { return current_time >= entry.second.end_time; });
  congestion::FlowLoad load{.packet_rate = sample.packet_rate};
  for (const auto& [host_id, report] : reports_) {
    load.highest_flow_rate = std::max<double>(load.highest_flow_rate, report.rates.highest_rate);
    load.total_flow_rate += report.rates.total_rate;
    load.light_flow_rate += report.rates.light_rate;
  }
  if (load.total_flow_rate > sample.outbound_packet_rate) {
    load.light_flow_rate *= sample.outbound_packet_rate / load.total_flow_rate;
    load.total_flow_rate = sample.outbound_packet_rate;
  }
  controllers_[queue_id].record_sample(sample.pressure, load, current_time);
  double lowest_limit = UINT32_MAX;
  double lowest_light_limit = congestion::FlowRateController::kLightFlowRate;
  for (const auto& [id, controller] : controllers_) {
    lowest_light_limit = std::min(lowest_light_limit, controller.get_light_limit());
    lowest_limit = std::min(lowest_limit, controller.get_limit().value_or(lowest_limit));
  }
  light_limit_ = lowest_limit < UINT32_MAX ? static_cast<std::uint32_t>(lowest_light_limit) : 0;
  limit_ = lowest_limit < UINT32_MAX ? static_cast<std::uint32_t>(lowest_limit) : 0;
  if (limit_ != 0 || sample.pressure.is_lasting) {
    record_backlog(current_time);
  }
}

tunnel::FlowRateLimit FlowRateLimits::answer_report(const tunnel::FlowRateReport& report,
                                                    MonotonicTime current_time) {
  const std::scoped_lock lock(mutex_);
  const auto skipped_count = static_cast<std::uint8_t>(
      std::min(reports_.size() / kReportsPerSample, kMaxSkippedReportCount));
  reports_[report.host_id] = {
      report, current_time + kReportLifetime + skipped_count * congestion::kSampleInterval};
  return {.host_id = report.host_id,
          .limit = limit_,
          .is_congested = is_congested(current_time),
          .light_limit = light_limit_,
          .skipped_report_count = skipped_count};
}

void FlowRateLimits::record_packet_counts(std::uint64_t kernel_count, std::uint64_t worker_count,
                                          MonotonicTime current_time) {
  if (current_time >= next_comparison_time_) {
    next_comparison_time_ = current_time + kPathComparisonInterval;
    forwards_mostly_in_kernel_ = kernel_count - std::exchange(kernel_packet_count_, kernel_count) >
                                 worker_count - std::exchange(worker_packet_count_, worker_count);
  }
}

}  // namespace blocknat::border
