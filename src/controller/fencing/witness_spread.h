#pragma once

// Spreads the witnesses over the zones, so that a fence may lack those of any one zone.

#include <span>
#include <vector>

#include "protocol/resources.pb.h"

namespace blocknat::controller {

/// Bounds a border's queries, whatever the number of hosts.
inline constexpr std::size_t kMaxWitnessCount = 15;

/// Returns false if `witnesses` are complete, and have no zones or are spread well enough.
bool can_improve_witnesses(std::span<const proto::Host* const> witnesses);

/// Returns up to kMaxWitnessCount of `candidates`, in their order, with equal shares for the zones.
/// Within a zone it prefers the earlier ones. The hosts without a zone count as one zone. With
/// three or more zones, it takes fewer hosts rather than more of one zone than a fence may lack.
std::vector<const proto::Host*> spread_witnesses(std::span<const proto::Host* const> candidates);

}  // namespace blocknat::controller
