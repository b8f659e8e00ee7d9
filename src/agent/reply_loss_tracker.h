#pragma once

#include <optional>
#include <set>

#include "agent/control/lease_reconciler.h"
#include "agent/overload/flood_limiter.h"
#include "agent/paths/address_monitor.h"
#include "agent/paths/border_monitor.h"
#include "agent/paths/isolation_detector.h"
#include "agent/paths/reply_path_monitor.h"
#include "base/hash.h"

namespace blocknat::agent {

/// Tells one host's Translator the time in which replies could not arrive, which counts toward no
/// timeout, hold or probation (S10, S11). Nothing else does. While none can arrive, it also has new
/// connections refused.
///
/// A stream that its VM has heard has a long hold, and does not depend on this. It serves the idle
/// timeouts, so that an outage resets no connection (P4), and the peers that no VM has heard as a
/// stream, or whose holder died before it reported them. It misses loss that concerns only some
/// paths, packet sizes or peers.
class ReplyLossTracker {
 public:
  /// `seed` is secret.
  ReplyLossTracker(nat::Translator& translator, BorderMonitor& borders,
                   const LeaseReconciler& leases, std::uint64_t seed)
      : translator_(translator),
        borders_(borders),
        leases_(leases),
        addresses_(seed),
        reply_paths_(mix_bits(seed)) {}

  /// Call it about once a second. `reply_count` is a total of the replies that VMs have received.
  void handle_heartbeat(HostId host_id, const proto::HostConfig& config, std::uint64_t reply_count,
                        MonotonicTime current_time);
  /// Returns true if the caller must save the result of export_state.
  bool handle_probe_answer(Ipv4Address source, const tunnel::AddressProbe& probe,
                           MonotonicTime current_time);
  /// Call it when BorderMonitor::get_generation has changed.
  void handle_border_change(MonotonicTime current_time);
  /// Call it first after the process has not run for `duration`.
  void handle_stall(Duration duration);
  /// The tunnel socket has dropped packets in the last `duration`: those to `ports`, or else any.
  void handle_tunnel_loss(Duration duration, const std::optional<LimitedPorts>& ports,
                          MonotonicTime current_time);

  void export_state(proto::HandoverHost& state) const {
    state.set_has_returned_probe(addresses_.has_answer());
  }
  void import_state(const proto::HandoverHost& state) {
    addresses_.inherit_answer(state.has_returned_probe());
  }

  const AddressMonitor& get_addresses() const { return addresses_; }

 private:
  /// A border that lacks a lease drops its packets.
  void check_unrouted_leases(MonotonicTime current_time);
  /// The router still uses a failed border, or nothing arrives from beyond the router.
  void check_reply_paths(HostId host_id, Duration reuse_delay, MonotonicTime current_time);
  /// Starts, renews or ends the refusals of an isolated host.
  void update_isolation(MonotonicTime current_time);
  /// Returns the addresses of the leases that are committed and that the translator has. Borders
  /// drop the packets of other leases, so no outage can hide a reply to those: the holds on the
  /// remaining addresses are set to run without probes.
  std::vector<Ipv4Address> select_probed_addresses(MonotonicTime current_time);

  nat::Translator& translator_;
  BorderMonitor& borders_;
  const LeaseReconciler& leases_;
  AddressMonitor addresses_;
  ReplyPathMonitor reply_paths_;
  IsolationDetector isolation_;
  bool is_isolated_ = false;
  bool are_borders_reachable_ = true;
  /// The leases that a border lacked at the last heartbeat, and that heartbeat's time.
  std::set<LeaseId> unrouted_lease_ids_;
  MonotonicTime heartbeat_time_;
};

}  // namespace blocknat::agent
