#pragma once

#include <cstdint>
#include <set>
#include <utility>
#include <vector>

#include "base/address.h"

namespace blocknat::sim {

/// Returns the fewest (address, length) prefixes that contain all of `included` and no other
/// address of `excluded`. Each is as long as possible.
std::vector<std::pair<Ipv4Address, std::uint32_t>> compute_prefix_cover(
    const std::set<Ipv4Address>& included, const std::set<Ipv4Address>& excluded);

}  // namespace blocknat::sim
