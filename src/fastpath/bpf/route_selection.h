#pragma once

// Freestanding: shared by the agent's programs and the process of external_path.h.

#include "fastpath/bpf/agent_maps.h"
#include "fastpath/bpf/kernel.h"

namespace blocknat::fastpath {

/// Returns the flow's route, or the next one whose border has no notice. Flows of the two selected
/// borders prefer different standby borders.
inline const TunnelRoute& select_border_route(const AgentSettings& settings, uint32_t flow_hash,
                                              uint64_t time_ns) {
  const uint64_t first_index = flow_hash >> 15U;
  uint64_t index = first_index;
  // The offsets from the first index are 0, 2, 3, 1, and 0 again if every border has a notice.
  for (uint64_t offsets = 0b00'01'11'10, step = 0; step < kBorderRouteCount;
       ++step, offsets >>= 2U) {
    const TunnelRoute& route = settings.routes[make_opaque(index) % kBorderRouteCount];
    if (time_ns >= settings.notice_end_ns[get_border_cache_index(route.address)]) {
      break;
    }
    index = first_index ^ (offsets & 3U);
  }
  return settings.routes[make_opaque(index) % kBorderRouteCount];
}

}  // namespace blocknat::fastpath
