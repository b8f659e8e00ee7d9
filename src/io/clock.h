#pragma once

#include <chrono>
#include <cstdint>
#include <ctime>

#include "base/time.h"

namespace blocknat {

inline MonotonicTime get_monotonic_time() {
  return std::chrono::steady_clock::now();
}

inline Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

/// Returns the wall clock. It may be wrong or jump: use it for display only.
inline std::int64_t get_unix_milliseconds() {
  return to_milliseconds(std::chrono::system_clock::now().time_since_epoch());
}

}  // namespace blocknat
