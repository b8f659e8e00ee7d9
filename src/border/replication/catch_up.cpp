#include "border/replication/catch_up.h"

#include <algorithm>

namespace blocknat::border {
namespace {

/// A lone disk cannot show that it is not the old one.
constexpr int kMinColdStartDiskCount = 2;

/// Several disks may be old, so they are not used while a reachable node has a newer state.
bool is_newer_state_reachable(const CatchUpEvidence& evidence) {
  const Revision& applied = evidence.state->get_revision();
  return applied.is_before(evidence.announced_head) ||
         std::ranges::any_of(*evidence.peers, [&](const auto& entry) {
           return entry.second.is_fresh && entry.second.is_alive(evidence.current_time) &&
                  applied.is_before(entry.second.revision);
         });
}

}  // namespace

std::string_view to_string(CatchUpSource source) {
  switch (source) {
    case CatchUpSource::Controller:
      return "controller";
    case CatchUpSource::Peer:
      return "peer";
    case CatchUpSource::Disks:
      return "disks";
    case CatchUpSource::Witnesses:
      return "witnesses";
    case CatchUpSource::None:
      break;
  }
  return "none";
}

CatchUpSource evaluate_catch_up(const CatchUpEvidence& evidence) {
  const Revision& applied = evidence.state->get_revision();
  if (evidence.confirmed_head && !applied.is_before(*evidence.confirmed_head)) {
    return CatchUpSource::Controller;
  }
  const auto& members = evidence.state->get_border_membership().members();
  int disk_count = 0;
  for (const proto::Border& member : members) {
    if (member.name() == evidence.border_name) {
      disk_count += evidence.has_disk_state ? 1 : 0;
      continue;
    }
    const auto found = evidence.peers->find(member.name());
    if (found == evidence.peers->end()) {
      continue;
    }
    const Peer& peer = found->second;
    if (peer.confirmed_revision && !applied.is_before(*peer.confirmed_revision)) {
      return CatchUpSource::Peer;
    }
    // A disk counts once its state has been applied here, so the quorum is always that of the
    // newest membership on the counted disks.
    disk_count += peer.is_fresh && peer.has_disk_state && !applied.is_before(peer.revision) ? 1 : 0;
  }
  if (evidence.uptime < kColdStartDelay || is_newer_state_reachable(evidence)) {
    return CatchUpSource::None;
  }
  if (disk_count >= kMinColdStartDiskCount && 3 * disk_count > 2 * members.size()) {
    return CatchUpSource::Disks;
  }
  // A fence that lacked the witnesses is on every disk, and waited until they had heard of it from
  // a border or had lost contact.
  return (evidence.is_attested && disk_count >= kMinColdStartDiskCount) ||
                 evidence.is_attested_with_contact
             ? CatchUpSource::Witnesses
             : CatchUpSource::None;
}

}  // namespace blocknat::border
