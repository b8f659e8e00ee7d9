#include "agent/nat/sweep.h"

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>

#include "agent/flow/destination_rules.h"
#include "agent/flow/mapping.h"
#include "agent/nat/error_replies.h"

namespace blocknat::nat {
namespace {

constexpr std::uint32_t kMaxGroupCount = 1 << 15;
constexpr int kMaxAttempts = 8;
constexpr std::size_t kMaxDeferredCount = 64;

std::int32_t to_credit_ms(Duration duration) {
  return static_cast<std::int32_t>(std::min<std::int64_t>(
      std::chrono::ceil<std::chrono::milliseconds>(duration).count(), INT32_MAX / 4));
}

/// Finds the ranges with SweepTotals::is_steady. No range may be added or removed meanwhile.
class SteadyRangeCache {
 public:
  explicit SteadyRangeCache(PortPool::Ranges& ranges) : ranges_(ranges) {}

  OwnedRange* find_range(std::uint64_t lease_id) {
    Entry*& entry = entries_[lease_id * 0x9e3779b1U >> 24 & 0xff];
    if (entry == nullptr || entry->first != lease_id) [[unlikely]] {
      entry = find_entry(lease_id);
    }
    return entry != nullptr ? &entry->second : nullptr;
  }

 private:
  using Entry = PortPool::Ranges::value_type;

  [[gnu::noinline]] Entry* find_entry(std::uint64_t lease_id) {
    const auto entry = ranges_.find(lease_id);
    return entry != ranges_.end() && entry->second.sweep_totals.is_steady ? &*entry : nullptr;
  }

