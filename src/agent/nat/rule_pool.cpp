#include "agent/nat/rule_pool.h"

#include <algorithm>
#include <tuple>

namespace blocknat::nat {
namespace {

/// While the pool has room, a VM keeps a block for this long after its last new flow.
constexpr Duration kRetention = 10min;
/// A search ends after this many probes if it has found any usable tuple.
constexpr std::uint32_t kProbeCount = 24;
constexpr std::uint32_t kMaxProbeCount = 128;

}  // namespace

RulePool::RulePool(const HostServices& host, PortPool& ports, SourceRule rule)
    : host_(&host), ports_(&ports), rule_(std::move(rule)), planner_(0, host.current_time) {}

bool RulePool::has_address(Ipv4Address address) const {
  return std::ranges::count(rule_.addresses, address) != 0;
}

bool RulePool::has_destination(const flow::Key& key) const {
  return flow::RuleMatches(rule_.destinations.data(), rule_.destinations.size(), key)
      .matches_source_rule();
}

void RulePool::set_rule(SourceRule rule) {
  rule_ = std::move(rule);
  open_lease_ids_.clear();
  open_ready_count_ = 0;
}

std::uint32_t RulePool::count_open_ranges(IpProtocol protocol) const {
  return protocol == IpProtocol::Tcp ? open_lease_ids_.size() : open_ready_count_;
}

std::int32_t RulePool::probe_port(flow::Context& context, const flow::VmState& state,
                                  std::uint32_t position) const {
  const std::uint64_t lease_id = open_lease_ids_[position >> state.block_size_log2];
  const OwnedRange* const owned = ports_->find_range(lease_id);
  // The lease may have changed since select_ranges.
  if (owned == nullptr || !owned->lease->is_active() ||
      (context.key.protocol != IpProtocol::Tcp && owned->lease->is_in_probation())) {
    return flow::kUnusable;
  }
  // This filter leaves each tuple to the exact set of long holds.
  const flow::PortRange range{lease_id, owned->lease->config.address.get_value(), owned->ports,
                              flow::kFullHoldFilter};
  const flow::Key key = flow::make_public_key(
      context, flow::compute_destination_hash(context.key, state.hash_seed), range, position);
  flow::set_public_key(context.flow, key);
  context.flow.lease_id = lease_id;
  return flow::rate_public_key(context, state, range);
}

flow::OpenResult RulePool::open_flow(flow::Context& context, const flow::VmState& state) {
  context.tables = flow::load_shared(state.tables);
  if (context.tables.bucket_count == 0) {
    return flow::OpenResult::NeedsSpace;
  }
  const bool is_tcp = context.key.protocol == IpProtocol::Tcp;
  const std::uint32_t port_count = count_open_ranges(context.key.protocol) << state.block_size_log2;
  const bool prefers_unused_port = flow::prefers_unused_port(context.key);
  std::int32_t best_rating = flow::kUnusable;
  std::uint32_t best_position = 0;
  for (std::uint32_t probe = 0;
       probe < std::min(port_count, kMaxProbeCount) && best_rating != flow::kUnused &&
       (probe < kProbeCount || best_rating < flow::kMinEndedRating);
       ++probe) {
    // TCP goes through the ports in turn, which reaches the oldest tuple first.
    constexpr std::uint64_t kPrimeStride = 40'487;
    const std::uint32_t position =
        ((is_tcp ? cursor_ : context.random_bits) + probe * kPrimeStride) % port_count;
    std::int32_t rating = probe_port(context, state, position);
    if (rating == flow::kUnused && prefers_unused_port &&
        flow::is_port_used(state, context.flow.get_key(flow::Direction::Inbound))) {
      --rating;
    }
    if (rating > best_rating) {
      best_rating = rating;
      best_position = position;
    }
  }
  if (best_rating == flow::kUnusable ||
      probe_port(context, state, best_position) == flow::kUnusable) {
    // The next search tries other ports.
    cursor_ = is_tcp ? context.random_bits : cursor_;
    return flow::OpenResult::NeedsPort;
  }
  const bool is_new_tuple = context.slot == flow::kNoSlot;
  const flow::OpenResult result = flow::take_port(context, flow::kUnknownPosition);
  cursor_ = is_tcp ? best_position + 1 : cursor_;
  if (result == flow::OpenResult::Opened) {
    record_use(context.key.protocol);
    tuple_count_ += is_new_tuple && !context.key.is_dns() ? 1 : 0;
    busy_count_ += is_new_tuple ? 1 : 0;
    ++event_count_;
  }
  return result;
}

void RulePool::record_use(IpProtocol protocol) {
  retention_end_time_ = host_->current_time + kRetention;
  was_last_flow_tcp_ = protocol == IpProtocol::Tcp;
}

void RulePool::record_shortage(IpProtocol protocol) {
  record_use(protocol);
  if (!awaits_probation(protocol)) {
    planner_.record_shortage(protocol, host_->current_time);
  }
}

bool RulePool::awaits_probation(IpProtocol protocol) const {
  return protocol != IpProtocol::Tcp && has_probation() &&
         (status_.lacks_ready_blocks ||
          (active_count_ == probation_count_ && status_.is_grant_denied));
}

std::optional<RefusalReason> RulePool::find_refusal_reason(IpProtocol protocol,
                                                           const GatewayConfig& gateway) const {
  const std::uint32_t open_count = count_open_ranges(protocol);
  if (gateway.max_ports_per_vm != 0 &&
      open_count >= to_block_count(gateway.max_ports_per_vm, gateway)) {
    return RefusalReason::VmPortLimit;
  }
  const std::uint32_t usable_count =
      active_count_ - (protocol == IpProtocol::Tcp ? 0 : probation_count_);
  if (open_count < std::min(usable_count, get_block_limit(gateway))) {
    return std::nullopt;
  }
  if (awaits_probation(protocol)) {
    return RefusalReason::BlockProbation;
  }
  if (!host_->is_control_plane_reachable) {
    return RefusalReason::ControlPlaneDown;
  }
  if (status_.is_grant_denied || active_count_ >= get_block_limit(gateway)) {
    return RefusalReason::SourceRuleExhausted;
  }
  return std::nullopt;
}

std::uint32_t RulePool::get_block_limit(const GatewayConfig& gateway) const {
  return std::max(status_.block_limit, to_block_count(status_.light_vm_ports, gateway));
}

bool RulePool::select_ranges(const GatewayConfig& gateway) {
  std::vector<OwnedRange*> ranges;
  probation_count_ = 0;
  for (auto& [lease_id, range] : ports_->get_ranges()) {
    if (!range.is_reserved || !has_address(range.lease->config.address)) {
      continue;
    }
    if (range.lease->is_active()) {
      ranges.push_back(&range);
      probation_count_ += range.lease->is_in_probation() ? 1 : 0;
    } else {
      range.set_open(false);
    }
  }
  active_count_ = ranges.size();
  std::ranges::sort(ranges, {}, [](const OwnedRange* range) {
    return std::tuple(range->lease->is_in_probation(), range->lease->config.id);
  });
  const std::uint32_t open_count =
      std::min({active_count_, demand_.desired_block_count, get_block_limit(gateway)});
  std::vector<std::uint64_t> lease_ids;
  for (OwnedRange* const range : ranges) {
    range->set_open(lease_ids.size() < open_count);
    if (range->is_open) {
      lease_ids.push_back(range->lease->config.id.get_value());
    }
  }
  const std::uint32_t ready_count = std::min(open_count, active_count_ - probation_count_);
  if (open_count > open_lease_ids_.size() || ready_count > open_ready_count_) {
    planner_.record_grant();
  }
  const bool has_changed = lease_ids != open_lease_ids_ || ready_count != open_ready_count_;
  open_lease_ids_ = std::move(lease_ids);
  open_ready_count_ = ready_count;
  return has_changed;
}

void RulePool::record_sweep(const SweepResult& result) {
  std::uint32_t record_count = 0;
  for (const auto& [lease_id, range] : ports_->get_ranges()) {
    record_count +=
        range.is_reserved && has_address(range.lease->config.address) ? range.record_count : 0;
  }
  // The busiest destination may be that of another rule.
  tuple_count_ = std::min(record_count, result.reserved_tuple_count);
  busy_count_ = std::min(record_count, result.reserved_busy_count);
}

void RulePool::plan_demand(GatewayConfig gateway, std::uint32_t pending_count) {
  // Records alone are no demand: they may be from before the address was reserved.
  if (host_->current_time >= retention_end_time_) {
    clear_demand();
    return;
  }
  gateway.min_ports_per_vm = status_.is_under_pressure ? 0 : 1;
  demand_ = planner_.plan_demand({.tuple_count = tuple_count_,
                                  .busy_count = busy_count_,
                                  .is_tcp_busiest = was_last_flow_tcp_,
                                  .is_datagram_busiest = !was_last_flow_tcp_,
                                  .event_count = std::exchange(event_count_, 0),
                                  .pending_count = pending_count,
                                  .open_block_count = count_open_ranges(IpProtocol::Tcp),
                                  .active_block_count = active_count_,
                                  .probation_block_count = probation_count_},
                                 gateway, status_, host_->current_time);
  demand_.rule_address = get_rule_address();
}

void RulePool::clear_demand() {
  if (demand_.rule_address != Ipv4Address()) {
    planner_ = DemandPlanner(0, host_->current_time);
  }
  retention_end_time_ = MonotonicTime::min();
  demand_ = {};
}

}  // namespace blocknat::nat
