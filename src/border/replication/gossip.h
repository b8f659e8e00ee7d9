#pragma once

#include <string>
#include <string_view>

#include "border/replication/lag_tracker.h"
#include "border/replication/outputs.h"
#include "border/replication/peer.h"
#include "border/replication/replica.h"
#include "border/replication/snapshot_loader.h"
#include "border/replication/token_clock.h"

namespace blocknat::border {

/// Exchanges status with the other borders, and the log with those that lag.
class Gossip {
 public:
  struct LocalStatus {
    /// The state from the disk counts toward a cold start.
    bool offers_disk = false;
    bool is_caught_up = false;
    bool is_forwarding = false;
    bool has_controller = false;
    bool is_preferred = false;
    bool is_partially_connected = false;
    std::uint32_t heard_border_count = 0;

    bool operator==(const LocalStatus&) const = default;
  };

  Gossip(std::string border_name, std::uint64_t boot_id, TokenClock clock, SnapshotSender snapshots)
      : border_name_(std::move(border_name)),
        boot_id_(boot_id),
        clock_(clock),
        snapshots_(std::move(snapshots)) {}

  /// Records the status in `message`. The caller applies its snapshot and entries.
  void handle_message(std::string_view peer_name, const proto::GossipMessage& message,
                      MonotonicTime current_time);

  /// Sends the messages that are due. Called after every input and at least every 50 ms.
  void send_messages(const Replica& replica, const SnapshotLoader& loader, LocalStatus status,
                     MonotonicTime current_time, BorderOutputs& outputs);

  /// These set a value for the following messages, without making one due.
  void set_reach_percent(std::uint32_t reach_percent) { reach_percent_ = reach_percent; }
  void set_agent_revision(const Revision& revision) { agent_revision_ = revision; }
  void set_internet_reception_time(MonotonicTime time) { internet_reception_time_ = time; }
  /// Returns when any peer last noticed a packet from the internet, late by the message's delay.
  MonotonicTime get_peer_reception_time() const { return peer_reception_time_; }
  /// Returns the newest revision that an agent has shown any peer.
  const Revision& get_peer_agent_revision() const { return peer_agent_revision_; }
  const PeerMap& get_peers() const { return peers_; }
  /// Returns null if the peer is unknown or silent.
  const Peer* find_live_peer(std::string_view name, MonotonicTime current_time) const;

 private:
  /// Adds the members, and removes the other borders once they are silent.
  void update_peer_set(const ClusterState& state, MonotonicTime current_time);
  /// Returns the peer from which to request the log, or an empty string.
  std::string select_log_source(const Revision& applied, MonotonicTime current_time);
  /// Returns the next chunk for `peer`, if it needs a snapshot and one is due.
  std::optional<proto::SnapshotChunk> take_chunk(const Replica& replica, Peer& peer,
                                                 MonotonicTime current_time);
  /// Adds the entries that `peer` lacks, or a whole snapshot if it takes no chunks.
  void attach_log(const Replica& replica, Peer& peer, MonotonicTime current_time,
                  proto::GossipMessage& message);
  /// Returns whether the shared snapshot is usable for `peer`, and starts a new one if necessary.
  bool prepare_snapshot(const Replica& replica, const Peer& peer, MonotonicTime current_time);
  proto::GossipMessage build_status(const Replica& replica);

  std::string border_name_;
  std::uint64_t boot_id_;
  TokenClock clock_;
  SnapshotSender snapshots_;
  std::uint64_t sequence_ = 0;
  std::uint32_t reach_percent_ = 0;
  Revision agent_revision_;
  Revision peer_agent_revision_;
  /// Both are MonotonicTime::min() until the first reception.
  MonotonicTime internet_reception_time_ = MonotonicTime::min();
  MonotonicTime peer_reception_time_ = MonotonicTime::min();
  PeerMap peers_;
  LagTracker lag_behind_peers_;
  /// The values at the previous call of send_messages.
  LocalStatus status_;
  Revision revision_;
  std::string log_source_;
  std::uint64_t received_snapshot_bytes_ = 0;
};

}  // namespace blocknat::border
