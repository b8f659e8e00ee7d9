// The methods of Vm that apply its gateway's source rules.

#include <algorithm>

#include "agent/nat/vm.h"

namespace blocknat::nat {

void Vm::set_source_rules(const std::vector<SourceRule>& rules) {
  std::vector<RulePool> pools;
  for (const SourceRule& rule : rules) {
    const auto pool =
        std::ranges::find(rule_pools_, rule.addresses.front(), &RulePool::get_rule_address);
    if (pool == rule_pools_.end()) {
      pools.emplace_back(host_, ports_, rule);
    } else {
      pools.push_back(*pool);
      pools.back().set_rule(rule);
    }
  }
  rule_pools_ = std::move(pools);
  ports_.set_source_rules(rules);
  // The ranges on newly reserved addresses leave the table at once. An inherited VM that has yet to
  // get its leases back would lose all of them.
  if (!is_frozen() && !ports_.get_ranges().empty() &&
      ports_.select_ranges(ports_.get_open_count())) {
    hold_filter_version_ = 0;
    publish_hold_filters();
  }
  host_.has_control_update = true;
}

void Vm::set_rule_pool_status(Ipv4Address rule_address, const PoolStatus& status) {
  const auto pool = std::ranges::find(rule_pools_, rule_address, &RulePool::get_rule_address);
  if (pool != rule_pools_.end() && pool->set_status(status)) {
    request_evaluation();
  }
}

const RulePool* Vm::find_rule_pool(const ParsedPacket& parsed) const {
  for (const RulePool& pool : rule_pools_) {
    if (pool.has_destination(make_key(flow::Direction::Outbound, parsed))) {
      return &pool;
    }
  }
  return nullptr;
}

RulePool* Vm::find_rule_pool(const ParsedPacket& parsed) {
  const RulePool* const pool = std::as_const(*this).find_rule_pool(parsed);
  return pool != nullptr ? &rule_pools_[pool - rule_pools_.data()] : nullptr;
}

flow::OpenResult Vm::open_reserved_flow(flow::Context& context, RulePool& pool) {
  if (static_cast<flow::Admission>(flow::admit_flow(&context)) == flow::Admission::Refused) {
    return flow::OpenResult::Refused;
  }
  const flow::VmState& state = get_state();
  const flow::OpenResult result = pool.open_flow(context, state);
  if (result == flow::OpenResult::Opened &&
      (pool.is_plan_outdated() || flow::exceeds_count_threshold(state))) {
    request_evaluation();
  }
  return result;
}

bool Vm::select_reserved_ranges() {
  bool has_changed = false;
  for (RulePool& pool : rule_pools_) {
    has_changed |= pool.select_ranges(gateway_);
  }
  return has_changed;
}

std::uint32_t Vm::count_port_requests(const RulePool* pool) const {
  if (rule_pools_.empty()) {
    return pending_packets_.count_port_requests();
  }
  return std::ranges::count_if(pending_packets_.get_packets(), [&](const PendingPacket& pending) {
    return !pending.needs_space && find_rule_pool(pending.parsed) == pool &&
           (pool == nullptr || !pool->awaits_probation(pending.parsed.protocol));
  });
}

void Vm::update_rule_demands() {
  for (RulePool& pool : rule_pools_) {
    const VmDemand previous_demand = pool.get_demand();
    if (has_guest_) {
      pool.plan_demand(gateway_, count_port_requests(&pool));
    } else {
      pool.clear_demand();
    }
    host_.has_control_update |= is_demand_news(previous_demand, pool.get_demand());
  }
}

void Vm::add_demands(std::vector<VmDemand>& demands) const {
  if (!has_guest_ || !demand_.vm_id.is_valid()) {
    return;
  }
  demands.push_back(demand_);
  for (const RulePool& pool : rule_pools_) {
    if (VmDemand demand = pool.get_demand(); demand.desired_block_count != 0) {
      demand.vm_id = config_.id;
      demand.gateway_id = config_.gateway_id;
      demands.push_back(demand);
    }
  }
}

bool Vm::exceeds_block_limit(Ipv4Address address) const {
  const auto pool = std::ranges::find_if(
      rule_pools_, [&](const RulePool& other) { return other.has_address(address); });
  return pool != rule_pools_.end() ? pool->exceeds_block_limit(gateway_)
                                   : ports_.get_active_count() > get_block_limit();
}

bool Vm::is_any_pool_under_pressure() const {
  return pool_status_.is_under_pressure ||
         std::ranges::any_of(rule_pools_, &RulePool::is_under_pressure);
}

}  // namespace blocknat::nat
