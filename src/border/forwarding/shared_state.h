#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <memory>
#include <mutex>
#include <vector>

#include "border/forwarding/echo_window.h"
#include "border/forwarding/flow_rate_limits.h"
#include "border/forwarding/forwarding_table.h"
#include "border/forwarding/relay_table.h"
#include "border/forwarding/reset_queue.h"
#include "border/forwarding/revocation_index.h"
#include "border/forwarding/unverifiable_datagram_log.h"
#include "border/forwarding/witness_mailbox.h"
#include "packet/fragments.h"
#include "protocol/tunnel.h"

namespace blocknat::border {

/// What BorderCore publishes to the forwarders.
struct ForwardingView {
  std::shared_ptr<const ForwardingTable> table;
  /// The slots of `table` are at this revision or a later one.
  tunnel::LogPosition revision;
  BorderId border_id;
  Endpoint underlay;
  /// The border has caught up (S9) and is a member.
  bool is_forwarding = false;
  /// `is_forwarding` ends at this time, even if BorderCore is stalled (S8).
  MonotonicTime permit_deadline = kNoDeadline;
  bool is_uplink_up = false;
  bool prefers_others = false;
  /// The underlay endpoints of the borders that reassemble inbound fragments.
  std::vector<Endpoint> reassembly_borders;
  /// The underlay endpoints of the other borders that are heard and forward.
  std::vector<Endpoint> forwarding_peers;
  RelayMap relays;
  /// The membership at `revision`, without host IDs. Empty until the border has caught up.
  std::vector<tunnel::BorderMember> members;
  std::uint32_t membership_digest = 0;
  /// Null unless egress is direct.
  std::shared_ptr<const RevocationIndex> revocations;

  bool operator==(const ForwardingView&) const = default;
};

inline bool is_most_hosts(std::uint32_t reach_percent) {
  return reach_percent > 50;
}

/// What the forwarders have learned from the agents.
struct HostObservations {
  /// The latest revision in any probe.
  tunnel::LogPosition probed_revision;
  /// See tunnel::Probe::revision_hash.
  std::uint32_t probed_revision_hash = 0;
  /// The percentage of recent echoes that were answered.
  std::uint32_t reach_percent = 0;
  /// The same for the kernel rounds, which a host answers with or without its agent. It is 0 while
  /// `reach_percent` shows most hosts.
  std::uint32_t kernel_reach_percent = 0;
  HostId last_echo_host_id;
};

/// The state that BorderCore and its forwarders share. Thread-safe. Forwarding an unfragmented
/// packet takes no lock.
class SharedState {
 public:
  void publish_view(ForwardingView view);

  /// Copies the published view into `view` unless `version` shows that it is current.
  void refresh_view(ForwardingView& view, std::uint64_t& version) const;

  void record_probe(const tunnel::Probe& probe);
  /// The echoes of a kernel round have tunnel::Echo::is_for_kernel.
  void start_echo_round(std::uint32_t echo_count, bool is_kernel_round = false);
  void record_echo(HostId host_id);
  /// Updates both percentages, and returns the one of the last round that was no kernel round.
  std::uint32_t finish_echo_round();
  HostObservations get_observations() const;
  /// Returns the hosts that have sent a probe since the previous call, sorted.
  std::vector<HostId> take_heard_hosts();

  /// See tunnel::Echo::is_for_kernel. Each take function returns a sorted list, and clears it.
  void request_kernel_echo(HostId host_id);
  std::vector<HostId> take_kernel_echo_requests(MonotonicTime current_time);
  void record_kernel_echo(HostId host_id);
  std::vector<HostId> take_forwarding_hosts();

  UnverifiableDatagramLog& get_unverifiable_datagrams() { return unverifiable_datagrams_; }
  WitnessMailbox& get_witness_mailbox() { return witness_mailbox_; }
  ResetQueue& get_resets() { return resets_; }
  FlowRateLimits& get_flow_rate_limits() { return flow_rate_limits_; }
  const FlowRateLimits& get_flow_rate_limits() const { return flow_rate_limits_; }

