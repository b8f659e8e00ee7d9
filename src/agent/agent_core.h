#pragma once

#include <array>
#include <memory>
#include <optional>
#include <queue>
#include <span>
#include <vector>

#include "agent/host_agent.h"
#include "agent/overload/admission_control.h"
#include "agent/overload/flood_limiter.h"
#include "agent/paths/repeat_schedule.h"

namespace blocknat::agent {

/// Why a packet was dropped before it reached a Translator.
enum class IngressDrop : std::uint8_t {
  MalformedTunnelFrame,
  MalformedLinkRecord,
  UndeclaredBorder,
  UnknownHost,
  UnknownPort,
  /// It was queued while the process did not run.
  Stalled,
  Count,
};
std::string_view to_string(IngressDrop reason);

struct AgentCounters {
  nat::ReasonCounters<IngressDrop> drops;
  std::uint64_t stalls = 0;
  std::uint64_t repeated_packets = 0;
};

/// What an agent inherits beside the VMs' tables, which are in HostOptions::table_store.
struct SavedState {
  /// The last PersistentStore::save_checkpoint of the first host, if that has an incarnation.
  std::optional<proto::HandoverHost> checkpoint;
  /// What changes too often for a checkpoint. It is empty after a crash, so each absent part must
  /// mean the safe assumption: a probation starts again, for example.
  proto::HandoverState handover;
};

/// All protocol logic of one agent process: one or more hosts that share a tunnel socket and a
/// stand-in link. It performs no I/O and is single-threaded. Every method flushes its output before
/// it returns, and may change get_next_deadline. `current_time` never decreases.
class AgentCore {
 public:
  /// A call this long after get_next_deadline reveals a stall, which counts toward no hold.
  static constexpr Duration kMinStallDuration = 50ms;
  /// After a stall this long, the packets that were queued for the process are discarded.
  static constexpr Duration kDiscardStallDuration = 1s;
  /// An interval in which the tunnel socket lost datagrams counts toward no UDP or ICMP hold.
  static constexpr Duration kLossCheckInterval = 100ms;
  /// The `format_version` of export_state.
  static constexpr std::uint32_t kHandoverFormatVersion = 2;

  /// `link_sink` may be null. The sinks and `environment` outlive the core.
  AgentCore(std::vector<HostOptions> hosts, AgentEnvironment& environment,
            DatagramSink& tunnel_sink, DatagramSink* link_sink, MonotonicTime current_time);

  void handle_session_open(HostIndex host_index, MonotonicTime current_time);
  void handle_session_close(HostIndex host_index, MonotonicTime current_time);
  void handle_update(HostIndex host_index, const proto::AgentUpdate& update,
                     MonotonicTime current_time);

  /// These three rewrite the packets in place.
  void handle_tunnel_datagrams(std::span<const Datagram> datagrams, MonotonicTime current_time);
  void handle_link_datagrams(std::span<const Datagram> datagrams, MonotonicTime current_time);
  void handle_device_packets(VmId vm_id, std::span<const std::span<std::uint8_t>> packets,
                             MonotonicTime current_time);
  /// The caller reports the state of its receive queues here.
  AdmissionControl& get_admission() { return admission_; }
  const AdmissionControl& get_admission() const { return admission_; }
  /// Calls AdmissionControl::attribute_dropped_syns for the VM on a port of the stand-in link.
  void attribute_dropped_syns(Endpoint peer, std::uint32_t port_number, std::size_t syn_count);
  /// Calls `update` for the VMs of every host.
  void update_limits(const nat::LimitUpdater& update);
  /// The caller reports the state of its tunnel queue here, and enforces the limits.
  FloodLimiter& get_flood_limiter() { return flood_limiter_; }
  const FloodLimits& get_flood_limits() const { return flood_limiter_.get_limits(); }

  /// Reports that a kernel program has set VmState::has_signal.
  void handle_kernel_signal(HostIndex host_index, MonotonicTime current_time);
  /// Reports that kernel programs have forwarded packets, so that their borders are probed.
  void handle_kernel_traffic(HostIndex host_index, MonotonicTime current_time);

  /// Returns whether the log has a move between a host of this process and the host `name`.
  bool has_peer(std::string_view name) const;
  /// `sender` is the name in the certificate of an agent.
  void handle_peer_message(std::string_view sender, proto::MigrationMessage message,
                           MonotonicTime current_time);
  /// See DeviceBackend::get_guest_status.
  void handle_guest_change(MonotonicTime current_time);
  /// Ends the VM's flows, unless they move to another host soon: a new interface with the same name
  /// may belong to another guest.
  void handle_device_loss(VmId vm_id, MonotonicTime current_time);
  /// Makes the VM's host report now, so that a controller answers.
  void request_report(VmId vm_id, MonotonicTime current_time);

