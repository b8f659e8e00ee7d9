#pragma once

// The numbers on which the leader and the borders must agree for rule S8.
// models/border_permits.pml and models/zone_quorums.pml check them.

#include <algorithm>

#include "base/time.h"
#include "protocol/log.pb.h"

namespace blocknat {

/// Once the log has a marker, a border forwards for this long after it last asked a quorum whether
/// it has every fence. All nodes must use the same value; only simulations change it.
inline constexpr Duration kPermitDuration = 30s;

/// Returns how long a fence waits for the permits of the borders that it skips. The margin covers
/// different clock rates, and the 3 s for which a kernel program outlives its daemon's permit.
constexpr Duration get_permit_wait(Duration permit_duration) {
  return permit_duration * 4 / 3;
}

/// Returns how many of the members a fence may lack. One more always includes a border that has the
/// fence. It is under half, so the disks of a cold start include two that have it (S9).
inline int count_skippable_borders(int member_count, std::uint32_t stated_count) {
  return std::max(member_count / 3, std::min<int>(stated_count, (member_count - 1) / 2));
}

inline bool can_skip_zone(int member_count, int zone_member_count) {
  return zone_member_count <= count_skippable_borders(member_count, zone_member_count);
}

inline int count_skippable_borders(const proto::BorderMembership& membership) {
  return count_skippable_borders(membership.members_size(), membership.skippable_count());
}

inline int count_skippable_previous_borders(const proto::BorderMembership& membership) {
  return count_skippable_borders(membership.previous_members_size(),
                                 membership.previous_skippable_count());
}

/// The same for witnesses. One of two may be missing, because it may be the fenced host.
constexpr int count_skippable_witnesses(int witness_count) {
  return witness_count < 2 ? 0 : std::max(1, witness_count / 3);
}

/// Returns whether every border has known the witnesses of `marker`, or an earlier set that must
/// agree with them. Until then no fence skips a border by its permit, and none starts from them.
inline bool is_established(const proto::WitnessMarker& marker) {
  return marker.settled() || !marker.previous_witnesses().empty();
}

}  // namespace blocknat
