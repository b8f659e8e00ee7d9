#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "base/time.h"
#include "history/segment.h"
#include "io/file_descriptor.h"

namespace blocknat::history {

struct HistoryOptions {
  std::filesystem::path directory;
  /// The oldest segments are deleted to stay below this total.
  std::uintmax_t max_total_bytes = std::uintmax_t{8} << 30;
  /// They are also deleted while the file system has less than this available, because the
  /// replicated store shares it.
  std::uintmax_t min_available_bytes = std::uintmax_t{1} << 30;
  /// A segment is closed at this many bytes of records, which bounds the time of a lookup. It grows
  /// with snapshots above 32 MiB, which would otherwise take most of `max_total_bytes`.
  std::size_t max_record_bytes = 32 << 20;
  /// Records wait in memory for a slow or failing disk up to this size. Later ones are dropped.
  std::size_t max_backlog_bytes = 256 << 20;
  /// The time between the attempts of a write that fails.
  Duration retry_interval = 10s;
};

/// The history's use of the disk, when its newest segment was started or resumed.
struct HistoryUsage {
  std::int64_t start_unix_ms = 0;
  std::uintmax_t closed_bytes = 0;
  /// The size at which the oldest segments are deleted, by either limit of HistoryOptions.
  std::uintmax_t capacity_bytes = 0;
};

/// Appends to the segment files with blocking I/O. A write that fails is kept and repeated, and
/// deletes nothing.
class HistoryWriter {
 public:
  struct Position {
    Revision revision;
    std::size_t snapshot_bytes = 0;
    std::size_t record_bytes = 0;
  };

  struct SegmentStart {
    Revision revision;
    std::int64_t unix_ms = 0;
  };

  struct Write {
    /// If set, `bytes` is a new segment's snapshot. Otherwise it has the frames of the successors
    /// of the last revision.
    std::optional<SegmentStart> segment_start;
    std::string bytes;
  };

  /// What one call of write_backlog has written.
  struct Progress {
    std::size_t record_bytes = 0;
    std::size_t snapshot_count = 0;
    Status status;
    bool has_backlog = false;
  };

  explicit HistoryWriter(HistoryOptions options) : options_(std::move(options)) {}

  /// Reopens the newest segment, truncates its torn tail, and returns its end.
  Result<Position> resume_segment();
  void queue_write(Write write) { backlog_.push_back(std::move(write)); }
  /// Performs the queued writes in order, until one fails. After a failure it does nothing for
  /// `retry_interval`.
  Progress write_backlog();
  /// Thread-safe.
  HistoryUsage get_usage() const;

 private:
  Status start_segment(SegmentStart start, std::string_view snapshot);
  Status append_records(std::string_view frames);
  /// Opens `segment_path_` for appending, without anything beyond `segment_bytes_`.
  Status open_segment();
  void delete_old_segments() const;
  void measure_usage();

  HistoryOptions options_;
  std::deque<Write> backlog_;
  MonotonicTime retry_time_;
  /// The newest segment, and the size of its complete frames.
  std::filesystem::path segment_path_;
  std::size_t segment_bytes_ = 0;
  FileDescriptor descriptor_;
  mutable std::mutex usage_mutex_;
  HistoryUsage usage_;
};

}  // namespace blocknat::history
