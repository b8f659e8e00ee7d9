#pragma once

// Sorts the frames on a VM's interface: its guest's packets, ARP, other stations' and the bridge's.

#include "fastpath/bpf/bridge_port.h"
#include "fastpath/bpf/outbound_packet.h"

// From interface index to VM index.
BLOCKNAT_SHARED_MAP(interface_owners, uint32_t, uint32_t);

namespace blocknat::fastpath {

/// Returns the index of the VM that has the interface, or 0.
inline uint32_t find_interface_owner(uint32_t interface_index) {
  if (const uint32_t vm_index =
          find_cached_value(&LookupCaches::interface_owners, interface_index)) {
    return vm_index;
  }
  const uint32_t* vm_index = find_element(interface_owners, interface_index);
  return vm_index != nullptr ? *vm_index : 0;
}

/// Another station has sent a frame to the gateway from `address`. If that is the VM's, a guest has
/// replaced the VM's on its device, and must get no reply, even if no daemon ends the flows (P1).
inline void record_other_station(const VmPort& port, const PacketState& state,
                                 BigEndian<uint32_t> address) {
  const flow::VmState* vm = find_attached_vm(port, state);
  if (vm != nullptr && address.get() == vm->address) {
    flow::store_shared(const_cast<VmPort&>(port).has_other_guest, 1);
  }
}

/// Answers the guest's request for its gateway if the daemon is dead.
inline int handle_arp_frame(__sk_buff& buffer, const AgentSettings& settings, const VmPort& port,
                            const PacketState& state) {
  alignas(8) ArpMessage request{};
  if (!load_gateway_request(buffer, state.interface, request)) {
    return kContinue;
  }
  if (!is_same_mac_address(request.sender_mac_address, state.interface.ethernet.destination)) {
    record_other_station(port, state, request.sender_address);
    return kContinue;
  }
  return is_daemon_dead(settings, state) && replace_with_arp_reply(buffer, state.interface, request)
             ? send_to_vm(buffer, state.interface, /*may_redirect_to_peer=*/false)
             : kContinue;
}

inline int handle_vm_frame(__sk_buff& buffer, const VmPort& port, PacketState& state) {
  AgentSettings* settings = find_element(settings_map, 0);
  if (settings == nullptr) {
    return kContinue;
  }
  if (!prepare_ipv4_frame(buffer, kEthernetHeaderSize + sizeof(PacketHeaders))) {
    return handle_arp_frame(buffer, *settings, port, state);
  }
  const auto* ethernet = find_header<EthernetAddresses>(buffer, 0);
  if (ethernet == nullptr ||
      !is_same_mac_address(ethernet->destination, state.interface.ethernet.source) ||
      (port.may_take_every_frame == 0 && !is_declined_by_socket(buffer))) {
    return kContinue;
  }
  if (!is_same_mac_address(ethernet->source, state.interface.ethernet.destination)) {
    if (const auto* ip = find_header<Ipv4Header>(buffer, kEthernetHeaderSize)) {
      record_other_station(port, state, ip->source);
    }
    return pass_to_daemon(SlowPathReason::UnknownSender);
  }
  return handle_vm_packet(buffer, *settings, port, state);
}

/// Handles a frame for a port that is disabled. If the daemon is dead and has learned no MAC
/// address, only it could identify the guest, so the sender gets an ARP reply or a refusal (P5).
inline int refuse_unknown_guest(__sk_buff& buffer, uint32_t vm_index, PacketState& state) {
  const AgentSettings* settings = find_element(settings_map, 0);
  const VmPort* port = find_element(vm_ports, vm_index);
  VmInterface& interface = state.interface;
  if (settings == nullptr || port == nullptr || interface.interface_index != buffer.ifindex ||
      !is_same_mac_address(interface.ethernet.destination, {}) || port->watch_index == 0 ||
      !has_watched_guest(*port, vm_index) || !is_daemon_dead(*settings, state)) {
    return kContinue;
  }
  const bool is_ipv4 = prepare_ipv4_frame(buffer, kEthernetHeaderSize + sizeof(PacketHeaders));
  const auto* ethernet = find_header<EthernetAddresses>(buffer, 0);
  // A bridge would send a reply to a group address to all of its ports.
  if (ethernet == nullptr || (ethernet->source[0] & convert_byte_order(uint16_t{0x0100})) != 0) {
    return kContinue;
  }
  __builtin_memcpy(&interface.ethernet.destination, &ethernet->source, sizeof(MacWords));
  if (!is_ipv4) {
    return handle_arp_frame(buffer, *settings, *port, state);
  }
  if (!is_same_mac_address(ethernet->destination, interface.ethernet.source) ||
      !read_packet<Direction::Outbound>(buffer, state) ||
      !is_public_unicast(state.context.key.remote_address)) {
    return kContinue;
  }
  if (flow::VmState* vm = find_attached_vm(*port, state)) {
    flow::count_refusal(state.context, *vm, flow::RefusalReason::AgentDown);
  }
  return refuse_packet(buffer, state);
}

// NOLINTNEXTLINE(misc-definitions-in-headers): a BPF object has one translation unit.
BLOCKNAT_BPF_FUNCTION int handle_disabled_port(__sk_buff* context) {
  PacketState* state = find_element(packet_state, 0);
  const uint32_t vm_index = find_interface_owner(context->ifindex);
  return state != nullptr && vm_index != 0 ? refuse_unknown_guest(*context, vm_index, *state)
                                           : kContinue;
}

/// See get_gateway_mac_address.
inline bool has_gateway_prefix(const MacWords& mac_address) {
  return mac_address[0] == convert_byte_order(uint16_t{0x0262});
}

/// Returns a frame for the gateway to the socket that has declined it. Without `interface` the
/// gateway is unknown, so a frame for any gateway goes to both the socket and the bridge.
inline int return_declined_frame(__sk_buff& buffer, const VmInterface* interface) {
  if (!is_declined_by_socket(buffer)) {
    return kContinue;
  }
  const auto* ethernet = find_header<EthernetAddresses>(buffer, 0);
  const bool is_for_bridge =
      ethernet != nullptr &&
      (interface != nullptr
           ? !is_same_mac_address(ethernet->destination, interface->ethernet.source)
           : !has_gateway_prefix(ethernet->destination));
  return is_for_bridge ? kContinue : recirculate_frame(buffer);
}

}  // namespace blocknat::fastpath
