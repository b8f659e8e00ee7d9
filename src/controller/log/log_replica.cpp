#include "controller/log/log_replica.h"

#include "base/check.h"

namespace blocknat::controller {
namespace {

// A border that is further behind than the retained entries gets a snapshot.
constexpr std::size_t kMaxRetainedEntryCount = 4096;
constexpr std::size_t kMaxRetainedBytes = std::size_t{8} << 20;
constexpr std::size_t kMaxHistorySize = 65536;
/// Each entry gives both states their own copy of what it changes.
constexpr std::size_t kMaxUnsharedBytes = std::size_t{256} << 10;

}  // namespace

const RetainedEntry* LogReplica::find_entry(std::uint64_t sequence) const {
  if (entries_.empty() || sequence < entries_.front().revision.sequence ||
      sequence > entries_.back().revision.sequence) {
    return nullptr;
  }
  return &entries_[sequence - entries_.front().revision.sequence];
}

const RetainedEntry* LogReplica::find_first_entry_after(std::uint64_t sequence) const {
  return entries_.empty() ? nullptr
                          : find_entry(std::max(sequence + 1, entries_.front().revision.sequence));
}

Ancestry LogReplica::get_ancestry(const Revision& revision) const {
  if (get_committed_revision().is_before(revision)) {
    return Ancestry::Ahead;
  }
  if (revision.sequence != 0 && is_beyond_fork(revision)) {
    return Ancestry::BeyondFork;
  }
  if (revision.sequence < history_.front().sequence) {
    return Ancestry::Trimmed;
  }
  return history_[revision.sequence - history_.front().sequence] == revision ? Ancestry::Ancestor
                                                                             : Ancestry::Conflict;
}

bool LogReplica::is_beyond_fork(const Revision& revision) const {
  const std::vector<proto::EpochFork>& forks = head_state_.get_epoch_forks();
  for (const proto::EpochFork& fork : forks) {
    if (fork.epoch() > revision.epoch) {
      return from_proto(fork.fork_point()).is_before(revision) ||
             revision.sequence > fork.fork_point().sequence();
    }
  }
  return revision.epoch != get_committed_revision().epoch;
}

std::uint64_t LogReplica::get_shared_sequence(const Revision& revision) const {
  const Revision& committed = get_committed_revision();
  if (revision.epoch == committed.epoch && revision.sequence > committed.sequence) {
    return committed.sequence;
  }
  return get_ancestry(revision) == Ancestry::Ancestor ? revision.sequence : 0;
}

void LogReplica::stage_record(const proto::LogRecord& record, StateChanges& changes) {
  undo_record_.reset();
  if (!has_staged_records_ && record.has_takeover()) {
    *undo_record_.emplace().mutable_takeover() = head_state_.get_leader();
  }
  has_staged_records_ = true;
  const Status status = head_state_.apply_record(record, &changes);
  BLOCKNAT_CHECK(status.has_value(), "planned an invalid record: {}", status.error().message);
}

void LogReplica::commit_staged_records(std::string bytes, DecodedEntry entry,
                                       MonotonicTime current_time) {
  has_staged_records_ = false;
  head_state_.advance_revision(entry.revision);
  retain_entry(std::move(bytes), std::move(entry), current_time);
}

void LogReplica::discard_staged_records() {
  if (has_staged_records_ && undo_record_) {
    has_staged_records_ = false;
    BLOCKNAT_CHECK(head_state_.apply_record(*undo_record_, nullptr).has_value());
  } else if (has_staged_records_) {
    rebuild_head_state();
  }
}

Status LogReplica::append_entry(std::string bytes, DecodedEntry entry, MonotonicTime current_time) {
  discard_staged_records();
  Status status = head_state_.apply_entry(entry, nullptr);
  if (status) {
    retain_entry(std::move(bytes), std::move(entry), current_time);
  } else {
    rebuild_head_state();
  }
  return status;
}

void LogReplica::reset_state(ClusterState state) {
  for (StateObserver* observer : observers_) {
    observer->compare_states(revealed_state_, state);
  }
  runner_.discard_value(std::exchange(revealed_state_, std::move(state)));
  entries_.clear();
  retained_bytes_ = 0;
  history_ = {get_revealed_revision()};
  rebuild_head_state();
  for (StateObserver* observer : observers_) {
    observer->handle_state_reloaded(revealed_state_);
  }
}

void LogReplica::discard_unrevealed_entries() {
  while (!entries_.empty() && entries_.back().decoded) {
    retained_bytes_ -= entries_.back().bytes.size();
    entries_.pop_back();
    history_.pop_back();
  }
  rebuild_head_state();
}

bool LogReplica::publish_entries(std::uint64_t sequence) {
  for (std::size_t byte_count = 0;
       get_revealed_revision().sequence < sequence && byte_count < kMaxReplayBytesPerStep;) {
    RetainedEntry& entry =
        entries_.at(get_revealed_revision().sequence + 1 - entries_.front().revision.sequence);
    StateChanges changes;
    BLOCKNAT_CHECK(revealed_state_.apply_entry(*entry.decoded, &changes).has_value());
    for (StateObserver* observer : observers_) {
      observer->handle_entry_revealed(*entry.decoded, changes, revealed_state_);
    }
    entry.decoded.reset();
    byte_count += entry.bytes.size();
    unshared_bytes_ += entry.bytes.size();
  }
  while ((entries_.size() > kMaxRetainedEntryCount || retained_bytes_ > kMaxRetainedBytes) &&
         !entries_.front().decoded) {
    retained_bytes_ -= entries_.front().bytes.size();
    entries_.pop_front();
  }
  if (unshared_bytes_ >= kMaxUnsharedBytes && !has_staged_records_ &&
      get_revealed_revision() == get_committed_revision()) {
    rebuild_head_state();
  }
  return get_revealed_revision().sequence >= sequence;
}

void LogReplica::retain_entry(std::string bytes, DecodedEntry entry, MonotonicTime current_time) {
  const Revision revision = entry.revision;
  history_.push_back(revision);
  if (history_.size() > kMaxHistorySize) {
    history_.pop_front();
  }
  retained_bytes_ += bytes.size();
  entries_.push_back({.revision = revision,
                      .bytes = std::move(bytes),
                      .commit_time = current_time,
                      .decoded = std::make_unique<DecodedEntry>(std::move(entry))});
}

void LogReplica::rebuild_head_state() {
  has_staged_records_ = false;
  unshared_bytes_ = 0;
  runner_.discard_value(std::exchange(head_state_, revealed_state_));
  for (const RetainedEntry& entry : entries_) {
    if (entry.decoded) {
      BLOCKNAT_CHECK(head_state_.apply_entry(*entry.decoded, nullptr).has_value());
    }
  }
}

}  // namespace blocknat::controller
