#pragma once

#include <map>
#include <span>
#include <string>

#include "controller/interface/controller_output.h"
#include "controller/log/log_loader.h"
#include "controller/log/log_replica.h"
#include "state/snapshot_transfer.h"

namespace blocknat::controller {

/// The fields that every BorderUpdate repeats.
struct BorderAnnouncement {
  std::uint64_t round_token = 0;
  std::uint64_t promised_epoch = 0;
  bool awaits_durability = false;
};

/// Streams the committed log to borders. Borders connect to every controller: the leader sends
/// each entry as it commits, and the others send only to a border that has stopped advancing.
class BorderPublisher {
 public:
  BorderPublisher(const LogReplica& log, LogLoader& loader, ControllerOutput& output,
                  SnapshotSender snapshots)
      : log_(log), loader_(loader), output_(output), snapshots_(std::move(snapshots)) {}

  void handle_report(SessionId session_id, const proto::BorderReport& report,
                     MonotonicTime current_time);
  void handle_session_closed(SessionId session_id) { streams_.erase(session_id); }
  /// Sends the entries, snapshots and heartbeats that are due, and `silent_host_ids` at once.
  void publish_updates(bool is_leader, const BorderAnnouncement& announcement,
                       std::span<const HostId> silent_host_ids, MonotonicTime current_time);

  std::uint64_t get_sent_snapshot_count() const { return sent_snapshot_count_; }

 private:
  struct Stream {
    std::uint64_t boot_id = 0;
    Revision applied_revision;
    /// The border's revision once it has applied everything in flight.
    Revision sent_revision;
    /// When the border last advanced, was up to date or was sent a retransmission.
    MonotonicTime progress_time;
    /// Only a report after this time shows that what is in flight was lost.
    MonotonicTime retransmit_time;
    MonotonicTime report_time;
    MonotonicTime heartbeat_time;
    SnapshotCursor snapshot_cursor;
    bool is_caught_up = false;
    /// See BorderReport.has_full_state.
    bool lacks_full_state = false;
    MonotonicTime next_full_snapshot_time = MonotonicTime::min();
    /// The quorum read that confirms the head for a starting border (S9).
    ReadToken confirmation_token = 0;
    Revision confirmed_head;
    bool is_confirmed = false;
    /// The border's request for a permit (S8), and the quorum read that answers it.
    std::uint64_t permit_token = 0;
    ReadToken permit_read_token = 0;
  };

  void add_log_data(Stream& stream, bool is_leader, MonotonicTime current_time,
                    proto::BorderUpdate& update);
  void add_snapshot_chunk(Stream& stream, MonotonicTime current_time, proto::BorderUpdate& update);
  /// Returns its revision, or nothing if it is not ready.
  std::optional<Revision> add_whole_snapshot(MonotonicTime current_time,
                                             proto::BorderUpdate& update);
  void add_full_snapshot(Stream& stream, MonotonicTime current_time, proto::BorderUpdate& update);
  bool can_publish_log() const;
  bool can_send_entries_after(const Revision& revision) const;
  /// Returns the revision of the shared snapshot if it is usable, and starts a new one if
  /// necessary.
  std::optional<Revision> prepare_snapshot(MonotonicTime current_time);
  bool confirm_head(Stream& stream) const;

  const LogReplica& log_;
  LogLoader& loader_;
  ControllerOutput& output_;
  SnapshotSender snapshots_;
  std::map<SessionId, Stream> streams_;
  BorderAnnouncement announcement_;
  std::uint64_t sent_snapshot_count_ = 0;
};

}  // namespace blocknat::controller
