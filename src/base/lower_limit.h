#pragma once

#include <algorithm>
#include <cstdint>

namespace blocknat {

/// Returns the stricter of two limits, of which 0 means unlimited.
constexpr std::uint32_t select_lower_limit(std::uint32_t first, std::uint32_t second) {
  return first == 0 || second == 0 ? std::max(first, second) : std::min(first, second);
}

}  // namespace blocknat
