#include "state/snapshot_transfer.h"

#include "base/hash.h"

namespace blocknat {
namespace {

/// A heartbeat waits behind at most this many chunks.
constexpr std::size_t kWindowChunkCount = 3;
constexpr Duration kRetransmitTimeout = 150ms;
/// A sender that is still encoding repeats its announcement at this interval.
constexpr Duration kAnnouncementInterval = 50ms;
/// After this long without progress, a receiver also accepts another sender.
constexpr Duration kStallTimeout = 400ms;
constexpr Duration kUnusedSnapshotLifetime = 2s;
constexpr Duration kStalledTransferLifetime = 10s;
/// The limit of a session's message, and so of a whole snapshot.
constexpr std::uint64_t kMaxSnapshotBytes = std::uint64_t{512} << 20;

}  // namespace

void SnapshotCursor::record_progress(const proto::SnapshotProgress* progress,
                                     MonotonicTime current_time) {
  accepts_chunks = progress != nullptr;
  recipient = progress != nullptr ? *progress : proto::SnapshotProgress();
  const std::uint64_t received_bytes =
      recipient.transfer_id() == transfer_id ? recipient.received_bytes() : 0;
  if (received_bytes > acknowledged_bytes) {
    acknowledged_bytes = received_bytes;
    sent_bytes = std::max(sent_bytes, received_bytes);
    retransmit_time = current_time + kRetransmitTimeout;
  } else if (current_time >= retransmit_time) {
    acknowledged_bytes = sent_bytes = received_bytes;
  }
}

void SnapshotSender::start_encoding(const ClusterState& state, MonotonicTime current_time) {
  if (encoding_.is_pending()) {
    return;
  }
  transfer_id_ = mix_bits(transfer_id_) | 1;
  revision_ = state.get_revision();
  std::string().swap(bytes_);
  encoding_ = {runner_,
               [state, &runner = runner_] { return state.encode_border_snapshot(runner); }};
  update_snapshot(current_time);
}

void SnapshotSender::update_snapshot(MonotonicTime current_time) {
  if (std::optional<std::string> bytes = encoding_.take_result()) {
    bytes_ = std::move(*bytes);
    use_time_ = current_time;
  } else if (!bytes_.empty() && current_time - use_time_ > kUnusedSnapshotLifetime) {
    std::string().swap(bytes_);
    revision_.reset();
  }
}

const std::string* SnapshotSender::find_whole_snapshot(MonotonicTime current_time) {
  use_time_ = current_time;
  return bytes_.empty() ? nullptr : &bytes_;
}

bool SnapshotSender::is_recipient_busy(const SnapshotCursor& cursor) const {
  const proto::SnapshotProgress& recipient = cursor.recipient;
  return recipient.is_loading() || (recipient.transfer_id() != 0 && !recipient.is_stalled() &&
                                    recipient.transfer_id() != transfer_id_);
}

std::optional<proto::SnapshotChunk> SnapshotSender::take_chunk(SnapshotCursor& cursor,
                                                               MonotonicTime current_time) {
  if (std::exchange(cursor.transfer_id, transfer_id_) != transfer_id_) {
    // A new session continues the transfer of its predecessor.
    cursor.acknowledged_bytes = cursor.sent_bytes =
        cursor.recipient.transfer_id() == transfer_id_ ? cursor.recipient.received_bytes() : 0;
    cursor.retransmit_time = current_time;
  }
  const bool is_due =
      bytes_.empty() ? current_time >= cursor.retransmit_time
                     : cursor.sent_bytes < std::min<std::uint64_t>(
                                               bytes_.size(), cursor.acknowledged_bytes +
                                                                  kWindowChunkCount * chunk_bytes_);
  if (!is_due || !revision_) {
    return std::nullopt;
  }
  proto::SnapshotChunk chunk;
  chunk.set_transfer_id(transfer_id_);
  *chunk.mutable_revision() = to_proto(*revision_);
  if (bytes_.empty()) {
    cursor.retransmit_time = current_time + kAnnouncementInterval;
    return chunk;
  }
  if (cursor.sent_bytes == cursor.acknowledged_bytes) {
    cursor.retransmit_time = current_time + kRetransmitTimeout;
  }
  chunk.set_total_bytes(bytes_.size());
  chunk.set_offset(cursor.sent_bytes);
  chunk.set_data(bytes_.substr(cursor.sent_bytes, chunk_bytes_));
  cursor.sent_bytes += chunk.data().size();
  use_time_ = current_time;
  return chunk;
}

std::optional<std::string> SnapshotReceiver::add_chunk(std::string_view sender,
                                                       const proto::SnapshotChunk& chunk,
                                                       MonotonicTime current_time) {
  if (chunk.transfer_id() == 0 || chunk.total_bytes() > kMaxSnapshotBytes) {
    return std::nullopt;
  }
  if (!transfer_ || transfer_->id != chunk.transfer_id()) {
    if (find_sender(current_time) || chunk.offset() != 0) {
      return std::nullopt;
    }
    transfer_.reset();
    transfer_ = {chunk.transfer_id(), std::string(sender), from_proto(chunk.revision())};
  }
  std::string& bytes = transfer_->bytes;
  if (chunk.offset() != bytes.size() || bytes.size() + chunk.data().size() > chunk.total_bytes()) {
    return std::nullopt;
  }
  transfer_->progress_time = current_time;
  bytes.reserve(chunk.total_bytes());
  bytes += chunk.data();
  if (bytes.empty() || bytes.size() != chunk.total_bytes()) {
    return std::nullopt;
  }
  std::string snapshot = std::move(bytes);
  transfer_.reset();
  return snapshot;
}

void SnapshotReceiver::discard_obsolete_chunks(const Revision& applied_revision,
                                               MonotonicTime current_time) {
  if (transfer_ && (!applied_revision.is_before(transfer_->revision) ||
                    current_time >= transfer_->progress_time + kStalledTransferLifetime)) {
    transfer_.reset();
  }
}

std::optional<std::string_view> SnapshotReceiver::find_sender(MonotonicTime current_time) const {
  return transfer_ && current_time < transfer_->progress_time + kStallTimeout
             ? std::optional<std::string_view>(transfer_->sender)
             : std::nullopt;
}

proto::SnapshotProgress SnapshotReceiver::get_progress(MonotonicTime current_time) const {
  proto::SnapshotProgress progress;
  if (transfer_) {
    progress.set_transfer_id(transfer_->id);
    progress.set_received_bytes(transfer_->bytes.size());
    progress.set_is_stalled(!find_sender(current_time));
  }
  return progress;
}

}  // namespace blocknat
