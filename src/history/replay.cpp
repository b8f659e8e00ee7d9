#include "history/replay.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/wall_time.h"

namespace blocknat::history {
namespace {

constexpr std::int64_t kMaxClockRegressionMs = 1000;

bool overlaps_interval(const SearchInterval& interval, std::optional<std::int64_t> start_unix_ms,
                       std::optional<std::int64_t> end_unix_ms) {
  return start_unix_ms.value_or(INT64_MIN) <= interval.end_unix_ms &&
         end_unix_ms.value_or(INT64_MAX) >= interval.start_unix_ms;
}

void add_gap(const SearchInterval& interval, const Gap& gap, std::vector<Gap>& gaps) {
  const bool is_empty =
      gap.start_unix_ms.value_or(INT64_MIN) >= gap.end_unix_ms.value_or(INT64_MAX);
  if (!is_empty && overlaps_interval(interval, gap.start_unix_ms, gap.end_unix_ms)) {
    gaps.push_back(gap);
  }
}

/// Reports the periods in which the records with an uncertain time may have been written.
class UncertainTimeTracker {
 public:
  UncertainTimeTracker(const SearchInterval& interval, std::vector<Gap>& gaps)
      : interval_(interval), gaps_(gaps) {}

  void add_record(const proto::HistoryRecord& record) {
    const WallTime time{record.time_unix_ms(), record.time_uncertainty_ms()};
    if (record.is_time_uncompared()) {
      uncompared_unix_ms_ = std::min(uncompared_unix_ms_, time.unix_ms);
      return;
    }
    // The first comparison of a clock also applies to the records before it.
    const std::int64_t first_unix_ms =
        std::min(std::exchange(uncompared_unix_ms_, INT64_MAX), time.unix_ms);
    if (time.uncertainty_ms == 0) {
      flush_gap(time.unix_ms);
      certain_unix_ms_ = time.unix_ms;
    } else {
      earliest_unix_ms_ = std::min(earliest_unix_ms_, first_unix_ms - time.uncertainty_ms);
      latest_unix_ms_ = std::max(latest_unix_ms_, time.get_latest_unix_ms());
    }
  }

  /// The records so far were written before `end_unix_ms`.
  void flush_gap(std::int64_t end_unix_ms) {
    add_gap(interval_,
            {std::max(std::exchange(earliest_unix_ms_, INT64_MAX), certain_unix_ms_),
             std::min(std::exchange(latest_unix_ms_, INT64_MIN), end_unix_ms)},
            gaps_);
  }

 private:
  const SearchInterval& interval_;
  std::vector<Gap>& gaps_;
  /// The time of the last record without uncertainty, and the bounds of the later records.
  std::int64_t certain_unix_ms_ = INT64_MIN;
  std::int64_t earliest_unix_ms_ = INT64_MAX;
  std::int64_t latest_unix_ms_ = INT64_MIN;
  std::int64_t uncompared_unix_ms_ = INT64_MAX;
};

}  // namespace

Status replay_segment(const SegmentPeriod& segment, const SearchInterval& interval,
                      PortTracker& tracker, const StateVisitor& visit_state,
                      std::vector<Gap>& gaps) {
  const auto& [file, next_start_unix_ms] = segment;
  BLOCKNAT_ASSIGN_OR_RETURN(reader, SegmentReader::open(file.path));
  BLOCKNAT_RETURN_IF_ERROR(tracker.load_snapshot(reader.get_frame()));
  std::int64_t state_unix_ms = file.start_unix_ms;
  const auto visit_state_until = [&](std::int64_t end_unix_ms) {
    end_unix_ms = std::max(state_unix_ms, end_unix_ms);
    if (overlaps_interval(interval, state_unix_ms, end_unix_ms)) {
      visit_state(std::max(state_unix_ms, interval.start_unix_ms),
                  std::min(end_unix_ms, interval.end_unix_ms));
    }
  };
  UncertainTimeTracker uncertain_times(interval, gaps);
  for (proto::HistoryRecord record;
       reader.advance_frame() && parse_payload(reader.get_frame(), record);) {
    if (record.time_unix_ms() + kMaxClockRegressionMs < state_unix_ms) {
      // One of the two clocks was wrong, so times in between identify no state.
      add_gap(interval, {record.time_unix_ms(), state_unix_ms}, gaps);
    }
    uncertain_times.add_record(record);
    visit_state_until(record.time_unix_ms());
    const bool was_holder_unknown = tracker.is_holder_unknown();
    tracker.apply_record(record);
    if (was_holder_unknown && !tracker.is_holder_unknown()) {
      add_gap(interval, {file.start_unix_ms, record.time_unix_ms()}, gaps);
    }
    state_unix_ms = record.time_unix_ms();
  }
  uncertain_times.flush_gap(INT64_MAX);
  if (tracker.is_holder_unknown()) {
    add_gap(interval, {file.start_unix_ms, next_start_unix_ms}, gaps);
  } else if (!next_start_unix_ms && interval.is_history_current &&
             reader.get_offset() >= file.size) {
    visit_state_until(INT64_MAX);
  } else {
    visit_state_until(state_unix_ms);
    add_gap(interval, {state_unix_ms, next_start_unix_ms}, gaps);
  }
  return {};
}

std::vector<SegmentPeriod> select_segments(const std::vector<SegmentFile>& files,
                                           const SearchInterval& interval, std::vector<Gap>& gaps) {
  const auto get_start_time = [&](std::size_t index) {
    return index < files.size() ? std::optional(files[index].start_unix_ms) : std::nullopt;
  };
  add_gap(interval, {.end_unix_ms = get_start_time(0)}, gaps);
  std::vector<SegmentPeriod> segments;
  for (std::size_t index = 0; index < files.size(); ++index) {
    const auto [earliest_unix_ms, latest_unix_ms] =
        std::minmax({files[index].start_unix_ms, get_start_time(index + 1).value_or(INT64_MAX)});
    if (overlaps_interval(interval, earliest_unix_ms, latest_unix_ms)) {
      segments.push_back({files[index], get_start_time(index + 1)});
    }
  }
  return segments;
}

void record_replay_failure(const SegmentPeriod& segment, const SearchInterval& interval,
                           const Error& error, std::vector<Gap>& gaps) {
  spdlog::warn("cannot replay {}: {}", segment.file.path.string(), error.message);
  add_gap(interval, {segment.file.start_unix_ms, segment.next_start_unix_ms}, gaps);
}

}  // namespace blocknat::history
