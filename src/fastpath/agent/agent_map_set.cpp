#include "fastpath/agent/agent_map_set.h"

#include "agent/flow/vm_limits.h"
#include "fastpath/agent/external_path.h"
#include "fastpath/agent/pinned_regions.h"
#include "fastpath/bpf/host_watch.h"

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

}  // namespace

Result<AgentMapSet> AgentMapSet::open(const std::optional<PinDirectory>& pins) {
  Result<AgentMapSet> maps = open_maps([&](const std::string& name, const MapDefinition& map) {
    return pins ? BpfMap::open_or_create(*pins, name, map) : BpfMap::create(map);
  });
  if (maps) {
    track_key_versions(*maps);
  }
  return maps;
}

Result<AgentMapSet> AgentMapSet::find(const PinDirectory& pins) {
  return open_maps([&](const std::string& name, const MapDefinition& /*definition*/) {
    return BpfMap::open(pins, name);
  });
}

}  // namespace blocknat::fastpath
