#pragma once

#include <algorithm>

#include "agent/nat/sweep.h"

namespace blocknat::nat {

/// Decides when one VM evaluates its need for ports and space, and when it sweeps its table.
class MaintenanceScheduler {
 public:
  struct Inputs {
    const GatewayConfig& gateway;
    const SweepResult& last_sweep;
    /// See PendingPacketQueue::get_retry_time.
    MonotonicTime retry_time;
    bool is_under_pressure = false;
    /// The VM has periodic work even if its table and its ports show none.
    bool needs_sweeps = false;
  };

  MaintenanceScheduler(HostServices& host, const FlowTables& tables, const PortPool& ports)
      : host_(host), tables_(tables), ports_(ports) {}

  void request_evaluation() {
    evaluation_deadline_ = host_.current_time;
    host_.request_timeout(host_.current_time);
  }
  /// Makes a sweep due now.
  void schedule_sweep() {
    sweep_deadline_ = host_.current_time;
    host_.request_timeout(host_.current_time);
  }
  /// Likewise after an evaluation, for a change that takes effect only through a sweep.
  void request_sweep() {
    awaits_requested_sweep_ = true;
    schedule_sweep();
    request_evaluation();
  }
  void record_sweep_slice() { sweep_deadline_ = host_.current_time + kSliceInterval; }
  void record_sweep_end() {
    awaits_requested_sweep_ = false;
    sweep_deadline_ = kNoDeadline;
  }
  /// Call it at the end of each evaluation.
  void schedule_work(const Inputs& inputs);

  bool is_evaluation_due() const { return host_.current_time >= evaluation_deadline_; }
  bool is_sweep_due() const { return host_.current_time >= sweep_deadline_; }
  bool awaits_requested_sweep() const { return awaits_requested_sweep_; }
  MonotonicTime get_next_deadline() const {
    return std::min(evaluation_deadline_, sweep_deadline_);
  }

 private:
  static Duration get_shortest_timeout(const GatewayConfig& gateway);
  Duration get_sweep_interval(const Inputs& inputs) const;
  MonotonicTime get_earliest_sweep_time(const Inputs& inputs) const;

  HostServices& host_;
  const FlowTables& tables_;
  const PortPool& ports_;
  MonotonicTime evaluation_deadline_ = kNoDeadline;
  MonotonicTime sweep_deadline_ = kNoDeadline;
  bool awaits_requested_sweep_ = false;
};

}  // namespace blocknat::nat
