#pragma once

// Finds, adds and removes the records of a VM's tables.
//
// A reader copies a flow, and commits its change by compare-and-swap of the control word. A writer
// that adds a key claims a slot, makes the key visible, and then searches for another record with
// that key, so of two concurrent writers at least one sees the other. Nobody waits for anybody: a
// writer that is killed leaves only a claimed record, which expires. A table's only writer makes
// the same stores in the same order, and omits the atomic operations and the second search.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/bucket_search.h"
#include "agent/flow/used_ports.h"

namespace blocknat::flow {

// NOLINTBEGIN(misc-definitions-in-headers): a BPF object has one translation unit.

struct KeyHash {
  uint64_t value;

  /// `choice` is 0 or 1.
  constexpr uint32_t get_bucket_index(uint32_t bucket_count, uint32_t choice = 0) const {
    const uint64_t bits = (choice == 0 ? value >> 36 : value >> 8) & 0xfffffff;
    return static_cast<uint32_t>(bits * bucket_count >> 28);
  }
  /// Never 0. It also selects where in a bucket the key is, unless that position is taken.
  constexpr uint8_t get_tag() const {
    return static_cast<uint8_t>(((value & 0xff) * 255 >> 8) + 1);
  }
};

constexpr KeyHash compute_hash(const Key& key, uint64_t seed) {
  uint64_t value = (uint64_t{key.local_address} << 32 | key.remote_address) ^ seed;
  value = (value ^ value >> 32) * 0xd6e8feb86659fd93;
  value ^= value >> 29 ^ (uint64_t{key.local_port} << 24 | uint64_t{key.remote_port} << 8 |
                          static_cast<uint8_t>(key.protocol));
  value = (value + seed) * 0x9fb21c651e98df25;
  value = (value ^ value >> 32) * 0xd6e8feb86659fd93;
  return {value ^ value >> 32};
}

constexpr KeyHash compute_destination_hash(const Key& key, uint64_t seed) {
  return compute_hash({0, key.remote_address, 0, key.remote_port, key.protocol}, seed);
}

constexpr uint32_t get_table(Slot slot) {
  return slot >> kFlowIndexBits & 1;
}
constexpr uint32_t get_flow_index(Slot slot) {
  return slot & ((1U << kFlowIndexBits) - 1);
}
constexpr Slot make_slot(uint32_t table, uint32_t flow_index) {
  return table << kFlowIndexBits | flow_index;
}

inline Bucket* find_bucket(const Context& context, Slot slot) {
  return find_bucket(context, get_table(slot), get_flow_index(slot) / kFlowsPerBucket);
}

inline Bucket* find_bucket(const Context& context, uint32_t table, KeyHash hash,
                           uint32_t choice = 0) {
  return find_bucket(context, table,
                     hash.get_bucket_index(context.tables.get_bucket_count(table), choice));
}

inline Flow* find_record(const Context& context, Slot slot) {
  Bucket* const bucket = find_bucket(context, slot);
  return bucket != nullptr ? &bucket->flows[slot % kFlowsPerBucket] : nullptr;
}

/// The copy is consistent if the control word is still the same afterwards.
BLOCKNAT_FLOW_INLINE inline void copy_flow(const Flow& record, Flow& copy) {
  const Control control = load_shared(record.control);
  copy = record;
  copy.control = control;
}

/// Replaces the control word of the record from which `context.flow` was copied. Fails if the
/// record has changed since.
BLOCKNAT_FLOW_INLINE inline bool commit_control(Context& context, Flow& record, Control control) {
  control.version = static_cast<uint16_t>(context.flow.control.version + 1);
  if (!replace_word(context, record.control, context.flow.control, control)) {
    return false;
  }
  context.flow.control = control;
  return true;
}

/// Returns the first slot that `is_match` accepts among those that the private index of `table` may
/// have for `context.key`.
template <typename Predicate>
[[gnu::always_inline]] inline Slot search_private_entries(const Context& context, const VmState& vm,
                                                          uint32_t table, Predicate is_match) {
  const KeyHash hash = compute_hash(context.key, get_hash_seed(context, vm));
  const Bucket* const bucket = find_bucket(context, table, hash);
  if (bucket == nullptr) {
    return kNoSlot;
  }
  const uint32_t tag = hash.get_tag();
  return visit_tagged_entries(context, *bucket, tag, tag, [&](uint32_t /*index*/, uint32_t entry) {
    const Slot slot = make_slot(table, get_flow_index(entry));
    const Flow* const record = find_record(context, slot);
    return record != nullptr && is_match(slot, *record) ? slot : kNoSlot;
  });
}

constexpr bool is_current_flow(Control control, const VmState& vm) {
  return is_forwarding(control.state) && control.guest_epoch == vm.guest_epoch;
}

/// Searches one table for the private key in `context.key`, and copies its flow to `context.flow`.
BLOCKNAT_FLOW_STEP Slot search_private_index(Context* context, uint32_t table) {
  const VmState* const vm = context != nullptr ? find_vm_state(*context) : nullptr;
  if (vm == nullptr) {
    return kNoSlot;
  }
  return search_private_entries(*context, *vm, table, [&](Slot /*slot*/, const Flow& record) {
    Flow& flow = context->flow;
    copy_flow(record, flow);
    return flow.get_key(Direction::Outbound) == context->key && is_current_flow(flow.control, *vm);
  });
}

/// Searches one bucket for a record in any state, other than `ignored_slot`, with the public key
/// that `context.flow` has.
BLOCKNAT_FLOW_STEP Slot search_bucket(Context* context, Slot first_slot, uint32_t tag,
                                      Slot ignored_slot) {
  const Bucket* const bucket = context != nullptr ? find_bucket(*context, first_slot) : nullptr;
  if (bucket == nullptr) {
    return kNoSlot;
  }
  return visit_tagged_records(*context, *bucket, tag, tag, [&](uint32_t index) {
    const Flow& record = bucket->flows[index];
    const bool is_match =
        first_slot + index != ignored_slot &&
        load_shared(record.control).state != FlowState::Free &&
        record.get_key(Direction::Inbound) == context->flow.get_key(Direction::Inbound);
    return is_match ? first_slot + index : kNoSlot;
  });
}

inline Slot get_first_slot(const Context& context, uint32_t table, KeyHash hash, uint32_t choice) {
  return make_slot(table, hash.get_bucket_index(context.tables.get_bucket_count(table), choice) *
                              kFlowsPerBucket);
}

inline Slot search_table(Context& context, uint32_t table, KeyHash hash, Slot ignored_slot) {
  const Slot slot = search_bucket(&context, get_first_slot(context, table, hash, 0), hash.get_tag(),
                                  ignored_slot);
  return slot != kNoSlot ? slot
                         : search_bucket(&context, get_first_slot(context, table, hash, 1),
                                         hash.get_tag(), ignored_slot);
}

/// Calls `search` for each table until it returns a slot. A moving flow appears in the current
/// table before it leaves the previous one, so this order cannot miss it.
template <typename Search>
Slot search_tables(const Context& context, Search search) {
  const TableSet tables = context.tables;
  const Slot slot = tables.previous_bucket_count != 0 ? search(tables.current_table ^ 1U) : kNoSlot;
  return slot != kNoSlot || tables.bucket_count == 0 ? slot : search(tables.current_table);
}

/// Returns the record, other than `ignored_slot`, with the public key that `context.flow` has.
inline Slot find_public_key(Context& context, const VmState& vm, Slot ignored_slot = kNoSlot) {
  const KeyHash hash =
      compute_hash(context.flow.get_key(Direction::Inbound), get_hash_seed(context, vm));
  return search_tables(
      context, [&](uint32_t table) { return search_table(context, table, hash, ignored_slot); });
}

inline void set_public_key(Flow& flow, const Key& key) {
  flow.public_address = key.local_address;
  flow.remote_address = key.remote_address;
  flow.public_port = key.local_port;
  flow.remote_port = key.remote_port;
  flow.protocol = key.protocol;
}

/// Sets `context.slot` to the flow of the packet, and copies that to `context.flow`. An inbound
/// packet also finds ended flows.
template <Direction PacketDirection>
bool find_flow(Context& context, const VmState& vm) {
  context.tables = load_shared(vm.tables);
  if constexpr (PacketDirection == Direction::Outbound) {
    context.slot = search_tables(
        context, [&](uint32_t table) { return search_private_index(&context, table); });
    return context.slot != kNoSlot;
  }
  set_public_key(context.flow, context.key);
  context.slot = find_public_key(context, vm);
  const Flow* const record = context.slot != kNoSlot ? find_record(context, context.slot) : nullptr;
  if (record == nullptr) {
    return false;
  }
  copy_flow(*record, context.flow);
  return context.flow.get_key(Direction::Inbound) == context.key;
}

/// Adds the private index entry of `context.flow` in `slot`, or removes it. Returns 0 on failure.
BLOCKNAT_FLOW_STEP int update_private_index(Context* context, Slot slot, uint32_t is_added) {
  const VmState* const vm = context != nullptr ? find_vm_state(*context) : nullptr;
  if (vm == nullptr) {
    return 0;
  }
  const KeyHash hash =
      compute_hash(context->flow.get_key(Direction::Outbound), get_hash_seed(*context, *vm));
  Bucket* const bucket = find_bucket(*context, get_table(slot), hash);
  if (bucket == nullptr) {
    return 0;
  }
  const uint32_t tag = hash.get_tag();
  const uint32_t value = tag << kFlowIndexBits | get_flow_index(slot);
  const uint32_t old_value = is_added != 0 ? 0 : value;
  const auto replace_entry = [&](uint32_t index, uint32_t entry) BLOCKNAT_FLOW_INLINE {
    return entry == old_value && replace_word(*context, bucket->private_entries[index], old_value,
                                              old_value ^ value)
               ? slot
               : kNoSlot;
  };
  return visit_tagged_entries(*context, *bucket, old_value >> kFlowIndexBits, tag, replace_entry) !=
         kNoSlot;
}

inline bool link_private_key(Context& context, Slot slot) {
  return update_private_index(&context, slot, 1) != 0;
}
BLOCKNAT_FLOW_INLINE inline void unlink_private_key(Context& context, Slot slot) {
  update_private_index(&context, slot, 0);
}

/// Claims a free record of one bucket, and makes the public key and the lease of `context.flow`
/// visible in it. `context.flow.control` becomes the record's.
BLOCKNAT_FLOW_STEP Slot claim_in_bucket(Context* context, Slot first_slot, uint32_t tag) {
  Bucket* const bucket = context != nullptr ? find_bucket(*context, first_slot) : nullptr;
  if (bucket == nullptr) {
    return kNoSlot;
  }
  const Control claimed{.time_ms = context->get_time_ms(), .state = FlowState::Claimed};
  return visit_tagged_records(*context, *bucket, 0, tag, [&](uint32_t index) {
    Flow& record = bucket->flows[index];
    if (!replace_word(*context, record.control, Control{}, claimed)) {
      return kNoSlot;
    }
    context->flow.control = claimed;
    record.lease_id = context->flow.lease_id;
    set_public_key(record, context->flow.get_key(Direction::Inbound));
    store_shared(bucket->tags[index], tag);
    return first_slot + index;
  });
}

/// Adjusts the counts of records for `context.flow` in `table`. With other writers, it is a full
/// barrier.
inline void count_record(Context& context, VmState& vm, uint32_t table, int32_t delta) {
  add_to_word(context, vm.record_count, delta);
  const Key key = context.flow.get_key(Direction::Inbound);
  Bucket* const bucket =
      find_bucket(context, table, compute_destination_hash(key, get_hash_seed(context, vm)));
  if (bucket != nullptr && !key.is_dns()) {
    add_to_word(context, bucket->destinations.tuple_count, delta);
  }
}

/// Claims a record for `context.flow` in the current table, and counts it. Returns kNoSlot if both
/// of its buckets are full.
inline Slot claim_record(Context& context, VmState& vm) {
  const KeyHash hash =
      compute_hash(context.flow.get_key(Direction::Inbound), get_hash_seed(context, vm));
  const uint32_t table = context.tables.current_table;
  Slot slot = claim_in_bucket(&context, get_first_slot(context, table, hash, 0), hash.get_tag());
  if (slot == kNoSlot) {
    slot = claim_in_bucket(&context, get_first_slot(context, table, hash, 1), hash.get_tag());
  }
  if (slot != kNoSlot) {
    count_record(context, vm, table, 1);
  }
  return slot;
}

/// Frees the claimed record of `context.flow`, which has no private index entry.
inline void free_record(Context& context, VmState& vm, Slot slot) {
  if (Bucket* const bucket = find_bucket(context, slot)) {
    store_shared(bucket->tags[slot % kFlowsPerBucket], 0);
    store_shared(bucket->flows[slot % kFlowsPerBucket].control, Control{});
    count_record(context, vm, get_table(slot), -1);
  }
}

/// Fills the claimed `record` from `context.flow`, and gives it `control`.
inline bool publish_record(Context& context, Flow& record, Control control) {
  constexpr unsigned kOffset = sizeof(Control);
  __builtin_memcpy(reinterpret_cast<uint64_t*>(&record) + 1,
                   reinterpret_cast<const uint64_t*>(&context.flow) + 1, sizeof(Flow) - kOffset);
  return commit_control(context, record, control);
}

BLOCKNAT_FLOW_INLINE inline DestinationGroup* find_destination_group(const Context& context,
                                                                     const VmState& vm) {
  Bucket* const bucket =
      find_bucket(context, context.tables.current_table,
                  compute_destination_hash(context.key, get_hash_seed(context, vm)));
  return bucket != nullptr ? &bucket->destinations : nullptr;
}

/// Adjusts the counts of live flows for one to the destination in `context.key`.
BLOCKNAT_FLOW_INLINE inline void count_live_flow(const Context& context, VmState& vm,
                                                 int32_t delta) {
  add_to_word(context, vm.live_count, delta);
  if (vm.max_destination_count != 0) {
    if (DestinationGroup* const group = find_destination_group(context, vm)) {
      add_to_word(context, group->live_count, delta);
    }
  }
}

/// Updates the count of live flows, the private index and the flow log after `context.flow` has
/// left `old_state`. `end_event` is logged if the flow has ended.
BLOCKNAT_FLOW_INLINE inline void record_transition(Context& context, VmState& vm,
                                                   FlowState old_state, FlowEvent end_event) {
  const FlowState state = context.flow.control.state;
  if (is_live(state) != is_live(old_state)) {
    count_live_flow(context, vm, is_live(state) ? 1 : -1);
    if (!is_live(state)) {
      mark_port_unused(&context);
    }
  }
  if (is_forwarding(old_state) && !is_forwarding(state)) {
    unlink_private_key(context, context.slot);
  }
  if (vm.has_flow_log && is_open(state) != is_open(old_state)) {
    report_flow_event(context, is_open(state) ? FlowEvent::Created : end_event);
  }
}

// NOLINTEND(misc-definitions-in-headers)

}  // namespace blocknat::flow
