// The transfer of a snapshot to a border, from a controller or from another border. It moves in
// acknowledged chunks, so no message, timeout or step of an event loop grows with the state.
#pragma once

#include <optional>
#include <string>

#include "base/task_runner.h"
#include "base/time.h"
#include "state/cluster_state.h"

namespace blocknat {

inline constexpr std::size_t kDefaultSnapshotChunkBytes = std::size_t{256} << 10;

/// What a sender knows about its transfer to one recipient.
struct SnapshotCursor {
  /// `progress` is null for a border of release 0.2.0, which takes only whole snapshots.
  void record_progress(const proto::SnapshotProgress* progress, MonotonicTime current_time);

  bool accepts_chunks = false;
  proto::SnapshotProgress recipient;
  /// The transfer to which the following members refer.
  std::uint64_t transfer_id = 0;
  std::uint64_t acknowledged_bytes = 0;
  std::uint64_t sent_bytes = 0;
  /// Only a message of the recipient after this time shows that a chunk was lost.
  MonotonicTime retransmit_time;
};

/// One snapshot that all recipients share. It is encoded in a task.
class SnapshotSender {
 public:
  /// `boot_id` makes the transfer IDs unique.
  SnapshotSender(TaskRunner& runner, std::uint64_t boot_id, std::size_t chunk_bytes)
      : runner_(runner), transfer_id_(boot_id), chunk_bytes_(chunk_bytes) {}

  /// Returns nothing unless a snapshot exists or is being encoded.
  const std::optional<Revision>& get_revision() const { return revision_; }
  /// Replaces the snapshot, unless one is still being encoded.
  void start_encoding(const ClusterState& state, MonotonicTime current_time);
  /// Collects a finished snapshot, and frees one that has not been used for a while.
  void update_snapshot(MonotonicTime current_time);

  /// Returns null while the snapshot is being encoded.
  const std::string* find_whole_snapshot(MonotonicTime current_time);
  /// Returns true if the recipient is occupied with another snapshot.
  bool is_recipient_busy(const SnapshotCursor& cursor) const;
  /// Returns the recipient's next chunk, if one is due. Requires a snapshot.
  std::optional<proto::SnapshotChunk> take_chunk(SnapshotCursor& cursor,
                                                 MonotonicTime current_time);

 private:
  TaskRunner& runner_;
  std::uint64_t transfer_id_;
  std::size_t chunk_bytes_;
  std::optional<Revision> revision_;
  BackgroundTask<std::string> encoding_;
  std::string bytes_;
  MonotonicTime use_time_;
};

/// Returns how long a border of release 0.2.0 may take to receive and apply a whole snapshot, in
/// addition to the round trip.
constexpr Duration estimate_whole_transfer_time(std::size_t snapshot_bytes) {
  return static_cast<std::int64_t>(snapshot_bytes) * 50ns;
}

/// Assembles one snapshot at a time. It follows a sender for as long as that makes progress.
class SnapshotReceiver {
 public:
  /// `sender` is any name for it. Returns the snapshot once it is complete.
  std::optional<std::string> add_chunk(std::string_view sender, const proto::SnapshotChunk& chunk,
                                       MonotonicTime current_time);
  /// Frees a snapshot that is not after `applied_revision`, or has long made no progress.
  void discard_obsolete_chunks(const Revision& applied_revision, MonotonicTime current_time);

  /// Returns nothing unless a transfer is making progress.
  std::optional<std::string_view> find_sender(MonotonicTime current_time) const;
  proto::SnapshotProgress get_progress(MonotonicTime current_time) const;

 private:
  struct Transfer {
    std::uint64_t id = 0;
    std::string sender;
    Revision revision;
    std::string bytes;
    MonotonicTime progress_time;
  };

  std::optional<Transfer> transfer_;
};

}  // namespace blocknat
