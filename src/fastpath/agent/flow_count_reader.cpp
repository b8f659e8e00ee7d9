#include "fastpath/agent/flow_count_reader.h"

#include <bpf/bpf.h>

#include "agent/flow/shared_memory.h"

namespace blocknat::fastpath {
namespace {

/// Returns false if `map` may still have keys.
bool take_records(const BpfMap& map, const FlowCountReader::RecordHandler& handle_record) {
  constexpr std::uint32_t kBatchSize = 1024;
  std::vector<flow::CountKey> keys(kBatchSize);
  std::vector<flow::FlowCounts> counts(kBatchSize);
  std::uint32_t cursor = 0;
  int result = 0;
  while (result == 0) {
    std::uint32_t record_count = kBatchSize;
    result = bpf_map_lookup_and_delete_batch(map.get_descriptor(), &cursor, &cursor, keys.data(),
                                             counts.data(), &record_count, nullptr);
    if (result != 0 && result != -ENOENT) {
      return false;
    }
    for (std::uint32_t index = 0; index < record_count; ++index) {
      handle_record({keys[index], counts[index]});
    }
  }
  return true;
}

}  // namespace

void FlowCountReader::read_records(MonotonicTime current_time, const RecordHandler& handle_record) {
  if (current_time < switch_time_ + kGracePeriod) {
    return;
  }
  FlowCountState& state = maps_.count_state.get_elements<FlowCountState>().front();
  const std::size_t idle_map = state.current_map == 0 ? 1 : 0;
  if (flow::replace_shared(state.has_keys[idle_map], 1U, 0U) &&
      !take_records(idle_map == 0 ? maps_.flow_counts_0 : maps_.flow_counts_1, handle_record)) {
    flow::store_shared(state.has_keys[idle_map], 1);
  }
  if (flow::load_shared(state.has_keys[1 - idle_map]) != 0) {
    flow::store_shared(state.current_map, idle_map);
    switch_time_ = current_time;
  }
}

}  // namespace blocknat::fastpath
