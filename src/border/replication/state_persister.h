#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "state/cluster_state.h"

namespace blocknat::border {

/// A change to the state file. It is complete once it has been fsynced.
struct StateWrite {
  /// Returns the bytes to write. With `snapshot`, this takes time that grows with the state.
  std::string encode_bytes() const;

  /// True: atomically replace the file with the bytes. False: append them.
  bool replaces_file = false;
  /// The bytes are `records`, then `snapshot` unless it is null, then `epoch_promise`.
  std::string records;
  std::shared_ptr<const ClusterState> snapshot;
  std::optional<std::uint64_t> epoch_promise;
};

/// Decides what to write to the state file and tracks what is durable. One write is in flight at
/// a time, and the entries that arrive meanwhile share the next one.
class StatePersister {
 public:
  struct DurableState {
    Revision revision;
    std::uint64_t promised_epoch = 0;

    bool operator==(const DurableState&) const = default;
  };

  StatePersister() = default;
  /// `loaded_bytes` is the valid prefix of the state file, which holds `loaded_state`.
  StatePersister(std::string_view loaded_bytes, DurableState loaded_state)
      : loaded_bytes_(loaded_bytes), durable_(loaded_state) {}

  void record_entry(std::string_view encoded_entry);
  /// The state was replaced, so the next write is a snapshot.
  void require_snapshot();
  /// The state gained StateScope::Full, so a snapshot is due although its revision is the same.
  void record_scope_change();
  /// Postpones each compaction by up to as many entries again, depending on the random `seed`.
  /// Borders get the same entries, and would otherwise all delay their acknowledgments at once.
  void spread_compactions(std::uint64_t seed) { compaction_delay_percent_ = seed % 101; }
  /// See BorderReport.unconfirmed.
  void set_unconfirmed(bool is_unconfirmed);
  bool is_unconfirmed() const { return is_unconfirmed_; }

  /// Returns the write to start now, if any. Until `is_caught_up`, only epoch promises are written:
  /// a copy of a peer's old disk must never count as one more disk in a cold start (S9).
  std::optional<StateWrite> take_write(const ClusterState& state, std::uint64_t promised_epoch,
                                       bool is_caught_up, MonotonicTime current_time);
  void complete_write(bool succeeded, MonotonicTime current_time);

  /// Returns when take_write can start the write that it last postponed.
  MonotonicTime get_next_deadline() const { return is_postponed_ ? next_write_time_ : kNoDeadline; }
  const DurableState& get_durable_state() const { return durable_; }

 private:
  StateWrite build_state_write(const ClusterState& state);

  /// Released by the first snapshot.
  std::string loaded_bytes_;
  std::string pending_records_;
  /// The first write of a process replaces the file, which may end in a torn record.
  bool needs_snapshot_ = true;
  std::size_t snapshot_size_ = 0;
  std::size_t appended_size_ = 0;
  std::size_t compaction_delay_percent_ = 0;
  DurableState durable_;
  std::optional<DurableState> in_flight_;
  MonotonicTime next_write_time_;
  bool is_unconfirmed_ = false;
  bool has_unsaved_confirmation_ = false;
  bool has_unsaved_scope_ = false;
  bool is_postponed_ = false;
};

}  // namespace blocknat::border
