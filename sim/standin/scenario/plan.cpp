#include "sim/standin/scenario/plan.h"

#include <algorithm>
#include <set>

namespace blocknat::sim {
namespace {

bool overlaps_interval(const HostOutage& outage, Tick first_tick, Tick last_tick) {
  return outage.start_tick <= last_tick && first_tick < outage.end_tick;
}

template <typename Predicate>
bool has_move(const Plan& plan, Tick last_tick, Predicate predicate) {
  return std::ranges::any_of(plan.faults, [&](const PlannedFault& fault) {
    return fault.start_tick <= last_tick && std::ranges::any_of(fault.moves, predicate);
  });
}

}  // namespace

std::uint32_t Plan::get_name_index(std::uint32_t vm) const {
  const auto entry = name_index_by_vm.find(vm);
  return entry != name_index_by_vm.end() ? entry->second : vm;
}

std::vector<std::uint32_t> Plan::list_zone_members(FaultTarget kind,
                                                   const std::vector<std::uint32_t>& zones) const {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < scenario.get_node_count(kind); ++index) {
    if (std::ranges::count(zones, scenario.get_zone(kind, index)) != 0) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

const std::vector<HostOutage>& Plan::get_outages(std::uint32_t vm) const {
  const auto migrating = migrating_vms.find(vm);
  return migrating != migrating_vms.end() ? migrating->second.outages
                                          : outages_by_host[vms[vm].host];
}

std::vector<std::uint32_t> Plan::list_hosts(std::uint32_t vm) const {
  const auto migrating = migrating_vms.find(vm);
  if (migrating == migrating_vms.end()) {
    return {vms[vm].host};
  }
  const std::set hosts(migrating->second.hosts.begin(), migrating->second.hosts.end());
  return {hosts.begin(), hosts.end()};
}

Tick Plan::get_resume_tick(std::uint32_t vm, Tick tick) const {
  for (const HostOutage& outage : get_outages(vm)) {
    if (outage.kind != OutageKind::Disconnected && overlaps_interval(outage, tick, tick)) {
      tick = outage.end_tick;
    }
  }
  return tick >= vms[vm].deletion_tick ? kNever : tick;
}

bool Plan::loses_state(std::uint32_t vm, Tick first_tick, Tick last_tick) const {
  return last_tick >= vms[vm].deletion_tick ||
         std::ranges::any_of(get_outages(vm), [&](const HostOutage& outage) {
           return outage.kind == OutageKind::Killed &&
                  overlaps_interval(outage, first_tick, last_tick);
         });
}

bool Plan::has_outage(std::uint32_t vm, Tick first_tick, Tick last_tick) const {
  return last_tick >= vms[vm].deletion_tick ||
         std::ranges::any_of(get_outages(vm), [&](const HostOutage& outage) {
           return overlaps_interval(outage, first_tick, last_tick);
         });
}

bool Plan::is_flow_exempt(std::uint32_t vm, std::uint32_t address, Tick first_tick,
                          Tick last_tick) const {
  return has_outage(vm, first_tick, last_tick) ||
         has_move(*this, last_tick, [&](const AddressMove& move) {
           return move.address == address && move.source_gateway == vms[vm].gateway;
         });
}

bool Plan::has_owned_address(std::uint32_t gateway, std::uint32_t address, Tick tick) const {
  return initial_gateway_by_address[address] == gateway ||
         has_move(*this, tick, [&](const AddressMove& move) {
           return move.address == address && move.destination_gateway == gateway;
         });
}

}  // namespace blocknat::sim
