#pragma once

#include <map>
#include <set>
#include <string>

#include "agent/interface/vm_port_table.h"
#include "agent/nat/translator.h"

namespace blocknat::agent {

/// Keeps a Translator's gateways and VMs, and the VMs' ports, equal to a host's declared ones.
class VmReconciler {
 public:
  struct Attachment {
    proto::Vm vm;
    /// Why the VM could not be attached. If it is not empty, the other fields are meaningless.
    std::string error;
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

  const Attachment* find_attachment(VmId vm_id) const;
  /// Also finds a removed VM, while its flows are ending.
  const proto::Vm* find_declaration(VmId vm_id) const;
  const std::map<VmId, Attachment>& get_attachments() const { return attachments_; }

 private:
  void remove_undeclared_vms(const proto::HostConfig& config, MonotonicTime current_time);
  void apply_gateways(const proto::HostConfig& config, MonotonicTime current_time);
  /// Returns false if the translator's preconditions on the ID and the block size do not hold.
  bool accept_gateway(const nat::GatewayConfig& config);
  void attach_vm(const proto::Vm& vm, MonotonicTime current_time);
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
