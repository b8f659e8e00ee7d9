#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/random.h"
#include "protocol/handover.pb.h"
#include "protocol/tunnel.h"

namespace blocknat::agent {

/// Finds the time in which one healthy border's share of an address's packets is lost, in the
/// router or in the border. A peer's silence means nothing then (S10).
///
/// A lost probe starts a sample of further ones, which ends as soon as every border has returned
/// one, so random loss delays no hold. The router may not use every border, so a sample with few
/// losses ends too.
///
/// A lost probe is also repeated on its own path, which passes random loss, but not a fault that
/// drops only some of the flows toward a border.
class PartialLossMonitor {
 public:
  /// This many probes per border in each hold miss a fault with a probability of e^-12.
  static constexpr std::size_t kProbesPerBorderAndHold = 12;
  /// With the fault, a sample loses this many probes on average.
  static constexpr std::size_t kSampleSizePerBorder = 16;
  /// A sample with the fault loses fewer with a probability of at most 0.0014.
  static constexpr std::size_t kMinLossCount = 6;
  /// The addresses share these budgets per heartbeat, but each gets at least one probe, and the
  /// routine probes for kMaxHoldDuration.
  static constexpr std::size_t kMaxRoutineProbeCount = 16;
  static constexpr std::size_t kMaxSampleProbeCount = 64;
  static constexpr std::size_t kMaxRepetitionCount = 24;
  /// Applies also to a host that still has leases, but no gateway any more.
  static constexpr Duration kMaxHoldDuration = 180s;
  /// The probes of this last part of a hold cannot show a fault before the hold ends.
  static constexpr Duration kDetectionDelay = 3s;
  /// Earlier heartbeats are ignored, so that each probe has this long to return.
  static constexpr Duration kMinHeartbeatInterval = 750ms;

  struct Heartbeat {
    HostId host_id;
    /// The addresses to watch, each with false while the router returns none of its probes.
    std::map<Ipv4Address, bool> addresses;
    /// For each address: a border behind this revision drops the replies to one of its leases.
    std::map<Ipv4Address, tunnel::LogPosition> required_revisions;
    /// The shortest `udp_timeout` plus `reuse_delay` of the host's gateways and of its removed VMs,
    /// up to the maximum.
    Duration hold_duration{};
    std::size_t border_count = 0;
    bool is_congested = false;
    /// Probes do not work, or this time is already excluded for all addresses.
    bool is_paused = false;
  };
  struct Actions {
    std::vector<tunnel::AddressProbe> probes;
    /// The arguments for Translator::record_inbound_loss.
    std::vector<std::pair<Ipv4Address, Duration>> losses;
    /// The caller must save the result of export_state.
    bool has_new_lost_path = false;
  };

  /// `seed` is secret.
  explicit PartialLossMonitor(std::uint64_t seed) : random_(seed) {}

  /// Call it about once a second. A probe that is still unanswered then counts as lost.
  Actions handle_heartbeat(const Heartbeat& heartbeat, MonotonicTime current_time);
  /// The caller must extend the holds that `probe.first_dropped_port` names.
  void handle_answer(Ipv4Address border_address, const tunnel::AddressProbe& probe);
  /// Returns the time in which the latest routine probes would have shown a fault at any address.
  /// No hold may be shorter. Call it after handle_heartbeat, with the same `heartbeat`.
  Duration get_min_hold_duration(const Heartbeat& heartbeat) const;

  /// A successor repeats the lost probes too. Its own may not find their paths before a hold ends.
  void export_state(proto::HandoverHost& state) const;
  void import_state(const proto::HandoverHost& state, MonotonicTime current_time);

 private:
  struct Sample {
    MonotonicTime start_time;
    std::size_t sent_count = 0;
    std::size_t lost_count = 0;
    /// The borders that have returned a probe.
    std::set<Ipv4Address> border_addresses;
    /// This sample or the one before it has lost kMinLossCount probes.
    bool has_fault = false;
  };
  /// The path of a lost probe, until one of its repetitions returns.
  struct LostPath {
    /// See tunnel::AddressProbe::kPathMask.
    std::uint64_t path_bits = 0;
    MonotonicTime start_time;
    /// Of the unanswered repetitions.
    std::set<std::uint64_t> tokens;
    std::size_t lost_count = 0;
    bool is_saved = false;

    bool has_fault() const { return lost_count >= kMinLossCount; }
  };
  struct Address {
    /// Of the unanswered probes.
    std::set<std::uint64_t> tokens;
    std::optional<Sample> sample;
    std::optional<LostPath> lost_path;
    tunnel::LogPosition required_revision;
    /// The shortest so far: the holds of a deleted VM outlast its gateway's declaration.
    Duration hold_duration = kMaxHoldDuration;
  };

  static void collect_lost_probes(Address& address, std::size_t border_count,
                                  MonotonicTime current_time);
  /// Returns when the first probe of a confirmed fault was found lost.
  static std::optional<MonotonicTime> find_fault_time(const Address& address);
  void repeat_lost_probes(const Heartbeat& heartbeat, std::vector<tunnel::AddressProbe>& probes);
  /// Returns how many probes are due for each address that has no sample.
  std::size_t take_routine_probe_count(const Heartbeat& heartbeat);
  /// Returns their mean per heartbeat, within the budget.
  double compute_routine_rate(const Heartbeat& heartbeat) const;

  Random random_;
  std::map<Ipv4Address, Address> addresses_;
  MonotonicTime next_heartbeat_time_;
  /// The fraction of a routine probe that earlier heartbeats have left.
  double probe_credit_ = 0;
  /// The results of compute_routine_rate in the last kMaxHoldDuration, newest first.
  std::deque<double> routine_rates_;
};

}  // namespace blocknat::agent
