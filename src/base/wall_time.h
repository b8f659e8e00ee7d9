#pragma once

#include <cstdint>

namespace blocknat {

/// A reading of the wall clock, and the result of its comparison with other machines' clocks.
struct WallTime {
  std::int64_t unix_ms = 0;
  /// The distance to the farthest clock that contradicts `unix_ms` and is not outvoted.
  std::int64_t uncertainty_ms = 0;
  /// False until another machine's clock has been read.
  bool is_compared = true;

  std::int64_t get_earliest_unix_ms() const { return unix_ms - uncertainty_ms; }
  std::int64_t get_latest_unix_ms() const { return unix_ms + uncertainty_ms; }
  /// Returns whether `deadline_unix_ms` has passed by every clock that may be right.
  bool has_reached(std::int64_t deadline_unix_ms) const {
    return is_compared && get_earliest_unix_ms() >= deadline_unix_ms;
  }
};

}  // namespace blocknat
