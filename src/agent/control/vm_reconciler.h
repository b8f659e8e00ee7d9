#pragma once

#include <map>
#include <set>
#include <string>

#include "agent/interface/vm_port_table.h"
#include "agent/nat/translator.h"

namespace blocknat::agent {

struct HostVm {
  const proto::Vm* vm = nullptr;
  bool has_port = true;
};

/// Returns the declared VMs of `config`, and then those that only its moves have on the host.
std::vector<HostVm> list_host_vms(const proto::HostConfig& config);

/// Keeps a Translator's gateways and VMs, and the VMs' ports, equal to a host's declared ones.
/// The VMs of its moves count too, but of those only an announced destination has a port.
class VmReconciler {
 public:
  struct Attachment {
    proto::Vm vm;
    /// Why the VM could not be attached. If it is not empty, the other fields are meaningless.
    std::string error;
    bool has_port = true;
    PortHandle port = 0;
    nat::VmIndex vm_index = 0;
  };

  VmReconciler(HostIndex host_index, nat::Translator& translator, VmPortTable& ports,
               AgentEnvironment& environment);

  /// VMs are removed before others are added, so a successor can take over an interface.
  void apply_config(const proto::HostConfig& config, MonotonicTime current_time);
  /// Attaches the VMs that have an error again. Removed VMs free their indexes only later.
  void retry_attachments(MonotonicTime current_time);
  /// Ends the VM's flows. Does nothing if the VM is not attached to this host.
  void reset_vm(VmId vm_id, MonotonicTime current_time);
  /// Likewise, if they belong to the guest with `guest_address`, which may have left the port.
  void reset_vm_of_guest(VmId vm_id, std::uint64_t guest_address, MonotonicTime current_time);
  /// See DeviceBackend.
  void set_seeking_guest(VmId vm_id, bool is_seeking) {
    environment_.set_seeking_guest(vm_id, is_seeking);
  }
  GuestStatus get_guest_status(VmId vm_id) const;
  bool has_port(VmId vm_id) const;
  /// Returns the VMs that would keep their flows and lose their ports with `config`.
  std::vector<VmId> list_closing_ports(const proto::HostConfig& config) const;

  const Attachment* find_attachment(VmId vm_id) const;
  /// Also finds a removed VM, while its flows are ending.
  const proto::Vm* find_declaration(VmId vm_id) const;
  const std::map<VmId, Attachment>& get_attachments() const { return attachments_; }

 private:
  void close_port(Attachment& attachment);
  void remove_undeclared_vms(const std::vector<HostVm>& vms, MonotonicTime current_time);
  void apply_gateways(const proto::HostConfig& config, MonotonicTime current_time);
  /// Returns false if the translator's preconditions on the ID and the block size do not hold.
  bool accept_gateway(const nat::GatewayConfig& config);
  void attach_vm(const proto::Vm& vm, bool has_port, MonotonicTime current_time);
  Status add_to_translator(Attachment& attachment, MonotonicTime current_time);

  HostIndex host_index_;
  nat::Translator& translator_;
  VmPortTable& ports_;
  AgentEnvironment& environment_;
  std::map<VmId, Attachment> attachments_;
  std::map<VmId, proto::Vm> removed_vms_;
  std::set<GatewayId> gateway_ids_;
  /// Includes removed gateways, which the translator keeps until their holds have ended.
  std::map<GatewayId, std::uint32_t> block_sizes_;
};

}  // namespace blocknat::agent
