#include "agent/nat/new_flow_prefetcher.h"

#include "agent/nat/tables/stages.h"

namespace blocknat::nat {
namespace {

void prefetch_pools(std::span<FirstPacket> entries) {
  for (FirstPacket& entry : entries) {
    const TranslatorState& state = *entry.state;
    const PoolIndex pool_index = state.vms[entry.packet->vm_index].pool_index;
    entry.pool = &state.pools[pool_index];
    entry.destination_hash =
        state.destinations.hash_key({entry.parsed.destination, pool_index, entry.parsed.protocol});
    entry.pool->prefetch_allocation_fields();
    __builtin_prefetch(state.destinations.get_index().locate_bucket(entry.destination_hash));
  }
}

void prefetch_ports(const Selection<FirstPacket>& known_destinations) {
  Selection<FirstPacket> large_destinations;
  Selection<FirstPacket> shared_destinations;
  for (const FirstPacket* entry : known_destinations.get_items()) {
    const Destination& destination = entry->state->destinations[entry->destination_index];
    destination.ports.prefetch_header(entry->pool->blocks);
    large_destinations.add_if(destination.ports.has_array(), *entry);
    shared_destinations.add_if(destination.first_vm_index != entry->packet->vm_index, *entry);
  }
  for (const FirstPacket* entry : shared_destinations.get_items()) {
    entry->state->destinations.prefetch_count(entry->destination_index, entry->packet->vm_index);
  }
  for (const FirstPacket* entry : large_destinations.get_items()) {
    entry->state->destinations[entry->destination_index].ports.prefetch_open_chunk(
        entry->pool->blocks);
  }
}

}  // namespace

void prefetch_new_flows(std::span<FirstPacket> entries) {
  prefetch_pools(entries);
  for (const FirstPacket& entry : entries) {
    entry.state->flows.prefetch_free_entry();
  }
  Selection<FirstPacket> known_destinations;
  for (FirstPacket& entry : entries) {
    const DestinationTable& destinations = entry.state->destinations;
    entry.destination_index = destinations.get_index().guess_index(entry.destination_hash);
    const bool is_known = entry.destination_index != kNoIndex;
    known_destinations.add_if(is_known, entry);
    const std::uint32_t next_index = destinations.get_next_index();
    __builtin_prefetch(
        &destinations[__builtin_unpredictable(is_known) ? entry.destination_index : next_index]);
    entry.pool->blocks.prefetch_open_chunk({});
  }
  prefetch_ports(known_destinations);
}

}  // namespace blocknat::nat
