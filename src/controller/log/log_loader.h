#pragma once

#include <optional>
#include <utility>

#include "controller/log/log_replica.h"
#include "store/log_store.h"

namespace blocknat::controller {

/// Names a quorum read that has not begun yet.
using ReadToken = store::RequestId;

inline Revision to_revision(const store::LogHead& head) {
  return {.epoch = head.epoch, .sequence = head.sequence, .hash = head.hash};
}

inline store::LogHead to_log_head(const Revision& revision) {
  return {.epoch = revision.epoch, .sequence = revision.sequence, .hash = revision.hash};
}

/// Brings a LogReplica up to date with quorum reads of the store, one at a time. A task decodes a
/// checkpoint and the entries are applied in steps, which only delays the completion of a read.
class LogLoader {
 public:
  LogLoader(store::LogStore& store, LogReplica& log, TaskRunner& runner)
      : store_(store), log_(log), runner_(runner) {}

  ReadToken request_read() { return requested_token_ = last_request_id_ + 1; }
  /// Returns whether the replica has every entry that was committed when `token` was issued.
  bool is_read_complete(ReadToken token) const { return completed_token_ >= token; }
  /// Returns whether the replica has been verified against the current store epoch.
  bool is_loaded() const { return loaded_epoch_ != 0 && loaded_epoch_ == epoch_; }
  /// Returns the head at the first complete read of the current epoch.
  const Revision& get_loaded_revision() const { return loaded_revision_; }
  /// Returns the highest store epoch seen.
  std::uint64_t get_epoch() const { return epoch_; }
  std::uint64_t get_forced_epoch() const { return forced_epoch_; }
  /// See StoreStatus::requested_entries_after.
  const std::optional<store::LogHead>& get_entry_request() const { return entry_request_; }
  /// See StoreStatus::snapshot_boot_id.
  std::uint64_t get_snapshot_boot_id() const { return snapshot_boot_id_; }
  /// Returns, once, a revealed revision that the store turned out not to have.
  std::optional<Revision> take_lost_revision() { return std::exchange(lost_revision_, {}); }

  void handle_store_status(const store::StoreStatus& status);
  /// Only records `result`. apply_read_result must follow.
  void handle_read_result(store::RequestId request_id, std::optional<store::ReadResult> result,
                          MonotonicTime current_time);
  /// Returns true while a read result is not completely applied.
  bool has_read_result() const { return result_.has_value(); }
  bool is_decoding_checkpoint() const { return checkpoint_.is_pending(); }
  /// Applies the next part of the read result, if any. Fails if the store returned data that cannot
  /// be applied. The read is then retried.
  Status apply_read_result(MonotonicTime current_time);
  /// Begins a requested read, unless one is in flight or has just failed.
  void start_read(MonotonicTime current_time);

 private:
  enum class Progress { Incomplete, Consistent, Diverged };

  /// Diverged means that the replica has entries that the store does not.
  Result<Progress> apply_next_part(store::ReadResult& result, MonotonicTime current_time);
  void end_read();
  void discard_diverged_entries();

  store::LogStore& store_;
  LogReplica& log_;
  TaskRunner& runner_;
  /// Of the read with `last_request_id_`, and without its checkpoint.
  std::optional<store::ReadResult> result_;
  std::size_t applied_entry_count_ = 0;
  BackgroundTask<Result<ClusterState>> checkpoint_;
  store::RequestId last_request_id_ = 0;
  ReadToken requested_token_ = 0;
  ReadToken completed_token_ = 0;
  bool is_reading_ = false;
  Revision revision_at_request_;
  MonotonicTime retry_time_ = MonotonicTime::min();
  std::uint64_t epoch_ = 0;
  std::uint64_t forced_epoch_ = 0;
  std::uint64_t loaded_epoch_ = 0;
  Revision loaded_revision_;
  std::optional<Revision> lost_revision_;
  std::optional<store::LogHead> entry_request_;
  std::uint64_t snapshot_boot_id_ = 0;
};

}  // namespace blocknat::controller
