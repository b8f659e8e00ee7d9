#include "agent/overload/fair_sharing.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

namespace blocknat::agent {
namespace {

/// A VM is active for this long after a packet, since congestion makes its senders back off.
constexpr Duration kActivityTimeout = 60s;
/// The VMs together cannot congest an uplink below all of these rates.
constexpr double kMinBusyByteRate = 1e6;
constexpr double kMinBusyPacketRate = 10'000;
constexpr double kMinBusyFlowRate = 1000;
/// Bursts can be further apart than two samples.
constexpr Duration kBusyMemory = 2s;
/// The most that the headers of Ethernet, the tunnel and segmentation add to a packet.
constexpr double kMaxPacketOverhead = 130;
constexpr double kFullFrameSize = 1566;
/// A VM with this part of the traffic of the busiest VM, and of the host's own, is among the causes
/// of congestion.
constexpr double kMinCauseRatio = 0.8;

double compute_cost_rate(double packet_rate, double byte_rate) {
  return static_cast<double>(
      flow::get_share_cost(std::llround(packet_rate), std::llround(byte_rate)));
}

double compute_offered_cost_rate(const DirectionLoad& rates) {
  return compute_cost_rate(rates.packets + rates.dropped_packets, rates.bytes);
}

DirectionLoad sum_rates(std::size_t direction, const TrafficMeter& meter) {
  DirectionLoad total;
  for (const auto& [vm_id, vm] : meter.get_vms()) {
    const DirectionLoad& rates = vm.rates.directions[direction];
    total.bytes += rates.bytes;
    total.packets += rates.packets;
    total.dropped_packets += rates.dropped_packets;
  }
  return total;
}

/// Returns the uplink's bytes per second that are not the VMs', whose sum is `total`.
double compute_other_rate(std::size_t direction, const congestion::UplinkLoad& load,
                          const DirectionLoad& total) {
  // A dropped reply has crossed the uplink.
  const bool is_inbound = direction == static_cast<std::size_t>(flow::Direction::Inbound);
  return std::max(0.0, load.bytes_per_second - total.bytes - kMaxPacketOverhead * total.packets -
                           (is_inbound ? kFullFrameSize * total.dropped_packets : 0));
}

bool has_several_active_vms(const TrafficMeter& meter, MonotonicTime current_time) {
  return std::ranges::count_if(meter.get_vms(), [=](const auto& entry) {
           return entry.second.last_packet_time > current_time - kActivityTimeout;
         }) > 1;
}

}  // namespace

bool FairSharing::check_traffic(const TrafficMeter& meter, MonotonicTime current_time) {
  double byte_rate = 0;
  double packet_rate = 0;
  double flow_rate = 0;
  for (const auto& [vm_id, vm] : meter.get_vms()) {
    byte_rate += vm.rates.directions[0].bytes + vm.rates.directions[1].bytes;
    packet_rate += vm.rates.count_packets();
    flow_rate += vm.rates.flows;
  }
  const bool may_share = limits_bandwidth_ && has_several_active_vms(meter, current_time) &&
                         (byte_rate >= kMinBusyByteRate || packet_rate >= kMinBusyPacketRate);
  if (has_limit() || may_share || flow_rate >= kMinBusyFlowRate) {
    busy_end_time_ = current_time + kBusyMemory;
  } else if (current_time >= busy_end_time_) {
    pressures_ = {};
  }
  return current_time < busy_end_time_;
}

void FairSharing::record_sample(const congestion::UplinkLoads& loads, const TrafficMeter& meter,
                                MonotonicTime current_time) {
  const bool may_share = limits_bandwidth_ && has_several_active_vms(meter, current_time);
  Pressures pressures;
  for (std::size_t direction = 0; direction < loads.size(); ++direction) {
    pressures[direction] = pressures_[direction].record_load(loads[direction], current_time);
    if (!may_share) {
      shares_[direction] = {};
      continue;
    }
    const bool is_congested = shares_[direction].get_limit() ? loads[direction].is_congested()
                                                             : pressures[direction].is_lasting;
    update_share(direction, loads[direction], is_congested, meter, current_time);
  }
  if (std::exchange(has_published_share_, has_share()) || has_share()) {
    publish_shares(current_time);
  }
  update_flow_limits(loads, pressures, meter, current_time);
}

void FairSharing::update_share(std::size_t direction, const congestion::UplinkLoad& load,
                               bool is_congested, const TrafficMeter& meter,
                               MonotonicTime current_time) {
  std::vector<double> cost_rates;
  for (const auto& [vm_id, vm] : meter.get_vms()) {
    const DirectionLoad& rates = vm.rates.directions[direction];
    cost_rates.push_back(compute_cost_rate(rates.packets, rates.bytes));
  }
  const DirectionLoad total = sum_rates(direction, meter);
  congestion::UplinkSample sample{.is_congested = is_congested,
                                  .has_limited_vm = total.dropped_packets > 0,
                                  .vm_rates = cost_rates,
                                  .queue_seconds = load.queue_seconds};
  // The VMs' counters include what the uplink's queue has dropped.
  const double carried_fraction =
      total.packets > 0 && total.bytes > 0
          ? std::clamp(std::min(load.bytes_per_second / total.bytes,
                                1 - load.dropped_packets_per_second / total.packets),
                       0.0, 1.0)
          : 0;
  sample.other_rate = compute_other_rate(direction, load, total);
  // The first understates a mix of packet sizes, and the second a queue that is draining.
  sample.total_rate = std::max(
      compute_cost_rate(load.packets_per_second, load.bytes_per_second),
      carried_fraction * std::reduce(cost_rates.begin(), cost_rates.end()) + sample.other_rate);
  shares_[direction].record_sample(sample, current_time);
}

void FairSharing::publish_shares(MonotonicTime current_time) {
  const std::uint64_t time_ns = current_time.time_since_epoch().count();
  visit_vms_([&](const flow::VmState& /*state*/, flow::VmLimits& limits) {
    for (std::size_t direction = 0; direction < shares_.size(); ++direction) {
      if (limits.share_kbit_per_second[direction] == 0 || limits.share_end_ns <= time_ns) {
        // The uplink is congested already, so the VM gets no burst.
        flow::store_shared(limits.share_buckets[direction].next_token_ns, time_ns);
      }
      const double kbit_per_second = shares_[direction].get_limit().value_or(0) * 8 / 1000;
      flow::store_shared(limits.share_kbit_per_second[direction],
                         std::min<double>(kbit_per_second, UINT32_MAX));
    }
    flow::store_shared(limits.share_end_ns, time_ns + kShareLifetime.count());
    flow::update_bandwidth_flag(limits);
  });
}

void FairSharing::update_flow_limits(const congestion::UplinkLoads& loads,
                                     const Pressures& pressures, const TrafficMeter& meter,
                                     MonotonicTime current_time) {
  std::array<double, 2> highest_cost_rates{};
  for (std::size_t direction = 0; direction < pressures.size(); ++direction) {
    double& highest_rate = highest_cost_rates[direction];
    highest_rate = compute_other_rate(direction, loads[direction], sum_rates(direction, meter));
    for (const auto& [vm_id, vm] : meter.get_vms()) {
      highest_rate =
          std::max(highest_rate, compute_offered_cost_rate(vm.rates.directions[direction]));
    }
  }
  auto previous_controllers = std::exchange(flow_controllers_, {});
  std::map<VmId, double> limits;
  for (const auto& [vm_id, vm] : meter.get_vms()) {
    congestion::Pressure pressure;
    for (std::size_t direction = 0; direction < pressures.size(); ++direction) {
      const DirectionLoad& rates = vm.rates.directions[direction];
      if (rates.dropped_packets > 0) {
        // The VM's share is a queue of its own, which overflows.
        const double loss = rates.dropped_packets / (rates.dropped_packets + rates.packets);
        pressure = {.backlog_fraction = 1, .loss_fraction = loss, .is_lasting = true};
      } else if (pressures[direction].backlog_fraction > pressure.backlog_fraction &&
                 compute_offered_cost_rate(rates) >=
                     kMinCauseRatio * highest_cost_rates[direction]) {
        pressure = pressures[direction];
      }
    }
    congestion::FlowRateController& controller = previous_controllers[vm_id];
    controller.record_sample(pressure, {vm.rates.flows, vm.rates.flows, vm.rates.count_packets()},
                             current_time);
    if (const std::optional<double> limit = controller.get_limit()) {
      flow_controllers_[vm_id] = controller;
      limits[vm_id] = *limit;
    }
  }
  admission_.set_uplink_limits(std::move(limits), current_time);
}

}  // namespace blocknat::agent
