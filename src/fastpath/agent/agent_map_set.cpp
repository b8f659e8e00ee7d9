#include "fastpath/agent/agent_map_set.h"

#include "agent/flow/flow_counts.h"
#include "agent/flow/vm_limits.h"
#include "fastpath/agent/external_path.h"
#include "fastpath/agent/pinned_regions.h"
#include "fastpath/bpf/host_watch.h"
#include "fastpath/bpf/lookup_cache.h"

namespace blocknat::fastpath {
namespace {

template <typename Value>
MapDefinition define_array(std::uint32_t capacity) {
  static_assert(sizeof(Value) % 8 == 0, "the kernel pads array elements to 8 bytes");
  return {.value_size = sizeof(Value), .capacity = capacity, .flags = BPF_F_MMAPABLE};
}

template <typename Key, typename Value>
MapDefinition define_hash(std::uint32_t capacity) {
  return {BPF_MAP_TYPE_HASH, sizeof(Key), sizeof(Value), capacity, BPF_F_NO_PREALLOC};
}

template <typename Value>
MapDefinition define_per_cpu_value() {
  return {.type = BPF_MAP_TYPE_PERCPU_ARRAY, .value_size = sizeof(Value)};
}

Result<AgentMapSet> open_maps(
    const std::function<Result<BpfMap>(const std::string& pin_name, const MapDefinition&)>& open) {
  BLOCKNAT_ASSIGN_OR_RETURN(table,
                            BpfMap::create(PinnedRegions::define_array(1, sizeof(flow::Bucket))));
  const std::initializer_list<std::tuple<const char*, BpfMap AgentMapSet::*, MapDefinition>> rows{
      {"settings_map", &AgentMapSet::settings, define_array<AgentSettings>(1)},
      {"borders", &AgentMapSet::borders, define_hash<std::uint32_t, bool>(kMaxBorderCount)},
      {"direct_addresses", &AgentMapSet::direct_addresses,
       define_hash<std::uint32_t, bool>(kMaxDirectAddressCount)},
      {"vm_ports", &AgentMapSet::vm_ports, define_array<VmPort>(kMaxVmCount)},
      {"guest_watches", &AgentMapSet::guest_watches, define_array<GuestWatch>(kMaxGuestWatchCount)},
      {"host_watch", &AgentMapSet::host_watch, define_array<HostWatch>(1)},
      {"interface_owners", &AgentMapSet::interface_owners,
       define_hash<std::uint32_t, std::uint32_t>(2 * kMaxVmCount)},
      {"lease_owners", &AgentMapSet::lease_owners,
       define_hash<std::uint64_t, LeaseOwners>(kMaxLeaseCount)},
      {"lookup_caches", &AgentMapSet::lookup_caches, define_array<LookupCaches>(1)},
      {"vm_states", &AgentMapSet::vm_states, define_array<flow::VmState>(kMaxVmCount)},
      {"vm_limits", &AgentMapSet::vm_limits, define_array<flow::VmLimits>(kMaxVmCount)},
      {"vm_tables",
       &AgentMapSet::vm_tables,
       {.type = BPF_MAP_TYPE_ARRAY_OF_MAPS,
        .value_size = sizeof(int),
        .capacity = 2 * kMaxVmCount,
        .inner_descriptor = table.get_descriptor()}},
      {"counters", &AgentMapSet::counters, define_per_cpu_value<Counters>()},
      {"program_counters", &AgentMapSet::program_counters, define_per_cpu_value<ProgramCounters>()},
      {"declined_frame", &AgentMapSet::declined_frame, define_per_cpu_value<std::uint32_t>()},
      {"first_packets", &AgentMapSet::first_packets,
       define_array<FirstPacketRecord>(kFirstPacketCapacity)},
      {"external_path", &AgentMapSet::external_path, define_array<ExternalPathState>(1)},
      {"count_state", &AgentMapSet::count_state, define_array<FlowCountState>(1)},
      {"flow_counts_0", &AgentMapSet::flow_counts_0,
       define_hash<flow::CountKey, flow::FlowCounts>(kFlowCountCapacity)},
      {"flow_counts_1", &AgentMapSet::flow_counts_1,
       define_hash<flow::CountKey, flow::FlowCounts>(kFlowCountCapacity)},
      {"events", &AgentMapSet::events, {BPF_MAP_TYPE_RINGBUF, 0, 0, kEventRingSize}}};
  AgentMapSet maps;
  for (auto [name, member, definition] : rows) {
    definition.name = name;
    BLOCKNAT_ASSIGN_OR_RETURN(map, open(AgentMapSet::kPinPrefix + std::string(name), definition));
    maps.descriptors[name] = map.get_descriptor();
    maps.*member = std::move(map);
  }
  return maps;
}

/// Copies each change of `map` to its cache. A process that is killed in between leaves what it
/// would have left before the change.
template <typename Value, std::uint32_t Size>
void maintain_cache(BpfMap& map, const BpfMap& caches, LookupCache<Size> LookupCaches::* member,
                    std::uint16_t (*get_cached_value)(const Value&)) {
  // Release 0.2.0 does not maintain it, and may have run meanwhile. Each key is stored again.
  for (std::uint64_t& word : (caches.get_elements<LookupCaches>().front().*member).words) {
    flow::store_shared(word, 0);
  }
  map.add_change_handler([=](std::uint64_t key, const void* value) {
    (caches.get_elements<LookupCaches>().front().*member)
        .store_value(key,
                     value != nullptr ? get_cached_value(*static_cast<const Value*>(value)) : 0);
  });
}

void maintain_lookup_caches(AgentMapSet& maps) {
  maintain_cache<bool>(maps.direct_addresses, maps.lookup_caches, &LookupCaches::direct_addresses,
                       [](const bool& /*is_accepted*/) -> std::uint16_t { return 1; });
  maintain_cache<std::uint32_t>(
      maps.interface_owners, maps.lookup_caches, &LookupCaches::interface_owners,
      [](const std::uint32_t& vm_index) -> std::uint16_t { return vm_index; });
  maintain_cache<LeaseOwners>(maps.lease_owners, maps.lookup_caches, &LookupCaches::lease_owners,
                              [](const LeaseOwners& owners) -> std::uint16_t {
                                return owners.vm_indexes[1] == 0 ? owners.vm_indexes[0] : 0;
                              });
}

}  // namespace

Result<AgentMapSet> AgentMapSet::open(const std::optional<PinDirectory>& pins) {
  Result<AgentMapSet> maps = open_maps([&](const std::string& name, const MapDefinition& map) {
    return pins ? BpfMap::open_or_create(*pins, name, map) : BpfMap::create(map);
  });
  if (maps) {
    track_key_versions(*maps);
    maintain_lookup_caches(*maps);
  }
  return maps;
}

Result<AgentMapSet> AgentMapSet::find(const PinDirectory& pins) {
  return open_maps([&](const std::string& name, const MapDefinition& /*definition*/) {
    return BpfMap::open(pins, name);
  });
}

}  // namespace blocknat::fastpath
