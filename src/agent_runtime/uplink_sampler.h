#pragma once

#include <functional>
#include <optional>

#include "agent/agent_core.h"
#include "agent/overload/fair_sharing.h"
#include "io/device/link_load_monitor.h"
#include "io/worker_thread.h"

namespace blocknat::agent {

struct FairSharingOptions {
  bool is_enabled = true;
  /// See LinkLoadMonitor.
  std::uint32_t uplink_kbit_per_second = 0;
};

/// Passes the statistics of the host's uplinks and VMs to a FairSharing. A host with little traffic
/// has neither a timer nor a thread for that.
class UplinkSampler {
 public:
  /// `on_core_input` runs after each sample.
  UplinkSampler(EventLoop& loop, AgentCore& core, Ipv4Address underlay_address,
                const FairSharingOptions& options, std::function<void()> on_core_input);

  /// Call it whenever the agent is awake. Most calls return at once.
  void check_traffic(MonotonicTime current_time) {
    if (current_time >= next_check_time_) [[unlikely]] {
      start_sample(current_time);
    }
  }
  const FairSharing& get_sharing() const { return sharing_; }

 private:
  void start_sample(MonotonicTime current_time);
  /// `query_time` is the CPU time that `loads` has taken.
  void finish_sample(const congestion::UplinkLoads& loads, Duration query_time);

  EventLoop& loop_;
  VmVisitor visit_vms_;
  std::function<void()> on_core_input_;
  FairSharing sharing_;
  /// kNoDeadline while the uplinks are sampled.
  MonotonicTime next_check_time_;
  Timer timer_;
  Ipv4Address underlay_address_;
  /// These two belong to `worker_` from start_sample until finish_sample.
  TrafficMeter meter_;
  LinkLoadMonitor monitor_;
  std::optional<WorkerThread> worker_;
};

}  // namespace blocknat::agent
