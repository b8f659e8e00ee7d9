#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/ids.h"
#include "fastpath/agent/border_routes.h"
#include "fastpath/agent/reply_merger.h"
#include "fastpath/attachments.h"
#include "fastpath/bpf/host_watch.h"
#include "fastpath/bpf_object.h"
#include "io/device/ethernet.h"

namespace blocknat::fastpath {

struct AgentFastPathOptions {
  Endpoint underlay;
  /// See nat::TranslatorOptions.
  std::uint32_t tunnel_mtu = 1500;
  std::uint32_t vm_mtu = 1500;
  /// See ProgramSettings.
  std::uint16_t socket_port = 0;
};

struct VmAttachment {
  VmId vm_id;
  unsigned interface_index = 0;
  unsigned mtu = 0;
  /// Replies may skip the interface's transmit path, and enter the other end of its veth pair.
  bool may_redirect_to_peer = false;
  /// The agent, not the VM, holds the interface's descriptor.
  bool is_own_tap = false;
  /// The agent's packet socket if the interface is a bridge port, and otherwise -1.
  int bridge_port_socket = -1;
  /// Must stay valid until detach_vm.
  const EthernetGateway* gateway = nullptr;
  /// See VmPort.
  std::uint32_t watch_index = 0;
  std::uint64_t device_id = 0;
  /// See HostWatch.
  RuleKinds applied_rules = 0;
  /// If it is false, the programs leave all of the VM's packets to the daemon.
  bool may_forward = true;
  /// After this time, they leave the VM's replies to the daemon.
  MonotonicTime reply_deadline = kNoDeadline;
};

/// Connects the agent's programs to the VMs' interfaces and to the underlay. The programs continue
/// after its destruction, and a predecessor's continue until set_programs replaces them.
/// Single-threaded. No method blocks.
class AgentFastPath {
 public:
  /// Verifies the programs, which takes hundreds of milliseconds. It may run on any thread.
  static Result<BpfObject> load_programs(const AgentMapSet& maps);

  AgentFastPath(const PinDirectory& pins, AgentMapSet maps, const AgentFastPathOptions& options);

  /// Call one of these two once. `programs` is a result of load_programs.
  void set_programs(BpfObject programs);
  /// Leaves all packets to the daemon's sockets.
  void disable_programs();
  /// Stops what a predecessor has set up and this object has not: call it once the interfaces that
  /// still exist are attached.
  void detach_inherited_programs();

  /// Takes effect in the first refresh_new_vms after the VM has been added to the table store.
  void attach_vm(const VmAttachment& attachment);
  /// The VM's flows remain, but the programs no longer forward them.
  void detach_vm(VmId vm_id);
  void refresh_new_vms();
  /// Stops forwarding until refresh_vm. Call it before the VM's guest is replaced in its table
  /// (P1).
  void disable_vm(VmId vm_id);
  /// Returns whether the programs have seen another guest on the VM's interface. If so, it acts
  /// like disable_vm, and the caller must end the VM's flows.
  bool take_guest_change(VmId vm_id);
  /// Applies the MAC address that the VM's gateway has learned.
  void refresh_vm(VmId vm_id);
  /// Sets these fields of VmAttachment. A port without a MAC address gets none before refresh_vm.
  void set_forwarding(VmId vm_id, bool may_forward, MonotonicTime reply_deadline);

  Endpoint get_underlay() const { return options_.underlay; }
  /// Returns the borders from which the programs have received data frames since the last call.
  std::vector<Ipv4Address> take_heard_borders();
  BorderRoutes& get_border_routes() { return border_routes_; }
  void set_host_id(HostId host_id) { settings_.host_id = host_id.get_value(); }
  /// After `deadline`, the programs refuse the connections for which they need the daemon.
  void set_daemon_deadline(MonotonicTime deadline);

  /// Both return null until set_programs.
  ReplyMerger* get_reply_merger() { return reply_merger_ ? &*reply_merger_ : nullptr; }
  const BpfObject* get_programs() const { return programs_ ? &*programs_ : nullptr; }
  /// Returns the number of attachments that have failed and are being retried.
  std::size_t get_failure_count() const {
    return attachments_.get_failure_count() + failure_count_;
  }

 private:
  struct Vm {
    VmAttachment attachment;
    /// 0 until refresh_new_vms has found it.
    std::uint32_t vm_index = 0;
  };

  std::uint32_t find_vm_index(VmId vm_id) const;
  /// Returns true if a predecessor's program takes the frames of the VM's bridge port, and the
  /// socket now leaves them to it.
  bool inherit_filter(const Vm& vm) const;
  void publish_port(const Vm& vm);
  void attach_program(const Vm& vm);
  void attach_to_underlay(unsigned interface_index);

  AgentFastPathOptions options_;
  PinDirectory pins_;
  AgentMapSet maps_;
  AgentSettings& settings_;
  std::span<VmPort> ports_;
  boost::unordered_flat_map<VmId, Vm> vms_;
  std::set<VmId> new_vm_ids_;
  std::size_t failure_count_ = 0;
  bool is_disabled_ = false;
  /// Guards `underlay_interfaces_` and the writes to `programs_`.
  std::mutex mutex_;
  std::set<unsigned> underlay_interfaces_;
  std::optional<BpfObject> programs_;
  Attachments attachments_;
  std::optional<ReplyMerger> reply_merger_;
  BorderRoutes border_routes_;
};

}  // namespace blocknat::fastpath