  /// A border is idle while none of its workers, nor its fast path, forwards inbound packets.
  void set_idle(bool is_idle) { is_idle_.store(is_idle, std::memory_order_relaxed); }
  bool is_idle() const { return is_idle_.load(std::memory_order_relaxed); }

  /// See UplinkMonitor.
  struct UplinkStatus {
    bool is_idle = false;
    bool suspects_outage = false;
  };
  void set_uplink_status(UplinkStatus status) {
    uplink_status_.store(status, std::memory_order_relaxed);
  }
  UplinkStatus get_uplink_status() const { return uplink_status_.load(std::memory_order_relaxed); }
  void set_uplink_history(tunnel::UplinkHistory history) { uplink_history_ = history; }
  tunnel::UplinkHistory get_uplink_history() const { return uplink_history_; }
  /// Keeps the last report until take_reported_history. Agents repeat theirs.
  void record_uplink_report(const tunnel::UplinkReport& report) {
    reported_history_ = report.history;
  }
  tunnel::UplinkHistory take_reported_history() {
    return reported_history_.exchange(tunnel::UplinkHistory::NoSteadyTraffic);
  }

  /// See RelayTable.
  void record_path_check(Ipv4Address host_address, Endpoint peer, MonotonicTime current_time);
  void end_relay(Ipv4Address host_address, Endpoint peer);
  RelayMap collect_relays(std::span<const Endpoint> forwarding_peers, MonotonicTime current_time);

  /// See Reassembler::add_fragment.
  [[nodiscard]] ReassemblyStatus add_fragment(std::span<const std::uint8_t> fragment,
                                              MonotonicTime current_time,
                                              std::vector<std::uint8_t>& datagram);
  /// Returns the number of incomplete datagrams discarded since the previous call.
  std::uint64_t expire_fragments(MonotonicTime current_time);

 private:
  static constexpr std::size_t kMaxReassemblyBytes = std::size_t{16} << 20U;
  /// Fragments of one datagram arrive together, and a short timeout limits the chance of combining
  /// two datagrams with the same ID (RFC 4963).
  static constexpr Duration kReassemblyTimeout = 2s;
  static constexpr Duration kKernelEchoTimeout = 1s;

  std::vector<HostId> take_hosts(boost::unordered_flat_set<HostId>& hosts);

  mutable std::mutex mutex_;
  std::atomic<std::uint64_t> view_version_ = 0;
  ForwardingView view_;
  HostObservations observations_;
  EchoWindow echo_window_;
  EchoWindow kernel_echo_window_;
  bool is_kernel_round_ = false;
  boost::unordered_flat_set<HostId> heard_hosts_;
  boost::unordered_flat_set<HostId> kernel_echo_requests_;
  /// Only the answer to a requested echo keeps a host's leases (S7).
  boost::unordered_flat_map<HostId, MonotonicTime> kernel_echo_deadlines_;
  boost::unordered_flat_set<HostId> forwarding_hosts_;
  RelayTable relay_table_;
  UnverifiableDatagramLog unverifiable_datagrams_;
  WitnessMailbox witness_mailbox_;
  ResetQueue resets_;
  FlowRateLimits flow_rate_limits_;
  std::atomic<bool> is_idle_ = false;
  std::atomic<UplinkStatus> uplink_status_{UplinkStatus{false, false}};
  std::atomic<tunnel::UplinkHistory> uplink_history_ = tunnel::UplinkHistory::Unknown;
  std::atomic<tunnel::UplinkHistory> reported_history_ = tunnel::UplinkHistory::NoSteadyTraffic;

  std::mutex reassembly_mutex_;
  Reassembler reassembler_{kMaxReassemblyBytes, kReassemblyTimeout, ChecksumPolicy::Require};
  std::uint64_t reported_discard_count_ = 0;
};

}  // namespace blocknat::border
