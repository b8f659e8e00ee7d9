#include "agent/overload/admission_control.h"

#include <algorithm>
#include <utility>

namespace blocknat::agent {
namespace {

/// A device's reader takes this many frames per turn, so a full batch stands for a backlog.
constexpr std::size_t kFullBatchSize = 64;

/// A VM is heavy for this long after a refusal.
constexpr Duration kRefusalMemory = 2s;
constexpr double kLightFlowRate = congestion::FlowRateController::kLightFlowRate;
/// The flows of two seconds, so that those which a stall has delayed pass.
constexpr double kLightBurstFlowCount = 2 * kLightFlowRate;

/// Returns the flows that a VM may save up. One that keeps reaching the limit gets few, because its
/// bursts would refill the queue. So do light VMs while they cause the overload.
double compute_burst_flow_count(double limit, bool is_heavy) {
  if (is_heavy) {
    return std::min(limit / 4, 4.0);
  }
  return limit < kLightFlowRate ? std::max(limit, 3 * limit - kLightFlowRate)
                                : std::clamp(limit / 4, kLightBurstFlowCount, 64.0);
}

/// Returns false for a VM that stays within kLightFlowRate and kLightBurstFlowCount, unless a lower
/// limit has refused it.
bool is_heavy_vm(const flow::VmState& state, const TrafficMeter::Vm* vm,
                 MonotonicTime current_time) {
  return (vm != nullptr && vm->excess_flow_count > kLightBurstFlowCount) ||
         (flow::load_shared(state.last_refusal_reason) == flow::RefusalReason::Overloaded &&
          MonotonicTime(Duration(flow::load_shared(state.last_refusal_ns))) + kRefusalMemory >
              current_time);
}

/// The bucket stores time, so a longer `interval_ns` would reduce the flows that a VM has saved up.
void preserve_saved_flows(flow::VmLimits& limits, double interval_ns, std::uint64_t time_ns) {
  const std::uint64_t next_flow_ns = flow::load_shared(limits.next_flow_ns);
  const auto previous_interval_ns = static_cast<double>(limits.overload_interval_ns);
  if (next_flow_ns < time_ns && previous_interval_ns > 0 && interval_ns > previous_interval_ns) {
    const double saved_ns =
        static_cast<double>(time_ns - next_flow_ns) * interval_ns / previous_interval_ns;
    const auto new_next_flow_ns =
        static_cast<std::uint64_t>(std::max(static_cast<double>(time_ns) - saved_ns, 0.0));
    flow::replace_shared(limits.next_flow_ns, next_flow_ns, new_next_flow_ns);
  }
}

std::optional<double> get_lower_limit(std::optional<double> first, std::optional<double> second) {
  return first && second ? std::min(first, second) : std::max(first, second);
}

}  // namespace

bool AdmissionControl::Queue::take_sample(const congestion::FlowLoad& vm_load,
                                          MonotonicTime current_time) {
  const double seconds = to_seconds(current_time - std::exchange(sample_time, current_time));
  congestion::Pressure pressure = monitor.take_sample(current_time);
  // `vm_load` includes the flows that the kernel has opened.
  light_flow_count += static_cast<double>(flow_count) * vm_load.light_flow_rate /
                      std::max(vm_load.total_flow_rate, 1.0);
  flow_count += dropped_flow_count;
  pressure.loss_fraction = static_cast<double>(std::exchange(dropped_flow_count, 0)) /
                           std::max(static_cast<double>(flow_count), 1.0);
  if (std::exchange(was_discarded, false)) {
    pressure.loss_fraction = 1;
  }
  const auto take_rate = [=](auto& count) {
    return seconds > 0 ? static_cast<double>(std::exchange(count, 0)) / seconds : 0;
  };
  controller.record_sample(pressure,
                           {vm_load.highest_flow_rate, take_rate(flow_count),
                            take_rate(packet_count), take_rate(light_flow_count)},
                           current_time);
  return controller.get_limit() || pressure.backlog_fraction > 0;
}

void AdmissionControl::attribute_dropped_syns(VmId vm_id, std::size_t syn_count) {
  if (TrafficMeter::Vm* const vm = meter_.find_vm(vm_id)) {
    vm->excess_flow_count += static_cast<double>(syn_count);
    if (vm->excess_flow_count > kLightBurstFlowCount) {
      shared_queue_.light_flow_count -= static_cast<double>(syn_count);
    }
  }
}

void AdmissionControl::record_vm_read(VmId vm_id, std::size_t packet_count,
                                      std::size_t new_flow_count, MonotonicTime current_time) {
  const bool has_backlog = packet_count >= kFullBatchSize;
  auto entry = vm_queues_.find(vm_id);
  if (entry == vm_queues_.end()) [[likely]] {
    if (!has_backlog || new_flow_count == 0) {
      return;
    }
    start_sampling(current_time);
    entry = vm_queues_.emplace(vm_id, kVmQueueGracePeriod).first;
    entry->second.take_sample({}, current_time);
  }
  Queue& queue = entry->second;
  queue.packet_count += packet_count;
  queue.flow_count += new_flow_count;
  queue.monitor.record_read({current_time, current_time, has_backlog}, [] { return 0U; });
}

void AdmissionControl::record_border_congestion(Endpoint border, HostId host_id,
                                                MonotonicTime current_time) {
  borders_.record_congestion(border, host_id, current_time);
  start_sampling(current_time);
}

void AdmissionControl::handle_border_limit(Ipv4Address source, const tunnel::FlowRateLimit& limit,
                                           MonotonicTime current_time) {
  const std::optional<double> previous_limit = borders_.get_limit();
  borders_.handle_limit(source, limit, current_time);
  if (limit.limit != 0) {
    summary_.record_border_overload(source, current_time);
  }
  if (borders_.get_limit() != previous_limit && !std::exchange(has_published_border_limit_, true)) {
    publish_limits(current_time);
  }
}

void AdmissionControl::set_uplink_limits(std::map<VmId, double> limits,
                                         MonotonicTime current_time) {
  if (!limits.empty() || !uplink_limits_.empty()) {
    uplink_limits_ = std::move(limits);
    uplink_limit_end_time_ = current_time + kLimitLifetime;
    start_sampling(current_time);
    publish_limits(current_time);
  }
}

void AdmissionControl::start_sampling(MonotonicTime current_time) {
  if (next_sample_time_ == kNoDeadline) {
    next_sample_time_ = current_time + congestion::kSampleInterval;
    read_counters(current_time);
    shared_queue_.take_sample({}, current_time);
  }
}

void AdmissionControl::handle_timeout(MonotonicTime current_time) {
  if (current_time < next_sample_time_) {
    return;
  }
  const congestion::FlowLoad load = read_counters(current_time);
  borders_.send_reports(load, current_time);
  shared_queue_.take_sample(load, current_time);
  for (auto entry = vm_queues_.begin(); entry != vm_queues_.end();) {
    const auto vm = meter_.get_vms().find(entry->first);
    const bool is_busy =
        vm != meter_.get_vms().end() &&
        entry->second.take_sample({.highest_flow_rate = vm->second.rates.flows}, current_time);
    entry = is_busy ? std::next(entry) : vm_queues_.erase(entry);
  }
  if (current_time >= uplink_limit_end_time_) {
    uplink_limits_.clear();
  }
  publish_limits(current_time);
  has_published_border_limit_ = false;
  // A sample of thousands of VMs causes a brief backlog, which must not cause the next sample.
  next_sample_time_ = is_overloaded() || borders_.has_congested_border() || !vm_queues_.empty() ||
                              !uplink_limits_.empty()
                          ? current_time + congestion::kSampleInterval
                          : kNoDeadline;
}

congestion::FlowLoad AdmissionControl::read_counters(MonotonicTime current_time) {
  congestion::FlowLoad load;
  const double leak_rate = std::max(kLightFlowRate, get_common_limit().value_or(0) / 2);
  visit_vms_([&](const flow::VmState& state, const flow::VmLimits& /*limits*/) {
    TrafficMeter::Vm& vm = meter_.read_flow_count(state, current_time);
    vm.excess_flow_count =
        std::clamp(vm.excess_flow_count + (vm.rates.flows - leak_rate) * vm.interval_seconds, 0.0,
                   2 * kLightBurstFlowCount);
    load.highest_flow_rate = std::max(load.highest_flow_rate, vm.rates.flows);
    load.total_flow_rate += vm.rates.flows;
    if (vm.rates.flows > 0 && !is_heavy_vm(state, &vm, current_time)) {
      load.light_flow_rate += vm.rates.flows;
    }
  });
  meter_.finish_interval(current_time);
  return load;
}

std::optional<double> AdmissionControl::get_common_limit() const {
  return get_lower_limit(get_host_limit(), get_border_limit());
}

std::optional<double> AdmissionControl::find_own_limit(VmId vm_id) const {
  std::optional<double> limit;
  if (const auto queue = vm_queues_.find(vm_id); queue != vm_queues_.end()) {
    limit = queue->second.controller.get_limit();
  }
  if (const auto uplink = uplink_limits_.find(vm_id); uplink != uplink_limits_.end()) {
    limit = get_lower_limit(limit, uplink->second);
  }
  return limit;
}

void AdmissionControl::publish_limits(MonotonicTime current_time) {
  const std::uint64_t time_ns = current_time.time_since_epoch().count();
  const std::optional<double> common_limit = get_common_limit();
  const bool may_have_limit = common_limit || !vm_queues_.empty() || !uplink_limits_.empty();
  if (!std::exchange(has_published_limit_, may_have_limit) && !may_have_limit) {
    return;
  }
  const double light_limit =
      std::min(shared_queue_.controller.get_light_limit(), borders_.get_light_limit());
  visit_vms_([&](const flow::VmState& state, flow::VmLimits& limits) {
    const VmId vm_id(state.vm_id);
    const std::optional<double> own_limit = find_own_limit(vm_id);
    std::optional<double> limit = get_lower_limit(common_limit, own_limit);
    if (get_host_limit() || own_limit) {
      summary_.record_host_overload(current_time);
    }
    if (!limit) {
      flow::store_shared(limits.overload_end_ns, 0);
      return;
    }
    const bool is_heavy = is_heavy_vm(state, meter_.find_vm(vm_id), current_time);
    if (!is_heavy && common_limit) {
      limit = get_lower_limit(std::max(*common_limit, light_limit), own_limit);
    }
    const double interval_ns = 1e9 / *limit;
    if (!is_heavy) {
      preserve_saved_flows(limits, interval_ns, time_ns);
    }
    flow::store_shared(limits.overload_interval_ns, interval_ns);
    flow::store_shared(limits.overload_burst_ns,
                       interval_ns * compute_burst_flow_count(*limit, is_heavy));
    flow::store_shared(limits.overload_end_ns, time_ns + kLimitLifetime.count());
  });
}

}  // namespace blocknat::agent
