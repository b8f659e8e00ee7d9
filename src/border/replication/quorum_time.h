#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "base/time.h"

namespace blocknat::border {

/// The time of evidence that does not exist.
inline constexpr MonotonicTime kNever = MonotonicTime::min();

/// Returns the latest time that more than `skippable_count` of `nodes` have reached, where
/// `get_time` returns a node's time or kNever.
MonotonicTime get_quorum_time(const auto& nodes, int skippable_count, const auto& get_time) {
  if (nodes.size() <= skippable_count) {
    return kNever;
  }
  std::vector<MonotonicTime> times;
  times.reserve(static_cast<std::size_t>(nodes.size()));
  for (const auto& node : nodes) {
    times.push_back(get_time(node));
  }
  const auto quorum_time = times.begin() + skippable_count;
  std::ranges::nth_element(times, quorum_time, std::greater{});
  return *quorum_time;
}

}  // namespace blocknat::border
