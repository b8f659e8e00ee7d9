#pragma once

#include <optional>

#include "base/wall_time.h"
#include "controller/log/log_replica.h"
#include "store/log_store.h"

namespace blocknat::controller {

/// Builds and appends a leader's log entries, one at a time (S1). Staged records take effect on
/// the head state at once, so that each is planned against the ones before it.
class LogWriter {
 public:
  enum class Outcome { Pending, Committed, Conflict };

  /// `first_request_id` must differ from the IDs that earlier writers have used.
  LogWriter(store::LogStore& store, LogReplica& log, std::uint64_t epoch,
            store::RequestId first_request_id);

  void stage_record(proto::LogRecord record, StateChanges& changes);
  bool has_staged_records() const { return entry_.entry.records_size() != 0; }
  std::size_t get_staged_bytes() const { return staged_bytes_; }

  /// Appends the staged records, which may be none, as one entry.
  void append_entry(WallTime wall_time, MonotonicTime current_time);
  /// Returns when the append in flight began.
  const std::optional<MonotonicTime>& get_append_time() const { return append_time_; }
  /// Repeats an append whose outcome is unknown.
  void retry_append();
  Outcome handle_append_result(store::RequestId request_id, store::AppendOutcome outcome,
                               MonotonicTime current_time);

  /// Checks the replica for entries that a read or a peer has added: this writer's own entry
  /// gives Committed, and any other change gives Conflict.
  Outcome check_replica();

 private:
  void finish_append();

  store::LogStore& store_;
  LogReplica& log_;
  std::uint64_t epoch_;
  store::RequestId request_id_;
  Revision expected_head_;
  DecodedEntry entry_;
  std::size_t staged_bytes_ = 0;
  store::AppendRequest request_;
  std::optional<MonotonicTime> append_time_;
  bool needs_retry_ = false;
};

}  // namespace blocknat::controller
