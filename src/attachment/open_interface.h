// Finds and opens the Linux interface that a VM declares. Only import_port does not block.
#pragma once

#include <memory>

#include "attachment/flow_owner.h"
#include "attachment/packet_path.h"
#include "io/device/ethernet_port.h"
#include "protocol/handover.pb.h"
#include "protocol/resources.pb.h"

namespace blocknat::attachment {

/// How the NAT is connected to a VM.
struct Binding : DeviceIdentity {
  /// Returns whether both can use the same EthernetPort.
  bool shares_port(const Binding& other) const {
    return interface_id == other.interface_id && interface_tag == other.interface_tag &&
           port_index == other.port_index;
  }

  /// The VM's interface, and its bridge or 0. It is always 0 for a TAP of the agent.
  unsigned interface_index = 0;
  unsigned bridge_index = 0;
  /// The VM's interface is a TAP that the guest's process holds. It is false for an imported port.
  bool is_guest_tap = false;
  /// The guest's device is a TAP that no process has open. Opening it changes none of the IDs.
  bool is_tap_closed = false;
  /// See has_hidden_switch.
  bool is_behind_switch = false;
  /// The label that has selected the device. Empty without a `guest_id`, or for an imported port.
  std::string label;
  /// The interface that the NAT uses: the VM's, or its gateway port.
  unsigned port_index = 0;
  PacketPath path = PacketPath::UserSpace;
  /// See get_applied_rules.
  fastpath::RuleKinds applied_rules = 0;
  /// The VM has rules that need its gateway port, which its bridge blocks. It keeps its flows, but
  /// passes no packet.
  bool is_blocked = false;
  /// The host routes between the VM's interface and its gateway port, to one MAC address.
  bool is_routed = false;
  unsigned mtu = 0;
  bool may_redirect_to_peer = false;

  bool operator==(const Binding&) const = default;
};

/// Returns DeviceIdentity::interface_id. `bridge_index` and `is_guest_tap` are those of Binding.
std::uint64_t compute_interface_id(const Link& link, unsigned bridge_index, bool is_guest_tap);
/// Returns a binding to `link` itself, without a fast path. See find_guest_link for `guest_link`.
Binding make_binding(const proto::Vm& vm, const Link& link, const Link& guest_link);

/// Returns whether the agent creates the VM's interface.
bool is_own_tap(const proto::Vm& vm);
/// Returns whether the VM is bound to its first guest, because its interface's name identifies
/// none.
bool is_guest_pinned(const proto::Vm& vm);

/// Returns the name, possibly an alternative one, that selects the VM's interface.
std::string get_interface_name(const proto::Vm& vm);
/// Returns the VM's interface if it is fit for use, or null for a TAP that is yet to be created.
Result<const Link*> find_vm_link(const proto::Vm& vm, const LinkTable& links);

/// Keeps a bridge from flooding the VM's outbound frames to its neighbors, in the port's current
/// VLANs.
Status prevent_flooding(const proto::Vm& vm, const Binding& binding);

/// `guest_mac_address` is zero if it is unknown.
Result<std::unique_ptr<EthernetPort>> open_port(const proto::Vm& vm, const Binding& binding,
                                                const MacAddress& guest_mac_address);

/// Describes `port` for a handover. Its descriptors must stay open until that has ended.
proto::HandoverDevice export_port(const proto::Vm& vm, const Binding& binding, EthernetPort& port);
/// Duplicates the descriptors in `state`.
std::pair<Binding, std::unique_ptr<EthernetPort>> import_port(const proto::Vm& vm,
                                                              const proto::HandoverDevice& state,
                                                              const FlowOwner& owner);

}  // namespace blocknat::attachment
