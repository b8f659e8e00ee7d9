#pragma once

#include <optional>
#include <string_view>

#include "border/replication/peer.h"
#include "state/cluster_state.h"

namespace blocknat::border {

/// The evidence on which a border started to forward.
enum class CatchUpSource : std::uint8_t { None, Controller, Peer, Disks, Witnesses };

std::string_view to_string(CatchUpSource source);

/// Controllers and forwarding peers have this long to answer before other evidence is used.
inline constexpr Duration kColdStartDelay = 300ms;

struct CatchUpEvidence {
  std::string_view border_name;
  const ClusterState* state = nullptr;
  const PeerMap* peers = nullptr;
  /// The head that a controller read from a quorum after this process started.
  std::optional<Revision> confirmed_head;
  /// The newest head among the controllers that are reachable now.
  Revision announced_head;
  bool has_disk_state = false;
  /// See WitnessTracker::get_attestation_time. Both require an established marker.
  bool is_attested = false;
  bool is_attested_with_contact = false;
  Duration uptime{};
  MonotonicTime current_time;
};

/// Rule S9. Returns CatchUpSource::None until the state has every fence that passed its rounds.
CatchUpSource evaluate_catch_up(const CatchUpEvidence& evidence);

}  // namespace blocknat::border
