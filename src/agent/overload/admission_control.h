#pragma once

#include <functional>
#include <map>
#include <optional>

#include "agent/nat/vm_limiter.h"
#include "agent/overload/border_limits.h"
#include "agent/overload/overload_summary.h"
#include "agent/overload/traffic_meter.h"
#include "congestion/flow_rate_controller.h"
#include "congestion/queue_monitor.h"

namespace blocknat::agent {

/// Calls its argument for each VM of the process.
using VmVisitor = std::function<void(const nat::LimitUpdater&)>;

/// Limits the VMs' new flows while a queue on their path is overloaded, so that the excess is
/// refused explicitly and established flows lose no packets. The agent's shared queues and each
/// border have one limit for all VMs. A VM's own queue and its part of the uplink limit only that
/// VM. The lowest one goes into the flow::VmLimits, where every packet path enforces it. A VM that
/// has not exceeded the higher limit for light VMs gets that one instead of the common limit.
///
/// Without a backlog it reads no counter and has no deadline.
class AdmissionControl {
 public:
  static constexpr Duration kSharedQueueGracePeriod = 200ms;
  /// A backlog in a VM's own queue delays no other VM.
  static constexpr Duration kVmQueueGracePeriod = 1s;
  /// A limit ends this long after it was last confirmed, also if the agent has died.
  static constexpr Duration kLimitLifetime = 1s;

  AdmissionControl(VmVisitor visit_vms, Bundler& tunnel)
      : visit_vms_(std::move(visit_vms)), borders_(tunnel) {}

  /// Reports a batch that the agent has translated itself.
  void record_packets(std::size_t packet_count, std::size_t new_flow_count) {
    shared_queue_.packet_count += packet_count;
    shared_queue_.flow_count += new_flow_count;
  }
  /// Returns the sum of `new_flow_count` since the last sample.
  std::size_t get_flow_count() const { return shared_queue_.flow_count; }
  /// Reports the state of the tunnel socket and the stand-in link. See QueueMonitor::record_read.
  void record_shared_read(const congestion::QueueMonitor::Read& read,
                          const std::invocable auto& query_size) {
    shared_queue_.monitor.record_read(read, query_size);
    if (shared_queue_.monitor.get_backlog_duration() >= congestion::kSampleInterval) [[unlikely]] {
      start_sampling(read.end_time);
    }
  }
  /// Reports that a queue has expired.
  void record_shared_discard(MonotonicTime current_time) {
    shared_queue_.was_discarded = true;
    shared_queue_.monitor.record_drop(current_time);
  }
  /// Reports dropped SYNs, which count as those of light VMs until attribute_dropped_syns.
  void record_shared_drop(std::size_t syn_count, MonotonicTime current_time) {
    shared_queue_.dropped_flow_count += syn_count;
    shared_queue_.light_flow_count += static_cast<double>(syn_count);
    shared_queue_.monitor.record_drop(current_time);
  }
  /// Names the sender of dropped SYNs, which is heavy although it opens few flows and has no
  /// refusal.
  void attribute_dropped_syns(VmId vm_id, std::size_t syn_count);
  /// Reports a batch from the VM's own queue.
  void record_vm_read(VmId vm_id, std::size_t packet_count, std::size_t new_flow_count,
                      MonotonicTime current_time);
  /// See the methods of BorderLimits.
  void record_border_congestion(Endpoint border, HostId host_id, MonotonicTime current_time);
  void handle_border_limit(Ipv4Address source, const tunnel::FlowRateLimit& limit,
                           MonotonicTime current_time);
  /// Replaces the limits of the VMs that congest the uplink.
  void set_uplink_limits(std::map<VmId, double> limits, MonotonicTime current_time);

  void handle_timeout(MonotonicTime current_time);
  MonotonicTime get_next_deadline() const { return next_sample_time_; }

  /// Returns true if the shared queues have a limit or more than a brief backlog.
  bool is_overloaded() const {
    return get_host_limit() ||
           shared_queue_.monitor.get_backlog_duration() >= congestion::kSampleInterval;
  }
  const OverloadSummary& get_summary() const { return summary_; }
  /// These two apply to all VMs, in new flows per second.
  std::optional<double> get_border_limit() const { return borders_.get_limit(); }
  std::optional<double> get_host_limit() const { return shared_queue_.controller.get_limit(); }

 private:
  struct Queue {
    explicit Queue(Duration grace_period) : monitor(grace_period) {}

    /// `vm_load` has the rates of the VMs that use the queue. Returns false if the queue has
    /// neither a backlog nor a limit.
    bool take_sample(const congestion::FlowLoad& vm_load, MonotonicTime current_time);

    congestion::QueueMonitor monitor;
    congestion::FlowRateController controller;
    std::size_t packet_count = 0;
    std::size_t flow_count = 0;
    std::size_t dropped_flow_count = 0;
    /// Until take_sample adds the admitted flows, only those that were dropped.
    double light_flow_count = 0;
    bool was_discarded = false;
    MonotonicTime sample_time;
  };

  void start_sampling(MonotonicTime current_time);
  /// Returns the VMs' rates of new flows since the previous call.
  congestion::FlowLoad read_counters(MonotonicTime current_time);
  std::optional<double> get_common_limit() const;
  std::optional<double> find_own_limit(VmId vm_id) const;
  void publish_limits(MonotonicTime current_time);

  VmVisitor visit_vms_;
  BorderLimits borders_;
  OverloadSummary summary_;
  TrafficMeter meter_;
  Queue shared_queue_{kSharedQueueGracePeriod};
  /// Only those with a backlog or a limit.
  std::map<VmId, Queue> vm_queues_;
  std::map<VmId, double> uplink_limits_;
  MonotonicTime uplink_limit_end_time_;
  /// False if no VM has a limit from this object or a predecessor, which saves a visit of each.
  bool has_published_limit_ = true;
  /// Since the last sample. Every congested border changes its limit in each interval.
  bool has_published_border_limit_ = false;
  MonotonicTime next_sample_time_ = kNoDeadline;
};

}  // namespace blocknat::agent
