// Both ends of ExternalPathState, and the programs of the external process.
#pragma once

#include "base/time.h"
#include "fastpath/agent/agent_map_set.h"
#include "fastpath/bpf/external_path.h"
#include "fastpath/bpf_object.h"

namespace blocknat::fastpath {

inline constexpr const char* kExternalPathPinName = "map-external_path";

inline ExternalPathState& get_external_state(const BpfMap& map) {
  return map.get_elements<ExternalPathState>().front();
}

/// Keeps ExternalPathState::key_versions current with the changes through `maps` and its copies.
void track_key_versions(AgentMapSet& maps);
/// Lets an external process use the agent's `maps`.
void open_external_path(const AgentMapSet& maps);
/// Makes that process stop using the maps in `pins`.
void close_external_path(const PinDirectory& pins);
/// Returns ExternalPathState::loss_count, after counting each deadline that has passed.
std::uint64_t query_external_loss_count(const AgentMapSet& maps, MonotonicTime current_time);

/// Loads `submit_event`, `submit_counts` and `add_counts`.
Result<BpfObject> load_report_programs(const AgentMapSet& maps);
/// Loads `steer_replies`, with a SteeringTable and a BPF_MAP_TYPE_XSKMAP.
Result<BpfObject> load_steering_program(const BpfMap& table, const BpfMap& sockets);

}  // namespace blocknat::fastpath