  PortPool::Ranges& ranges_;
  std::array<Entry*, 256> entries_{};
};

/// A collision only overstates the VM's demand, so one multiplication suffices.
std::uint32_t get_group_index(const flow::Key& key, std::uint64_t seed, std::uint32_t group_count) {
  const std::uint64_t value = std::uint64_t{key.remote_port} << 40 |
                              std::uint64_t{static_cast<std::uint8_t>(key.protocol)} << 32 |
                              key.remote_address;
  return ((value ^ seed) * 0x9e3779b97f4a7c15 >> 32) * group_count >> 32;
}

/// Returns the age up to which neither a timeout nor a hold ends.
std::int32_t get_lifetime_ms(const flow::VmState& vm, IpProtocol protocol, FlowState state) {
  return flow::is_open(state) ? vm.timeouts.get_idle_timeout_ms(protocol, state)
                              : static_cast<std::int32_t>(vm.reuse_delay_ms);
}

[[gnu::noinline]] bool may_have_stream(flow::Flow flow, flow::Control control,
                                       std::uint32_t time_ms) {
  flow.control = control;
  return flow::may_have_stream(flow, /*is_ending=*/false, time_ms);
}

[[gnu::noinline]] bool is_record_denied(const flow::VmState& state, const flow::Flow& record) {
  return flow::is_flow_denied(state, record);
}

/// Prefetches the tags and then the records of buckets after the first.
[[gnu::always_inline]] inline void prefetch_records(std::span<const flow::Bucket> buckets) {
  constexpr std::size_t kDistance = 3;
  if (buckets.size() > 2 * kDistance) {
    __builtin_prefetch(buckets[2 * kDistance].tags);
  }
  if (buckets.size() > kDistance) {
    const flow::Bucket& bucket = buckets[kDistance];
    visit_used_records(bucket,
                       [&](std::uint32_t index) { __builtin_prefetch(&bucket.flows[index]); });
  }
}

}  // namespace

void Sweep::start_sweep() {
  is_running_ = true;
  next_bucket_ = 0;
  start_ns_ = host_.get_time_ns();
  start_ms_ = tables_.make_context().get_time_ms();
  result_ = {.start_time = host_.current_time};
  group_count_ = std::min<std::size_t>(tables_.get_current_buckets().size() * 4, kMaxGroupCount);
  groups_.assign(std::size_t{group_count_} * (ports_.has_reserved_addresses() ? 2 : 1), {});
  recount_.start_sweep();
  mappings_.reset_records();
  live_count_errors_.clear();
  if (tables_.get_state().max_destination_count != 0) {
    for (const flow::Bucket& bucket : tables_.get_current_buckets()) {
      live_count_errors_.push_back(flow::load_shared(bucket.destinations.live_count));
    }
  }
  reissued_lease_ids_.clear();
  for (auto& [lease_id, range] : ports_.get_ranges()) {
    const Ipv4Address address = range.lease->config.address;
    if (range.lease->config.is_reissued && range.lease->is_active() &&
        !range.lease->config.needs_probation) {
      reissued_lease_ids_[{address, range.ports.first}] = lease_id;
    }
    OutageClock::Totals totals = host_.outages.get_totals(address);
    totals.loss += range.lease->port_loss;
    range.sweep_totals = {
        .has_stayed_closed = !range.is_open,
        .outage_ms = to_credit_ms(totals.outage - range.credited_totals.outage),
        .loss_ms = to_credit_ms(totals.loss - range.credited_totals.loss),
        .unconfirmed_ms = to_credit_ms(host_.outages.get_unconfirmed_time(address)),
        .totals = totals};
    range.sweep_totals.is_steady = range.sweep_totals.outage_ms <= 0 &&
                                   range.lease->config.state != LeaseState::Withdrawn &&
                                   !tables_.get_state().is_suspended;
  }
}

[[gnu::always_inline]] inline void Sweep::count_record(const flow::Flow& flow, OwnedRange* range,
                                                       const flow::VmState& state,
                                                       bool is_mapping) {
  const bool is_datagram = flow.protocol != IpProtocol::Tcp;
  std::uint32_t first_group = 0;
  if (range != nullptr) {
    first_group = range->is_reserved ? group_count_ : 0;
    ++range->sweep_totals.record_count;
    range->sweep_totals.has_datagram_record |= is_datagram;
    range->sweep_totals.used_ports.set(flow.public_port % range->sweep_totals.used_ports.size());
  }
  recount_.count_record(flow);
  const flow::Key key = flow.get_key(flow::Direction::Inbound);
  GroupCounts& group = groups_[first_group + get_group_index(key, state.hash_seed, group_count_)];
  const bool is_busy = is_mapping || flow::rate_tuple(flow, state, start_ms_) == flow::kUnusable;
  if (flow::needs_mapping(state, key) && flow::is_live(flow.control.state)) {
    mappings_.add_flow(flow);
  }
  group.tuple_count += !key.is_dns();
  group.busy_count += is_busy;
  group.foreign_count += flow.control.state == FlowState::Foreign;
  group.datagram_count += is_datagram && (is_busy || !key.is_dns());
}

template <bool IsTcp>
[[gnu::always_inline]] inline bool Sweep::count_unchanged_record(const flow::Flow& record,
                                                                 OwnedRange& range,
                                                                 const flow::VmState& state) {
  flow::Flow flow;
  flow::copy_flow(record, flow);
  const flow::Control control = flow.control;
  if ((flow.protocol == IpProtocol::Tcp) != IsTcp || control.guest_epoch != state.guest_epoch ||
      (flow::is_forwarding(control.state)
           ? flow.private_address != state.address ||
                 (state.denied_destination_count != 0 && is_record_denied(state, record))
           : control.state != FlowState::Held || !reissued_lease_ids_.empty())) {
    return false;
  }
  const std::int32_t age_ms = control.get_age_ms(start_ms_);
  const std::int32_t lifetime_ms = get_lifetime_ms(state, flow.protocol, control.state);
  if (age_ms > lifetime_ms ||
      (IsTcp ? flow::was_reset(control.flags) && !range.is_open
             : (state.has_mappings && (flow.is_mapping() || evicts_mapped_flows_)) ||
                   range.sweep_totals.loss_ms > 0 || may_have_stream(record, control, start_ms_))) {
    return false;
  }
  count_record(flow, &range, state);
  result_.first_expiry_ms = std::min(result_.first_expiry_ms, lifetime_ms - std::max(age_ms, 0));
  return true;
}

std::optional<SweepResult> Sweep::sweep_buckets(std::uint32_t bucket_count,
                                                const Settings& settings) {
  flow::Context context = tables_.make_context();
  const std::uint32_t first_count = context.tables.get_bucket_count(0);
  const std::uint32_t end = std::min(next_bucket_ + bucket_count, tables_.get_total_bucket_count());
  const flow::VmState& state = tables_.get_state();
  evicts_mapped_flows_ = settings.evicts_mapped_flows;
  SteadyRangeCache steady_ranges(ports_.get_ranges());
  // These records may change. They wait for the cache lines that their erasure needs.
  boost::container::static_vector<flow::Slot, kMaxDeferredCount> deferred_slots;
  const auto sweep_deferred_records = [&] {
    for (const flow::Slot slot : deferred_slots) {
      sweep_slot(context, slot, settings);
    }
    deferred_slots.clear();
  };
  for (; next_bucket_ < end; ++next_bucket_) {
    const std::uint32_t table = next_bucket_ >= first_count;
    const std::uint32_t bucket_index = next_bucket_ - table * first_count;
    const std::span buckets = tables_.get_buckets(table).subspan(bucket_index);
    prefetch_records(buckets);
    visit_used_records(buckets[0], [&](std::uint32_t index) BLOCKNAT_FLOW_INLINE {
      const flow::Flow& record = buckets[0].flows[index];
      if (!live_count_errors_.empty()) {
        count_live_flow(record);
      }
      OwnedRange* const range = steady_ranges.find_range(flow::load_shared(record.lease_id));
      if (range == nullptr || !(record.protocol == IpProtocol::Tcp
                                    ? count_unchanged_record<true>(record, *range, state)
                                    : count_unchanged_record<false>(record, *range, state))) {
        FlowTables::prefetch_indexes(context, table, record);
        deferred_slots.push_back(
            flow::make_slot(table, bucket_index * flow::kFlowsPerBucket + index));
      }
    });
    if (deferred_slots.size() > kMaxDeferredCount - flow::kFlowsPerBucket) {
      sweep_deferred_records();
    }
  }
  sweep_deferred_records();
  if (next_bucket_ < tables_.get_total_bucket_count() ||
      !mappings_.remove_unused_mappings(bucket_count * flow::kFlowsPerBucket, start_ms_)) {
    return std::nullopt;
  }
  finish_sweep();
  return result_;
}

void Sweep::sweep_slot(flow::Context& context, flow::Slot slot, const Settings& settings) {
  context.slot = slot;
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    flow::copy_flow(*flow::find_record(context, slot), context.flow);
    if (sweep_record(context, settings)) {
      return;
    }
  }
  result_.has_skipped_record = true;
  count_record(context.flow, ports_.find_range(context.flow.lease_id), tables_.get_state());
}

