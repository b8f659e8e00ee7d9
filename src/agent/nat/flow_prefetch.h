#pragma once

// Loads the cache lines of a packet's flow ahead of the flow code. Each stage needs the lines of
// the one before, so a caller runs it for a group of packets in turn, and their cache misses
// overlap. The stages change nothing, and their result is only a hint.

#include <array>
#include <cstdint>

#include "agent/flow/port_search.h"

namespace blocknat::nat {

/// The stages assign each member before they read it.
struct FlowLookup {
  flow::KeyHash hash;
  flow::Bucket* table;
  std::uint32_t bucket_count;
  /// Null if the VM has no table, or two.
  flow::Bucket* bucket;
  /// The first record with the packet's tag that a search would reach, or null.
  flow::Flow* record;
};

/// Stage 1.
[[gnu::always_inline]] inline void prefetch_state(const flow::TableView& view) {
  __builtin_prefetch(view.state);
  __builtin_prefetch(view.state->traffic);
}

/// Stage 2.
template <flow::Direction PacketDirection>
[[gnu::always_inline]] inline void prefetch_bucket(const flow::TableView& view,
                                                   const flow::Key& key, FlowLookup& lookup) {
  const flow::TableSet tables = flow::load_shared(view.state->tables);
  lookup.record = nullptr;
  if (tables.bucket_count == 0 || tables.previous_bucket_count != 0) [[unlikely]] {
    lookup.bucket = nullptr;
    return;
  }
  const flow::KeyHash hash = flow::compute_hash(key, view.state->hash_seed);
  lookup.table = view.tables[tables.current_table];
  lookup.bucket_count = tables.bucket_count;
  flow::Bucket& bucket = lookup.table[hash.get_bucket_index(tables.bucket_count)];
  lookup.hash = hash;
  lookup.bucket = &bucket;
  if constexpr (PacketDirection == flow::Direction::Outbound) {
    __builtin_prefetch(&bucket.private_entries[hash.get_tag() % flow::kPrivateEntriesPerBucket]);
  } else {
    __builtin_prefetch(bucket.tags);
  }
}

/// Stage 3. `lookup.bucket` is not null. With `IsShared`, another CPU may have the record's line.
template <flow::Direction PacketDirection, bool IsShared = false>
[[gnu::always_inline]] inline void prefetch_record(FlowLookup& lookup) {
  const std::uint32_t tag = lookup.hash.get_tag();
  flow::Bucket* bucket = lookup.bucket;
  std::uint32_t index = 0;
  if constexpr (PacketDirection == flow::Direction::Outbound) {
    const std::uint32_t start = tag % flow::kPrivateEntriesPerBucket;
    const std::uint32_t offset = start % flow::kPrivateEntriesPerLine;
    std::uint32_t steps =
        flow::match_entry_line(bucket->private_entries + start - offset, tag) >> offset;
    if (steps == 0) [[unlikely]] {
      steps = flow::match_entry_steps(*bucket, tag, start);
      if (steps == 0) {
        return;
      }
    }
    index = flow::get_flow_index(flow::load_shared(
        bucket->private_entries[(start + __builtin_ctz(steps)) % flow::kPrivateEntriesPerBucket]));
    bucket = lookup.table + index / flow::kFlowsPerBucket;
  } else {
    std::uint32_t steps = flow::match_record_steps(*bucket, tag, tag);
    if (steps == 0) [[unlikely]] {
      bucket = lookup.table + lookup.hash.get_bucket_index(lookup.bucket_count, 1);
      steps = flow::match_record_steps(*bucket, tag, tag);
      if (steps == 0) {
        return;
      }
    }
    index = tag + __builtin_ctz(steps);
  }
  lookup.record = &bucket->flows[index % flow::kFlowsPerBucket];
  __builtin_prefetch(lookup.record, IsShared);
}

/// Stage 4: the counters that change if the packet ends the flow in `record`.
[[gnu::always_inline]] inline void prefetch_flow_end(const flow::TableView& view,
                                                     const flow::Flow& record) {
  const flow::FlowState state = flow::load_shared(record.control).state;
  if (state == flow::FlowState::Established) [[likely]] {
    return;
  }
  __builtin_prefetch(&view.state->live_count);
  if (state == flow::FlowState::Closing) {
    const std::uint32_t index = flow::get_used_port_index(record.get_key(flow::Direction::Inbound));
    __builtin_prefetch(&flow::get_used_port_word(*view.state, index / 64));
  }
}

/// The inputs of flow::open_flow for which the first port has been prefetched.
struct PortHint {
  std::uint32_t random_bits;
  std::uint32_t first_probe;
};

/// The four stages of an outbound packet that probably opens a flow. They follow stage 2, in place
/// of stage 3. `lookup.bucket` is not null.
class NewFlowPrefetcher {
 public:
  void prefetch_destination(const flow::TableView& view, const flow::Key& key,
                            const FlowLookup& lookup, std::uint32_t random_bits) {
    view_ = &view;
    key_ = key;
    hint_ = {random_bits, 0};
    const flow::VmState& state = *view.state;
    __builtin_prefetch(lookup.bucket->private_entries);
    __builtin_prefetch(lookup.bucket->private_entries + flow::kPrivateEntriesPerLine);
    destination_hash_ = flow::compute_destination_hash(key, state.hash_seed);
    __builtin_prefetch(lookup.table + destination_hash_.get_bucket_index(lookup.bucket_count));
    __builtin_prefetch(&state.connection_interval_ns);
    __builtin_prefetch(&state.live_count);
  }

