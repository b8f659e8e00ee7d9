#pragma once

#include "agent/interface/environment.h"

namespace blocknat::agent {

/// Discards every effect. A test overrides those that it observes.
class StubEnvironment : public AgentEnvironment {
 public:
  void send_report(HostIndex /*index*/, const proto::AgentReport& /*report*/) override {}
  void switch_controller(HostIndex /*index*/, std::string_view /*reason*/) override {}
  proto::ReloadStatus request_reload(std::uint64_t /*reload_id*/) override { return {}; }

  void record_process_nonce(HostIndex /*index*/, std::uint64_t /*nonce*/) override {}
  void save_checkpoint(HostIndex /*index*/, const proto::HandoverHost& /*checkpoint*/) override {}
  void save_declaration(HostIndex /*index*/, const proto::HostConfig& /*config*/) override {}

  void attach_device(const proto::Vm& /*vm*/) override {}
  void update_device(const proto::Vm& /*vm*/) override {}
  void detach_device(VmId /*vm_id*/) override {}
  std::string get_device_error(VmId /*vm_id*/) const override { return {}; }
  std::optional<MonotonicTime> find_undeclared_request_time(VmId /*vm_id*/) const override {
    return std::nullopt;
  }
  void prepare_detach(VmId /*vm_id*/) override {}
  GuestStatus get_guest_status(VmId /*vm_id*/) const override { return {}; }
  void set_seeking_guest(VmId /*vm_id*/, bool /*is_seeking*/) override {}
  void set_ending_guest(VmId /*vm_id*/, std::optional<std::uint64_t> /*address*/) override {}
  void send_to_peer(HostIndex /*host_index*/, const proto::Host& /*peer*/,
                    const proto::MigrationMessage& /*message*/) override {}
  void exchange_resets(const proto::DiagnosticsRequest& /*request*/,
                       proto::DiagnosticsResponse& /*response*/) override {}
  void add_queue_drops(std::span<proto::VmUsage> /*usages*/,
                       MonotonicTime /*current_time*/) override {}
  bool is_opening_devices() const override { return false; }
  void send_to_device(VmId /*vm_id*/, std::span<const std::uint8_t> /*packet*/) override {}
  void flush_devices() override {}

  std::size_t discard_queued_packets() override { return 0; }
  std::uint64_t query_tunnel_loss_count() const override { return 0; }
  Duration query_boot_time(MonotonicTime time) const override { return time.time_since_epoch(); }
  std::size_t send_direct_probe(const tunnel::AddressProbe& /*probe*/,
                                Ipv4Address /*source*/) override {
    return 0;
  }
  void visit_kernel_first_packets(const FirstPacketVisitor& /*visit*/) const override {}

  void record_flow_event(nat::FlowEvent /*event*/, const nat::FlowInfo& /*flow*/,
                         const proto::Vm& /*vm*/) override {}
  void log_event(std::string_view /*message*/) override {}
};

}  // namespace blocknat::agent
