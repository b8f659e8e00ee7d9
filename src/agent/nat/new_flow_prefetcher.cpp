#include "agent/nat/new_flow_prefetcher.h"

namespace blocknat::nat {

void NewFlowPrefetcher::prefetch_all() {
  const auto prefetch_pool = [](Entry& entry) {
    TranslatorState& state = *entry.state;
    const PoolIndex pool_index = state.vms[entry.vm_index].pool_index;
    entry.pool = &state.pools[pool_index];
    entry.destination_hash = state.destinations.hash_key(
        {entry.parsed->destination, pool_index, entry.parsed->protocol});
    prefetch_range(entry.pool, &entry.pool->config.reuse_delay);
  };
  const auto prefetch_bucket = [](const Entry& entry) {
    entry.pool->blocks.prefetch_lowest_blocks();
    __builtin_prefetch(entry.state->destinations.get_index().locate_bucket(entry.destination_hash));
    entry.state->flows.prefetch_free_entry();
  };
  const auto find_destination = [](Entry& entry) {
    entry.destination_index =
        entry.state->destinations.get_index().find_candidate(entry.destination_hash);
  };
  const auto prefetch_destination = [](const Entry& entry) {
    if (entry.destination_index == kNoIndex) {
      entry.state->destinations.prefetch_free_entry();
    } else {
      __builtin_prefetch(&entry.state->destinations[entry.destination_index]);
    }
  };
  const auto prefetch_ports = [](const Entry& entry) {
    if (entry.destination_index != kNoIndex) {
      entry.state->destinations.prefetch_details(entry.destination_index, entry.vm_index);
    }
  };
  run_stages(std::span(entries_).first(entry_count_), prefetch_pool, prefetch_bucket,
             find_destination, prefetch_destination, prefetch_ports);
}

}  // namespace blocknat::nat