bool Sweep::sweep_record(flow::Context& context, const Settings& settings) {
  const flow::Flow& flow = context.flow;
  flow::Control control = flow.control;
  if (control.state == FlowState::Free) {
    return true;
  }
  OwnedRange* range = ports_.find_range(flow.lease_id);
  const flow::VmState& state = tables_.get_state();
  if (control.state == FlowState::Claimed && !is_abandoned(control, start_ms_)) {
    count_record(flow, range, state);
    return true;
  }
  // An abandoned claim is held like that of a flow, because its writer may only be paused.
  if (flow.is_mapping() && flow::is_forwarding(control.state)) {
    return sweep_mapping(context, range);
  }
  if (range != nullptr) {
    const bool is_datagram_hold = flow.protocol != IpProtocol::Tcp && !flow::is_open(control.state);
    const std::int32_t credit_ms =
        range->sweep_totals.outage_ms + (is_datagram_hold ? range->sweep_totals.loss_ms : 0);
    // The hold of a datagram flow starts at most one timeout after its last packet.
    const std::int32_t lead_ms =
        is_datagram_hold ? state.timeouts.get_idle_timeout_ms(flow.protocol, control.state) : 0;
    control.time_ms += std::max(std::min(credit_ms, control.get_age_ms(start_ms_) + lead_ms), 0);
  }
  const std::optional<FlowEvent> event = find_end_event(flow, control, range);
  if (flow.protocol != IpProtocol::Tcp) {
    control.flags = update_long_hold(context.flow, event.has_value());
  }
  if (event) {
    if (!end_flow(context, control, *event, settings)) {
      return false;
    }
    control = flow.control;
  }
  if (control.state == FlowState::Claimed) {
    // The claim has overwritten the start of the predecessor's hold.
    flow::restart_datagram_hold(context, state, control);
  }
  if (control.state == FlowState::Claimed ||
      (control.state == FlowState::Held && control.guest_epoch != state.guest_epoch)) {
    control.state = FlowState::Foreign;
  }
  if (!flow::have_same_bits(control, flow.control) &&
      !flow::commit_control(context, *flow::find_record(context, context.slot), control)) {
    return false;
  }
  if (control.state == FlowState::Held || control.state == FlowState::Foreign) {
    range = transfer_hold(context, range);
  }
  if (!flow::is_open(control.state) && has_expired(flow, control, range, settings)) {
    return FlowTables::erase_flow(context, context.slot);
  }
  count_record(flow, range, state);
  record_expiry(flow.protocol, control);
  return true;
}

