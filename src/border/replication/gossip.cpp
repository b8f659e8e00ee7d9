#include "border/replication/gossip.h"

#include <algorithm>
#include <utility>

namespace blocknat::border {
namespace {

constexpr Duration kSteadyInterval = 200ms;
/// While either side is starting or requests the log.
constexpr Duration kCatchUpInterval = 50ms;
constexpr Duration kSnapshotInterval = 500ms;
/// With a controller, a border waits this long for an entry before it asks a peer.
constexpr Duration kMaxLagBehindPeers = 100ms;
/// The start of a partition may lower the reach in a peer's last messages.
constexpr Duration kPeakReachLifetime = 3s;
/// Limits the senders that are not members.
constexpr std::size_t kMaxPeerCount = 1024;
/// Keeps a malformed token from overflowing a Duration.
constexpr std::uint64_t kMaxReceptionAgeUs = 24h / 1us;

}  // namespace

void Gossip::handle_message(std::string_view peer_name, const proto::GossipMessage& message,
                            MonotonicTime current_time) {
  if (peer_name == border_name_ || message.boot_id() == 0 ||
      (peers_.size() >= kMaxPeerCount && !peers_.contains(peer_name))) {
    return;
  }
  Peer& peer = peers_[std::string(peer_name)];
  if (peer.boot_id != message.boot_id()) {
    peer = Peer();
    peer.boot_id = message.boot_id();
  } else if (message.sequence() <= peer.sequence) {
    return;
  }
  if (message.requests_log() && !peer.requests_log) {
    peer.next_send_time = current_time;
  }
  peer.sequence = message.sequence();
  peer.revision = from_proto(message.applied_revision());
  peer.is_forwarding = message.forwarding();
  peer.has_disk_state = message.has_disk_state();
  peer.has_controller = message.has_controller();
  peer.is_preferred = message.preferred();
  peer.is_partially_connected = message.partially_connected();
  peer.requests_log = message.requests_log();
  peer.snapshot_cursor.record_progress(
      message.has_snapshot_progress() ? &message.snapshot_progress() : nullptr, current_time);
  peer.reach_percent = message.reach_percent();
  if (peer.reach_percent >= peer.peak_reach_percent ||
      current_time >= peer.peak_reach_time + kPeakReachLifetime) {
    peer.peak_reach_percent = peer.reach_percent;
    peer.peak_reach_time = current_time;
  }
  peer.heard_border_count = message.heard_border_count();
  peer.marker = from_proto(message.marker());
  peer.permit_token = message.permit_token();
  peer.returned_token = message.recipient_permit_token();
  peer.is_fresh = message.recipient_boot_id() == boot_id_;
  peer.last_receive_time = current_time;
  if (const Revision revision = from_proto(message.agent_revision());
      peer_agent_revision_.is_before(revision)) {
    peer_agent_revision_ = revision;
  }
  // A repetition of the token in a delayed message must not look like a further reception.
  if (const std::uint64_t token = message.internet_reception_token();
      std::exchange(peer.internet_reception_token, token) != token) {
    const std::uint64_t age_us = std::min(message.permit_token() - token, kMaxReceptionAgeUs);
    peer_reception_time_ =
        std::max(peer_reception_time_, current_time - static_cast<std::int64_t>(age_us) * 1us);
  }
  if (peer.is_fresh && peer.is_forwarding && !peer.confirmed_revision) {
    peer.confirmed_revision = peer.revision;
  }
}

void Gossip::send_messages(const Replica& replica, const SnapshotLoader& loader, LocalStatus status,
                           MonotonicTime current_time, BorderOutputs& outputs) {
  update_peer_set(replica.get_state(), current_time);
  const bool has_new_status = std::exchange(status_, status) != status;
  const bool has_new_revision =
      std::exchange(revision_, replica.get_revision()) != replica.get_revision();
  snapshots_.update_snapshot(current_time);
  const proto::SnapshotProgress progress = loader.get_progress(current_time);
  const bool has_new_progress =
      std::exchange(received_snapshot_bytes_, progress.received_bytes()) !=
      progress.received_bytes();
  std::string source = select_log_source(revision_, current_time);
  // One snapshot suffices. The name of a controller is empty.
  if (const auto sender = loader.get_receiver().find_sender(current_time)) {
    source = *sender;
  } else if (loader.is_loading()) {
    source = log_source_;
  }
  const std::string previous_source = std::exchange(log_source_, std::move(source));
  for (auto& [name, peer] : peers_) {
    const bool is_source = name == log_source_;
    const bool needs_log =
        peer.requests_log && peer.is_alive(current_time) && peer.revision.is_before(revision_);
    std::optional<proto::SnapshotChunk> chunk =
        needs_log ? take_chunk(replica, peer, current_time) : std::nullopt;
    if (current_time < peer.next_send_time && !has_new_status && !chunk &&
        !(has_new_progress && is_source) && !(has_new_revision && (is_source || needs_log)) &&
        is_source == (name == previous_source)) {
      continue;
    }
    proto::GossipMessage message = build_status(replica);
    message.set_recipient_boot_id(peer.is_alive(current_time) ? peer.boot_id : 0);
    message.set_requests_log(is_source);
    message.set_permit_token(clock_.encode_time(current_time));
    message.set_recipient_permit_token(status.is_caught_up ? peer.permit_token : 0);
    if (is_source) {
      *message.mutable_snapshot_progress() = progress;
    }
    if (chunk) {
      *message.mutable_snapshot_chunk() = std::move(*chunk);
    } else if (needs_log && !peer.snapshot_cursor.recipient.is_loading()) {
      attach_log(replica, peer, current_time, message);
    }
    outputs.send_gossip(name, message);
    const bool is_steady = status.is_forwarding && peer.is_forwarding &&
                           peer.is_alive(current_time) && !is_source && !peer.requests_log;
    peer.next_send_time = current_time + (is_steady ? kSteadyInterval : kCatchUpInterval);
  }
}

std::optional<proto::SnapshotChunk> Gossip::take_chunk(const Replica& replica, Peer& peer,
                                                       MonotonicTime current_time) {
  if (!peer.snapshot_cursor.accepts_chunks ||
      replica.get_recent_log().has_entries_after(peer.revision) ||
      snapshots_.is_recipient_busy(peer.snapshot_cursor) ||
      !prepare_snapshot(replica, peer, current_time)) {
    return std::nullopt;
  }
  return snapshots_.take_chunk(peer.snapshot_cursor, current_time);
}

void Gossip::attach_log(const Replica& replica, Peer& peer, MonotonicTime current_time,
                        proto::GossipMessage& message) {
  for (const std::string_view entry : replica.get_recent_log().list_entries_after(peer.revision)) {
    message.add_entries(std::string(entry));
  }
  if (!message.entries().empty() || peer.snapshot_cursor.accepts_chunks ||
      current_time < peer.next_snapshot_time || !prepare_snapshot(replica, peer, current_time)) {
    return;
  }
  if (const std::string* snapshot = snapshots_.find_whole_snapshot(current_time)) {
    message.set_snapshot(*snapshot);
    peer.next_snapshot_time =
        current_time + kSnapshotInterval + estimate_whole_transfer_time(snapshot->size());
  }
}

bool Gossip::prepare_snapshot(const Replica& replica, const Peer& peer,
                              MonotonicTime current_time) {
  const auto is_usable = [&](const std::optional<Revision>& revision) {
    return revision && peer.revision.is_before(*revision) &&
           (revision == replica.get_revision() ||
            replica.get_recent_log().has_entries_after(*revision));
  };
  if (!is_usable(snapshots_.get_revision())) {
    snapshots_.start_encoding(replica.get_state(), current_time);
  }
  return is_usable(snapshots_.get_revision());
}

const Peer* Gossip::find_live_peer(std::string_view name, MonotonicTime current_time) const {
  const auto found = peers_.find(name);
  return found != peers_.end() && found->second.is_alive(current_time) ? &found->second : nullptr;
}

void Gossip::update_peer_set(const ClusterState& state, MonotonicTime current_time) {
  for (const proto::Border& member : state.get_border_membership().members()) {
    if (member.name() != border_name_) {
      peers_.try_emplace(member.name());
    }
  }
  std::erase_if(peers_, [&](const auto& entry) {
    return !entry.second.is_alive(current_time) && state.find_member_border(entry.first) == nullptr;
  });
}

std::string Gossip::select_log_source(const Revision& applied, MonotonicTime current_time) {
  Revision newest_revision = applied;
  std::string newest_peer;
  std::string connected_peer;
  for (const auto& [name, peer] : peers_) {
    if (!peer.is_alive(current_time) || !peer.is_fresh) {
      continue;
    }
    // Ties go to the next name after this border's, so that empty borders use different sources.
    const bool wins_tie = !newest_peer.empty() && peer.revision == newest_revision &&
                          newest_peer < border_name_ && border_name_ < name;
    if (newest_revision.is_before(peer.revision) || wins_tie) {
      newest_revision = peer.revision;
      newest_peer = name;
    }
    if (peer.has_controller && (connected_peer.empty() || name == log_source_)) {
      connected_peer = name;
    }
  }
  lag_behind_peers_.update_lag(applied, newest_revision, current_time);
  // Keeping a source that is still ahead avoids a second snapshot from another peer.
  if (const auto source = peers_.find(log_source_);
      source != peers_.end() && source->second.is_alive(current_time) &&
      applied.is_before(source->second.revision) &&
      lag_behind_peers_.get_lag(current_time) < kSnapshotInterval) {
    return log_source_;
  }
  if (status_.has_controller) {
    return lag_behind_peers_.get_lag(current_time) >= kMaxLagBehindPeers ? newest_peer : "";
  }
  return newest_peer.empty() ? connected_peer : newest_peer;
}

proto::GossipMessage Gossip::build_status(const Replica& replica) {
  proto::GossipMessage message;
  message.set_boot_id(boot_id_);
  message.set_sequence(++sequence_);
  *message.mutable_applied_revision() = to_proto(replica.get_revision());
  *message.mutable_marker() = replica.get_state().get_witness_marker().position();
  message.set_forwarding(status_.is_forwarding);
  // A border whose permit has expired confirms no peer, but is as good as its disk.
  message.set_has_disk_state(status_.offers_disk || status_.is_caught_up);
  message.set_has_controller(status_.has_controller);
  message.set_preferred(status_.is_preferred);
  message.set_partially_connected(status_.is_partially_connected);
  message.set_heard_border_count(status_.heard_border_count);
  message.set_reach_percent(reach_percent_);
  *message.mutable_agent_revision() = to_proto(agent_revision_);
  if (internet_reception_time_ != MonotonicTime::min()) {
    message.set_internet_reception_token(clock_.encode_time(internet_reception_time_));
  }
  message.set_promised_epoch(replica.get_promised_epoch());
  return message;
}

}  // namespace blocknat::border
