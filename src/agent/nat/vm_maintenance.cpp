// The methods of Vm that keep its table and its ports in proportion to its traffic.

#include <algorithm>

#include "agent/flow/shared_memory.h"
#include "agent/nat/vm.h"

namespace blocknat::nat {
namespace {

constexpr std::uint32_t kSweptBucketsPerSlice = 256;
constexpr std::size_t kMaxReleasesPerEvaluation = 512;

}  // namespace

void Vm::request_sweep() {
  sweep_.cancel_sweep();
  scheduler_.request_sweep();
}

std::uint32_t Vm::handle_timeout() {
  constexpr std::uint32_t kEvaluationCost = 32;
  // A sweep can find a range idle only if the range was closed first.
  if (scheduler_.is_evaluation_due()) {
    evaluate_needs();
  }
  if (!scheduler_.is_sweep_due()) {
    return kEvaluationCost;
  }
  const std::uint32_t cost = std::min(tables_.get_total_bucket_count(), kSweptBucketsPerSlice) *
                             (tables_.is_moving() ? 2 : 1);
  advance_sweep();
  return kEvaluationCost + cost;
}

void Vm::advance_sweep() {
  scheduler_.record_sweep_slice();
  publish_hold_filters();
  if (!sweep_.is_running()) {
    if (tables_.is_moving() && !tables_.move_flows()) {
      return;
    }
    sweep_.start_sweep();
  }
  const std::optional<SweepResult> result =
      sweep_.sweep_buckets(kSweptBucketsPerSlice, get_sweep_settings());
  if (result) {
    sweep_result_ = *result;
    for (RulePool& pool : rule_pools_) {
      pool.record_sweep(*result);
    }
    release_swept_epochs(*result);
    verified_flows_.end_expired_flows();
    downtime_ = {};
    lacks_port_for_mapping_ = false;
    flow::store_shared(get_state().peak_tuple_count, result->tuple_count);
    scheduler_.record_sweep_end();
    pending_packets_.request_retry();
    release_idle_leases();
    evaluate_needs();
  }
}

void Vm::evaluate_needs() {
  flow::VmState& state = get_state();
  ports_.set_floor(gateway_.min_ports_per_vm);
  if (ports_.get_probation_count() != 0 ||
      std::ranges::any_of(rule_pools_, &RulePool::has_probation)) {
    leases_.end_probations(*this);
    ports_.detect_ended_probations();
  }
  // The selection first follows the leases, on which the plan depends.
  bool has_changed = ports_.select_ranges(
      std::min(std::max(demand_.desired_block_count, ports_.get_open_count()), get_open_limit()));
  has_changed |= select_reserved_ranges();
  if (has_changed && !pending_packets_.is_empty()) {
    process_pending_packets(true);
  }
  update_demand();
  update_rule_demands();
  resize_table();
  const bool had_changed = std::exchange(
      has_changed, ports_.select_ranges(std::min(demand_.desired_block_count, get_open_limit())));
  has_changed |= select_reserved_ranges();
  hold_filter_version_ = had_changed || has_changed ? 0 : hold_filter_version_;
  publish_hold_filters();
  update_live_count();
  update_flow_limit();
  if (!pending_packets_.is_empty()) {
    process_pending_packets(pending_packets_.take_retry(has_changed));
  }

  sizer_.publish_record_threshold();
  flow::store_shared(state.demand_threshold, demand_count_ + planner_.get_event_allowance());
  flow::replace_shared(state.has_signal, 1U, 0U);
  schedule_work();
}

PortUsageSample Vm::count_port_usage() {
  flow::VmState& state = get_state();
  const auto tuple_count =
      static_cast<std::uint32_t>(std::max(flow::load_shared(state.peak_tuple_count), 0));
  const std::uint32_t demand_count = flow::load_shared(state.demand_count);
  const std::uint32_t identification_count = flow::load_shared(state.identification_count);
  const std::uint64_t dns_server_bits = flow::load_shared(state.dns_server_bits);
  if (flow::load_shared(state.record_count) <= 0 || flow::is_dns_server_set_full(dns_server_bits)) {
    flow::store_shared(state.dns_server_bits, 0);
  }
  held_port_count_ =
      host_.current_time < held_destination_end_time_ ? count_held_ports(held_destination_) : 0;
  // An ended mapping leaves no record, whose port would count as used and shorten the searches.
  const std::uint32_t spare_count = sweep_result_.mapping_count / 8;
  return {
      .tuple_count = tuple_count + held_port_count_ + spare_count,
      .busy_count = sweep_result_.busy_count + held_port_count_ + tuple_count -
                    std::min(tuple_count, sweep_result_.tuple_count),
      .live_count = static_cast<std::uint32_t>(std::max(flow::load_shared(state.live_count), 0)),
      // Mapped sockets share no port anyway.
      .udp_count = state.has_mappings ? 0 : sweep_.get_recount().get_udp_count(),
      .is_tcp_busiest = sweep_result_.is_tcp_busiest,
      .is_datagram_busiest = !sweep_result_.is_tcp_busiest &&
                             sweep_result_.tuple_count + sweep_result_.busy_count != 0,
      .unavailable_count = count_unavailable_ports(),
      .event_count = demand_count - std::exchange(demand_count_, demand_count),
      .fragmented_count = std::exchange(fragmented_count_, 0),
      .identification_count =
          identification_count - std::exchange(sampled_identification_count_, identification_count),
      .dns_server_count = flow::count_dns_servers(dns_server_bits),
      .pending_count = count_port_requests(nullptr),
      .open_block_count = ports_.get_open_count(),
      .active_block_count = ports_.get_active_count(),
      .probation_block_count = ports_.get_probation_count(),
      .floor_lease_count = ports_.get_floor_lease_count()};
}

void Vm::update_demand() {
  VmDemand demand =
      planner_.plan_demand(count_port_usage(), gateway_, pool_status_, host_.current_time);
  if (!has_guest_) {
    demand = {};
  }
  // While no block is ready for UDP, each further one only waits for its probation to end.
  constexpr std::uint32_t kProbationFactor = 8;
  const std::uint32_t ready_count = ports_.get_active_count() - ports_.get_probation_count();
  if (pool_status_.lacks_ready_blocks && !demand.is_tcp_only) {
    const std::uint32_t max_count =
        std::max({ready_count + kProbationFactor * std::max(ready_count, 1U),
                  to_block_count(gateway_.min_ports_per_vm, gateway_), demand.leased_block_count});
    demand.desired_block_count = std::min(demand.desired_block_count, max_count);
    demand.required_block_count = std::min(demand.required_block_count, max_count);
  }
  demand.vm_id = config_.id;
  demand.gateway_id = config_.gateway_id;
  host_.has_control_update |= is_demand_news(demand_, demand);
  demand_ = demand;
}

std::uint32_t Vm::get_block_limit() const {
  const std::uint64_t light_port_count =
      std::uint64_t{gateway_.min_ports_per_vm} + pool_status_.light_vm_ports;
  return has_guest_ ? std::max(pool_status_.block_limit, to_block_count(light_port_count, gateway_))
                    : 0;
}

std::uint32_t Vm::get_open_limit() const {
  // A limit of 0 below a floor offers a slice in exchange for the VM's whole blocks. A block with a
  // record could not be released, so closing it would only refuse flows.
  const bool can_exchange_blocks =
      pool_status_.block_limit == 0 && gateway_.min_ports_per_vm != 0 &&
      host_.is_control_plane_reachable && pending_packets_.is_empty() &&
      ports_.get_probation_count() == 0 && flow::load_shared(get_state().record_count) <= 0;
  return can_exchange_blocks ? 0 : get_block_limit();
}

void Vm::release_idle_leases() {
  const std::uint32_t identification_count = flow::load_shared(get_state().identification_count);
  const bool has_used_identifications =
      std::exchange(identification_count_, identification_count) != identification_count;
  if (!ports_.has_closed_range() && !has_used_identifications) {
    return;
  }
  for (auto& [lease_id, range] : ports_.get_ranges()) {
    const bool was_open = std::exchange(range.was_open, range.is_open);
    if (has_used_identifications && (was_open || !range.is_idle)) {
      // A receiver may keep a fragment whose identification is one of the lease's ports.
      leases_.extend_hold(LeaseId(lease_id), gateway_.reuse_delay);
    }
  }
  const std::vector<LeaseId> lease_ids = ports_.list_lease_ids();
  std::size_t released_count = 0;
  for (auto lease_id = lease_ids.rbegin();
       lease_id != lease_ids.rend() && released_count < kMaxReleasesPerEvaluation; ++lease_id) {
    released_count += leases_.release_if_idle(*lease_id);
  }
}

void Vm::resize_table() {
  const std::int64_t block_count = std::min(demand_.desired_block_count, ports_.get_active_count());
  if (sizer_.resize_table({.open_port_count = block_count * gateway_.block_size,
                           .pending_count = pending_packets_.get_packet_count(),
                           .needs_space = pending_packets_.count_port_requests() !=
                                          pending_packets_.get_packet_count()})) {
    ports_.invalidate_selection();
    sweep_.cancel_sweep();
    scheduler_.schedule_sweep();
  }
}

void Vm::update_live_count() {
  const std::int32_t live_count = flow::load_shared(get_state().live_count);
  const std::int64_t old_count = host_.get_assumed_flow_count();
  host_.live_flow_count += live_count - std::exchange(live_count_, live_count);
  host_.are_flow_limits_stale |= host_.get_assumed_flow_count() != old_count;
}

void Vm::update_flow_limit() {
  flow::VmState& state = get_state();
  if (!has_free_epoch()) {
    state.flow_limit_reason = RefusalReason::Overloaded;
    state.max_live_count = 0;
    return;
  }
  const std::int64_t share =
      host_.compute_share(host_.options.max_flows, host_.live_flow_count - live_count_);
  const bool has_own_limit = gateway_.max_flows_per_vm != 0 && gateway_.max_flows_per_vm <= share;
  const std::int64_t limit = has_own_limit ? gateway_.max_flows_per_vm : share;
  // All VMs may open flows at once, so each gets an equal part of what is free, and signals when it
  // has used half of that.
  const std::int64_t allowance =
      std::max<std::int64_t>((host_.options.max_flows - host_.get_assumed_flow_count()) /
                                 std::max(host_.attached_vm_count, 1U),
                             1);
  const bool is_partial = live_count_ + allowance < limit;
  const auto clamp_count = [](std::int64_t count) {
    return static_cast<std::int32_t>(std::min<std::int64_t>(count, INT32_MAX));
  };
  state.flow_limit_reason =
      has_own_limit && !is_partial ? RefusalReason::VmFlowLimit : RefusalReason::FlowTableFull;
  state.max_live_count = clamp_count(is_partial ? live_count_ + allowance : limit);
  state.live_threshold = is_partial ? clamp_count(live_count_ + allowance / 2) : INT32_MAX;
  state.live_threshold = std::min(state.live_threshold, planner_.get_live_threshold());
}

void Vm::schedule_work() {
  if (!sweep_.is_running() && sweep_.get_recount().is_udp_count_outdated()) {
    scheduler_.schedule_sweep();
  }
  scheduler_.schedule_work(
      {.gateway = gateway_,
       .last_sweep = sweep_result_,
       .retry_time = pending_packets_.get_retry_time(),
       .is_under_pressure = is_any_pool_under_pressure(),
       .needs_sweeps = planner_.is_decaying() || sizer_.awaits_retry() ||
                       sweep_.get_recount().is_pending() || held_port_count_ != 0 ||
                       std::ranges::any_of(rule_pools_, &RulePool::needs_sweeps)});
}

}  // namespace blocknat::nat