bool Sweep::sweep_mapping(flow::Context& context, OwnedRange* range) {
  if (!mappings_.is_mapping_valid(context.flow, range)) {
    return FlowTables::erase_flow(context, context.slot);
  }
  // It counts even if it proves unused, so a flow that it got behind the sweep keeps the range
  // (S6).
  count_record(context.flow, range, tables_.get_state(), /*is_mapping=*/true);
  mappings_.add_mapping(context.slot, *range);
  return true;
}

std::uint8_t Sweep::update_long_hold(flow::Flow& flow, bool is_ending) {
  const flow::Control control = flow.control;
  if (!flow::may_have_stream(flow, is_ending, start_ms_)) {
    return control.flags;
  }
  const flow::VmState& state = tables_.get_state();
  const bool is_own =
      control.guest_epoch == state.guest_epoch && control.state < FlowState::Foreign;
  const Duration delay = get_stream_reuse_delay(state);
  const Duration age = control.get_age_ms(start_ms_) * 1ms;
  // Anybody can cause the record of a stray packet, which no VM has heard.
  const bool is_complete = flow.private_address == 0 || age >= delay ||
                           host_.long_holds.hold_tuple(flow.get_key(flow::Direction::Inbound),
                                                       is_own ? get_hold_owner(state) : 0, delay,
                                                       result_.start_time - age);
  return is_complete ? control.flags & ~flow::kHasStream : control.flags | flow::kHasStream;
}

OwnedRange* Sweep::transfer_hold(flow::Context& context, OwnedRange* range) {
  const flow::Flow& flow = context.flow;
  const Endpoint endpoint{Ipv4Address(flow.public_address), flow.public_port};
  const auto next_entry = reissued_lease_ids_.upper_bound(endpoint);
  if (next_entry == reissued_lease_ids_.begin()) {
    return range;
  }
  const auto [first_endpoint, successor_id] = *std::prev(next_entry);
  OwnedRange* const successor = ports_.find_range(successor_id);
  if (successor == nullptr || successor == range || first_endpoint.address != endpoint.address ||
      !successor->has_port(endpoint.port)) {
    return range;
  }
  // The old range is closed, so no kernel program opens a flow on the record until this store.
  flow::store_shared(flow::find_record(context, context.slot)->lease_id, successor_id);
  successor->is_idle = false;
  return successor;
}

void Sweep::record_expiry(IpProtocol protocol, flow::Control control) {
  const flow::VmState& state = tables_.get_state();
  const std::int32_t age_ms = control.get_age_ms(start_ms_);
  std::int32_t lifetime_ms = get_lifetime_ms(state, protocol, control.state);
  if (!flow::is_open(control.state) && protocol == IpProtocol::Tcp && age_ms > lifetime_ms) {
    lifetime_ms = flow::kTimeWaitMs;
  }
  result_.first_expiry_ms = std::min(result_.first_expiry_ms, lifetime_ms - std::max(age_ms, 0));
}

