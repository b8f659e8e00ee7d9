#include "agent/overload/traffic_meter.h"

#include <algorithm>
#include <utility>

#include "agent/nat/status.h"

namespace blocknat::agent {
namespace {

std::array<DirectionLoad, 2> read_totals(const flow::VmState& state, const flow::VmLimits& limits) {
  nat::VmStatus status;
  nat::read_traffic_counters(state, status);
  const auto make_load = [](std::uint64_t bytes, std::uint64_t packets,
                            const flow::TrafficBucket& bucket) {
    return DirectionLoad{static_cast<double>(bytes), static_cast<double>(packets),
                         static_cast<double>(flow::load_shared(bucket.dropped_packets))};
  };
  return {make_load(status.outbound_bytes, status.outbound_packets, limits.share_buckets[0]),
          make_load(status.inbound_bytes, status.inbound_packets, limits.share_buckets[1])};
}

}  // namespace

TrafficMeter::Vm& TrafficMeter::read_flow_count(const flow::VmState& state,
                                                MonotonicTime current_time) {
  const auto [entry, is_new] = vms_.try_emplace(VmId(flow::load_shared(state.vm_id)));
  Vm& vm = entry->second;
  const double previous_count =
      std::exchange(vm.totals.flows, static_cast<double>(flow::load_shared(state.created_count)));
  const MonotonicTime previous_time = std::exchange(vm.read_time, current_time);
  vm.interval_seconds = is_new ? 0 : to_seconds(current_time - previous_time);
  if (const double seconds = vm.interval_seconds; seconds > 0) {
    vm.rates.flows = std::max(vm.totals.flows - previous_count, 0.0) / seconds;
  }
  return vm;
}

void TrafficMeter::read_counters(const flow::VmState& state, const flow::VmLimits& limits,
                                 MonotonicTime current_time) {
  Vm& vm = read_flow_count(state, current_time);
  const auto previous = std::exchange(vm.totals.directions, read_totals(state, limits));
  const double seconds = vm.interval_seconds;
  if (seconds <= 0) {
    return;
  }
  for (std::size_t index = 0; index < vm.rates.directions.size(); ++index) {
    for (const auto counter :
         {&DirectionLoad::bytes, &DirectionLoad::packets, &DirectionLoad::dropped_packets}) {
      const double increase = vm.totals.directions[index].*counter - previous[index].*counter;
      vm.rates.directions[index].*counter = std::max(increase, 0.0) / seconds;
    }
  }
  if (vm.rates.count_packets() > 0) {
    vm.last_packet_time = current_time;
  }
}

void TrafficMeter::finish_interval(MonotonicTime current_time) {
  erase_if(vms_, [=](const auto& entry) { return entry.second.read_time != current_time; });
}

}  // namespace blocknat::agent
