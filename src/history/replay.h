#pragma once

// Replays the states of a period, and finds its gaps.

#include <functional>

#include "history/port_tracker.h"

namespace blocknat::history {

/// A period without reliable history. An empty bound is open.
struct Gap {
  std::optional<std::int64_t> start_unix_ms;
  std::optional<std::int64_t> end_unix_ms;
};

/// Includes both bounds.
struct SearchInterval {
  std::int64_t start_unix_ms = 0;
  std::int64_t end_unix_ms = 0;
  /// The last recorded state is still the cluster's state.
  bool is_history_current = true;
};

struct SegmentPeriod {
  SegmentFile file;
  /// Empty for the newest segment.
  std::optional<std::int64_t> next_start_unix_ms;
};

/// Receives the part of the interval in which the tracker's state was the cluster's.
using StateVisitor = std::function<void(std::int64_t start_unix_ms, std::int64_t end_unix_ms)>;

/// Returns those of `files` that overlap `interval`. Adds the time before all `files` to `gaps`.
std::vector<SegmentPeriod> select_segments(const std::vector<SegmentFile>& files,
                                           const SearchInterval& interval, std::vector<Gap>& gaps);

/// Loads the segment into a new `tracker`, and adds its gaps in `interval` to `gaps`.
Status replay_segment(const SegmentPeriod& segment, const SearchInterval& interval,
                      PortTracker& tracker, const StateVisitor& visit_state,
                      std::vector<Gap>& gaps);

/// Logs `error`, and makes the whole segment a gap.
void record_replay_failure(const SegmentPeriod& segment, const SearchInterval& interval,
                           const Error& error, std::vector<Gap>& gaps);

}  // namespace blocknat::history