std::optional<FlowEvent> Sweep::find_end_event(const flow::Flow& flow, flow::Control control,
                                               const OwnedRange* range) const {
  const flow::VmState& state = tables_.get_state();
  if (!flow::is_forwarding(control.state)) {
    return std::nullopt;
  }
  if (control.guest_epoch != state.guest_epoch || state.is_suspended ||
      !flow::owns_address(state, flow.private_address)) {
    return FlowEvent::VmRemoved;
  }
  if (flow::is_flow_denied(state, flow)) {
    return FlowEvent::Denied;
  }
  if (range == nullptr || range->lease->config.state == LeaseState::Withdrawn) {
    return FlowEvent::LeaseLost;
  }
  // Its socket would otherwise keep reconnecting on a range that should drain.
  if (control.state == FlowState::Closed && flow::was_reset(control.flags) && !range->is_open) {
    return FlowEvent::Reset;
  }
  // An outage is detected only later, and a reset cannot be taken back.
  const bool is_connection =
      flow.protocol == IpProtocol::Tcp && flow::has_established_timeout(control.state);
  if (flow::is_open(control.state) &&
      control.get_age_ms(start_ms_) - (is_connection ? range->sweep_totals.unconfirmed_ms : 0) >
          state.timeouts.get_idle_timeout_ms(flow.protocol, control.state)) {
    return FlowEvent::IdleTimeout;
  }
  return is_evicted(flow) ? std::optional(FlowEvent::IdleTimeout) : std::nullopt;
}

bool Sweep::is_evicted(const flow::Flow& flow) const {
  const flow::VmState& state = tables_.get_state();
  return evicts_mapped_flows_ && flow::is_live(flow.control.state) &&
         flow::needs_mapping(state, flow.get_key(flow::Direction::Inbound)) &&
         flow::rate_tuple(flow, state, start_ms_) != flow::kUnusable;
}

bool Sweep::end_flow(flow::Context& context, flow::Control control, FlowEvent event,
                     const Settings& settings) {
  flow::VmState& state = tables_.get_state();
  const flow::Flow& flow = context.flow;
  const FlowState old_state = control.state;
  const bool needs_resets = flow.protocol == IpProtocol::Tcp && flow::is_live(old_state) &&
                            (event != FlowEvent::IdleTimeout || old_state != FlowState::Opening);
  control.state = FlowState::Held;
  if (flow.protocol != IpProtocol::Tcp) {
    // The peer is not told, so it may reply for the rest of the timeout (S10).
    // Loss does not delay the flow's timeout, so the hold makes up for it.
    const std::int32_t idle_ms = std::max(control.get_age_ms(start_ms_), 0);
    Duration loss = host_.outages.get_recent_loss(Ipv4Address(flow.public_address), idle_ms * 1ms);
    if (const OwnedRange* range = ports_.find_range(flow.lease_id);
        range != nullptr && range->lease->port_loss_time > host_.current_time - idle_ms * 1ms) {
      loss += range->lease->port_loss;
    }
    control.time_ms += state.timeouts.get_idle_timeout_ms(flow.protocol, old_state) +
                       std::min(to_credit_ms(loss), idle_ms);
  } else if (flow::is_live(old_state)) {
    control.time_ms = context.get_time_ms();
    control.flags = 0;
  }
  if (!flow::commit_control(context, *flow::find_record(context, context.slot), control)) {
    return false;
  }
  context.key = flow.get_key(flow::Direction::Inbound);
  flow::record_transition(context, state, old_state, event);
  if (needs_resets && settings.guest_epoch == control.guest_epoch) {
    reset_vm_endpoint(host_.sink, settings.port_handle, flow);
  }
  if (needs_resets && old_state != FlowState::Opening) {
    reset_remote_endpoint(host_.sink, flow);
  }
  state.idle_expired_flows +=
      needs_resets && event == FlowEvent::IdleTimeout && flow::has_established_timeout(old_state);
  return true;
}