  void prefetch_range() {
    flow::Context context = make_context();
    const flow::VmState& state = *view_->state;
    const auto stage = static_cast<std::uint32_t>(flow::get_first_stage(context, state));
    if (flow::tracks_used_ports(state)) {
      for (std::uint32_t lane = 1; lane < flow::kTrafficLaneCount; ++lane) {
        __builtin_prefetch(&state.traffic[lane]);
      }
    }
    search_.window_size = 0;
    if (flow::start_search_stage(&context, &search_, stage) != 0) {
      __builtin_prefetch(flow::find_range(
          context, state, flow::get_position(search_, flow::get_probe_index(context, search_, 0))));
    }
  }

  void prefetch_tuple() {
    buckets_[0] = nullptr;
    if (search_.window_size != 0) {
      hint_.first_probe = prefetch_next_tuple(0, buckets_, tag_);
    }
  }

  /// Prefetches the record that the tuple gets. If it probably has one already, the search will
  /// continue, so the next tuples follow.
  void prefetch_record() const {
    if (buckets_[0] == nullptr) {
      return;
    }
    for (const flow::Bucket* const bucket : buckets_) {
      if (prefetch_first_record(*bucket, tag_, tag_)) {
        prefetch_further_tuples();
        return;
      }
    }
    if (!prefetch_first_record(*buckets_[0], 0, tag_)) {
      prefetch_first_record(*buckets_[1], 0, tag_);
    }
  }

  const PortHint& get_hint() const { return hint_; }

 private:
  using BucketPair = std::array<const flow::Bucket*, 2>;

  /// Returns false if no record of `bucket` has `tag`.
  static bool prefetch_first_record(const flow::Bucket& bucket, std::uint32_t tag,
                                    std::uint32_t start) {
    const std::uint32_t steps = flow::match_record_steps(bucket, tag, start);
    if (steps != 0) {
      __builtin_prefetch(&bucket.flows[(start + __builtin_ctz(steps)) % flow::kFlowsPerBucket]);
    }
    return steps != 0;
  }

  /// Returns the result of flow::find_next_probe. If that has a tuple, it prefetches and sets the
  /// tuple's `buckets`, and sets its `tag`.
  [[gnu::always_inline]] std::uint32_t prefetch_next_tuple(std::uint32_t probe, BucketPair& buckets,
                                                           std::uint32_t& tag) const {
    const flow::Context context = make_context();
    flow::Key public_key{};
    probe = flow::find_next_probe(context, *view_->state, search_, destination_hash_, probe,
                                  public_key);
    if (probe < flow::kMaxProbeCount) {
      const flow::KeyHash hash = flow::compute_hash(public_key, view_->state->hash_seed);
      tag = hash.get_tag();
      for (const std::uint32_t choice : {0U, 1U}) {
        buckets[choice] = flow::find_bucket(context, context.tables.current_table, hash, choice);
        __builtin_prefetch(buckets[choice]);
      }
    }
    return probe;
  }

  void prefetch_further_tuples() const {
    constexpr int kTupleCount = 2;
    BucketPair buckets{};
    std::uint32_t tag = 0;
    std::uint32_t probe = hint_.first_probe;
    for (int count = 0; count < kTupleCount; ++count) {
      probe = prefetch_next_tuple(probe + 1, buckets, tag);
    }
  }

  [[gnu::always_inline]] flow::Context make_context() const {
    return {.view = view_,
            .key = key_,
            .random_bits = hint_.random_bits,
            .tables = flow::load_shared(view_->state->tables)};
  }

  const flow::TableView* view_;
  flow::Key key_;
  PortHint hint_;
  flow::KeyHash destination_hash_;
  flow::PortSearch search_;
  /// Of the first tuple. The first bucket is null if there is none.
  BucketPair buckets_;
  std::uint32_t tag_;
};

}  // namespace blocknat::nat
