#include "agent/nat/maintenance_scheduler.h"

#include "agent/flow/shared_memory.h"

namespace blocknat::nat {
namespace {

constexpr Duration kMinSweepInterval = 20ms;
constexpr Duration kPressureSweepInterval = 200ms;
/// Sweeps take about a twentieth of a CPU at most.
constexpr Duration kMinSweepIntervalPerBucket = 4us;
constexpr Duration kCreationPollInterval = 1ms;
constexpr Duration kMaxSweepDeferral = 1s;

}  // namespace

void MaintenanceScheduler::schedule_work(const Inputs& inputs) {
  evaluation_deadline_ =
      tables_.is_creating() ? host_.current_time + kCreationPollInterval : inputs.retry_time;
  if (inputs.needs_sweeps || flow::load_shared(tables_.get_state().record_count) > 0 ||
      ports_.has_closed_range() || ports_.get_probation_count() != 0 || tables_.is_moving() ||
      inputs.last_sweep.tuple_count + inputs.last_sweep.busy_count != 0) {
    const Duration interval = get_sweep_interval(inputs);
    const MonotonicTime earliest_time = get_earliest_sweep_time(inputs);
    // The VMs of a host sweep at the same moments, and other hosts at other ones.
    const Duration phase = (earliest_time.time_since_epoch() + host_.sweep_phase) % interval;
    sweep_deadline_ = std::min(sweep_deadline_, earliest_time + interval - phase);
  }
  host_.request_timeout(get_next_deadline());
}

/// A timeout ends late by one interval at most: a thirtieth of the shortest one, or an eighth where
/// the sweeps would be a large part of a connection's cost.
Duration MaintenanceScheduler::get_sweep_interval(const Inputs& inputs) const {
  constexpr std::int32_t kMinBusyRecordCount = 128;
  const flow::VmState& state = tables_.get_state();
  Duration interval = get_shortest_timeout(inputs.gateway) /
                      (flow::load_shared(state.record_count) < kMinBusyRecordCount ? 30 : 8);
  if (inputs.is_under_pressure && ports_.has_closed_range()) {
    interval = std::min(interval, kPressureSweepInterval);
  }
  return std::max(
      {interval, kMinSweepInterval, kMinSweepIntervalPerBucket * state.tables.bucket_count});
}

Duration MaintenanceScheduler::get_shortest_timeout(const GatewayConfig& gateway) {
  return std::min<Duration>({gateway.tcp_established_timeout, gateway.tcp_transitory_timeout,
                             gateway.udp_timeout, gateway.icmp_timeout, gateway.reuse_delay, 60s});
}

/// Short timeouts must not make a VM without traffic sweep its table many times a second.
MonotonicTime MaintenanceScheduler::get_earliest_sweep_time(const Inputs& inputs) const {
  if (ports_.has_closed_range() || ports_.get_probation_count() != 0 || tables_.is_moving() ||
      inputs.last_sweep.has_skipped_record) {
    return host_.current_time;
  }
  const Duration delay =
      std::min<Duration>({inputs.last_sweep.first_expiry_ms * 1ms,
                          get_shortest_timeout(inputs.gateway), kMaxSweepDeferral});
  return std::max(host_.current_time,
                  inputs.last_sweep.start_time + delay - get_sweep_interval(inputs));
}

}  // namespace blocknat::nat
