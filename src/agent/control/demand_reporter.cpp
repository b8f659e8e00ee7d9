#include "agent/control/demand_reporter.h"

#include <algorithm>
#include <map>

namespace blocknat::agent {

void GrantLatencies::record_latency(Duration latency) {
  const double seconds = to_seconds(latency);
  ++bucket_counts[std::ranges::lower_bound(kUpperBoundsSeconds, seconds) -
                  kUpperBoundsSeconds.begin()];
  sum_seconds += seconds;
}

void DemandReporter::time_request(const nat::VmDemand& demand, MonotonicTime current_time) {
  const auto request = requests_.extract(demand.vm_id);
  const bool is_granted =
      request && demand.leased_block_count > request.mapped().leased_block_count;
  if (is_granted) {
    grant_latencies_.record_latency(current_time - request.mapped().start_time);
  }
  // A pool under pressure may withhold headroom indefinitely, which is not latency.
  const bool is_constrained = pool_statuses_.contains({demand.vm_id, {}});
  const std::uint32_t expected_count =
      is_constrained ? demand.required_block_count : demand.desired_block_count;
  if (expected_count > demand.leased_block_count && !is_denied(demand)) {
    requests_[demand.vm_id] = {request && !is_granted ? request.mapped().start_time : current_time,
                               demand.leased_block_count};
  }
}

bool DemandReporter::collect_demands(MonotonicTime current_time) {
  std::vector<nat::VmDemand> demands = translator_.take_demands();
  for (const nat::VmDemand& demand : demands) {
    if (demand.rule_address == Ipv4Address()) {
      time_request(demand, current_time);
    }
  }
  std::erase_if(demands, [](const nat::VmDemand& demand) {
    return demand.desired_block_count <= demand.leased_block_count;
  });
  const bool has_new_demand = std::ranges::any_of(demands, [&](const nat::VmDemand& demand) {
    return std::ranges::count(unsatisfied_demands_, demand) == 0;
  });
  unsatisfied_demands_ = std::move(demands);
  return has_new_demand;
}

void DemandReporter::fill_report(proto::AgentReport& report) const {
  for (const nat::VmDemand& demand : unsatisfied_demands_) {
    proto::BlockDemand& reported = *report.add_demands();
    reported.set_gateway_id(demand.gateway_id.get_value());
    reported.set_desired_blocks(demand.desired_block_count);
    reported.set_required_blocks(demand.required_block_count);
    reported.set_urgent(demand.is_urgent);
    reported.set_tcp_only(demand.is_tcp_only);
    reported.set_vm_id(demand.vm_id.get_value());
    reported.set_rule_address(demand.rule_address.get_value());
  }
}

void DemandReporter::apply_pool_status(const proto::AgentUpdate& update,
                                       const proto::HostConfig& config,
                                       MonotonicTime current_time) {
  std::map<PoolKey, nat::PoolStatus> statuses;
  for (const auto& [key, status] : pool_statuses_) {
    statuses[key] = {};
  }
  const auto get_status = [&](std::uint64_t vm_id,
                              std::uint32_t rule_address = 0) -> nat::PoolStatus& {
    return statuses[{VmId(vm_id), Ipv4Address(rule_address)}];
  };
  const auto apply_limit = [&](const proto::ShareLimit& limit, std::uint32_t rule_address) {
    nat::PoolStatus& status = get_status(limit.vm_id(), rule_address);
    status.block_limit = limit.has_max_blocks() ? limit.max_blocks() : nat::kNoBlockLimit;
    status.light_vm_ports = limit.light_vm_ports();
  };
  for (const proto::Vm& vm : config.vms()) {
    if (std::ranges::count(update.recalled_gateway_ids(), vm.gateway_uid()) != 0) {
      get_status(vm.attachment_id()).is_under_pressure = true;
    }
    if (std::ranges::count(update.probation_gateway_ids(), vm.gateway_uid()) != 0) {
      get_status(vm.attachment_id()).lacks_ready_blocks = true;
    }
  }
  for (const proto::ShareLimit& limit : update.share_limits()) {
    apply_limit(limit, 0);
  }
  for (const std::uint64_t vm_id : update.denied_vm_ids()) {
    requests_.erase(VmId(vm_id));
    get_status(vm_id).is_grant_denied = true;
  }
  for (const proto::RulePoolStatus& pool : update.rule_pools()) {
    get_status(pool.limit().vm_id(), pool.rule_address()) = {
        .is_grant_denied = pool.is_denied(),
        .is_under_pressure = pool.is_under_pressure(),
        .lacks_ready_blocks = pool.lacks_ready_blocks()};
    apply_limit(pool.limit(), pool.rule_address());
  }
  for (const auto& [key, status] : statuses) {
    translator_.set_pool_status(key.first, status, current_time, key.second);
  }
  std::erase_if(statuses, [](const auto& entry) { return entry.second == nat::PoolStatus{}; });
  pool_statuses_ = std::move(statuses);
}

bool DemandReporter::is_denied(const nat::VmDemand& demand) const {
  const auto entry = pool_statuses_.find({demand.vm_id, demand.rule_address});
  return entry != pool_statuses_.end() && entry->second.is_grant_denied;
}

bool DemandReporter::has_grantable_demand() const {
  return std::ranges::any_of(unsatisfied_demands_,
                             [&](const nat::VmDemand& demand) { return !is_denied(demand); });
}

bool DemandReporter::has_urgent_demand() const {
  return std::ranges::any_of(unsatisfied_demands_, &nat::VmDemand::is_urgent);
}

}  // namespace blocknat::agent
