#include "agent/nat/mapping_sweep.h"

#include <algorithm>

#include "agent/flow/mapping.h"

namespace blocknat::nat {
namespace {

/// Far below the age at which Control::time_ms wraps around.
constexpr std::int32_t kMaxMappingAgeMs = 3'600'000;

}  // namespace

bool can_serve_mapping(const OwnedRange* range) {
  return range != nullptr && range->lease->config.state != LeaseState::Withdrawn &&
         !range->lease->is_in_probation() && !range->is_reserved;
}

bool can_open_mapped_flow(const OwnedRange& range) {
  return range.lease->is_active() || !range.lease->is_borrowed();
}

void MappingSweep::reset_records() {
  closed_lease_ids_ = decltype(closed_lease_ids_)();
  mapping_slots_ = std::vector<flow::Slot>();
  flow_digests_ = decltype(flow_digests_)();
  positions_ = decltype(positions_)();
  kept_count_ = 0;
}

bool MappingSweep::is_mapping_valid(const flow::Flow& mapping, const OwnedRange* range) const {
  const flow::VmState& state = tables_.get_state();
  return state.has_mappings && !state.is_suspended &&
         flow::is_current_flow(mapping.control, state) &&
         flow::owns_address(state, mapping.private_address) && can_serve_mapping(range);
}

void MappingSweep::add_mapping(flow::Slot slot, const OwnedRange& range) {
  mapping_slots_.push_back(slot);
  if (!can_open_mapped_flow(range)) {
    closed_lease_ids_.insert(range.lease->config.id.get_value());
  }
}

void MappingSweep::add_flow_digest(std::uint64_t digest) {
  flow_digests_.insert(digest);
}

bool MappingSweep::remove_unused_mappings(std::uint32_t max_count, std::uint32_t start_ms) {
  if (mapping_slots_.empty()) {
    return true;
  }
  if (positions_.empty()) {
    const std::span buckets = tables_.get_current_buckets();
    for (std::uint32_t index = 0; index < buckets.size() && buckets[index].range.lease_id != 0;
         ++index) {
      positions_[buckets[index].range.lease_id] = index << tables_.get_state().block_size_log2;
    }
  }
  flow::Context context = tables_.make_context();
  for (; max_count != 0 && !mapping_slots_.empty(); --max_count, mapping_slots_.pop_back()) {
    constexpr std::size_t kPrefetchDistance = 8;
    if (mapping_slots_.size() > kPrefetchDistance) {
      __builtin_prefetch(flow::find_record(context, mapping_slots_.rbegin()[kPrefetchDistance]));
    }
    context.slot = mapping_slots_.back();
    kept_count_ += sweep_mapping(context, start_ms);
  }
  return mapping_slots_.empty();
}

bool MappingSweep::sweep_mapping(flow::Context& context, std::uint32_t start_ms) {
  flow::Flow& record = *flow::find_record(context, context.slot);
  flow::copy_flow(record, context.flow);
  flow::Control control = context.flow.control;
  if (!context.flow.is_mapping() || !flow::is_forwarding(control.state)) {
    return false;
  }
  // The sweep may have missed a flow that has opened since it began, and has refreshed the mapping.
  // No flow times out or is evicted in less than this time.
  const std::int32_t min_lifetime_ms =
      std::min(tables_.get_state().timeouts.udp_ms, flow::kMinEvictionAgeMs);
  const std::int32_t age_ms = control.get_age_ms(start_ms);
  // A flow that gets another port also refreshes the mapping.
  const bool may_have_new_flow =
      age_ms < min_lifetime_ms && !closed_lease_ids_.contains(context.flow.lease_id);
  if (!may_have_new_flow && !flow_digests_.contains(compute_endpoint_digest(context.flow))) {
    return !FlowTables::erase_flow(context, context.slot);
  }
  if (age_ms > kMaxMappingAgeMs) {
    control.time_ms = start_ms - flow::kMinEvictionAgeMs;
    flow::commit_control(context, record, control);
  }
  if (const auto entry = positions_.find(record.lease_id);
      entry != positions_.end() && entry->second != flow::get_position_hint(context.flow)) {
    flow::store_shared(flow::get_position_hint(record), entry->second);
  }
  return true;
}

}  // namespace blocknat::nat
