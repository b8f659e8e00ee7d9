#include "controller/publishing/border_publisher.h"

namespace blocknat::controller {
namespace {

constexpr Duration kHeartbeatInterval = 75ms;
constexpr Duration kEntryRetransmitTimeout = 60ms;
constexpr Duration kSnapshotRetransmitTimeout = 700ms;
constexpr Duration kFollowerEntryDelay = 150ms;
constexpr Duration kFollowerSnapshotDelay = 1s;
constexpr Duration kFullSnapshotInterval = 5s;
constexpr std::size_t kMaxEntryBytesPerUpdate = std::size_t{1} << 20;
constexpr std::size_t kMaxQueuedBytes = std::size_t{2} << 20;

}  // namespace

void BorderPublisher::handle_report(SessionId session_id, const proto::BorderReport& report,
                                    MonotonicTime current_time) {
  Stream& stream = streams_[session_id];
  const Revision applied_revision = from_proto(report.applied_revision());
  const bool is_caught_up = report.caught_up() && !report.unconfirmed();
  if (stream.boot_id != report.boot_id() || (stream.is_caught_up && !is_caught_up)) {
    stream = {.boot_id = report.boot_id(),
              .applied_revision = applied_revision,
              .sent_revision = applied_revision,
              .progress_time = current_time,
              .retransmit_time = current_time,
              .heartbeat_time = current_time,
              .confirmation_token = is_caught_up ? 0 : loader_.request_read()};
  }
  if (std::exchange(stream.permit_token, report.permit_token()) != report.permit_token() &&
      report.permit_token() != 0) {
    stream.permit_read_token = loader_.request_read();
  }
  stream.report_time = current_time;
  stream.snapshot_cursor.record_progress(
      report.has_snapshot_progress() ? &report.snapshot_progress() : nullptr, current_time);
  stream.is_caught_up = is_caught_up;
  stream.lacks_full_state = report.has_has_full_state() && !report.has_full_state();
  if (std::exchange(stream.applied_revision, applied_revision) != applied_revision) {
    stream.progress_time = current_time;
    stream.retransmit_time = current_time + kEntryRetransmitTimeout;
  }
  if (stream.sent_revision.is_before(applied_revision) || current_time >= stream.retransmit_time) {
    stream.sent_revision = applied_revision;
  }
}

void BorderPublisher::publish_updates(bool is_leader, const BorderAnnouncement& announcement,
                                      std::span<const HostId> silent_host_ids,
                                      MonotonicTime current_time) {
  const BorderAnnouncement previous = std::exchange(announcement_, announcement);
  // `awaits_durability` matters only with an entry, which carries it.
  const bool is_announcement_new = previous.round_token != announcement.round_token ||
                                   previous.promised_epoch != announcement.promised_epoch;
  snapshots_.update_snapshot(current_time);
  for (auto& [session_id, stream] : streams_) {
    if (output_.get_queued_bytes(session_id) > kMaxQueuedBytes) {
      stream.retransmit_time =
          std::max(stream.retransmit_time, current_time + kSnapshotRetransmitTimeout);
      continue;
    }
    proto::BorderUpdate update;
    add_log_data(stream, is_leader, current_time, update);
    if (is_leader) {
      add_full_snapshot(stream, current_time, update);
    }
    const bool has_log_data =
        !update.entries().empty() || !update.snapshot().empty() || update.has_snapshot_chunk();
    if (!confirm_head(stream) && !has_log_data && !is_announcement_new && silent_host_ids.empty() &&
        current_time < stream.heartbeat_time) {
      continue;
    }
    if (can_publish_log()) {
      *update.mutable_head() = to_proto(log_.get_committed_revision());
    }
    update.set_round_token(announcement.round_token);
    update.set_awaits_durability(announcement.awaits_durability);
    update.set_promised_epoch(announcement.promised_epoch);
    for (const HostId host_id : silent_host_ids) {
      update.add_silent_host_ids(host_id.get_value());
    }
    if (const std::optional<store::LogHead>& head = loader_.get_entry_request()) {
      *update.mutable_requested_entries_after() = to_proto(to_revision(*head));
      update.set_snapshot_boot_id(loader_.get_snapshot_boot_id());
    }
    if (stream.is_confirmed && !stream.is_caught_up) {
      *update.mutable_confirmed_head() = to_proto(stream.confirmed_head);
      update.set_confirmed_boot_id(stream.boot_id);
    }
    if (stream.permit_token != 0 && can_publish_log() &&
        loader_.is_read_complete(stream.permit_read_token)) {
      update.set_permit_token(stream.permit_token);
      *update.mutable_permit_head() = update.head();
    }
    stream.heartbeat_time = current_time + kHeartbeatInterval;
    output_.send_border_update(session_id, update);
  }
}

// Until an epoch has an entry, the end of the log that it inherited may be on the seed's disk
// alone. If that disk were lost, a border with those entries would block every cold start (S3).
bool BorderPublisher::can_publish_log() const {
  return loader_.is_loaded() && log_.get_committed_revision().epoch == loader_.get_epoch();
}

bool BorderPublisher::confirm_head(Stream& stream) const {
  // Until an epoch has an entry, a border beyond its fork point would compare as caught up.
  if (stream.is_caught_up || stream.is_confirmed ||
      !loader_.is_read_complete(stream.confirmation_token) ||
      log_.get_committed_revision().epoch != loader_.get_epoch()) {
    return false;
  }
  stream.is_confirmed = true;
  stream.confirmed_head = log_.get_committed_revision();
  return true;
}

void BorderPublisher::add_log_data(Stream& stream, bool is_leader, MonotonicTime current_time,
                                   proto::BorderUpdate& update) {
  const Revision& committed = log_.get_committed_revision();
  if (!can_publish_log() || !stream.applied_revision.is_before(committed)) {
    stream.progress_time = current_time;
    return;
  }
  if (stream.sent_revision == committed || stream.snapshot_cursor.recipient.is_loading()) {
    return;
  }
  const bool needs_snapshot = !can_send_entries_after(stream.sent_revision);
  const Duration follower_delay = needs_snapshot ? kFollowerSnapshotDelay : kFollowerEntryDelay;
  if (!is_leader && stream.report_time - stream.progress_time < follower_delay) {
    return;
  }
  if (needs_snapshot && stream.snapshot_cursor.accepts_chunks) {
    add_snapshot_chunk(stream, current_time, update);
    return;
  }
  if (stream.sent_revision == stream.applied_revision) {
    stream.retransmit_time = current_time + kEntryRetransmitTimeout;
  }
  if (needs_snapshot) {
    const std::optional<Revision> revision = add_whole_snapshot(current_time, update);
    if (!revision) {
      return;
    }
    stream.sent_revision = *revision;
    stream.retransmit_time = current_time + kSnapshotRetransmitTimeout +
                             estimate_whole_transfer_time(update.snapshot().size());
  }
  std::size_t byte_count = 0;
  while (stream.sent_revision != committed && byte_count < kMaxEntryBytesPerUpdate) {
    const RetainedEntry& entry = *log_.find_entry(stream.sent_revision.sequence + 1);
    update.add_entries(entry.bytes);
    byte_count += entry.bytes.size();
    stream.sent_revision = entry.revision;
  }
}

void BorderPublisher::add_snapshot_chunk(Stream& stream, MonotonicTime current_time,
                                         proto::BorderUpdate& update) {
  if (snapshots_.is_recipient_busy(stream.snapshot_cursor) || !prepare_snapshot(current_time)) {
    return;
  }
  if (auto chunk = snapshots_.take_chunk(stream.snapshot_cursor, current_time)) {
    const std::size_t size = chunk->data().size();
    sent_snapshot_count_ += size != 0 && chunk->offset() + size == chunk->total_bytes() ? 1 : 0;
    *update.mutable_snapshot_chunk() = std::move(*chunk);
  }
}

std::optional<Revision> BorderPublisher::add_whole_snapshot(MonotonicTime current_time,
                                                            proto::BorderUpdate& update) {
  const std::optional<Revision> revision = prepare_snapshot(current_time);
  const std::string* snapshot = revision ? snapshots_.find_whole_snapshot(current_time) : nullptr;
  if (snapshot == nullptr) {
    return std::nullopt;
  }
  update.set_snapshot(*snapshot);
  ++sent_snapshot_count_;
  return revision;
}

void BorderPublisher::add_full_snapshot(Stream& stream, MonotonicTime current_time,
                                        proto::BorderUpdate& update) {
  if (!stream.lacks_full_state || current_time < stream.next_full_snapshot_time ||
      !can_publish_log() || stream.snapshot_cursor.recipient.transfer_id() != 0 ||
      update.has_snapshot_chunk()) {
    return;
  }
  if (!update.snapshot().empty() || add_whole_snapshot(current_time, update)) {
    stream.next_full_snapshot_time = current_time + kFullSnapshotInterval;
  }
}

bool BorderPublisher::can_send_entries_after(const Revision& revision) const {
  return revision == log_.get_committed_revision() ||
         (revision.sequence != 0 && log_.find_entry(revision.sequence + 1) != nullptr &&
          log_.get_ancestry(revision) == Ancestry::Ancestor);
}

std::optional<Revision> BorderPublisher::prepare_snapshot(MonotonicTime current_time) {
  const auto is_usable = [this](const std::optional<Revision>& revision) {
    return revision && can_send_entries_after(*revision) &&
           revision->epoch == log_.get_committed_revision().epoch;
  };
  if (!is_usable(snapshots_.get_revision()) && !log_.has_staged_records()) {
    snapshots_.start_encoding(log_.get_head_state(), current_time);
  }
  return is_usable(snapshots_.get_revision()) ? snapshots_.get_revision() : std::nullopt;
}

}  // namespace blocknat::controller
