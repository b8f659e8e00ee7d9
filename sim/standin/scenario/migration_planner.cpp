#include "sim/standin/scenario/migration_planner.h"

#include <algorithm>

#include "base/random.h"

namespace blocknat::sim {
namespace {

/// A VM's flows depend on the host that it has left for at most this long.
constexpr Tick kHandoverTicks = 2000;

/// Adds the outages of `host`, on which the VM runs in [first_tick, end_tick).
void add_outages(const Plan& plan, std::uint32_t host, Tick first_tick, Tick end_tick,
                 MigratingVm& vm) {
  for (HostOutage outage : plan.outages_by_host[host]) {
    if (outage.end_tick <= first_tick ||
        (outage.start_tick >= end_tick && outage.start_tick - end_tick >= kHandoverTicks)) {
      continue;
    }
    outage.kind = outage.start_tick < end_tick ? outage.kind : OutageKind::Disconnected;
    outage.start_tick = std::max(outage.start_tick, first_tick);
    vm.outages.push_back(outage);
  }
}

}  // namespace

Status plan_migrations(Plan& plan) {
  Random random(plan.scenario.seed + 1);
  std::map<std::uint32_t, Tick> arrival_ticks;
  for (PlannedFault& fault : plan.faults) {
    std::vector<std::uint32_t> destinations;
    for (std::uint32_t host = 0; host < plan.scenario.host_count && !fault.migrations.empty();
         ++host) {
      if (std::ranges::count(fault.targets, host) == 0) {
        destinations.push_back(host);
      }
    }
    for (VmMigration& migration : fault.migrations) {
      MigratingVm& vm =
          plan.migrating_vms.try_emplace(migration.vm, MigratingVm{{plan.vms[migration.vm].host}})
              .first->second;
      const std::uint32_t source = vm.hosts.back();
      std::vector<std::uint32_t> candidates = destinations;
      std::erase(candidates, source);
      if (candidates.empty()) {
        return make_error("{}: migrate_vms has no destination for a VM of host {}",
                          fault.definition.location, source);
      }
      migration.host = candidates[random.draw_below(candidates.size())];
      add_outages(plan, source, std::exchange(arrival_ticks[migration.vm], fault.start_tick),
                  fault.start_tick, vm);
      vm.hosts.push_back(migration.host);
    }
  }
  for (auto& [index, vm] : plan.migrating_vms) {
    add_outages(plan, vm.hosts.back(), arrival_ticks[index], kNever, vm);
    plan.vms[index].has_faults = true;
  }
  return {};
}

}  // namespace blocknat::sim
