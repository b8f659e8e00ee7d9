#pragma once

#include <optional>
#include <vector>

#include "agent/flow/opening.h"
#include "agent/nat/demand_planner.h"
#include "agent/nat/sweep.h"

namespace blocknat::nat {

/// One VM's ports on the addresses of one source rule. Their ranges are not in the VM's table, so
/// no kernel program can open a flow on them. See journal/decisions/source-rules.md.
class RulePool {
 public:
  RulePool(const HostServices& host, PortPool& ports, SourceRule rule);

  Ipv4Address get_rule_address() const { return rule_.addresses.front(); }
  bool has_address(Ipv4Address address) const;
  bool has_destination(const flow::Key& key) const;
  /// `rule` has the same first address. No flow opens until the next select_ranges.
  void set_rule(SourceRule rule);
  /// Returns true after a change.
  bool set_status(const PoolStatus& status) { return std::exchange(status_, status) != status; }

  /// Opens the flow in `context`, which admit_flow has accepted.
  flow::OpenResult open_flow(flow::Context& context, const flow::VmState& state);
  /// Notes a first packet that found no port.
  void record_shortage(IpProtocol protocol);
  /// Returns whether only the end of a probation can give `protocol` a port.
  bool awaits_probation(IpProtocol protocol) const;
  /// Returns nothing if a first packet should wait for a port.
  std::optional<RefusalReason> find_refusal_reason(IpProtocol protocol,
                                                   const GatewayConfig& gateway) const;

  /// Opens as many ranges as the demand and the status allow, and closes the others. Returns true
  /// after a change. A range may have been in the table, so PortPool::select_ranges must precede
  /// it.
  bool select_ranges(const GatewayConfig& gateway);
  /// Call it after each complete sweep.
  void record_sweep(const SweepResult& result);
  /// `pending_count` first packets wait for a port of this pool.
  void plan_demand(GatewayConfig gateway, std::uint32_t pending_count);
  void clear_demand();
  /// Has no `vm_id` and `gateway_id`.
  const VmDemand& get_demand() const { return demand_; }

  /// Returns true if so many flows have opened that the demand should be planned again.
  bool is_plan_outdated() const { return event_count_ >= planner_.get_event_allowance(); }
  /// Returns true if the demand or the ranges can change without an event.
  bool needs_sweeps() const { return demand_.desired_block_count != 0 || has_probation(); }
  bool has_probation() const { return probation_count_ != 0; }
  bool is_under_pressure() const { return status_.is_under_pressure; }
  bool exceeds_block_limit(const GatewayConfig& gateway) const {
    return active_count_ > get_block_limit(gateway);
  }

 private:
  std::uint32_t get_block_limit(const GatewayConfig& gateway) const;
  std::uint32_t count_open_ranges(IpProtocol protocol) const;
  /// Like flow::probe_port, for a position in `open_lease_ids_`.
  std::int32_t probe_port(flow::Context& context, const flow::VmState& state,
                          std::uint32_t position) const;
  void record_use(IpProtocol protocol);

  const HostServices* host_;
  PortPool* ports_;
  SourceRule rule_;
  PoolStatus status_;
  DemandPlanner planner_;
  VmDemand demand_;
  /// The first `open_ready_count_` have no probation.
  std::vector<std::uint64_t> open_lease_ids_;
  std::uint32_t open_ready_count_ = 0;
  std::uint32_t active_count_ = 0;
  std::uint32_t probation_count_ = 0;
  /// The position at which the next TCP search starts.
  std::uint32_t cursor_ = 0;
  /// As in PortUsageSample: those of the last sweep, plus the flows that have opened since.
  std::uint32_t tuple_count_ = 0;
  std::uint32_t busy_count_ = 0;
  /// The flows that have opened since the last plan.
  std::uint32_t event_count_ = 0;
  MonotonicTime retention_end_time_ = MonotonicTime::min();
  bool was_last_flow_tcp_ = true;
};

}  // namespace blocknat::nat
