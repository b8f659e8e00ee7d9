#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "agent/flow/flow_counts.h"
#include "agent/nat/status.h"
#include "base/ids.h"
#include "protocol/control.pb.h"
#include "protocol/diagnostics.pb.h"
#include "protocol/handover.pb.h"
#include "protocol/migration.pb.h"
#include "protocol/tunnel.h"

namespace blocknat::agent {

/// A host's position in its AgentCore.
using HostIndex = std::uint32_t;

/// A translated packet for which is_repeatable_packet holds.
struct FirstPacket {
  MonotonicTime send_time;
  HostId host_id;
  LeaseId lease_id;
  std::span<const std::uint8_t> bytes;
};

using FirstPacketVisitor = std::function<void(const FirstPacket&)>;

/// The guest on a VM's port.
struct GuestStatus {
  /// Every stand-in VM has this `address`, which is no MAC address.
  static constexpr std::uint64_t kStandInAddress = std::uint64_t{1} << 48;

  /// The MAC address of the guest that owns the VM's flows, or 0 if none has been heard.
  std::uint64_t address = 0;
  /// A guest has been heard and accepted on the present device. Except during
  /// AgentCore::handle_device_loss, it has `address`.
  bool is_present = false;
};

/// The hosts' sessions to the controllers, and the requests that arrive on them.
class ControlChannel {
 public:
  virtual ~ControlChannel() = default;

  /// Sends `report` on the host's control session. It may be lost.
  virtual void send_report(HostIndex host_index, const proto::AgentReport& report) = 0;
  /// Closes the host's control session and opens one to another controller.
  virtual void switch_controller(HostIndex host_index, std::string_view reason) = 0;
  /// Sends `message` to the agent of `peer` on a session that authenticates both. It may be lost.
  virtual void send_to_peer(HostIndex host_index, const proto::Host& peer,
                            const proto::MigrationMessage& message) = 0;
  /// See DiagnosticsRequest.reload_id. Returns the status after the request.
  virtual proto::ReloadStatus request_reload(std::uint64_t reload_id) = 0;
};

/// What a process leaves to its successors, beside the flows in its nat::TableStore.
class PersistentStore {
 public:
  virtual ~PersistentStore() = default;

  /// Called before `nonce` is first reported, so that a successor can prove it dead (S7).
  virtual void record_process_nonce(HostIndex host_index, std::uint64_t nonce) = 0;
  /// Keeps `checkpoint` for a successor, as long as the host's table store. It replaces the
  /// previous one atomically, and does not return if it fails.
  virtual void save_checkpoint(HostIndex host_index, const proto::HandoverHost& checkpoint) = 0;
  /// Keeps `config` for the next boot, if it can.
  virtual void save_declaration(HostIndex host_index, const proto::HostConfig& config) = 0;
};

/// The VMs' network interfaces.
class DeviceBackend {
 public:
  virtual ~DeviceBackend() = default;

  /// Connects a VM to a network interface, which need not exist yet.
  virtual void attach_device(const proto::Vm& vm) = 0;
  /// Applies a change of an attached VM that keeps its attachment ID.
  virtual void update_device(const proto::Vm& vm) = 0;
  /// The packets that the VM gets from now until detach_device end its connections.
  virtual void prepare_detach(VmId vm_id) = 0;
  /// The caller reports each change of `is_present` to AgentCore::handle_guest_change.
  virtual GuestStatus get_guest_status(VmId vm_id) const = 0;
  /// While `is_seeking`, a guest that has not been heard is asked for its address.
  virtual void set_seeking_guest(VmId vm_id, bool is_seeking) = 0;
  /// While `address` is engaged, the packets that the VM gets end the connections of the guest with
  /// that GuestStatus::address, and must reach no other.
  virtual void set_ending_guest(VmId vm_id, std::optional<std::uint64_t> address) = 0;
  /// Answers the fields of `request` that concern GuestResets.
  virtual void exchange_resets(const proto::DiagnosticsRequest& request,
                               proto::DiagnosticsResponse& response) = 0;
  /// Sends the packets queued for the VM, then closes its interface.
  virtual void detach_device(VmId vm_id) = 0;
  /// Returns why the VM's interface carries no packets, or an empty string.
  virtual std::string get_device_error(VmId vm_id) const = 0;
  /// Returns when the guest last asked for its next hop from an address that is not declared.
  virtual std::optional<MonotonicTime> find_undeclared_request_time(VmId vm_id) const = 0;
  /// Adds to each of `usages` the recent drops on its VM's interface and in the host's queues.
  virtual void add_queue_drops(std::span<proto::VmUsage> usages, MonotonicTime current_time) = 0;
  /// Returns true until the interface of each attached VM has been opened or found unusable.
  virtual bool is_opening_devices() const = 0;
  /// Copies `packet`. It must leave no later than the next flush_devices.
  virtual void send_to_device(VmId vm_id, std::span<const std::uint8_t> packet) = 0;
  virtual void flush_devices() = 0;
};

/// The kernel's queues, clocks and programs.
class HostKernel {
 public:
  virtual ~HostKernel() = default;

  /// Drops what is queued on the tunnel socket, the link socket and the devices, after a stall.
  /// Returns the number of datagrams and packets.
  virtual std::size_t discard_queued_packets() = 0;
  /// Returns a count that changes whenever the tunnel socket loses received datagrams to overload.
  virtual std::uint64_t query_tunnel_loss_count() const = 0;
  /// Returns the time on a clock that also counts suspend.
  virtual Duration query_boot_time(MonotonicTime current_time) const = 0;
  /// See DirectEgress::ProbeSender.
  virtual std::size_t send_direct_probe(const tunnel::AddressProbe& probe, Ipv4Address source) = 0;
  /// Visits the first packets that kernel programs have recently sent.
  virtual void visit_kernel_first_packets(const FirstPacketVisitor& visit) const = 0;
};

class EventLog {
 public:
  virtual ~EventLog() = default;

  /// Called for the flows of gateways with `flow_log`.
  virtual void record_flow_event(nat::FlowEvent event, const nat::FlowInfo& flow,
                                 const proto::Vm& vm) = 0;
  /// Called for each packet of those flows that the core translates.
  virtual void record_flow_counts(const flow::CountRecord& /*record*/) {}
  /// Receives infrequent state changes that an operator should see.
  virtual void log_event(std::string_view message) = 0;
};

/// The effects of an AgentCore other than datagrams. No method may call back into the core, and
/// none has a default, so that an implementation cannot omit one.
class AgentEnvironment : public ControlChannel,
                         public PersistentStore,
                         public DeviceBackend,
                         public HostKernel,
                         public EventLog {};

}  // namespace blocknat::agent
