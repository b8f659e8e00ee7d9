#pragma once

// The agent's settings and clock, and the verdicts that its programs count.

#include "agent/flow/forwarding.h"
#include "fastpath/bpf/flow_access.h"
#include "fastpath/bpf/frame.h"
#include "fastpath/bpf/lookup_cache.h"
#include "fastpath/bpf/program_settings.h"

BLOCKNAT_SHARED_MAP(settings_map, uint32_t, blocknat::fastpath::AgentSettings);
BLOCKNAT_BPF_MAP(program_settings, BPF_MAP_TYPE_ARRAY, blocknat::fastpath::ProgramSettings, 1,
                 BPF_F_MMAPABLE);
BLOCKNAT_SHARED_MAP(lookup_caches, uint32_t, blocknat::fastpath::LookupCaches);
// Keyed by underlay address.
BLOCKNAT_SHARED_MAP(borders, uint32_t, bool);

namespace blocknat::fastpath {

inline int pass_to_daemon(SlowPathReason reason) {
  if (ProgramCounters* totals = find_element(program_counters, 0)) {
    ++totals->slow_path_packets[static_cast<uint32_t>(reason)];
  }
  return kContinue;
}

inline int drop_packet() {
  increment_counter(&ProgramCounters::dropped_packets);
  return kDrop;
}

/// The daemon fragments the packet, or drops and answers it.
inline int handle_failed_check(flow::PacketCheck check) {
  if (check == flow::PacketCheck::SpoofedSource) {
    return pass_to_daemon(SlowPathReason::UnknownSender);
  }
  return check == flow::PacketCheck::TtlExpired ? pass_to_daemon(SlowPathReason::PacketType)
                                                : pass_to_daemon(SlowPathReason::PacketSize);
}

inline uint64_t read_clock() {
  return call_helper<BPF_FUNC_ktime_get_ns, uint64_t>();
}

/// Returns 0 if the caller must search the map that `cache` belongs to.
template <uint32_t Size>
uint16_t find_cached_value(LookupCache<Size> LookupCaches::* cache, uint64_t key) {
  const LookupCaches* caches = find_element(lookup_caches, 0);
  return caches != nullptr ? (caches->*cache).find_value(make_opaque(key)) : 0;
}

inline bool is_border(const AgentSettings& settings, BigEndian<uint32_t> address) {
  return (address.raw != 0 &&
          settings.border_cache[get_border_cache_index(address)].raw == address.raw) ||
         find_element(borders, address.raw) != nullptr;
}

inline bool is_daemon_dead(const AgentSettings& settings, const PacketState& state) {
  return state.context.time_ns > settings.daemon_deadline_ns;
}

}  // namespace blocknat::fastpath