bool Sweep::has_expired(const flow::Flow& flow, flow::Control control, const OwnedRange* range,
                        const Settings& settings) {
  if (flow.protocol != IpProtocol::Tcp && (control.flags & flow::kHasStream) != 0) {
    return false;
  }
  if (range == nullptr) {
    return true;
  }
  const auto hold_ms = static_cast<std::int32_t>(tables_.get_state().reuse_delay_ms);
  const std::int32_t age_ms = control.get_age_ms(start_ms_);
  if (flow.protocol != IpProtocol::Tcp) {
    const Duration probation = control.state == FlowState::Foreign ? range->lease->probation : 0s;
    const Duration silence = (age_ms - range->sweep_totals.unconfirmed_ms) * 1ms;
    const Duration timeout =
        tables_.get_state().timeouts.get_idle_timeout_ms(flow.protocol, control.state) * 1ms;
    return !range->lease->is_borrowed() && silence > std::max<Duration>(hold_ms * 1ms, probation) &&
           (timeout + silence > host_.options.min_hold_duration ||
            host_.long_holds.is_tuple_held(flow.get_key(flow::Direction::Inbound), kAnyOtherGuest));
  }
  if (age_ms <= hold_ms) {
    return false;
  }
  // Without the record, the next SYN on the tuple would not be shifted past the peer's TIME_WAIT.
  const bool is_in_time_wait =
      (control.flags & flow::kHasActiveClosePeer) != 0 && !flow::was_reset(control.flags);
  const bool may_wait = range->is_open || (range->lease->is_active() && !settings.is_prompt) ||
                        age_ms <= hold_ms + hold_ms / 12;
  const bool is_retained = is_in_time_wait && may_wait && age_ms <= flow::kTimeWaitMs &&
                           control.state != FlowState::Foreign;
  result_.retained_count += is_retained;
  return !is_retained;
}

void Sweep::count_live_flow(const flow::Flow& record) {
  const flow::KeyHash hash = flow::compute_destination_hash(
      record.get_key(flow::Direction::Inbound), tables_.get_state().hash_seed);
  live_count_errors_[hash.get_bucket_index(live_count_errors_.size())] -=
      flow::is_live(flow::load_shared(record.control).state);
}

void Sweep::find_busiest_destination() {
  std::uint32_t max_count = 0;
  for (const GroupCounts& group : std::span(groups_).subspan(group_count_)) {
    result_.reserved_tuple_count = std::max(result_.reserved_tuple_count, group.tuple_count);
    result_.reserved_busy_count = std::max(result_.reserved_busy_count, group.busy_count);
  }
  for (const GroupCounts& group : std::span(groups_).first(group_count_)) {
    if (const std::uint32_t count = std::max(group.tuple_count, group.busy_count);
        count > max_count) {
      max_count = count;
      result_.is_tcp_busiest = 2 * group.datagram_count < count;
    }
    result_.tuple_count = std::max(result_.tuple_count, group.tuple_count);
    result_.busy_count = std::max(result_.busy_count, group.busy_count);
    result_.foreign_count = std::max(result_.foreign_count, group.foreign_count);
  }
}

void Sweep::finish_sweep() {
  for (std::size_t index = 0; index < live_count_errors_.size(); ++index) {
    flow::add_shared(tables_.get_current_buckets()[index].destinations.live_count,
                     -live_count_errors_[index]);
  }
  live_count_errors_ = std::vector<std::int32_t>();
  recount_.finish_sweep();
  result_.mapping_count = mappings_.get_kept_count();
  mappings_.reset_records();
  is_running_ = false;
  find_busiest_destination();
  groups_ = std::vector<GroupCounts>();
  tables_.get_state().swept_ns = start_ns_;
  for (auto& [lease_id, range] : ports_.get_ranges()) {
    range.record_count = range.sweep_totals.record_count;
    range.has_datagram_record = range.sweep_totals.has_datagram_record;
    range.used_port_count = static_cast<std::uint32_t>(range.sweep_totals.used_ports.count());
    range.is_idle = range.sweep_totals.has_stayed_closed && range.record_count == 0;
    range.credited_totals = range.sweep_totals.totals;
  }
}

}  // namespace blocknat::nat
