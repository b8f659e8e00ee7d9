#include "agent/nat/new_flow_prefetcher.h"

namespace blocknat::nat {

void prefetch_new_flows(std::span<FirstPacket> entries) {
  const auto prefetch_pool = [](FirstPacket& entry) {
    TranslatorState& state = *entry.state;
    const PoolIndex pool_index = state.vms[entry.packet->vm_index].pool_index;
    entry.pool = &state.pools[pool_index];
    entry.destination_hash =
        state.destinations.hash_key({entry.parsed.destination, pool_index, entry.parsed.protocol});
    prefetch_range(entry.pool, &entry.pool->config.reuse_delay);
  };
  const auto prefetch_bucket = [](const FirstPacket& entry) {
    entry.pool->blocks.prefetch_lowest_blocks();
    __builtin_prefetch(entry.state->destinations.get_index().locate_bucket(entry.destination_hash));
    entry.state->flows.prefetch_free_entry();
  };
  const auto find_destination = [](FirstPacket& entry) {
    entry.destination_index =
        entry.state->destinations.get_index().find_candidate(entry.destination_hash);
  };
  const auto prefetch_destination = [](const FirstPacket& entry) {
    if (entry.destination_index == kNoIndex) {
      entry.state->destinations.prefetch_free_entry();
    } else {
      __builtin_prefetch(&entry.state->destinations[entry.destination_index]);
    }
  };
  const auto prefetch_ports = [](const FirstPacket& entry) {
    if (entry.destination_index != kNoIndex) {
      entry.state->destinations.prefetch_details(entry.destination_index, entry.packet->vm_index);
    }
  };
  run_stages(entries, prefetch_pool, prefetch_bucket, find_destination, prefetch_destination,
             prefetch_ports);
}

}  // namespace blocknat::nat
