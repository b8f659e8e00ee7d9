#include "agent/control/refusal_summary.h"

#include <algorithm>

namespace blocknat::agent {
namespace {

using nat::RefusalReason;

/// The other reasons are a gateway's size or its policy.
constexpr std::array kHostReasons{RefusalReason::ControlPlaneDown, RefusalReason::GrantTimeout,
                                  RefusalReason::PendingQueueFull, RefusalReason::FlowTableFull,
                                  RefusalReason::Overloaded,       RefusalReason::BlockProbation};

}  // namespace

void RefusalSummary::record_refusals(GatewayId gateway_id,
                                     const RefusalTimes::TimesByReason& times) {
  for (const auto& [reason, time] : times) {
    if (reason == RefusalReason::PoolExhausted || reason == RefusalReason::SourceRuleExhausted) {
      MonotonicTime& last_time = exhaustion_times_.try_emplace(gateway_id, time).first->second;
      last_time = std::max(last_time, time);
    } else if (std::ranges::count(kHostReasons, reason) != 0) {
      Period& period = periods_.try_emplace(reason, Period{time, time}).first->second;
      if (time > period.last_time + kMaxRefusalInterval) {
        period.first_time = time;
      }
      period.last_time = std::max(period.last_time, time);
    }
  }
}

void RefusalSummary::add_summary(MonotonicTime current_time, proto::HostUsage& usage) {
  std::erase_if(exhaustion_times_, [&](const auto& entry) {
    return current_time >= entry.second + kExhaustionLifetime;
  });
  for (const auto& [gateway_id, time] : exhaustion_times_) {
    if (usage.exhausted_gateway_uids_size() < kMaxGatewayCount) {
      usage.add_exhausted_gateway_uids(gateway_id.get_value());
    }
  }
  for (const auto& [reason, period] : periods_) {
    if (current_time < period.last_time + kMaxRefusalInterval &&
        current_time >= period.first_time + kMinRefusalDuration) {
      usage.add_lasting_refusal_reasons(std::string(to_string(reason)));
    }
  }
}

}  // namespace blocknat::agent
