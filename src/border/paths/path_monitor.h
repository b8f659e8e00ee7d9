#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "border/border_condition.h"
#include "border/paths/loss_detector.h"
#include "border/paths/peer_probe.h"
#include "border/paths/probe_backoff.h"
#include "border/paths/round_trip_estimator.h"

namespace blocknat::border {

/// The effects of a PathMonitor. Each message may be lost.
class PathOutputs {
 public:
  virtual ~PathOutputs() = default;

  virtual void send_peer_probe(Ipv4Address peer, const PeerProbe& probe) = 0;
  /// Sends a packet that the router on that uplink routes back to this border.
  virtual void send_uplink_echo(std::size_t uplink_index, std::uint64_t sequence) = 0;
  /// Sends every host a tunnel::BorderNotice about `peer`.
  virtual void send_notices(Ipv4Address peer, Duration lifetime) = 0;
};

struct PathConfig {
  /// The underlay addresses of the other members, starting after this border in the membership.
  std::vector<Ipv4Address> peers;
  /// This border's condition, including what the monitor has contributed to it.
  BorderCondition condition = BorderCondition::CatchingUp;
  /// An idle border probes slowly.
  bool has_traffic = false;
  /// This border hears a controller and no peer's gossip, as after a crash of all peers.
  bool hears_other_nodes = false;
  /// One of its own queues has a backlog, which explains lost probes. A withdrawal would only
  /// overload the other borders.
  bool is_congested = false;

  bool operator==(const PathConfig&) const = default;
};

struct PathReport {
  /// Healthy, Lossy or HostsUnreachable.
  BorderCondition condition = BorderCondition::Healthy;
  /// These are also set if the border may not withdraw.
  bool is_underlay_lossy = false;
  bool is_uplink_lossy = false;
  /// How often a peer has stopped answering.
  std::uint64_t peer_timeout_count = 0;

  bool operator==(const PathReport&) const = default;
};

/// Probes the next two working borders in the membership, and the router, without I/O.
///
/// The hosts are told about a peer that stops answering or becomes unusable, so they need not probe
/// quickly themselves. Loss toward two peers, or on an uplink, is this border's own. It then claims
/// the loss to every peer, and withdraws if their answers show that at most a third of the borders
/// would be out of service. Of two borders that claim at once, at least one sees the other's claim.
class PathMonitor {
 public:
  static constexpr Duration kProbeInterval = ProbeBackoff::kMinInterval;
  /// Counting probes, not time, excludes this border's own stalls.
  static constexpr std::uint64_t kSilentProbeCount = 8;
  /// A host without its agent learns no membership, and keeps its leases for about this long.
  static constexpr Duration kDepartureNoticeDuration = 1h + 1min;

  explicit PathMonitor(PathOutputs& outputs) : outputs_(outputs) {}

  void set_config(const PathConfig& config, MonotonicTime current_time);
  /// While true, the peers tell the hosts to avoid this border.
  void set_router_late(bool is_late) { is_router_late_ = is_late; }
  /// Forgets what is known about the previous uplinks.
  void reset_uplinks(std::size_t uplink_count);
  void handle_peer_probe(Ipv4Address sender, const PeerProbe& probe, MonotonicTime current_time);
  void handle_uplink_echo(std::size_t uplink_index, std::uint64_t sequence);
  void handle_timeout(MonotonicTime current_time);

  MonotonicTime get_next_deadline() const { return next_deadline_; }
  const PathReport& get_report() const { return report_; }

 private:
  struct Peer {
    std::uint64_t count_unanswered() const {
      return loss.get_last_sent_sequence() -
             std::max(loss.get_last_answered_sequence(), forgiven_sequence);
    }
    bool is_answering() const { return last_answer_time && !is_silent; }

    Ipv4Address address;
    PeerStatus status;
    LossDetector loss;
    RoundTripEstimator round_trip;
    /// Probes up to this one do not count as unanswered.
    std::uint64_t forgiven_sequence = 0;
    /// The first probe that carried the current claim.
    std::uint64_t claim_sequence = 0;
    bool is_monitored = false;
    bool is_silent = false;
    /// Empty for a peer that does not speak this protocol, or that a firewall hides.
    std::optional<MonotonicTime> last_answer_time;
    MonotonicTime first_unanswered_time;
    MonotonicTime last_probe_time = MonotonicTime::min();
    /// Set while the peer is confirmed silent, or unusable.
    std::optional<MonotonicTime> failure_time;
    /// Set while the hosts are told to avoid the peer.
    std::optional<MonotonicTime> first_notice_time;
    MonotonicTime next_notice_time;
  };

  /// A monitored peer that has left the membership.
  struct DepartedPeer {
    Ipv4Address address;
    MonotonicTime next_notice_time;
    MonotonicTime end_time;
  };

  void update_departed_peers(const PathConfig& config, MonotonicTime current_time);
  void send_departure_notices(MonotonicTime current_time);
  PeerStatus get_status() const;
  /// Sets `is_monitored`, and returns the peers against which loss is measured.
  std::vector<Peer*> select_references();
  /// Counts the unanswered probes beyond those that the round trip keeps in flight.
  std::uint64_t count_overdue_probes(const Peer& peer) const;
  void update_silence(Peer& peer);
  /// Returns false if `peer` may be silent because this border is cut off.
  bool is_silence_confirmed(const Peer& peer, MonotonicTime current_time) const;
  bool is_cut_off(MonotonicTime current_time) const;
  void update_notices(Peer& peer, MonotonicTime current_time);
  void update_claim(std::span<Peer* const> references, MonotonicTime current_time);
  bool may_withdraw() const;
  void send_probes(std::span<Peer* const> references, MonotonicTime current_time);

  PathOutputs& outputs_;
  PathConfig config_;
  std::vector<Peer> peers_;
  std::vector<DepartedPeer> departed_peers_;
  std::vector<LossDetector> uplinks_;
  ProbeBackoff backoff_;
  TokenBucket revocations_;
  PathReport report_;
  PeerStatus announced_status_;
  bool is_router_late_ = false;
  bool claims_loss_ = false;
  bool is_withdrawn_ = false;
  bool has_been_usable_ = false;
  /// From a late worker until the border is usable again. Excludes the start.
  bool is_overloaded_ = false;
  MonotonicTime last_overload_time_ = MonotonicTime::min();
  /// A claim lasts at least this long. It grows if the loss returns with the traffic.
  Duration hold_down_{};
  MonotonicTime claim_change_time_ = MonotonicTime::min();
  MonotonicTime last_echo_time_ = MonotonicTime::min();
  MonotonicTime next_deadline_;
};

}  // namespace blocknat::border
