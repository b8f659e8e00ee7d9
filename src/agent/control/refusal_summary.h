#pragma once

#include <map>

#include "agent/control/refusal_times.h"
#include "protocol/diagnostics.pb.h"

namespace blocknat::agent {

/// Condenses a host's refusals for the cluster's status, which cannot afford to read every VM's
/// counters. The periods are those of the Prometheus alerts.
class RefusalSummary {
 public:
  static constexpr Duration kExhaustionLifetime = 5min;
  static constexpr Duration kMaxRefusalInterval = 1min;
  static constexpr Duration kMinRefusalDuration = 2min;
  static constexpr int kMaxGatewayCount = 64;

  void record_refusals(GatewayId gateway_id, const RefusalTimes::TimesByReason& times);
  /// Sets HostUsage.exhausted_gateway_uids and HostUsage.lasting_refusal_reasons.
  void add_summary(MonotonicTime current_time, proto::HostUsage& usage);

 private:
  struct Period {
    MonotonicTime first_time;
    MonotonicTime last_time;
  };

  std::map<GatewayId, MonotonicTime> exhaustion_times_;
  std::map<nat::RefusalReason, Period> periods_;
};

}  // namespace blocknat::agent
