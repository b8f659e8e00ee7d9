#include "attachment/open_interface.h"

#include <linux/if_packet.h>
#include <sys/socket.h>

#include "attachment/guest_device.h"
#include "attachment/guest_record.h"
#include "base/hash.h"
#include "io/device/guest_label.h"
#include "io/device/interfaces.h"
#include "io/device/virtual_links.h"
#include "io/file.h"
#include "state/resources/vm_interface.h"

namespace blocknat::attachment {
namespace {

DeviceInterface get_interface(const proto::Vm& vm) {
  return parse_device_interface(vm.interface()).value_or(DeviceInterface{});
}

EthernetGateway make_gateway(const proto::Vm& vm, const MacAddress& guest_mac_address) {
  EthernetGateway gateway(Ipv4Address(vm.address()), Ipv4Address(vm.next_hop()));
  gateway.set_vm_mac_address(guest_mac_address);
  return gateway;
}

/// A TAP loses its carrier when its process closes it.
unsigned get_close_count(const Link& link, bool is_guest_tap) {
  return is_guest_tap ? link.carrier_loss_count : 0;
}

/// A frame on the agent's TAP does not show which bridge port sent it, and the bridge decides which
/// ports get a reply. The TAP therefore identifies a VM (S5) only if the bridge has no third port.
Result<const Link*> find_own_tap(const std::string& name, const LinkTable& links) {
  const Link* link = links.find_by_name(name);
  if (link != nullptr && link->master_kind == "bridge" &&
      links.count_ports(link->master_index) > 2) {
    return make_error(
        "tap:{} is on a bridge with several other ports, which could receive the VM's replies; "
        "declare the VM's own bridge port as its interface",
        name);
  }
  return link;
}

}  // namespace

std::uint64_t compute_interface_id(const Link& link, unsigned bridge_index, bool is_guest_tap) {
  static const std::uint64_t boot_hash =
      hash_bytes(read_file("/proc/sys/kernel/random/boot_id").value_or(""));
  std::uint64_t interface_id = boot_hash;
  for (const unsigned value : {link.index, bridge_index, get_close_count(link, is_guest_tap)}) {
    interface_id = combine_hashes(interface_id, value);
  }
  return interface_id;
}

Binding make_binding(const proto::Vm& vm, const Link& link, const Link& guest_link) {
  Binding binding{.interface_index = link.index,
                  .bridge_index = is_own_tap(vm) ? 0 : link.master_index,
                  .is_guest_tap = is_guest_tap(vm, link),
                  .is_tap_closed = is_guest_tap(vm, guest_link) && !guest_link.has_carrier,
                  .port_index = link.index,
                  .mtu = link.mtu};
  binding.device_id = binding.interface_id =
      compute_interface_id(link, binding.bridge_index, binding.is_guest_tap);
  for (const unsigned value :
       {link.tag, link.master_index, guest_link.index, guest_link.tag,
        get_close_count(guest_link, is_guest_tap(vm, guest_link)),
        unsigned{guest_link.has_remote_peer}, guest_link.peer_namespace_id}) {
    binding.device_id = combine_hashes(binding.device_id, value);
  }
  binding.interface_tag = link.tag;
  binding.master_index = link.master_index;
  binding.guest_link_index = guest_link.index;
  return binding;
}

bool is_own_tap(const proto::Vm& vm) {
  return get_interface(vm).creates_tap;
}

bool is_guest_pinned(const proto::Vm& vm) {
  return vm.guest_id().empty() && is_reused_name(vm.interface());
}

std::string get_interface_name(const proto::Vm& vm) {
  return is_attached_by_label(vm) ? make_guest_label(vm.guest_id()) : get_interface(vm).name;
}

Result<const Link*> find_vm_link(const proto::Vm& vm, const LinkTable& links) {
  const std::string name = get_interface_name(vm);
  if (is_own_tap(vm)) {
    return find_own_tap(name, links);
  }
  const Link* link = links.find_by_name(name);
  if (link == nullptr && is_attached_by_label(vm)) {
    return make_label_error(vm);
  }
  if (link == nullptr) {
    return make_error("cannot find interface {}: No such device", name);
  }
  if (!link->is_ethernet) {
    return make_error("interface {} is not an Ethernet interface", name);
  }
  if (link->kind == "macvtap") {
    return make_error(
        "interface {} is a macvtap, whose frames leave through its lower device without reaching "
        "the agent; give the guest a TAP or a veth",
        name);
  }
  if (link->master_index != 0 && link->master_kind != "bridge") {
    return make_error("interface {} is a port of a device of kind '{}', not of a Linux bridge",
                      name, link->master_kind);
  }
  for (const std::string& other_name : link->alternative_names) {
    if (other_name.starts_with(kGuestNamePrefix) && !name.starts_with(kGuestNamePrefix) &&
        !is_attached_by_label(vm)) {
      return make_error(
          "interface {} belongs to a guest that libvirt's hook declares under another name", name);
    }
  }
  return link;
}

Status prevent_flooding(const proto::Vm& vm, const Binding& binding) {
  if (binding.bridge_index == 0) {
    return {};
  }
  return add_bridge_entry(binding.interface_index,
                          get_gateway_mac_address(Ipv4Address(vm.address())), BridgeEntry::Local);
}

Result<std::unique_ptr<EthernetPort>> open_port(const proto::Vm& vm, const Binding& binding,
                                                const MacAddress& guest_mac_address) {
  const EthernetGateway gateway = make_gateway(vm, guest_mac_address);
  if (is_own_tap(vm)) {
    BLOCKNAT_ASSIGN_OR_RETURN(tap, open_tap_device(get_interface(vm).name));
    // As many full-size frames as a packet socket holds. They wait there during a reload.
    constexpr int kQueueLength = 4096;
    static_assert(kQueueLength <= DevicePort::kMaxQueueLength);
    BLOCKNAT_RETURN_IF_ERROR(raise_queue_length(get_interface(vm).name, kQueueLength));
    return std::make_unique<EthernetPort>(std::move(tap), FileDescriptor(), gateway);
  }
  const auto open_socket = [&](std::uint16_t ether_type) {
    return open_packet_socket(binding.port_index, ether_type, gateway.get_outgoing_header().source);
  };
  if (binding.bridge_index != 0 && binding.port_index == binding.interface_index) {
    // A bridge takes the frames of its ports before sockets of one protocol see them.
    BLOCKNAT_ASSIGN_OR_RETURN(socket, open_socket(kEtherTypeAll));
    return std::make_unique<EthernetPort>(std::move(socket), FileDescriptor(), gateway);
  }
  // Sockets of one protocol see only the frames that tc and the ingress chains have passed.
  BLOCKNAT_ASSIGN_OR_RETURN(packet_socket, open_socket(kEtherTypeIpv4));
  BLOCKNAT_ASSIGN_OR_RETURN(arp_socket, open_socket(kEtherTypeArp));
  return std::make_unique<EthernetPort>(std::move(packet_socket), std::move(arp_socket), gateway);
}

proto::HandoverDevice export_port(const proto::Vm& vm, const Binding& binding, EthernetPort& port) {
  proto::HandoverDevice state;
  state.set_vm_id(vm.attachment_id());
  state.set_packet_descriptor(port.get_descriptor());
  state.set_arp_descriptor(port.get_arp_descriptor());
  state.set_interface_index(binding.interface_index);
  state.set_bridge_index(binding.bridge_index);
  const MacAddress& mac_address = port.get_gateway().get_outgoing_header().destination;
  state.set_vm_mac_address(mac_address.data(), mac_address.size());
  return state;
}

std::pair<Binding, std::unique_ptr<EthernetPort>> import_port(const proto::Vm& vm,
                                                              const proto::HandoverDevice& state,
                                                              const FlowOwner& owner) {
  Binding binding{.interface_index = state.interface_index(),
                  .bridge_index = state.bridge_index(),
                  .is_behind_switch = owner.is_behind_switch,
                  .port_index = state.interface_index()};
  static_cast<DeviceIdentity&>(binding) = owner.device;
  sockaddr_ll address{};
  socklen_t size = sizeof address;
  if (getsockname(state.packet_descriptor(), reinterpret_cast<sockaddr*>(&address), &size) == 0) {
    binding.port_index = address.sll_ifindex;
  }
  if (binding.port_index != binding.interface_index) {
    binding.applied_rules = fastpath::kAllRuleKinds;  // The first pass checks the gateway port.
  }
  MacAddress mac_address{};
  state.vm_mac_address().copy(reinterpret_cast<char*>(mac_address.data()), mac_address.size());
  return {binding, std::make_unique<EthernetPort>(duplicate_descriptor(state.packet_descriptor()),
                                                  duplicate_descriptor(state.arp_descriptor()),
                                                  make_gateway(vm, mac_address))};
}

}  // namespace blocknat::attachment
