#pragma once

#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "agent/agent_core.h"
#include "agent_runtime/fast_path_driver.h"
#include "agent_runtime/flow_count_buffer.h"
#include "agent_runtime/flow_log.h"
#include "agent_runtime/host_file.h"
#include "agent_runtime/host_lock.h"
#include "agent_runtime/socket_reader.h"
#include "agent_runtime/tunnel_sender.h"
#include "agent_runtime/usage_recorder.h"
#include "apps/agent/configuration.h"
#include "attachment/device_manager.h"
#include "io/clock.h"
#include "io/datagram/datagram_socket.h"
#include "io/http/http.h"
#include "io/session/peer_sessions.h"
#include "io/session/session.h"
#include "io/time_namespace.h"
#include "pki/credential_updater.h"

namespace blocknat::agent {

/// Connects an AgentCore to sockets, network devices, control sessions and the clock.
class AgentDaemon final : private AgentEnvironment {
 public:
  /// `inherited_state` is null unless the process was started by a live handover. Nothing is sent
  /// before `loop` runs.
  static Result<std::unique_ptr<AgentDaemon>> start(EventLoop& loop, Configuration configuration,
                                                    const proto::HandoverProcess* inherited_state);

  bool has_pending_packets() const {
    return core_->has_pending_packets() || core_->has_recent_fragment(get_monotonic_time());
  }
  bool has_deferred_packets() const { return devices_.has_deferred_packets(); }
  /// It must be paused before export_state.
  FlowLog& get_flow_log() { return flow_log_; }
  /// Sends or refuses the packets that wait for a port, and returns the descriptors for a
  /// successor. The daemon may continue only if none uses them.
  proto::HandoverProcess export_state();
  /// Saves the last usage before the process exits.
  void stop_recording();
  /// See FastPathDriver::get_load_status.
  std::optional<Status> get_fast_path_status() const {
    return fast_path_driver_ ? fast_path_driver_->get_load_status() : Status();
  }

  using ReloadHandler = std::function<proto::ReloadStatus(std::uint64_t reload_id)>;
  /// Must be called before `loop` runs. See ControlChannel::request_reload.
  void set_reload_handler(ReloadHandler handler) { reload_handler_ = std::move(handler); }

 private:
  AgentDaemon(EventLoop& loop, Configuration configuration);
  Status initialize(const proto::HandoverProcess* inherited_state);
  Status open_sockets(const proto::HandoverProcess* inherited_state);
  Status open_memory(const proto::HandoverProcess* inherited_state);
  Status create_core(const proto::HandoverProcess* inherited_state);
  Status start_fast_path(bool is_reload);
  void apply_core_changes();
  void handle_device_packets(VmId vm_id, std::span<const std::span<std::uint8_t>> packets);
  void handle_device_loss(VmId vm_id);
  /// Returns null unless one of the hosts has the VM.
  const proto::Vm* find_vm(VmId vm_id) const;
  void start_session(HostIndex host_index);
  void listen_for_peers();
  void watch_sockets();
  /// Invokes `handler` on the core with `arguments` and the current time, then arms the timer.
  template <typename Handler, typename... Arguments>
  void call_core(Handler handler, const Arguments&... arguments);

