#pragma once

#include <map>
#include <optional>

#include "fastpath/bpf/agent_maps.h"
#include "fastpath/bpf_map.h"

namespace blocknat::fastpath {

/// The pinned maps that an agent shares with its own programs and with those of its predecessor.
struct AgentMapSet {
  static constexpr const char* kPinPrefix = "map-";

  /// Creates the maps that `pins` lacks. Without `pins`, every map is new and ends with the result.
  static Result<AgentMapSet> open(const std::optional<PinDirectory>& pins);
  /// For another process than the agent. Fails if `pins` lacks a map.
  static Result<AgentMapSet> find(const PinDirectory& pins);

  /// Keyed by the maps' names in the programs.
  std::map<std::string, int> descriptors;
  BpfMap settings;
  BpfMap borders;
  BpfMap direct_addresses;
  BpfMap vm_ports;
  BpfMap guest_watches;
  BpfMap host_watch;
  BpfMap interface_owners;
  BpfMap lease_owners;
  BpfMap lookup_caches;
  BpfMap vm_states;
  BpfMap vm_limits;
  BpfMap vm_tables;
  BpfMap counters;
  BpfMap program_counters;
  BpfMap declined_frame;
  BpfMap events;
  BpfMap first_packets;
  BpfMap external_path;
  BpfMap count_state;
  BpfMap flow_counts_0;
  BpfMap flow_counts_1;
};

}  // namespace blocknat::fastpath
