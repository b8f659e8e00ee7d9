#pragma once

#include <cstdint>
#include <string_view>

#include "protocol/link.h"

namespace blocknat::border {

/// The first condition that applies to a border.
enum class BorderCondition : std::uint8_t {
  /// It has not caught up since its start (S9), or its permit has expired (S8).
  CatchingUp,
  NotMember,
  UplinkDown,
  Drained,
  /// It stays behind the revisions in the agents' probes.
  Lagging,
  /// It hears neither controllers nor peers, so it would miss new leases.
  Isolated,
  /// Its underlay link or its uplink loses packets.
  Lossy,
  /// It reaches no host, or far fewer than the other borders do.
  HostsUnreachable,
  Healthy,
};

/// Returns a snake_case name.
std::string_view to_string(BorderCondition condition);

/// Returns the highest state that a border in `condition` asks of the router. A border that can
/// forward is never withdrawn, only deprioritized, so a condition that all borders share loses no
/// traffic.
link::HelloState get_routing_state(BorderCondition condition);

}  // namespace blocknat::border
