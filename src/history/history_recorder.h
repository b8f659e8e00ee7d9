#pragma once

#include "base/wall_time.h"
#include "history/history_writer.h"
#include "io/worker_thread.h"
#include "state/cluster_state.h"

namespace blocknat::history {

/// Copies the revealed log to the history without blocking the loop. Entries wait in memory for a
/// slow or failing disk. Beyond `max_backlog_bytes` they are dropped, and recording restarts from a
/// snapshot when the disk has caught up; queries report the resulting gap.
class HistoryRecorder {
 public:
  HistoryRecorder(EventLoop& loop, const HistoryOptions& options);
  HistoryRecorder(const HistoryRecorder&) = delete;
  HistoryRecorder& operator=(const HistoryRecorder&) = delete;
  ~HistoryRecorder();

  /// `state` includes `entry`. An entry that is already recorded is ignored.
  void record_entry(const DecodedEntry& entry, const StateChanges& changes,
                    const ClusterState& state);

  /// Writes everything up to `state`, then tells `callback` whether the files reach that far.
  /// `wall_time` dates a new segment, if one is needed.
  void flush_state(const ClusterState& state, WallTime wall_time,
                   std::function<void(bool is_current)> callback);

  const std::filesystem::path& get_directory() const { return options_.directory; }
  HistoryUsage get_usage() const { return writer_.get_usage(); }
  std::uint64_t get_failure_count() const { return failure_count_; }

 private:
  void start_segment(const ClusterState& state, std::int64_t start_unix_ms);
  bool is_segment_full() const;
  void flush_buffer();
  void queue_write(HistoryWriter::Write write);
  /// Calls `on_complete`, if it is set, with whether everything queued so far is written.
  void write_backlog(std::function<void(bool)> on_complete = {});

  HistoryOptions options_;
  HistoryWriter writer_;  ///< After construction, used only on `worker_`.
  /// The last revision passed to the buffer or the writer. Empty if a new segment is needed.
  std::optional<Revision> last_revision_;
  std::string buffer_;
  std::size_t segment_snapshot_bytes_ = 0;
  std::size_t segment_record_bytes_ = 0;
  /// What the writer has yet to write. Snapshots are limited by their number, whatever their size.
  std::size_t backlog_record_bytes_ = 0;
  std::size_t backlog_snapshot_count_ = 0;
  std::uint64_t failure_count_ = 0;
  Timer flush_timer_;
  Timer retry_timer_;
  WorkerThread worker_;
};

}  // namespace blocknat::history
