#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "agent/interface/environment.h"
#include "agent/paths/border_selector.h"
#include "agent/paths/membership_learner.h"
#include "base/time.h"
#include "base/token_bucket.h"
#include "protocol/tunnel.h"

namespace blocknat::agent {

/// Tracks which borders answer on one tunnel socket, for all hosts that share the socket.
///
/// A failed border's peers report it within 50 ms. Probes find the failures that they cannot see,
/// and follow traffic: a border in use is probed every kTrafficProbeInterval, so a silent one
/// is replaced within that interval plus kProbeTimeout, and an idle agent rarely wakes up.
/// Thousands of agents must not keep overloaded borders overloaded with probes, so late replies
/// from two borders slow probing down by kCongestionFactor, and scans have a budget.
///
/// Replies arrive through every border, so the keepalive of a host with a live flow probes each one
/// that was not just heard. A silent one is sent a tunnel::PathCheck through a border that answers.
class BorderMonitor {
 public:
  static constexpr Duration kTrafficProbeInterval = 100ms;
  static constexpr Duration kProbeRetryInterval = 50ms;
  static constexpr Duration kProbeTimeout = 150ms;
  /// The minimum time between probes of all borders, which follow a failure.
  static constexpr Duration kScanInterval = 400ms;
  /// Failover then takes 1 s, which still keeps P4.
  static constexpr int kCongestionFactor = 4;
  static constexpr Duration kCongestionPeriod = 5s;

  /// Updates `selector` whenever get_generation increases.
  BorderMonitor(Bundler& tunnel, BorderSelector& selector, EventLog& log);

  /// Replaces the membership, unless a newer revision has been applied.
  void set_borders(const proto::HostConfig& config, tunnel::LogPosition revision);
  /// Records that a datagram arrived from `source`. Returns false if that is no declared border.
  bool record_reception(Ipv4Address source, MonotonicTime current_time);
  std::set<Ipv4Address> list_addresses() const;

  /// Increases whenever the membership or a border's health changes.
  std::uint64_t get_generation() const { return generation_; }

  /// Increases whenever a border that seemed to work is reported down or falls silent.
  std::uint64_t get_failure_count() const { return failure_count_; }

  /// Returns false if the selected borders have answered that their address probes are off.
  bool can_probe_addresses() const;
  /// Does nothing until a selected border has answered that it loops them.
  void send_address_probe(const tunnel::AddressProbe& probe);
  /// Asks both selected borders.
  void request_egress_permit(const tunnel::EgressRequest& request);

  /// Probes the borders of a host that has traffic, if they are due. `sender` identifies the host.
  void probe_selected(const tunnel::Probe& sender, MonotonicTime current_time);
  /// Proves that the host is alive (S7), and discovers borders that have recovered.
  void send_keepalives(const tunnel::Probe& sender, bool has_live_flows,
                       MonotonicTime current_time);

  void handle_probe_reply(Ipv4Address source, const tunnel::ProbeReply& reply,
                          MonotonicTime current_time);
  void handle_member(const tunnel::BorderMember& member);
  /// Sends `reply` to the border at `destination`.
  void send_witness_reply(Ipv4Address destination, const tunnel::WitnessReply& reply);
  void handle_echo(Ipv4Address source, HostId host_id);
  void handle_path_check(Ipv4Address source, MonotonicTime current_time);
  void handle_notice(const tunnel::BorderNotice& notice, MonotonicTime current_time);
  /// Avoids the border at `source`, which has `revision`, until it reports `required_revision`.
  void mark_lagging(Ipv4Address source, tunnel::LogPosition revision,
                    tunnel::LogPosition required_revision);
  /// Returns the borders that are reported down, silent or not forwarding, for a successor.
  std::vector<BorderId> list_failed_borders() const;
  /// Counts a predecessor's failed border as silent until it answers a probe.
  void assume_failure(BorderId border_id, MonotonicTime current_time);
  /// Records that any border may still relay at the request of a previous agent.
  void assume_inherited_relays(MonotonicTime current_time) {
    inherited_relay_end_time_ = current_time + tunnel::PathCheck::kLifetime;
  }
  /// Restarts the timeouts of unanswered probes, whose replies may be waiting in the socket. The
  /// `duration` of the stall counts toward no round trip.
  void handle_stall(Duration duration, MonotonicTime current_time);

  void handle_timeout(MonotonicTime current_time);
  MonotonicTime get_next_deadline() const { return next_deadline_; }