  /// See the methods of Translator. A successor does not inherit these packets.
  bool has_pending_packets() const;
  bool has_recent_fragment(MonotonicTime current_time) const {
    return std::ranges::any_of(hosts_, [&](const auto& host) {
      return host->get_translator().has_recent_fragment(current_time);
    });
  }

  void handle_timeout(MonotonicTime current_time);
  /// At most one second after the last call.
  MonotonicTime get_next_deadline() const;
  MonotonicTime get_last_event_time() const { return last_event_time_; }

  /// Sends or refuses the pending packets, and returns SavedState::handover for a reload.
  proto::HandoverState export_state(MonotonicTime current_time);
  /// Continues after a crash or a reload. Requires a new core, which must be discarded after an
  /// error.
  Status import_state(const SavedState& state, MonotonicTime current_time);
  /// See HostAgent::apply_stored_declaration.
  void apply_stored_declaration(HostIndex host_index, const proto::HostConfig& config,
                                MonotonicTime current_time);

  const std::vector<std::unique_ptr<HostAgent>>& get_hosts() const { return hosts_; }
  const BorderMonitor& get_borders() const { return borders_; }
  const BorderSelection& get_border_selection() const { return border_selector_.get_selection(); }
  const AgentCounters& get_counters() const { return counters_; }

 private:
  static constexpr std::size_t kBatchSize = 128;

  /// What the packet path needs of each host, in one dense array.
  struct HostSlot {
    /// The host's entry in `timers_`. Other entries of the host are obsolete.
    MonotonicTime scheduled_deadline = kNoDeadline;
    HostId host_id;
    bool has_traffic = false;
    /// See Migrator::is_active.
    bool has_moves = false;
  };
  using TimerEntry = std::pair<MonotonicTime, HostIndex>;

  // agent_core.cpp
  /// Accounts for a stall. Returns false if the packets in hand must be discarded.
  bool begin_event(MonotonicTime current_time);
  void flush_pending_packets(MonotonicTime current_time);
  void check_tunnel_loss(MonotonicTime current_time);
  void finish_event(MonotonicTime current_time);
  void run_host(HostIndex host_index, MonotonicTime current_time);
  void index_host(HostIndex host_index);
  void schedule_host(HostIndex host_index, MonotonicTime deadline);
  void apply_border_changes(MonotonicTime current_time);

  // packet_path.cpp
  void read_tunnel_datagram(const Datagram& datagram, MonotonicTime current_time);
  void discard_undeclared_datagram(const Datagram& datagram, MonotonicTime current_time);
  void read_link_datagram(const Datagram& datagram, MonotonicTime current_time);
  void handle_control_frame(Endpoint sender, const tunnel::Frame& frame, HostIndex host_index,
                            MonotonicTime current_time);
  /// Returns true if one of the host's moves has taken the packet of a data frame from `sender`.
  bool divert_frame(Ipv4Address sender, const tunnel::Frame& frame, HostIndex host_index,
                    MonotonicTime current_time);
  void record_host_traffic(HostIndex host_index);
  void assign_host(nat::Packet& packet, HostIndex host_index);
  /// Looks up each packet's `port_handle`, and returns the packets whose port has a VM.
  std::span<nat::Packet> identify_senders(std::span<nat::Packet> packets,
                                          MonotonicTime current_time);
  void add_outbound_packet(PortHandle port, std::span<std::uint8_t> bytes,
                           MonotonicTime current_time);
  void forward_outbound_batch(MonotonicTime current_time);
  void forward_inbound_batch(MonotonicTime current_time);
  void repeat_first_packets(const RepeatSchedule::Round& round);

  AgentEnvironment& environment_;
  Bundler tunnel_;
  BorderSelector border_selector_;
  BorderMonitor borders_;
  VmPortTable ports_;
  AdmissionControl admission_{std::bind_front(&AgentCore::update_limits, this), tunnel_};
  FloodLimiter flood_limiter_;
  std::vector<std::unique_ptr<HostAgent>> hosts_;
  std::vector<HostSlot> host_slots_;
  boost::unordered_flat_map<HostId, HostIndex> host_indexes_;
  std::vector<HostIndex> hosts_with_traffic_;
  std::priority_queue<TimerEntry, std::vector<TimerEntry>, std::greater<>> timers_;

  std::array<nat::Packet, kBatchSize> batch_;
  std::array<HostIndex, kBatchSize> batch_hosts_{};
  std::size_t batch_size_ = 0;

  RepeatSchedule repeat_schedule_;
  std::uint64_t border_failure_count_ = 0;
  std::uint64_t border_generation_ = 0;
  MonotonicTime last_event_time_;
  /// Advanced by stalls too, so that no time is excluded twice.
  MonotonicTime loss_check_time_;
  std::uint64_t tunnel_loss_count_ = 0;
  bool had_confined_loss_ = false;
  AgentCounters counters_;
};

}  // namespace blocknat::agent
