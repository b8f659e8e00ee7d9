#pragma once

#include "io/clock.h"
#include "io/time_namespace.h"

namespace blocknat::border {

/// Returns the time that a border's core and workers use. Unlike get_monotonic_time, it counts a
/// suspend of the machine, during which a fence may wait out the permit (S8).
inline MonotonicTime get_border_time() {
  return MonotonicTime(get_boot_time());
}

/// Converts `border_time` to the clock of timers and sleeps. It must not be kNoDeadline.
inline MonotonicTime to_monotonic_time(MonotonicTime border_time) {
  const Duration remaining_time = border_time - get_border_time();
  return get_monotonic_time() + remaining_time;
}

}  // namespace blocknat::border