  void send_report(HostIndex host_index, const proto::AgentReport& report) override;
  void switch_controller(HostIndex host_index, std::string_view reason) override;
  void send_to_peer(HostIndex host_index, const proto::Host& peer,
                    const proto::MigrationMessage& message) override;
  void record_process_nonce(HostIndex host_index, std::uint64_t nonce) override;
  void save_checkpoint(HostIndex host_index, const proto::HandoverHost& checkpoint) override;
  void save_declaration(HostIndex host_index, const proto::HostConfig& config) override;
  std::size_t discard_queued_packets() override;
  Duration query_boot_time(MonotonicTime /*current_time*/) const override {
    return get_boot_time();
  }
  std::size_t send_direct_probe(const tunnel::AddressProbe& probe, Ipv4Address source) override {
    return fast_path_driver_ ? fast_path_driver_->send_direct_probe(probe, source) : 0;
  }
  void visit_kernel_first_packets(const FirstPacketVisitor& visit) const override {
    if (fast_path_driver_) {
      fast_path_driver_->visit_first_packets(visit);
    }
  }
  std::uint64_t query_tunnel_loss_count() const override {
    return tunnel_socket_->query_loss_count() +
           (fast_path_driver_ ? fast_path_driver_->query_external_loss_count() : 0);
  }
  proto::ReloadStatus request_reload(std::uint64_t reload_id) override {
    return reload_handler_(reload_id);
  }
  void attach_device(const proto::Vm& vm) override { devices_.attach_device(vm); }
  void update_device(const proto::Vm& vm) override { devices_.update_device(vm); }
  void prepare_detach(VmId vm_id) override { devices_.prepare_detach(vm_id); }
  GuestStatus get_guest_status(VmId vm_id) const override;
  void set_seeking_guest(VmId vm_id, bool is_seeking) override;
  void set_ending_guest(VmId vm_id, std::optional<std::uint64_t> address) override;
  void exchange_resets(const proto::DiagnosticsRequest& request,
                       proto::DiagnosticsResponse& response) override {
    devices_.exchange_resets(request, response);
  }
  void detach_device(VmId vm_id) override { devices_.detach_device(vm_id); }
  std::string get_device_error(VmId vm_id) const override { return devices_.get_error(vm_id); }
  std::optional<MonotonicTime> find_undeclared_request_time(VmId vm_id) const override {
    return devices_.find_undeclared_request_time(vm_id);
  }
  void add_queue_drops(std::span<proto::VmUsage> usages, MonotonicTime current_time) override;
  bool is_opening_devices() const override { return devices_.is_opening_interfaces(); }
  void send_to_device(VmId vm_id, std::span<const std::uint8_t> packet) override {
    devices_.queue_packet(vm_id, packet);
  }
  void flush_devices() override { devices_.flush_packets(); }
  void record_flow_event(nat::FlowEvent event, const nat::FlowInfo& flow,
                         const proto::Vm& vm) override {
    flow_log_.record_event(event, flow, vm,
                           fast_path_driver_ ? fast_path_driver_->get_event_age() : 0s);
    flow_counts_.remember_vm(flow.vm_id);
  }
  void record_flow_counts(const flow::CountRecord& record) override {
    flow_counts_.add_counts(record);
  }
  void log_event(std::string_view message) override;

  EventLoop& loop_;
  Configuration configuration_;
  ReloadHandler reload_handler_;
  std::optional<HostLock> host_lock_;
  SendWorkers send_workers_;
  std::unique_ptr<DatagramSocket> tunnel_socket_;
  std::unique_ptr<TunnelSender> tunnel_sender_;
  /// Null without stand-in VMs.
  std::unique_ptr<DatagramSocket> link_socket_;
  /// These two are empty in a process with several hosts, whose flows end with it.
  std::unique_ptr<AgentMemory> memory_;
  /// Runs only without `memory_`.
  std::jthread arena_preparer_;
  /// Lets an agent that starts without a controller attach its VMs and refuse their connections
  /// (P5). It holds no lease, so an old copy is harmless.
  std::optional<HostFile> declaration_file_;
  std::optional<fastpath::AgentFastPath> fast_path_;
  attachment::DeviceManager devices_;
  /// Of the tunnel socket, and of every queue after a stall.
  attachment::DropSampler host_drops_;
  FlowLog flow_log_;
  FlowCountBuffer flow_counts_{loop_, flow_log_, [this](VmId vm_id) { return find_vm(vm_id); }};
  std::optional<AgentCore> core_;
  PeerSessions peer_sessions_{loop_, configuration_.fast_path.underlay};
  Timer core_timer_;
  /// By host index.
  std::vector<std::unique_ptr<UsageRecorder>> usage_recorders_;
  std::optional<FastPathDriver> fast_path_driver_;
  std::optional<SocketReader> socket_reader_;
  /// Empty with stand-in VMs.
  std::optional<UplinkSampler> uplink_sampler_;
  std::vector<std::unique_ptr<SessionClient>> sessions_;
  /// Of the first host. Further hosts exist only in simulations.
  std::shared_ptr<CredentialUpdater> credential_updater_;
  std::unique_ptr<HttpServer> monitoring_server_;
};

}  // namespace blocknat::agent
