#pragma once

#include "agent/agent_core.h"
#include "agent/nat/heap_table_store.h"
#include "sim/deterministic/node.h"

namespace blocknat::deterministic {

/// Runs an AgentCore with one host, whose VMs are attached as devices.
class HostNode final : public Node, agent::AgentEnvironment {
 public:
  using Node::Node;

  /// Requires a node that is alive.
  const agent::HostAgent& get_agent() const { return *core_->get_hosts().front(); }
  /// Returns true if a running or paused agent has a lease for `endpoint`.
  bool holds_endpoint(Endpoint endpoint) const;
  std::uint64_t get_session_id() const { return session_id_; }

  void receive_update(const proto::AgentUpdate& update);
  void receive_datagram(const Datagram& datagram) override;
  /// Takes the VMs' packets out of the tunnel whenever the kernel program would.
  void send_datagrams(std::span<const Datagram> datagrams) override;
  /// Ignores a packet on an interface that the agent has not attached.
  void receive_vm_packet(const std::string& interface, std::span<std::uint8_t> packet);
  /// The guest of `interface` sends an ARP frame, if it runs on this host.
  void query_guest(const std::string& interface);
  void remove_interface(const std::string& interface);
  /// Replaces the core without a pause, as a reload does.
  void upgrade_agent();
  void back_up_disk() override { disk_.backup = disk_.current; }

 private:
  struct Device {
    std::string interface;
    bool is_seeking_guest = false;
    std::optional<std::uint64_t> ending_guest_address;
  };

  void start_process(DiskState disk_state) override;
  void end_process(bool is_power_loss) override;
  bool has_boot_memory() const override { return checkpoint_.incarnation() != 0; }
  void handle_timeout() override { core_->handle_timeout(get_time()); }
  MonotonicTime get_next_deadline() const override { return core_->get_next_deadline(); }

  void send_report(agent::HostIndex host_index, const proto::AgentReport& report) override;
  void switch_controller(agent::HostIndex host_index, std::string_view reason) override;
  void record_process_nonce(agent::HostIndex host_index, std::uint64_t nonce) override;
  void save_checkpoint(agent::HostIndex /*host_index*/,
                       const proto::HandoverHost& checkpoint) override {
    checkpoint_ = checkpoint;
  }
  std::size_t discard_queued_packets() override;
  void send_to_peer(agent::HostIndex host_index, const proto::Host& peer,
                    const proto::MigrationMessage& message) override;
  void attach_device(const proto::Vm& vm) override {
    devices_[VmId(vm.attachment_id())] = {.interface = vm.interface()};
  }
  void detach_device(VmId vm_id) override {
    devices_.erase(vm_id);
    guests_.erase(vm_id);
  }
  agent::GuestStatus get_guest_status(VmId vm_id) const override;
  void set_seeking_guest(VmId vm_id, bool is_seeking) override;
  void set_ending_guest(VmId vm_id, std::optional<std::uint64_t> address) override;
  void send_to_device(VmId vm_id, std::span<const std::uint8_t> packet) override;
  std::size_t send_direct_probe(const tunnel::AddressProbe& probe, Ipv4Address source) override;
  void log_event(std::string_view message) override;
  Duration query_boot_time(MonotonicTime time) const override { return time.time_since_epoch(); }

  // The simulation has no reload command, stored declaration, device fault, socket overflow, kernel
  // program or flow log.
  proto::ReloadStatus request_reload(std::uint64_t /*reload_id*/) override { return {}; }
  void save_declaration(agent::HostIndex /*index*/, const proto::HostConfig& /*config*/) override {}
  void update_device(const proto::Vm& /*vm*/) override {}
  std::string get_device_error(VmId /*vm_id*/) const override { return {}; }
  std::optional<MonotonicTime> find_undeclared_request_time(VmId /*vm_id*/) const override {
    return std::nullopt;
  }
  void prepare_detach(VmId /*vm_id*/) override {}
  void exchange_resets(const proto::DiagnosticsRequest& /*request*/,
                       proto::DiagnosticsResponse& /*response*/) override {}
  void add_queue_drops(std::span<proto::VmUsage> /*usages*/,
                       MonotonicTime /*current_time*/) override {}
  bool is_opening_devices() const override { return false; }
  void flush_devices() override {}
  std::uint64_t query_tunnel_loss_count() const override { return 0; }
  void visit_kernel_first_packets(const agent::FirstPacketVisitor& /*visit*/) const override {}
  void record_flow_event(nat::FlowEvent /*event*/, const nat::FlowInfo& /*flow*/,
                         const proto::Vm& /*vm*/) override {}

  void create_core(const proto::HandoverState& handover);
  /// Returns an invalid ID if no VM is attached to `interface`.
  VmId find_device(const std::string& interface) const;
  /// Accepts the guest that has the device's interface now, and ends its predecessor's flows.
  void accept_guest(VmId vm_id);
  void seek_guest(VmId vm_id);
  void record_stream_arrivals(const Datagram& datagram);
  /// Returns false if the frame must use the tunnel.
  bool send_directly(const tunnel::Frame& frame);
  void open_session();
  void close_session();

  /// The nonces of this machine's earlier processes.
  Disk<std::vector<std::uint64_t>> disk_;
  /// These three outlive a process, but not a boot.
  std::map<VmId, agent::GuestStatus> guests_;
  nat::HeapTableStore table_store_;
  proto::HandoverHost checkpoint_;
  std::optional<agent::AgentCore> core_;
  std::map<VmId, Device> devices_;
  std::size_t controller_index_ = 0;
  /// Zero while no session is open.
  std::uint64_t session_id_ = 0;
};

}  // namespace blocknat::deterministic
