#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "controller/interface/control_plane.h"
#include "state/cluster_state.h"

namespace blocknat::controller {

/// How a revision reported by another node relates to this controller's committed history.
enum class Ancestry {
  /// In the history.
  Ancestor,
  /// Older than the remembered hashes, and not beyond a fork point.
  Trimmed,
  /// After the last committed entry.
  Ahead,
  /// Of an earlier epoch, and discarded by a cold start.
  BeyondFork,
  /// Another hash at a known epoch and sequence.
  Conflict,
};

/// A backlog of entries is applied in steps of this size, which take a few milliseconds.
inline constexpr std::size_t kMaxReplayBytesPerStep = std::size_t{128} << 10;

struct RetainedEntry {
  Revision revision;
  std::string bytes;
  MonotonicTime commit_time;
  /// Null once the entry is revealed.
  std::unique_ptr<DecodedEntry> decoded;
};

/// A controller's copy of the log in memory. It keeps the state at two revisions: the head, from
/// which the leader plans and borders are served, and the watermark, which is all that agents and
/// API clients may see (S2).
class LogReplica {
 public:
  explicit LogReplica(TaskRunner& runner = TaskRunner::get_inline_runner()) : runner_(runner) {}

  /// The committed state, plus the records of the leader's next entry if has_staged_records().
  const ClusterState& get_head_state() const { return head_state_; }
  const ClusterState& get_revealed_state() const { return revealed_state_; }
  const Revision& get_committed_revision() const { return head_state_.get_revision(); }
  const Revision& get_revealed_revision() const { return revealed_state_.get_revision(); }
  bool has_staged_records() const { return has_staged_records_; }

  /// Returns null unless the entry is retained. Entries after the watermark always are.
  const RetainedEntry* find_entry(std::uint64_t sequence) const;
  /// Returns the oldest retained entry after `sequence`, or null.
  const RetainedEntry* find_first_entry_after(std::uint64_t sequence) const;
  Ancestry get_ancestry(const Revision& revision) const;
  /// Returns the last committed sequence that a node at `revision` is known to have, or 0.
  std::uint64_t get_shared_sequence(const Revision& revision) const;

  /// Applies a valid record of the leader's next entry to the head state.
  void stage_record(const proto::LogRecord& record, StateChanges& changes);
  /// Appends `entry`, which holds exactly the staged records.
  void commit_staged_records(std::string bytes, DecodedEntry entry, MonotonicTime current_time);
  void discard_staged_records();

  /// Appends the successor of the committed revision, discarding staged records. An error changes
  /// nothing else.
  Status append_entry(std::string bytes, DecodedEntry entry, MonotonicTime current_time);
  /// Replaces the whole replica with a state that was revealed.
  void reset_state(ClusterState state);
  void discard_unrevealed_entries();
  /// Advances the watermark toward the committed `sequence` and notifies the observers. Returns
  /// false if it stopped early, after kMaxReplayBytesPerStep.
  bool publish_entries(std::uint64_t sequence);

  void add_observer(StateObserver& observer) { observers_.push_back(&observer); }

 private:
  void retain_entry(std::string bytes, DecodedEntry entry, MonotonicTime current_time);
  void rebuild_head_state();
  bool is_beyond_fork(const Revision& revision) const;

  TaskRunner& runner_;
  ClusterState head_state_;
  ClusterState revealed_state_;
  bool has_staged_records_ = false;
  /// Reverts the only staged record, if that is a takeover.
  std::optional<proto::LogRecord> undo_record_;
  std::deque<RetainedEntry> entries_;
  std::size_t retained_bytes_ = 0;
  /// Of the entries that were revealed since the two states last shared all their memory.
  std::size_t unshared_bytes_ = 0;
  /// Consecutive revisions that end with the committed one.
  std::deque<Revision> history_{Revision{}};
  std::vector<StateObserver*> observers_;
};

}  // namespace blocknat::controller
