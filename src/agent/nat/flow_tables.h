#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <span>

#include "agent/flow/table.h"
#include "agent/nat/host_services.h"

namespace blocknat::nat {

/// One VM's memory in the store. To change the size of its table, it creates a second one, opens
/// new flows there, and moves the others over in slices while packets continue. If a smaller table
/// becomes too small meanwhile, the flows move back.
class FlowTables {
 public:
  /// Adopts the tables that `state` names.
  FlowTables(HostServices& host, VmIndex vm_index, flow::VmState& state,
             flow::FlowListener& listener);

  flow::VmState& get_state() const { return *view_.state; }
  const flow::TableView& get_view() const { return view_; }
  void set_view_limits(flow::VmLimits* limits) { view_.limits = limits; }
  /// Returns a context without a packet, at the host's current time.
  flow::Context make_context() const {
    flow::Context context{};
    context.view = &view_;
    context.time_ns = host_.get_time_ns();
    context.tables = view_.state->tables;
    return context;
  }
  std::span<flow::Bucket> get_buckets(std::uint32_t table) const {
    return {view_.tables[table], view_.state->tables.get_bucket_count(table)};
  }
  std::span<flow::Bucket> get_current_buckets() const {
    return get_buckets(view_.state->tables.current_table);
  }
  /// Counts both tables.
  std::uint32_t get_total_bucket_count() const {
    return view_.state->tables.bucket_count + view_.state->tables.previous_bucket_count;
  }

  /// Returns true while flows remain in a table of the previous size.
  bool is_moving() const { return view_.state->tables.previous_bucket_count != 0; }
  bool is_creating() const { return requested_bucket_count_ != 0; }
  /// Starts to create a table. Requires that no other resize is in progress.
  void start_resize(std::uint32_t bucket_count) { requested_bucket_count_ = bucket_count; }
  /// Makes the new table current, with the port ranges of the old one, if the store has it ready.
  /// Returns whether it did. An error ends the resize.
  Result<bool> finish_creation();
  /// Moves a bounded number of flows. Returns true at the end of a round over the previous table,
  /// after which is_moving tells whether some could not move yet.
  bool move_flows();

  /// Adds `context.flow` to the current table with `control`. It counts neither a new nor a live
  /// flow, and does not check whether the tuple has a record. Returns kNoSlot if it does not fit.
  static flow::Slot insert_flow(flow::Context& context, flow::Control control);
  /// Removes the record in `slot`, of which `context.flow` is a copy, without counting the end of a
  /// live flow. Fails if the record has changed.
  static bool erase_flow(flow::Context& context, flow::Slot slot);

  /// Prefetches the destination group and the private index entry of `record` in `table`.
  static void prefetch_indexes(const flow::Context& context, std::uint32_t table,
                               const flow::Flow& record);

  /// Frees both tables, and makes the VmState unused.
  void destroy_tables();

 private:
  /// Makes the other table, which has `bucket_count` buckets, the current one.
  void switch_tables(std::uint32_t bucket_count);
  /// Returns true if it has made the previous, larger table current again.
  bool reverse_overfull_shrink();
  /// Prefetches, in stages, for the buckets of the previous table after the first of `buckets`.
  void prefetch_moves(std::span<const flow::Bucket> buckets) const;
  bool move_flow(flow::Slot slot);
  /// Removes the copy that an unfinished move has made. Fails if a writer has claimed it.
  bool erase_copy(flow::Slot slot);
  /// Frees a record in one of the current table's buckets for `hash`. Returns false if it cannot.
  bool make_room(flow::KeyHash hash);
  bool move_to_second_bucket(flow::Slot slot);
  void set_tables(flow::TableSet tables);

  flow::TableView view_;
  HostServices& host_;
  VmIndex vm_index_;
  std::uint32_t requested_bucket_count_ = 0;
  std::uint32_t next_moved_bucket_ = 0;
  bool has_unmoved_flow_ = false;
  /// A flow may be in both tables: until a complete round without `has_left_copy_`.
  bool may_have_copies_;
  bool has_left_copy_ = false;
};

/// Calls `visit` with the index in `bucket` of each record that may be in use.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_used_records(const flow::Bucket& bucket, Visitor visit) {
  // Another writer may have changed the tags since the caller last loaded them.
  std::atomic_signal_fence(std::memory_order_acquire);
  for (std::uint32_t bits = flow::match_tags(bucket, 0) ^ 0xffff; bits != 0; bits &= bits - 1) {
    visit(static_cast<std::uint32_t>(std::countr_zero(bits)));
  }
}

/// Returns true if a record in state Claimed has lost its writer.
constexpr bool is_abandoned(flow::Control control, std::uint32_t time_ms) {
  constexpr std::int32_t kMaxClaimMs = 5000;
  return control.get_age_ms(time_ms) > kMaxClaimMs;
}

}  // namespace blocknat::nat
