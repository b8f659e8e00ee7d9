#include "controller/log/log_writer.h"

#include <utility>

#include "controller/log/log_loader.h"

namespace blocknat::controller {

LogWriter::LogWriter(store::LogStore& store, LogReplica& log, std::uint64_t epoch,
                     store::RequestId first_request_id)
    : store_(store),
      log_(log),
      epoch_(epoch),
      request_id_(first_request_id),
      expected_head_(log.get_committed_revision()) {}

void LogWriter::stage_record(proto::LogRecord record, StateChanges& changes) {
  log_.stage_record(record, changes);
  staged_bytes_ += record.ByteSizeLong();
  *entry_.entry.add_records() = std::move(record);
}

void LogWriter::append_entry(WallTime wall_time, MonotonicTime current_time) {
  proto::LogEntry& entry = entry_.entry;
  entry.set_format_version(kLogFormatVersion);
  entry.set_epoch(epoch_);
  entry.set_sequence(expected_head_.sequence + 1);
  entry.set_previous_hash(expected_head_.hash);
  entry.set_time_unix_ms(wall_time.unix_ms);
  entry.set_time_uncertainty_ms(wall_time.uncertainty_ms);
  entry.set_is_time_uncompared(!wall_time.is_compared);
  request_.entry = entry.SerializeAsString();
  entry_.revision = {epoch_, entry.sequence(), compute_entry_hash(request_.entry)};
  request_.expected_head = to_log_head(expected_head_);
  request_.new_head = to_log_head(entry_.revision);
  for (const proto::Border& member : log_.get_head_state().get_border_membership().members()) {
    request_.border_names.push_back(member.name());
  }
  append_time_ = current_time;
  store_.append_entry(++request_id_, request_);
}

void LogWriter::retry_append() {
  if (std::exchange(needs_retry_, false)) {
    store_.append_entry(++request_id_, request_);
  }
}

LogWriter::Outcome LogWriter::handle_append_result(store::RequestId request_id,
                                                   store::AppendOutcome outcome,
                                                   MonotonicTime current_time) {
  if (!append_time_ || request_id != request_id_) {
    return Outcome::Pending;
  }
  if (outcome != store::AppendOutcome::Committed) {
    needs_retry_ = outcome == store::AppendOutcome::Unknown;
    return needs_retry_ ? Outcome::Pending : Outcome::Conflict;
  }
  log_.commit_staged_records(std::move(request_.entry), std::move(entry_), current_time);
  finish_append();
  return Outcome::Committed;
}

LogWriter::Outcome LogWriter::check_replica() {
  const Revision& committed = log_.get_committed_revision();
  if (append_time_ && committed == entry_.revision) {
    finish_append();
    return Outcome::Committed;
  }
  const bool is_unchanged =
      committed == expected_head_ && log_.has_staged_records() == has_staged_records();
  return is_unchanged ? Outcome::Pending : Outcome::Conflict;
}

void LogWriter::finish_append() {
  expected_head_ = log_.get_committed_revision();
  entry_ = {};
  request_ = {};
  staged_bytes_ = 0;
  append_time_.reset();
  needs_retry_ = false;
}

}  // namespace blocknat::controller
