#include "agent/interface/vm_port_table.h"

namespace blocknat::agent {

VmPortTable::VmPortTable(DatagramSink* link_sink, DeviceBackend& devices) : devices_(devices) {
  if (link_sink != nullptr) {
    link_.emplace(*link_sink);
  }
}

Result<PortHandle> VmPortTable::open_port(const proto::Vm& vm) {
  if (const auto interface = parse_datagram_interface(vm.interface())) {
    return open_link_port(*interface);
  }
  devices_.attach_device(vm);
  return get_device_port(VmId(vm.attachment_id()));
}

void VmPortTable::close_port(PortHandle port, PortOwner owner) {
  if (const PortOwner* current_owner = find_owner(port); current_owner && *current_owner == owner) {
    owners_.erase(port);
  }
  if (is_device_port(port)) {
    devices_.detach_device(get_device_vm_id(port));
  }
}

std::optional<PortHandle> VmPortTable::find_link_peer(Endpoint peer) const {
  const auto found = link_peer_handles_.find(peer);
  return found == link_peer_handles_.end() ? std::nullopt : std::optional(found->second);
}

void VmPortTable::flush() {
  if (link_) {
    link_->flush();
  }
  if (std::exchange(has_device_packets_, false)) {
    devices_.flush_devices();
  }
}

Result<PortHandle> VmPortTable::open_link_port(const DatagramInterface& interface) {
  if (!link_) {
    return make_error("a udp: interface needs an agent that was started with --link");
  }
  const auto [entry, is_new] =
      link_peer_handles_.try_emplace(interface.peer, link_peers_.size() << 32U);
  if (is_new) {
    link_peers_.push_back(interface.peer);
  }
  return entry->second | interface.port_number;
}

}  // namespace blocknat::agent
