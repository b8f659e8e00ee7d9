#pragma once

// Finds a VM's port, checks that its guest is unchanged (P1), and sends frames to that guest.

#include "fastpath/bpf/agent_access.h"
#include "fastpath/bpf/host_watch.h"
#include "fastpath/bpf/replies.h"

BLOCKNAT_SHARED_MAP(vm_ports, uint32_t, blocknat::fastpath::VmPort);
BLOCKNAT_SHARED_MAP(guest_watches, uint32_t, blocknat::fastpath::GuestWatch);
BLOCKNAT_SHARED_MAP(host_watch, uint32_t, blocknat::fastpath::HostWatch);

namespace blocknat::fastpath {

/// Returns false if another guest may be behind the port's interface index (P1), or if the port's
/// path may bypass a rule of the host.
inline bool has_watched_guest(const VmPort& port, uint32_t vm_index) {
  if (port.watch_index == 0) {
    return true;
  }
  const GuestWatch* watch = find_element(guest_watches, port.watch_index);
  const HostWatch* host = find_element(host_watch, 0);
  return watch != nullptr && flow::load_shared(watch->device_id) == port.device_id &&
         host != nullptr &&
         may_forward(*host, make_opaque(vm_index), make_opaque(port.watch_index));
}

/// Returns the port at `vm_index`, after copying it to `state`, or null unless it is enabled.
inline const VmPort* load_port(uint32_t vm_index, PacketState& state) {
  state.context.vm_index = vm_index;
  const VmPort* port = find_element(vm_ports, state.context.vm_index);
  if (port == nullptr) {
    return nullptr;
  }
  state.port_version = flow::load_shared(port->version);
  state.interface = port->interface;
  return state.port_version % 2 != 0 && port->has_other_guest == 0 &&
                 has_watched_guest(*port, vm_index)
             ? port
             : nullptr;
}

/// Returns null unless the VmState with the port's index belongs to the port's VM.
inline flow::VmState* find_attached_vm(const VmPort& port, const PacketState& state) {
  flow::VmState* vm = flow::find_vm_state(state.context);
  return vm != nullptr && vm->is_attached && vm->vm_id == port.vm_id ? vm : nullptr;
}

/// Returns false if the guest may have changed since load_port, so that the flow that was used may
/// be another guest's (P1). The daemon then decides, and tracks the packet again as a duplicate.
inline bool is_port_unchanged(const VmPort& port, const PacketState& state) {
  return flow::load_shared(port.version) == state.port_version;
}

/// On older kernels, a redirection to the peer leaves a frame of the VM marked as for another host.
inline int send_to_vm(__sk_buff& buffer, const VmInterface& vm, bool may_redirect_to_peer = true) {
  if (!set_ethernet_addresses(buffer, vm.ethernet)) {
    return drop_packet();
  }
  if (vm.delivery == Delivery::ReceiveOnPeer && may_redirect_to_peer) {
    return call_helper<BPF_FUNC_redirect_peer, int>(vm.interface_index, uint64_t{0});
  }
  return redirect_packet(vm.interface_index, vm.delivery == Delivery::Receive ? BPF_F_INGRESS : 0);
}

inline int refuse_packet(__sk_buff& buffer, const PacketState& state) {
  return replace_with_refusal(&buffer, state.context.key.protocol == IpProtocol::Tcp ? 1 : 0) != 0
             ? send_to_vm(buffer, state.interface, /*may_redirect_to_peer=*/false)
             : drop_packet();
}

}  // namespace blocknat::fastpath
