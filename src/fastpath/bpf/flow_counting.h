#pragma once

// Adds to the counts of a flow, which fastpath::FlowCountReader passes to the flow log.

#include "agent/flow/flow_counts.h"
#include "fastpath/bpf/flow_access.h"

BLOCKNAT_SHARED_MAP(count_state, uint32_t, blocknat::fastpath::FlowCountState);
BLOCKNAT_SHARED_MAP(flow_counts_0, blocknat::flow::CountKey, blocknat::flow::FlowCounts);
BLOCKNAT_SHARED_MAP(flow_counts_1, blocknat::flow::CountKey, blocknat::flow::FlowCounts);

namespace blocknat::fastpath {

/// Returns false if `map` has no room.
inline bool add_to_count_map(void* map, uint32_t& has_keys, const flow::CountRecord& record) {
  const auto find_counts = [&] {
    return call_helper<BPF_FUNC_map_lookup_elem, flow::FlowCounts*>(map, &record.key);
  };
  flow::FlowCounts* counts = find_counts();
  if (counts == nullptr) {
    if (call_helper<BPF_FUNC_map_update_elem>(map, &record.key, &record.counts,
                                              uint64_t{BPF_NOEXIST}) == 0) {
      if (flow::load_shared(has_keys) == 0) {
        flow::store_shared(has_keys, 1);
      }
      return true;
    }
    counts = find_counts();  // Another CPU may have added the key.
  }
  if (counts == nullptr) {
    return false;
  }
#pragma unroll
  for (uint32_t index = 0; index < 2; ++index) {
    if (record.counts.packets[index] != 0) {
      flow::add_shared(counts->packets[index], record.counts.packets[index]);
      flow::add_shared(counts->bytes[index], record.counts.bytes[index]);
    }
  }
  return true;
}

inline void add_flow_counts(const flow::CountRecord& record) {
  FlowCountState* const state = find_element(count_state, 0);
  if (state != nullptr && !(flow::load_shared(state->current_map) == 0
                                ? add_to_count_map(&flow_counts_0, state->has_keys[0], record)
                                : add_to_count_map(&flow_counts_1, state->has_keys[1], record))) {
    increment_counter(&ProgramCounters::lost_flow_events);
  }
}

}  // namespace blocknat::fastpath
