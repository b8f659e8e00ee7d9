#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "agent/agent_core.h"
#include "packet/build.h"
#include "tests/agent/stub_environment.h"

namespace blocknat::agent {

using Bytes = std::vector<std::uint8_t>;

inline constexpr HostId kHostId{7};
inline constexpr VmId kVmId{11};
inline constexpr std::uint32_t kGatewayId = 3;
inline constexpr std::uint32_t kBorderCount = 16;
inline constexpr Ipv4Address kVmAddress{10, 0, 0, 5};
inline constexpr Ipv4Address kPublicAddress{203, 0, 113, 1};
inline constexpr Endpoint kServer{{198, 51, 100, 1}, 53};
inline constexpr Duration kReuseDelay = 2s;
inline constexpr Duration kUdpTimeout = 3s;

constexpr Endpoint get_border_endpoint(std::uint32_t border_id) {
  return {Ipv4Address(10, 1, 0, static_cast<std::uint8_t>(border_id)), 6081};
}

/// A packet that the agent has translated and sent to a border.
struct TunneledPacket {
  Endpoint border;
  LeaseId lease_id;
  Endpoint public_endpoint;
  Bytes bytes;
};

/// Runs an AgentCore of one host in virtual time, between a scripted controller, borders that
/// answer probes, and device VMs.
class AgentHarness : public StubEnvironment, public DatagramSink {
 public:
  AgentHarness();

  /// Replaces the core with that of a new process with empty memory, and opens its session.
  void start_process(std::vector<std::uint64_t> dead_process_nonces = {});
  /// Likewise, with the memory that the previous process has left.
  Status resume_process(const proto::HandoverState& handover = {});
  Status reload_process() { return resume_process(core->export_state(current_time)); }
  /// Commits the incarnation that the last report requests.
  void commit_registration();
  /// Starts a process, registers it and grants it the lease 1.
  void start_with_lease();
  void add_lease(std::uint64_t lease_id, proto::Lease::State state = proto::Lease::ACTIVE);
  /// Gives `committed` the next revision and delivers it. Then runs timers for `duration`.
  void commit(Duration duration = ReportScheduler::kMinReportInterval);
  void deliver_update(const proto::AgentUpdate& update,
                      Duration duration = ReportScheduler::kMinReportInterval);

  /// Runs timers, and answers probes and reports, for `duration`.
  void advance_time(Duration duration);
  /// Sends a UDP request from a VM. Returns nothing if it does not leave at once.
  std::optional<TunneledPacket> send_request(std::uint16_t source_port, VmId vm_id = kVmId,
                                             Endpoint server = kServer);
  /// Sends the server's reply from `source`, and returns whether a VM received it.
  bool send_reply(const TunneledPacket& request, Endpoint source = get_border_endpoint(1));
  /// Delivers the frames that `append_frames` adds, as a datagram from their destination.
  void deliver_frames(const std::function<void(Bundler&)>& append_frames);
  void send_fenced(const TunneledPacket& request, std::uint64_t border_sequence);
  void return_path_check(Endpoint border);
  void send_notice(Endpoint sender, Endpoint failed_border, Duration lifetime);
  tunnel::WitnessReply query_witness(const tunnel::WitnessQuery& query);

  const HostAgent& get_host() const { return *core->get_hosts().front(); }

  MonotonicTime current_time{100s};
  std::unique_ptr<nat::HeapTableStore> table_store;
  proto::HandoverHost checkpoint;
  std::optional<AgentCore> core;
  /// The complete committed state of the host.
  proto::AgentUpdate committed;
  bool is_controller_answering = true;
  /// The template of each border's probe replies. A border without an entry is silent.
  std::map<Endpoint, tunnel::ProbeReply> border_replies;
  /// A probe is answered at the first event after this long.
  Duration probe_delay{};
  /// The borders over which the router spreads address probes. A silent one loses its share.
  std::vector<Endpoint> router_next_hops;
  /// Each report's batch of long holds is committed at once.
  bool commits_long_holds = true;

  std::vector<proto::AgentReport> reports;
  std::vector<TunneledPacket> tunneled_packets;
  std::vector<std::pair<VmId, Bytes>> vm_packets;
  tunnel::Probe last_probe;
  /// The silent border of each check.
  std::vector<Ipv4Address> path_checks;
  /// The border to which each of `path_checks` was sent.
  std::vector<Endpoint> path_check_destinations;
  std::vector<tunnel::UplinkHistory> reported_uplink_histories;
  int controller_switch_count = 0;
  int discard_count = 0;
  int checkpoint_count = 0;
  std::uint64_t tunnel_loss_count = 0;
  /// The boot clock's lead over the monotonic clock.
  Duration suspended_duration{};

 private:
  void send_report(HostIndex host_index, const proto::AgentReport& report) override;
  void switch_controller(HostIndex host_index, std::string_view reason) override;
  void save_checkpoint(HostIndex /*host_index*/, const proto::HandoverHost& state) override {
    checkpoint = state;
    ++checkpoint_count;
  }
  std::size_t discard_queued_packets() override;
  std::uint64_t query_tunnel_loss_count() const override { return tunnel_loss_count; }
  Duration query_boot_time(MonotonicTime time) const override {
    return time.time_since_epoch() + suspended_duration;
  }
  void send_to_device(VmId vm_id, std::span<const std::uint8_t> packet) override;
  void send_datagrams(std::span<const Datagram> datagrams) override;

  void create_core(std::vector<std::uint64_t> dead_process_nonces);
  void answer_pending_messages();

  std::uint64_t process_count_ = 0;
  bool has_unanswered_report_ = false;
  std::multimap<MonotonicTime, std::pair<Endpoint, tunnel::Probe>> pending_probes_;
  std::vector<tunnel::AddressProbe> pending_address_probes_;
  tunnel::WitnessReply witness_reply_;
};

}  // namespace blocknat::agent
