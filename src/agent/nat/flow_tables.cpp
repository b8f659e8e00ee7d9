#include "agent/nat/flow_tables.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "agent/flow/identification.h"
#include "agent/flow/table.h"
#include "base/check.h"

namespace blocknat::nat {
namespace {

constexpr std::uint32_t kMovedBucketsPerSlice = 128;
constexpr int kMaxMoveAttempts = 16;
/// A shrink is reversed above this, shortly before add_record admits no further flow.
constexpr std::int64_t kMaxFlowsPerBucketWhileShrinking = 10;

/// Gives each new bucket the counts of all old ones whose hashes overlap its own, which is an upper
/// bound until the next sweep.
void inherit_live_counts(std::span<const flow::Bucket> old_buckets,
                         std::span<flow::Bucket> buckets) {
  for (std::size_t index = 0; index < buckets.size(); ++index) {
    buckets[index].destinations.live_count = 0;
    for (std::size_t old_index = index * old_buckets.size() / buckets.size();
         old_index * buckets.size() < (index + 1) * old_buckets.size(); ++old_index) {
      buckets[index].destinations.live_count +=
          flow::load_shared(old_buckets[old_index].destinations.live_count);
    }
  }
}

/// Passes the count of `old_buckets[old_index]` on to each new bucket whose hashes overlap its own.
void inherit_identification_counts(std::span<const flow::Bucket> old_buckets, std::size_t old_index,
                                   std::span<flow::Bucket> buckets) {
  for (std::size_t index = old_index * buckets.size() / old_buckets.size();
       index * old_buckets.size() < (old_index + 1) * buckets.size(); ++index) {
    flow::inherit_identification_count(old_buckets[old_index].destinations,
                                       buckets[index].destinations);
  }
}

/// Gives `buckets` the open ranges of `old_buckets`, and no other.
void inherit_ranges(std::span<const flow::Bucket> old_buckets, std::span<flow::Bucket> buckets) {
  std::size_t index = 0;
  for (; index < std::min(buckets.size(), old_buckets.size()) &&
         old_buckets[index].range.lease_id != 0;
       ++index) {
    buckets[index].range = old_buckets[index].range;
  }
  for (; index < buckets.size() && buckets[index].range.lease_id != 0; ++index) {
    buckets[index].range = {};
  }
}

/// Adds a private index entry of `context.flow` for `new_slot`, which a search reaches after the
/// one for `old_slot`. Returns false if there is no free entry there.
bool link_private_key_after(const flow::Context& context, flow::Slot old_slot,
                            flow::Slot new_slot) {
  const flow::KeyHash hash = flow::compute_hash(context.flow.get_key(flow::Direction::Outbound),
                                                context.view->state->hash_seed);
  flow::Bucket& bucket = *flow::find_bucket(context, flow::get_table(old_slot), hash);
  const std::uint32_t tag_bits = std::uint32_t{hash.get_tag()} << flow::kFlowIndexBits;
  bool has_seen_old_entry = false;
  for (std::uint32_t step = 0; step < flow::kPrivateEntriesPerBucket; ++step) {
    std::uint32_t& entry =
        bucket.private_entries[(hash.get_tag() + step) % flow::kPrivateEntriesPerBucket];
    if (has_seen_old_entry &&
        flow::replace_shared(entry, 0U, tag_bits | flow::get_flow_index(new_slot))) {
      return true;
    }
    has_seen_old_entry |= flow::load_shared(entry) == (tag_bits | flow::get_flow_index(old_slot));
  }
  return false;
}

/// Frees the record in `slot`, of which `context.flow` is a copy, unless it no longer has
/// `control`.
bool free_moved_record(flow::Context& context, flow::Slot slot, flow::Control control) {
  if (!flow::replace_word(context, flow::find_record(context, slot)->control, control,
                          flow::Control{})) {
    return false;
  }
  if (flow::is_forwarding(control.state)) {
    flow::unlink_private_key(context, slot);
  }
  flow::store_shared(flow::find_bucket(context, slot)->tags[slot % flow::kFlowsPerBucket], 0);
  flow::count_record(context, *context.view->state, flow::get_table(slot), -1);
  return true;
}

}  // namespace

FlowTables::FlowTables(HostServices& host, VmIndex vm_index, flow::VmState& state,
                       flow::FlowListener& listener)
    : view_{.state = &state, .is_shared = host.store.is_shared(), .listener = &listener},
      host_(host),
      vm_index_(vm_index),
      may_have_copies_(is_moving()) {
  for (const std::uint32_t table : {0U, 1U}) {
    if (state.tables.get_bucket_count(table) != 0) {
      view_.tables[table] = host_.store.find_table(vm_index, table);
      BLOCKNAT_CHECK(view_.tables[table] != nullptr, "vm_index={} has lost table={}", vm_index,
                     table);
    } else {
      host_.store.destroy_table(vm_index, table);
    }
  }
  host_.bucket_count += get_total_bucket_count();
}

void FlowTables::set_tables(flow::TableSet tables) {
  host_.bucket_count -= get_total_bucket_count();
  flow::store_shared(view_.state->tables, tables);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  host_.bucket_count += get_total_bucket_count();
}

Result<bool> FlowTables::finish_creation() {
  const std::uint32_t table = view_.state->tables.current_table ^ 1U;
  const Result<flow::Bucket*> buckets =
      host_.store.create_table(vm_index_, table, requested_bucket_count_);
  if (buckets && *buckets == nullptr) {
    return false;
  }
  const std::uint32_t bucket_count = std::exchange(requested_bucket_count_, 0);
  if (!buckets) {
    return tl::make_unexpected(buckets.error());
  }
  view_.tables[table] = *buckets;
  switch_tables(bucket_count);
  return true;
}

void FlowTables::switch_tables(std::uint32_t bucket_count) {
  const flow::TableSet old_tables = view_.state->tables;
  const std::uint32_t table = old_tables.current_table ^ 1U;
  const std::span buckets(view_.tables[table], bucket_count);
  inherit_ranges(get_current_buckets(), buckets);
  if (get_state().max_destination_count != 0) {
    inherit_live_counts(get_current_buckets(), buckets);
  }
  set_tables({.bucket_count = bucket_count,
              .current_table = table,
              .previous_bucket_count = old_tables.bucket_count});
  next_moved_bucket_ = 0;
  has_unmoved_flow_ = false;
}

bool FlowTables::reverse_overfull_shrink() {
  const flow::TableSet tables = view_.state->tables;
  // The reversal would make an outdated copy the record that packets use.
  if (may_have_copies_ || tables.previous_bucket_count <= tables.bucket_count ||
      flow::load_shared(get_state().record_count) <=
          tables.bucket_count * kMaxFlowsPerBucketWhileShrinking) {
    return false;
  }
  switch_tables(tables.previous_bucket_count);
  return true;
}

bool FlowTables::move_flows() {
  reverse_overfull_shrink();
  flow::TableSet tables = view_.state->tables;
  const std::uint32_t table = tables.current_table ^ 1U;
  const std::span buckets = get_buckets(table);
  const std::uint32_t end =
      std::min(next_moved_bucket_ + kMovedBucketsPerSlice, tables.previous_bucket_count);
  for (; next_moved_bucket_ < end; ++next_moved_bucket_) {
    prefetch_moves(buckets.subspan(next_moved_bucket_));
    inherit_identification_counts(buckets, next_moved_bucket_, get_current_buckets());
    visit_used_records(buckets[next_moved_bucket_], [&](std::uint32_t index) {
      has_unmoved_flow_ |=
          !move_flow(flow::make_slot(table, next_moved_bucket_ * flow::kFlowsPerBucket + index));
    });
  }
  if (end != tables.previous_bucket_count) {
    return false;
  }
  next_moved_bucket_ = 0;
  may_have_copies_ = std::exchange(has_left_copy_, false);
  if (!std::exchange(has_unmoved_flow_, false)) {
    tables.previous_bucket_count = 0;
    set_tables(tables);
    host_.store.destroy_table(vm_index_, table);
    view_.tables[table] = nullptr;
  }
  return !reverse_overfull_shrink();
}

void FlowTables::prefetch_moves(std::span<const flow::Bucket> buckets) const {
  if (buckets.size() < 4) {
    return;
  }
  __builtin_prefetch(buckets[3].tags);
  visit_used_records(buckets[2],
                     [&](std::uint32_t index) { __builtin_prefetch(&buckets[2].flows[index]); });
  const flow::Context context = make_context();
  visit_used_records(buckets[1], [&](std::uint32_t index) {
    const flow::Flow& record = buckets[1].flows[index];
    prefetch_indexes(context, 0, record);
    prefetch_indexes(context, 1, record);
    const flow::KeyHash hash =
        flow::compute_hash(record.get_key(flow::Direction::Inbound), get_state().hash_seed);
    const flow::Bucket& bucket = *flow::find_bucket(context, context.tables.current_table, hash);
    __builtin_prefetch(bucket.tags);
    __builtin_prefetch(&bucket.flows[hash.get_tag() % flow::kFlowsPerBucket]);
    __builtin_prefetch(flow::find_bucket(context, context.tables.current_table, hash, 1));
  });
}

void FlowTables::prefetch_indexes(const flow::Context& context, std::uint32_t table,
                                  const flow::Flow& record) {
  const std::uint64_t seed = context.view->state->hash_seed;
  const flow::Key key = record.get_key(flow::Direction::Outbound);
  __builtin_prefetch(flow::find_bucket(context, table, flow::compute_destination_hash(key, seed)));
  const flow::Bucket& bucket = *flow::find_bucket(context, table, flow::compute_hash(key, seed));
  __builtin_prefetch(bucket.private_entries);
  __builtin_prefetch(bucket.private_entries + flow::kPrivateEntriesPerLine);
}

/// Packets use the old record until it is freed, which fails if one has changed it since the copy.
bool FlowTables::move_flow(flow::Slot slot) {
  flow::VmState& state = get_state();
  flow::Context context = make_context();
  flow::Flow& record = *flow::find_record(context, slot);
  for (int attempt = 0; attempt < kMaxMoveAttempts; ++attempt) {
    flow::copy_flow(record, context.flow);
    const flow::Control control = context.flow.control;
    if (control.state == FlowState::Free || control.state == FlowState::Claimed) {
      return control.state == FlowState::Free;
    }
    // An agent that was killed may have left its copy.
    const flow::KeyHash hash =
        flow::compute_hash(context.flow.get_key(flow::Direction::Inbound), state.hash_seed);
    if (const flow::Slot old_copy_slot =
            flow::search_table(context, context.tables.current_table, hash, flow::kNoSlot);
        old_copy_slot != flow::kNoSlot && !erase_copy(old_copy_slot)) {
      return false;
    }
    const flow::Slot copy_slot = insert_flow(context, control);
    if (copy_slot == flow::kNoSlot) {
      if (!make_room(hash)) {
        return false;
      }
    } else if (free_moved_record(context, slot, control)) {
      return true;
    } else if (!erase_copy(copy_slot)) {
      return false;
    }
  }
  return false;
}

bool FlowTables::erase_copy(flow::Slot slot) {
  flow::Context context = make_context();
  for (int attempt = 0; attempt < kMaxMoveAttempts; ++attempt) {
    flow::copy_flow(*flow::find_record(context, slot), context.flow);
    const flow::Control control = context.flow.control;
    if (control.state == FlowState::Free ||
        ((control.state != FlowState::Claimed || is_abandoned(control, context.get_time_ms())) &&
         erase_flow(context, slot))) {
      return true;
    }
  }
  may_have_copies_ = has_left_copy_ = true;
  return false;
}

bool FlowTables::make_room(flow::KeyHash hash) {
  const flow::Context context = make_context();
  for (const std::uint32_t choice : {0U, 1U}) {
    const flow::Slot first_slot =
        flow::get_first_slot(context, context.tables.current_table, hash, choice);
    for (std::uint32_t index = 0; index < flow::kFlowsPerBucket; ++index) {
      if (move_to_second_bucket(first_slot + index)) {
        return true;
      }
    }
  }
  return false;
}

/// As in move_flow, every search reaches the old record before the new one.
bool FlowTables::move_to_second_bucket(flow::Slot slot) {
  flow::VmState& state = get_state();
  flow::Context context = make_context();
  flow::Flow& record = *flow::find_record(context, slot);
  flow::copy_flow(record, context.flow);
  const flow::Control control = context.flow.control;
  const flow::KeyHash hash =
      flow::compute_hash(context.flow.get_key(flow::Direction::Inbound), state.hash_seed);
  const flow::Slot first_slot = flow::get_first_slot(context, flow::get_table(slot), hash, 1);
  if (control.state == FlowState::Free || control.state == FlowState::Claimed ||
      slot - first_slot < flow::kFlowsPerBucket) {
    return false;
  }
  const flow::Slot copy_slot = flow::claim_in_bucket(&context, first_slot, hash.get_tag());
  if (copy_slot == flow::kNoSlot) {
    return false;
  }
  flow::count_record(context, state, flow::get_table(slot), 1);
  if (flow::is_forwarding(control.state) && !link_private_key_after(context, slot, copy_slot)) {
    flow::free_record(context, state, copy_slot);
    return false;
  }
  flow::publish_record(context, *flow::find_record(context, copy_slot), control);
  if (free_moved_record(context, slot, control)) {
    return true;
  }
  erase_copy(copy_slot);
  return false;
}

flow::Slot FlowTables::insert_flow(flow::Context& context, flow::Control control) {
  flow::VmState& state = *context.view->state;
  const flow::Slot slot = flow::claim_record(context, state);
  if (slot == flow::kNoSlot) {
    return slot;
  }
  if (flow::is_forwarding(control.state) && !flow::link_private_key(context, slot)) {
    flow::free_record(context, state, slot);
    return flow::kNoSlot;
  }
  flow::publish_record(context, *flow::find_record(context, slot), control);
  return slot;
}

bool FlowTables::erase_flow(flow::Context& context, flow::Slot slot) {
  const FlowState old_state = context.flow.control.state;
  if (!flow::commit_control(context, *flow::find_record(context, slot),
                            {.time_ms = context.get_time_ms(), .state = FlowState::Claimed})) {
    return false;
  }
  if (flow::is_forwarding(old_state)) {
    flow::unlink_private_key(context, slot);
  }
  flow::free_record(context, *context.view->state, slot);
  return true;
}

void FlowTables::destroy_tables() {
  set_tables({});
  for (const std::uint32_t table : {0U, 1U}) {
    host_.store.destroy_table(vm_index_, table);
  }
  get_state() = {};
}

}  // namespace blocknat::nat
