#pragma once

#include <algorithm>
#include <string_view>

#include "base/address.h"
#include "state/cluster_state.h"
#include "state/permit_rules.h"

namespace blocknat {

/// Addresses bind only once the first witnesses are established, which takes every border. Until
/// then, as after a restore into a new cluster, the members may be machines that never ran in it.
inline bool are_addresses_bound(const proto::WitnessMarker& marker) {
  return is_established(marker) || marker.keeps_addresses_bound();
}

/// Returns whether a present or leaving member has `name`, and is bound to an address other than
/// `address`.
inline bool has_member_at_other_address(const ClusterState& state, std::string_view name,
                                        Ipv4Address address) {
  const auto differs = [&](const proto::Border& member) {
    return member.name() == name && Ipv4Address(member.underlay_address()) != address;
  };
  const proto::BorderMembership& membership = state.get_border_membership();
  return are_addresses_bound(state.get_witness_marker()) &&
         (std::ranges::any_of(membership.members(), differs) ||
          std::ranges::any_of(membership.previous_members(), differs));
}

}  // namespace blocknat
