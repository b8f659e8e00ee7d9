// The methods of Vm that apply its declaration and its leases.

#include "agent/nat/vm.h"

#include <algorithm>
#include <bit>

#include "agent/flow/table.h"
#include "agent/nat/error_replies.h"
#include "agent/nat/rule_publisher.h"
#include "base/lower_limit.h"

namespace blocknat::nat {
namespace {

/// No spare block is released this soon after a grant, which bounds the rate of grants and releases
/// while the control plane acts on an older demand.
constexpr Duration kGrantRetention = 200ms;
/// A change of the guest ends the flows in this many buckets at once, and the others in slices.
constexpr std::uint32_t kDetachBucketCount = 2048;
/// More would stall the agent, and overflow the guest's queue.
constexpr std::uint32_t kMaxRemainingResetCount = 65536;
/// Stray packets add no record to a table that has this many.
constexpr std::int32_t kMaxRecordsForStrays = 65536;

std::int32_t to_timeout_ms(Duration timeout) {
  return static_cast<std::int32_t>(to_milliseconds(timeout));
}

/// Returns the number of elements copied.
template <typename Element, std::size_t Capacity>
std::uint8_t copy_elements(const std::vector<Element>& source, Element (&destination)[Capacity]) {
  const std::size_t count = std::min(source.size(), Capacity);
  std::copy_n(source.begin(), count, destination);
  return static_cast<std::uint8_t>(count);
}

GatewayConfig apply_limits(GatewayConfig gateway, const TrafficLimits& limits) {
  gateway.max_ports_per_vm = select_lower_limit(gateway.max_ports_per_vm, limits.max_ports);
  gateway.max_flows_per_vm = select_lower_limit(gateway.max_flows_per_vm, limits.max_flows);
  gateway.max_connection_rate_per_vm =
      select_lower_limit(gateway.max_connection_rate_per_vm, limits.max_connection_rate);
  gateway.max_kbit_per_second_per_vm =
      select_lower_limit(gateway.max_kbit_per_second_per_vm, limits.max_kbit_per_second);
  if (gateway.max_ports_per_vm != 0) {
    gateway.min_ports_per_vm = std::min(gateway.min_ports_per_vm, gateway.max_ports_per_vm);
  }
  return gateway;
}

}  // namespace

Vm::Vm(HostServices& host, LeaseTable& leases, VmIndex index, flow::VmState& state)
    : index_(index),
      is_inherited_(state.vm_id != 0),
      tables_(host, index, state, *this),
      host_(host),
      config_{.id = VmId(state.vm_id),
              .gateway_id = GatewayId(state.gateway_id),
              .address = Ipv4Address(state.address)},
      leases_(leases),
      ports_(tables_),
      sweep_(host, tables_, ports_),
      planner_(ports_.get_open_count(), host.current_time),
      demand_count_(state.demand_count),
      identification_count_(state.identification_count) {
  if (state.vm_id == 0) {
    state = {};
    limits_ = {};
    state.hash_seed = host.random();
    state.guest_generation = static_cast<std::uint32_t>(mix_bits(state.hash_seed));
    state.swept_ns = host.get_time_ns();
    return;
  }
  gateway_.block_size = 1U << state.block_size_log2;
  gateway_.reuse_delay = state.reuse_delay_ms * 1ms;
  downtime_ = std::max(host.current_time - MonotonicTime(Duration(state.swept_ns)), 0ns);
  request_sweep();
}

void Vm::attach_guest(const VmConfig& config, const GatewayConfig& gateway) {
  flow::VmState& state = get_state();
  if (is_attached_ && state.address != config.address.get_value()) {
    detach_guest();
  }
  if (config.additional_prefixes != config_.additional_prefixes ||
      config.is_suspended != config_.is_suspended) {
    request_sweep();
  }
  if (config.is_suspended) {
    verified_flows_.end_all_flows(FlowEvent::VmRemoved);
  }
  config_ = config;
  port_handle_ = config.port_handle;
  if (state.vm_id == 0 && config.has_declared_guest) {
    // The guest then owns its long holds after a reboot of the host too.
    state.guest_generation = UINT32_MAX;
  }
  host_.are_flow_limits_stale |= !has_guest_;
  host_.attached_vm_count += !std::exchange(has_guest_, true);
  state.address = config.address.get_value();
  state.is_suspended = config.is_suspended;
  flow::store_shared(state.prefix_count, copy_elements(config.additional_prefixes, state.prefixes));
  state.gateway_id = config.gateway_id.get_value();
  set_gateway(gateway);
  flow::store_shared(state.vm_id, config.id.get_value());
  publish_hold_filters();
  is_attached_ = true;
  publish_attachment();
  if (tables_.get_total_bucket_count() == 0) {
    resize_table();
  }
}

void Vm::detach_guest() {
  flow::VmState& state = get_state();
  if (!is_attached_) {
    return;
  }
  const Sweep::Settings settings = get_sweep_settings();
  // The guest's long holds apply to its successor.
  state.guest_generation += config_.has_declared_guest ? 0 : 1;
  is_attached_ = false;
  mode_ = is_frozen() ? VmMode::Normal : mode_;
  publish_attachment();
  verified_flows_.end_all_flows(FlowEvent::VmRemoved);
  // A guest with the last free epoch has no flow, so its successor can have the same one.
  const bool has_flows = has_free_epoch();
  if (has_flows) {
    flow::store_shared(state.guest_epoch, (state.guest_epoch + 1) % flow::kGuestEpochCount);
    flow::store_shared(state.unswept_epoch_count, state.unswept_epoch_count + 1);
  }
  hold_filter_version_ = 0;
  publish_hold_filters();
  host_.attached_vm_count -= std::exchange(has_guest_, false);
  host_.are_flow_limits_stale = true;
  process_pending_packets(false);
  if (!has_flows) {
    // Guests that change continuously must not keep the sweep from ending.
    request_evaluation();
    return;
  }
  sweep_.start_sweep();
  if (const auto result = sweep_.sweep_buckets(kDetachBucketCount, settings)) {
    release_swept_epochs(*result);
  }
  request_sweep();
}

void Vm::reset_remaining_connections() {
  // In the order of Sweep.
  std::size_t skipped_count = kDetachBucketCount;
  std::uint32_t reset_count = 0;
  for (const std::uint32_t table : {0U, 1U}) {
    const std::span buckets = tables_.get_buckets(table);
    const std::size_t first_index = std::min(skipped_count, buckets.size());
    skipped_count -= first_index;
    for (const flow::Bucket& bucket : buckets.subspan(first_index)) {
      if (!has_guest_ || mode_ == VmMode::Sealed || reset_count >= kMaxRemainingResetCount) {
        return;
      }
      visit_used_records(bucket, [&](std::uint32_t index) {
        flow::Flow flow;
        flow::copy_flow(bucket.flows[index], flow);
        if (flow.protocol == IpProtocol::Tcp && flow::is_live(flow.control.state) &&
            flow.control.guest_epoch == get_state().guest_epoch) {
          reset_vm_endpoint(host_.sink, config_.port_handle, flow);
          ++reset_count;
        }
      });
    }
  }
}

void Vm::set_mode(VmMode mode) {
  if (mode == mode_) {
    return;
  }
  const bool was_frozen = is_frozen();
  if (!was_frozen && mode >= VmMode::Frozen) {
    flush_pending_packets();
    verified_flows_.end_all_flows(FlowEvent::VmRemoved);
    demand_ = {};
  }
  mode_ = mode;
  if (was_frozen && !is_frozen() && get_state().is_suspended) {
    // Only a sweep ends the flows, and the suspension has been reported as applied without one.
    sweep_.start_sweep();
    sweep_.sweep_buckets(tables_.get_total_bucket_count(), get_sweep_settings());
  }
  if (!is_frozen()) {
    // The next packet must not open a flow on a range whose lease was withdrawn meanwhile.
    ports_.invalidate_selection();
    evaluate_needs();
    request_sweep();
  }
  if (has_guest_ || mode != VmMode::Normal) {
    publish_attachment();
  }
}

void Vm::publish_attachment() {
  flow::store_shared(get_state().is_attached, is_attached_ && mode_ == VmMode::Normal);
}

bool Vm::has_free_epoch() const {
  return get_state().unswept_epoch_count < flow::kGuestEpochCount - 1;
}

void Vm::release_swept_epochs(const SweepResult& result) {
  // A kernel program may open a flow of the previous guest just after the sweep has passed.
  if (std::uint8_t& count = get_state().unswept_epoch_count;
      count > 1 && !result.has_skipped_record) {
    count = 1;
  }
}

void Vm::set_gateway(const GatewayConfig& shared_config) {
  const GatewayConfig gateway = apply_limits(shared_config, config_.limits);
  if (gateway != gateway_) {
    request_sweep();
  }
  if (gateway.source_rules != gateway_.source_rules) {
    set_source_rules(gateway.source_rules);
  }
  gateway_ = gateway;
  flow::VmState& state = get_state();
  state.timeouts = {to_timeout_ms(gateway.tcp_established_timeout),
                    to_timeout_ms(gateway.tcp_transitory_timeout),
                    to_timeout_ms(gateway.udp_timeout), to_timeout_ms(gateway.icmp_timeout)};
  state.reuse_delay_ms = static_cast<std::uint32_t>(to_milliseconds(gateway.reuse_delay));
  state.stream_reuse_delay_ms =
      static_cast<std::uint32_t>(to_milliseconds(gateway.stream_reuse_delay));
  state.block_size_log2 = static_cast<std::uint8_t>(std::countr_zero(gateway.block_size));
  state.max_destination_count =
      static_cast<std::int32_t>(std::min<std::uint32_t>(gateway.max_ports_per_vm, INT32_MAX));
  state.has_flow_log = gateway.flow_log;
  state.has_mappings = gateway.has_endpoint_independent_mapping;
  update_limits([&](const flow::VmState& /*state*/, flow::VmLimits& limits) {
    flow::set_max_bandwidth(limits, gateway.max_kbit_per_second_per_vm);
  });
  const std::uint32_t rate = gateway.max_connection_rate_per_vm;
  state.connection_interval_ns = rate != 0 ? static_cast<std::uint32_t>(1s / 1ns) / rate : 0;
  publish_rules(gateway.denied_destinations, state);
  verified_flows_.end_denied_flows();
  update_live_count();
  update_flow_limit();
  request_evaluation();
}

void Vm::update_limits(const LimitUpdater& update) {
  update(get_state(), limits_);
  tables_.set_view_limits(get_active_limits(limits_, host_.get_time_ns()));
}

void Vm::set_pool_status(const PoolStatus& status) {
  if (std::exchange(pool_status_, status) != status) {
    update_eviction_flag();
    request_evaluation();
  }
}

void Vm::update_eviction_flag() {
  flow::store_shared(get_state().may_evict_idle_flows,
                     is_out_of_ports_ || pool_status_.is_under_pressure);
}

bool Vm::is_finished() const {
  return !is_attached_ && !sweep_.is_running() &&
         std::ranges::all_of(ports_.get_ranges(),
                             [](const auto& entry) { return entry.second.is_idle; }) &&
         sweep_result_.tuple_count + sweep_result_.busy_count == 0;
}

void Vm::destroy_tables() {
  host_.live_flow_count -= live_count_;
  tables_.destroy_tables();
}

void Vm::add_range(const Lease& lease, flow::PortSpan ports) {
  OwnedRange& range = ports_.add_range(lease, ports);
  range.sweep_totals.totals = range.credited_totals =
      host_.outages.get_totals(lease.config.address);
  range.credited_totals.outage -= downtime_;
  if (!range.is_reserved) {
    planner_.record_grant();
  }
  is_out_of_ports_ = false;
  update_eviction_flag();
  release_time_ = host_.current_time + kGrantRetention;
  request_evaluation();
}

void Vm::handle_lease_change() {
  ports_.invalidate_selection();
  request_evaluation();
}

void Vm::handle_withdrawal() {
  handle_lease_change();
  request_sweep();
}

bool Vm::can_release(const Lease& lease) const {
  if (!ports_.get_range(lease.config.id).is_idle) {
    return false;
  }
  if (!lease.is_active() || !has_guest_) {
    return true;
  }
  // A block that is released while the control plane is down could not be replaced. A spare block
  // completes its probation, which spares its next holder.
  return host_.is_control_plane_reachable && host_.current_time >= release_time_ &&
         (!lease.is_in_probation() || exceeds_block_limit(lease.config.address));
}

bool Vm::add_foreign_tuple(LeaseId lease_id, const flow::Key& key) {
  flow::VmState& state = get_state();
  flow::Context context = tables_.make_context();
  flow::set_public_key(context.flow, key);
  context.flow.lease_id = lease_id.get_value();
  request_evaluation();
  return state.tables.bucket_count != 0 && !tables_.is_moving() &&
         state.record_count - state.live_count < kMaxRecordsForStrays &&
         flow::find_public_key(context, state) == flow::kNoSlot &&
         FlowTables::insert_flow(context, {.time_ms = context.get_time_ms(),
                                           .state = FlowState::Foreign}) != flow::kNoSlot;
}

Sweep::Settings Vm::get_sweep_settings() const {
  return {.port_handle = config_.port_handle,
          .guest_epoch = has_guest_ && mode_ != VmMode::Sealed
                             ? std::optional(get_state().guest_epoch)
                             : std::nullopt,
          .is_prompt = is_any_pool_under_pressure() || pool_status_.block_limit != kNoBlockLimit,
          .evicts_mapped_flows = lacks_port_for_mapping_};
}

}  // namespace blocknat::nat