  /// Counts the borders that are not known to be silent or to forward nothing.
  std::size_t count_forwarding_borders() const;
  /// Returns the newest revision that one of those has reported.
  tunnel::LogPosition get_forwarding_revision() const;
  /// Returns that revision, or the oldest of a border that is behind and gets replies.
  tunnel::LogPosition get_routed_revision() const;
  bool has_forwarding_border_before(tunnel::LogPosition revision) const;
  /// Notes that the router has passed an address probe to the border at `source`.
  void record_router_use(Ipv4Address source);
  /// Returns when a border that forwards last answered, or nothing if none has yet.
  std::optional<MonotonicTime> get_last_reply_time() const { return last_reply_time_; }
  std::size_t count_borders(BorderHealth health) const;
  std::size_t get_border_count() const { return borders_.size(); }
  /// Returns the earliest time since which a border may have lost replies, if any still does.
  std::optional<MonotonicTime> find_failure_time() const;
  /// Returns true if every forwarding border has answered that the internet sends it nothing.
  bool are_uplinks_idle() const;
  /// Returns true if, in addition, one of them takes that for an outage.
  bool suspects_uplink_outage() const;
  bool is_congested() const { return current_time_ < congestion_end_time_; }
  std::uint64_t get_probe_count() const { return probe_count_; }

 private:
  struct Border {
    BorderId id;
    Endpoint endpoint;
    std::string name;
    BorderHealth health = BorderHealth::Healthy;
    bool is_drained = false;
    bool is_local = false;
    bool is_silent = false;
    /// Its last reply was behind `required_revision`.
    bool is_lagging = false;
    /// Its last reply was behind `earlier_revision_`.
    bool is_behind = false;
    /// The router has used it since then.
    bool drops_replies = false;
    tunnel::ProbeReply last_reply{.is_forwarding = true};
    tunnel::LogPosition required_revision;
    /// The reply to an earlier probe is stale.
    MonotonicTime last_answered_probe_time = MonotonicTime::min();
    MonotonicTime last_probe_time = MonotonicTime::min();
    MonotonicTime last_reception_time = MonotonicTime::min();
    /// The oldest unanswered probe's time; empty while the border is silent.
    std::optional<MonotonicTime> unanswered_since;
    MonotonicTime next_path_check_time = MonotonicTime::min();
    /// The remaining path checks that have their own timer. Later ones go with the keepalives.
    int timed_path_check_count = 0;
    /// Until then it may relay this host's replies, even if it answers again.
    MonotonicTime relay_end_time = MonotonicTime::min();
    /// While `health` is ReportedDown or worse: when the border last worked, as far as is known.
    std::optional<MonotonicTime> failure_time;
    /// When the last notice about the border expires.
    std::optional<MonotonicTime> notice_end_time;
  };

  Border* find_border(Ipv4Address address);
  void probe_if_due(Border& border, Duration interval, MonotonicTime current_time);
  void probe_next_in_rotation(MonotonicTime current_time);
  void probe_reply_paths(MonotonicTime current_time);
  void scan_borders(MonotonicTime current_time);
  void send_path_checks(MonotonicTime current_time);
  /// A border that passes the check on ends its own relay through `border`. `uses_every_border`
  /// thus also ends those that a previous agent requested, of which this one knows nothing.
  void send_path_check(const Border& border, bool uses_every_border);
  /// Remembers what the borders know of their uplinks, and returns it to `border` if that has lost
  /// it.
  void exchange_uplink_history(const Border& border);
  void record_late_reply(BorderId border_id);
  Duration scale_interval(Duration interval) const {
    return is_congested() ? kCongestionFactor * interval : interval;
  }
  void publish_change();
  void update_health(Border& border);
  void update_deadline();

  Bundler& tunnel_;
  BorderSelector& selector_;
  EventLog& log_;
  std::vector<Border> borders_;
  MembershipLearner learner_{tunnel_};
  tunnel::LogPosition membership_revision_;
  /// The ID of the first host that was declared.
  std::uint64_t rendezvous_key_ = 0;
  /// That host's zone.
  std::string zone_;
  /// The host that last caused a probe. Retries and scans are sent in its name.
  tunnel::Probe sender_;
  std::uint64_t generation_ = 1;
  std::uint64_t failure_count_ = 0;
  std::uint64_t probe_count_ = 0;
  std::uint64_t rotation_count_ = 0;
  /// The sender's revision at the last two keepalives. A border that works has the earlier one.
  tunnel::LogPosition last_revision_;
  tunnel::LogPosition earlier_revision_;
  /// The strongest of the answering borders, when one last knew its own. Never Unknown.
  tunnel::UplinkHistory uplink_history_ = tunnel::UplinkHistory::NoSteadyTraffic;
  bool is_scan_requested_ = false;
  MonotonicTime next_scan_time_;
  TokenBucket scan_budget_;
  TokenBucket log_budget_;
  MonotonicTime inherited_relay_end_time_ = MonotonicTime::min();
  /// The time of the last call that had one.
  MonotonicTime current_time_;
  /// The last stall of this process.
  Duration stall_duration_{};
  MonotonicTime stall_end_time_ = MonotonicTime::min();
  BorderId last_late_border_;
  MonotonicTime last_late_reply_time_ = MonotonicTime::min();
  MonotonicTime congestion_end_time_ = MonotonicTime::min();
  MonotonicTime next_deadline_ = kNoDeadline;
  std::optional<MonotonicTime> last_reply_time_;
};

}  // namespace blocknat::agent
