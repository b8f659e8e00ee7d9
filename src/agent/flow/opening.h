#pragma once

// Rates a public tuple for a VM's new connection, and adds the flow on it.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/admission.h"
#include "agent/flow/hold_filter.h"
#include "agent/flow/tracking.h"

namespace blocknat::flow {

// NOLINTBEGIN(misc-definitions-in-headers): a BPF object has one translation unit.

/// How long a Linux server may keep a connection in TIME_WAIT, timer slack included.
inline constexpr int32_t kTimeWaitMs = 65'000;
/// How long an answered DNS flow keeps its tuple from the VM's other sockets.
inline constexpr int32_t kDnsLingerMs = 1000;
/// Linux forgets a UDP or ICMP flow after this long without a packet, unless it had a reply and
/// lasted longer than kMaxExchangeMs.
inline constexpr int32_t kMinEvictionAgeMs = 30'000;
inline constexpr uint32_t kMaxExchangeMs = 2000;

/// In Control::flags of a Held ICMP record: until its hold starts, the agent has a verified flow on
/// it.
inline constexpr uint8_t kHasVerifiedEcho = 0x20;
/// A record's time is rounded down, and is that of the packet's batch, so the hold may start early.
inline constexpr int32_t kVerifiedEchoMarginMs = 100;

enum class OpenResult : uint8_t {
  /// Translate the packet as `context.flow` says.
  Opened,
  /// Refuse it with `context.refusal_reason`, and call count_refusal.
  Refused,
  /// The agent must search all ports, or obtain more.
  NeedsPort,
  /// The agent must enlarge the table.
  NeedsSpace,
  /// Another writer has opened a flow with the same private key since track_packet, or is opening
  /// one. Call track_packet again.
  Contended,
};

/// How suitable a tuple is for a new flow. The values below kMinEndedRating are for idle flows that
/// may be evicted. An ended flow adds the milliseconds for which it has been silent to that.
inline constexpr int32_t kSkipped = -1;
inline constexpr int32_t kUnusable = 0;
inline constexpr int32_t kMinEndedRating = 1024;
inline constexpr int32_t kUnused = INT32_MAX;

constexpr int32_t rate_record(Control control, const VmState& vm, uint32_t time_ms) {
  const int32_t age_ms = control.get_age_ms(time_ms);
  if (control.guest_epoch != vm.guest_epoch) {
    return kUnusable;
  }
  if (control.state == FlowState::Answered) {
    return age_ms >= kDnsLingerMs ? kUnused : kUnusable;
  }
  if (control.state != FlowState::Closed && control.state != FlowState::Held) {
    return kUnusable;
  }
  return age_ms > kTimeWaitMs ? kUnused : (age_ms > 0 ? age_ms : 0) + kMinEndedRating;
}

/// Like rate_record, but a VM that is short of ports may also evict its own UDP or ICMP flow where
/// Linux would have forgotten it. One without a reply goes first, and then the oldest.
BLOCKNAT_FLOW_INLINE inline int32_t rate_tuple(const Flow& flow, const VmState& vm,
                                               uint32_t time_ms) {
  const Control control = flow.control;
  const int32_t age_ms = control.get_age_ms(time_ms);
  if (flow.protocol == IpProtocol::Icmp && (control.flags & kHasVerifiedEcho) != 0 &&
      age_ms < kVerifiedEchoMarginMs) {
    return kUnusable;
  }
  if (flow.protocol == IpProtocol::Tcp || !is_live(control.state) || age_ms < kMinEvictionAgeMs ||
      control.guest_epoch != vm.guest_epoch || !load_shared(vm.may_evict_idle_flows)) {
    return rate_record(control, vm, time_ms);
  }
  constexpr uint32_t kMaxAgeRating = kMinEndedRating / 2 - 1;
  const uint32_t age_s = static_cast<uint32_t>(age_ms) / 1000;
  const auto rating = static_cast<int32_t>(age_s < kMaxAgeRating ? age_s : kMaxAgeRating);
  if (control.state == FlowState::Opening) {
    return rating + kMinEndedRating / 2;
  }
  return control.time_ms - get_start_time_ms(flow) <= kMaxExchangeMs ? rating : kUnusable;
}

/// Stands for the position of a tuple whose range cannot be released meanwhile: it has a record, or
/// the agent itself is opening the flow.
inline constexpr uint32_t kUnknownPosition = UINT32_MAX;

inline uint32_t get_port_count(const VmState& vm, IpProtocol protocol) {
  return load_shared(protocol == IpProtocol::Tcp ? vm.tcp_port_count : vm.datagram_port_count);
}

inline const PortRange* find_range(const Context& context, const VmState& vm, uint32_t position) {
  const uint32_t index = position >> (vm.block_size_log2 & 15U);
  const Bucket* const bucket = index < context.tables.bucket_count
                                   ? find_bucket(context, context.tables.current_table, index)
                                   : nullptr;
  return bucket != nullptr ? &bucket->range : nullptr;
}

/// Copies `range` to `copy`. Returns false if it is unused or changing.
inline bool copy_range(const PortRange* range, PortRange& copy) {
  if (range == nullptr) {
    return false;
  }
  copy.lease_id = load_shared(range->lease_id);
  copy.address = load_shared(range->address);
  copy.ports = load_shared(range->ports);
  return copy.lease_id != 0 && copy.lease_id == load_shared(range->lease_id);
}

/// Returns the public key of the packet in `context` on the port of `range` at `position`. Each
/// destination sees the ports of a range in another secret order.
constexpr Key make_public_key(const Context& context, KeyHash destination_hash,
                              const PortRange& range, uint32_t position) {
  const uint64_t offset = position * (destination_hash.value >> 16 | 1) + destination_hash.value;
  Key key = context.key;
  key.local_address = range.address;
  key.local_port = static_cast<uint16_t>(range.ports.first + (offset & (range.ports.count - 1U)));
  return key;
}

/// Rates the public key of `context.flow`, which has the lease ID of `range` too. `context.slot`
/// becomes the tuple's record or kNoSlot, and `context.flow` may become a copy of that record.
BLOCKNAT_FLOW_INLINE inline int32_t rate_public_key(Context& context, const VmState& vm,
                                                    const PortRange& range) {
  context.slot = find_public_key(context, vm);
  // The agent publishes a long hold before it removes the record, so this order misses neither.
  if (has_long_hold(context, range)) {
    return kUnusable;
  }
  if (context.slot == kNoSlot) {
    return kUnused;
  }
  const Flow* const record = find_record(context, context.slot);
  if (record == nullptr) {
    return kUnusable;
  }
  Flow& flow = context.flow;
  const Key key = flow.get_key(Direction::Inbound);
  const uint64_t lease_id = flow.lease_id;
  copy_flow(*record, flow);
  return flow.get_key(Direction::Inbound) == key && flow.lease_id == lease_id
             ? rate_tuple(flow, vm, context.get_time_ms())
             : kUnusable;
}

/// Rates the tuple of the VM's port at `position` toward the packet's destination. Unless that is
/// kUnusable or kSkipped, `context.flow` has the tuple, and `context.slot` its record or kNoSlot.
BLOCKNAT_FLOW_STEP int32_t probe_port(Context* context, uint32_t position,
                                      uint32_t skips_used_port) {
  const VmState* const vm = context != nullptr ? find_vm_state(*context) : nullptr;
  PortRange range;
  const PortRange* const entry = vm != nullptr ? find_range(*context, *vm, position) : nullptr;
  if (!copy_range(entry, range)) {
    return kUnusable;
  }
  const Key key = make_public_key(
      *context, compute_destination_hash(context->key, get_hash_seed(*context, *vm)), range,
      position);
  if (skips_used_port != 0 && is_port_used(*vm, key)) {
    return kSkipped;
  }
  set_public_key(context->flow, key);
  context->flow.lease_id = range.lease_id;
  return rate_public_key(*context, *vm, *entry);
}

/// Returns true if the tuple that was claimed at `position` is still the VM's to use. The agent
/// searches for a range's flows after it has closed the range, so one of them sees the other (S6).
inline bool is_claim_valid(const Context& context, const VmState& vm, uint32_t position) {
  if (position == kUnknownPosition) {
    return true;
  }
  const PortRange* const range = find_range(context, vm, position);
  return range != nullptr && load_shared(range->lease_id) == context.flow.lease_id &&
         position < get_port_count(vm, context.key.protocol) &&
         have_same_bits(context.tables, load_shared(vm.tables));
}

/// Searches one table for a flow or a recent claim, other than `context.slot`, with the private key
/// in `context.key`.
BLOCKNAT_FLOW_STEP Slot search_duplicate_key(Context* context, uint32_t table) {
  const VmState* const vm = context != nullptr ? find_vm_state(*context) : nullptr;
  if (vm == nullptr) {
    return kNoSlot;
  }
  // The writer of an older claim has probably been killed.
  constexpr int32_t kMaxClaimAgeMs = 500;
  const uint32_t time_ms = context->get_time_ms();
  return search_private_entries(*context, *vm, table, [&](Slot slot, const Flow& record) {
    const Control control = load_shared(record.control);
    return slot != context->slot && record.get_key(Direction::Outbound) == context->key &&
           (control.state == FlowState::Claimed ? control.get_age_ms(time_ms) <= kMaxClaimAgeMs
                                                : is_current_flow(control, *vm));
  });
}

/// Adds the claimed record in `context.slot` to the private index, unless its key is a duplicate.
/// The entry is visible before the search, so of two concurrent writers at least one backs off.
/// Returns an OpenResult.
BLOCKNAT_FLOW_STEP int claim_private_key(Context* context) {
  const VmState* const vm = context != nullptr ? find_vm_state(*context) : nullptr;
  Flow* const record = vm != nullptr ? find_record(*context, context->slot) : nullptr;
  if (record == nullptr) {
    return static_cast<int>(OpenResult::NeedsSpace);
  }
  record->private_address = context->flow.private_address = context->key.local_address;
  record->private_port = context->flow.private_port = context->key.local_port;
  if (!link_private_key(*context, context->slot)) {
    return static_cast<int>(OpenResult::NeedsSpace);
  }
  if (!has_other_writers(*context)) {
    return static_cast<int>(OpenResult::Opened);
  }
  const Slot duplicate_slot =
      search_tables(*context, [&](uint32_t table) { return search_duplicate_key(context, table); });
  // After a switch of the tables, the search may have missed the other writer's.
  if (duplicate_slot != kNoSlot || !have_same_bits(context->tables, load_shared(vm->tables))) {
    unlink_private_key(*context, context->slot);
    return static_cast<int>(OpenResult::Contended);
  }
  return static_cast<int>(OpenResult::Opened);
}

/// Makes the claimed record in `context.slot`, which has its private key, the packet's flow. If it
/// has a predecessor, `context.flow` has that. Returns an OpenResult.
BLOCKNAT_FLOW_STEP int start_flow(Context* context, uint32_t has_predecessor) {
  VmState* const vm = context != nullptr ? find_vm_state(*context) : nullptr;
  Flow* const record = vm != nullptr ? find_record(*context, context->slot) : nullptr;
  if (record == nullptr) {
    return static_cast<int>(OpenResult::NeedsSpace);
  }
  Flow& flow = context->flow;
  Control control{.time_ms = context->get_time_ms(),
                  .flags = context->key.is_dns(),
                  .state = FlowState::Opening,
                  .guest_epoch = vm->guest_epoch};
  if (context->key.protocol == kMappingProtocol) {
    control.state = FlowState::Answered;
    return static_cast<int>(publish_record(*context, *record, control) ? OpenResult::Opened
                                                                       : OpenResult::NeedsSpace);
  }
  flow.sequence_shift = flow.timestamp_shift = 0;
  mark_port_used(*context, *vm, flow.get_key(Direction::Inbound));
  if (flow.protocol == IpProtocol::Tcp) {
    const bool knows_guest = has_predecessor != 0 && has_heard_peer(unpack_connection(flow));
    if (has_predecessor != 0) {
      choose_tcp_shift(*context, flow.vm_end, flow.vm_timestamp);
    }
    record_first_syn(*context, control);
    control.flags |= knows_guest ? kHasOwnPredecessor : 0;
  } else if (context->key.is_dns()) {
    start_dns_flow(flow, context->query_id);
  }
  if (flow.protocol != IpProtocol::Tcp) {
    track_echo<Direction::Outbound>(*context, control);
    set_start_time_ms(flow, control.time_ms);
    // The predecessor's stream may still lack its long hold.
    control.flags |=
        (flow.control.flags & kHasStream) | detect_quic(context->key, context->query_id);
  }
  if (!publish_record(*context, *record, control)) {
    return static_cast<int>(OpenResult::NeedsSpace);
  }
  add_to_word(*context, vm->created_count, 1);
  count_live_flow(*context, *vm, 1);
  consume_rate_token(*vm, context->time_ns);
  if (vm->has_flow_log) {
    report_flow_event(*context, FlowEvent::Created);
  }
  return static_cast<int>(OpenResult::Opened);
}

/// Calls the two steps in turn. Nested, they would exceed the stack limit of Linux 6.1.
inline int open_claimed_record(Context* context, uint32_t has_predecessor) {
  const int result = claim_private_key(context);
  return result == static_cast<int>(OpenResult::Opened) ? start_flow(context, has_predecessor)
                                                        : result;
}

/// Takes the record that probe_port has found, for the packet's flow.
BLOCKNAT_FLOW_STEP int reuse_record(Context* context, uint32_t position) {
  VmState* const vm = context != nullptr ? find_vm_state(*context) : nullptr;
  Flow* const record = vm != nullptr ? find_record(*context, context->slot) : nullptr;
  if (record == nullptr) {
    return static_cast<int>(OpenResult::NeedsPort);
  }
  Control control = context->flow.control;
  const FlowState old_state = control.state;
  const bool is_recent = control.get_age_ms(context->get_time_ms()) <= kTimeWaitMs;
  control.state = FlowState::Claimed;
  control.time_ms = context->get_time_ms();
  if (!commit_control(*context, *record, control)) {
    return static_cast<int>(OpenResult::NeedsPort);
  }
  record_transition(*context, *vm, old_state,
                    is_live(old_state) ? FlowEvent::IdleTimeout : FlowEvent::Closed);
  const bool is_valid = is_claim_valid(*context, *vm, position);
  const int result =
      is_valid ? open_claimed_record(context, is_recent) : static_cast<int>(OpenResult::NeedsPort);
  if (result != static_cast<int>(OpenResult::Opened)) {
    control.state = FlowState::Held;
    restart_datagram_hold(*context, *vm, control);
    commit_control(*context, *record, control);
  }
  return result;
}

/// Adds a record for the packet's flow, on the tuple that probe_port has found unused.
BLOCKNAT_FLOW_STEP int add_record(Context* context, uint32_t position) {
  VmState* const vm = context != nullptr ? find_vm_state(*context) : nullptr;
  if (vm == nullptr) {
    return static_cast<int>(OpenResult::NeedsPort);
  }
  // The flows that have yet to move must fit too.
  constexpr uint32_t kMaxFlowsPerBucketWhileMoving = 11;
  const bool has_space =
      context->tables.previous_bucket_count == 0 ||
      load_shared(vm->record_count) <
          static_cast<int32_t>(context->tables.bucket_count * kMaxFlowsPerBucketWhileMoving);
  const Slot slot = has_space ? claim_record(*context, *vm) : kNoSlot;
  if (slot == kNoSlot) {
    return static_cast<int>(OpenResult::NeedsSpace);
  }
  context->slot = slot;
  const bool is_valid =
      !has_other_writers(*context) ||
      (find_public_key(*context, *vm, slot) == kNoSlot && is_claim_valid(*context, *vm, position));
  const int result =
      is_valid ? open_claimed_record(context, 0) : static_cast<int>(OpenResult::NeedsPort);
  if (result != static_cast<int>(OpenResult::Opened)) {
    free_record(*context, *vm, slot);
  }
  return result;
}

/// Opens the flow on the tuple that probe_port has just rated usable.
inline OpenResult take_port(Context& context, uint32_t position) {
  return static_cast<OpenResult>(context.slot == kNoSlot ? add_record(&context, position)
                                                         : reuse_record(&context, position));
}

/// Returns true if the VM may have its limit of flows to the packet's destination. The count
/// includes other destinations with the same hash, so only the agent can tell.
inline bool is_near_destination_limit(const Context& context, const VmState& vm) {
  if (vm.max_destination_count == 0 || context.tables.bucket_count == 0) {
    return false;
  }
  const DestinationGroup* const group = find_destination_group(context, vm);
  return group != nullptr && load_shared(group->live_count) >= vm.max_destination_count;
}

constexpr bool is_dns_server_set_full(uint64_t bits) {
  return bits >> 48 != 0;
}

/// Adds the server in `key` to VmState::dns_server_bits, unless that has it or is full.
inline void record_dns_server(VmState& vm, const Key& key) {
  const uint64_t hash = (compute_destination_hash(key, vm.hash_seed).value & 0xffff) | 0x8000;
  const uint64_t bits = load_shared(vm.dns_server_bits);
  if (!is_dns_server_set_full(bits) && (bits & 0xffff) != hash && (bits >> 16 & 0xffff) != hash &&
      bits >> 32 != hash) {
    // After a failure, the next query to the server tries again.
    replace_shared(vm.dns_server_bits, bits, bits << 16 | hash);
  }
}

constexpr uint32_t count_dns_servers(uint64_t bits) {
  return __builtin_popcountll(bits & 0x8000'8000'8000'8000);
}

/// Returns true if the agent should review the VM's table or its limit on flows.
[[gnu::always_inline]] inline bool exceeds_count_threshold(const VmState& vm) {
  return load_shared(vm.record_count) > load_shared(vm.record_threshold) ||
         load_shared(vm.live_count) > load_shared(vm.live_threshold);
}

/// Tells the agent what the flow that has opened at `index` of its search says about the VM's
/// needs.
BLOCKNAT_FLOW_STEP int record_demand(Context* context, uint32_t index, int32_t rating) {
  VmState* const vm = context != nullptr ? find_vm_state(*context) : nullptr;
  DestinationGroup* const group = vm != nullptr ? find_destination_group(*context, *vm) : nullptr;
  if (group == nullptr) {
    return 0;
  }
  store_shared(group->cursor, index + 1);
  bool calls_for_ports = rating != kUnused;
  if (context->key.is_dns()) {
    calls_for_ports = true;
    record_dns_server(*vm, context->key);
  } else if (const int32_t tuple_count = load_shared(group->tuple_count);
             tuple_count > load_shared(vm->peak_tuple_count)) {
    calls_for_ports = true;
    store_shared(vm->peak_tuple_count, tuple_count);
  }
  const bool has_new_demand =
      calls_for_ports && static_cast<int32_t>(add_to_word(*context, vm->demand_count, 1) -
                                              load_shared(vm->demand_threshold)) >= 0;
  if ((has_new_demand || exceeds_count_threshold(*vm)) && load_shared(vm->has_signal) == 0 &&
      replace_shared(vm->has_signal, 0U, 1U)) {
    signal_agent(*context);
  }
  return 0;
}

// NOLINTEND(misc-definitions-in-headers)

}  // namespace blocknat::flow
