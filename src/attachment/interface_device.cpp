#include "attachment/interface_device.h"

#include "fastpath/agent/agent_fast_path.h"

namespace blocknat::attachment {
namespace {

std::size_t write_frames(int descriptor, const EthernetHeader& header, const WriteGate* gate,
                         std::size_t /*thread_index*/, Packets packets) {
  return write_packets(descriptor, {reinterpret_cast<const std::uint8_t*>(&header), sizeof header},
                       packets, gate);
}

}  // namespace

InterfaceDevice::InterfaceDevice(InterfaceContext& context, const proto::Vm& vm)
    : context_(context), vm_id_(vm.attachment_id()), is_own_tap_(is_own_tap(vm)) {
  if (is_own_tap_ && !context_.tap_monitor) {
    context_.tap_monitor.emplace();  // The TAP passes nothing until that has listed the links.
  }
  set_prefixes(vm);
}

void InterfaceDevice::set_prefixes(const proto::Vm& vm) {
  prefixes_.clear();
  for (const proto::AddressPrefix& prefix : vm.additional_prefixes()) {
    prefixes_.push_back({Ipv4Address(prefix.address()), prefix.length()});
  }
  if (port_) {
    port_->get_gateway().set_prefixes(prefixes_);
  }
}

void InterfaceDevice::set_binding(const Binding& binding, std::shared_ptr<EthernetPort> port) {
  if (!port) {
    stop_fast_path();
  } else {
    close_port();
    port_ = std::move(port);
    port_->get_gateway().set_prefixes(prefixes_);
    if (port_->get_arp_descriptor() >= 0) {
      arp_watcher_.emplace(context_.loop, port_->get_arp_descriptor(),
                           [this] { receive_arp_frames(); });
    }
  }
  binding_ = binding;
  if (!context_.tap_monitor && binding.watch_index == 0) {
    context_.tap_monitor.emplace();
  }
}

void InterfaceDevice::close_port() {
  stop_fast_path();
  if (port_) {
    packet_watcher_.reset();
    arp_watcher_.reset();
    binding_.reset();
    context_.finish_sends();
    context_.close_port(std::exchange(port_, {}));
  }
}

void InterfaceDevice::start_fast_path() {
  if (context_.fast_path == nullptr || !binding_ || binding_->path == PacketPath::UserSpace) {
    return;
  }
  const bool is_bridge_port =
      binding_->bridge_index != 0 && binding_->path != PacketPath::GatewayPort;
  context_.fast_path->attach_vm(
      {.vm_id = vm_id_,
       .interface_index = binding_->port_index,
       .mtu = binding_->mtu,
       .may_redirect_to_peer = binding_->may_redirect_to_peer,
       .is_own_tap = is_own_tap_,
       .bridge_port_socket = is_bridge_port ? port_->get_descriptor() : -1,
       .gateway = &port_->get_gateway(),
       .watch_index = binding_->watch_index,
       .device_id = binding_->device_id,
       .applied_rules = binding_->applied_rules,
       .may_forward = may_forward_,
       .reply_deadline = reply_deadline_});
}

void InterfaceDevice::stop_fast_path() {
  if (context_.fast_path != nullptr) {
    context_.fast_path->detach_vm(vm_id_);
  }
}

std::optional<DeviceStatus> InterfaceDevice::get_status() const {
  if (!binding_) {
    return std::nullopt;
  }
  return DeviceStatus{.identity = *binding_,
                      .is_closed = binding_->is_tap_closed,
                      .is_behind_switch = binding_->is_behind_switch,
                      .needs_bridge_entry = is_own_tap_ || binding_->is_routed};
}

bool InterfaceDevice::take_station_change() {
  return context_.fast_path != nullptr && context_.fast_path->take_guest_change(vm_id_);
}

void InterfaceDevice::set_reading(bool is_reading) {
  // The descriptor of a deleted TAP stays readable until its update arrives.
  if (!is_reading || port_->is_deleted()) {
    packet_watcher_.reset();
  } else if (!packet_watcher_) {
    packet_watcher_.emplace(context_.loop, port_->get_descriptor(),
                            [this] { handlers_.on_readable(); });
  }
}

void InterfaceDevice::set_forwarding(bool may_forward, MonotonicTime reply_deadline) {
  may_forward &= binding_ && binding_->watch_index != 0;
  if (std::pair(may_forward, reply_deadline) == std::pair(may_forward_, reply_deadline_)) {
    return;
  }
  may_forward_ = may_forward;
  reply_deadline_ = reply_deadline;
  if (context_.fast_path != nullptr) {
    context_.fast_path->set_forwarding(vm_id_, may_forward, reply_deadline);
  }
}

Packets InterfaceDevice::receive_packets() {
  const Packets packets = port_->receive_packets();
  if (would_bypass_rules()) {
    context_.rule_drop_count += packets.size();
    return {};
  }
  return packets;
}

bool InterfaceDevice::would_bypass_rules() const {
  if (binding_ && binding_->is_blocked) {
    return true;
  }
  return binding_ && binding_->watch_index != 0 && !is_own_tap_ &&
         (context_.guest_watcher->get_enforced_rules(binding_->watch_index) &
          ~(binding_->applied_rules | get_socket_rules(binding_->bridge_index != 0))) != 0;
}

void InterfaceDevice::receive_arp_frames() {
  if (arp_watcher_) {
    port_->answer_arp_requests();
    handlers_.on_arp_frames();
  }
}

std::optional<const WriteGate*> InterfaceDevice::open_write_gate() {
  if (!binding_ || !has_same_port() || would_bypass_rules()) {
    return std::nullopt;
  }
  const WriteGate* gate = nullptr;
  if (binding_->watch_index != 0) {
    gate = context_.guest_watcher->open_write_gate(binding_->watch_index, binding_->device_id,
                                                   context_.finish_sends);
  }
  if (gate == nullptr && (binding_->watch_index != 0 || !has_same_guest())) {
    return std::nullopt;
  }
  return gate;
}

bool InterfaceDevice::send_packets_now(Packets packets) {
  const std::optional<const WriteGate*> gate = open_write_gate();
  if (!gate) {
    return false;
  }
  port_->send_gated_packets(packets, *gate);
  // Only this thread opens a gate, so one that is open now was open for every write.
  return *gate == nullptr || context_.guest_watcher->is_write_gate_open(binding_->watch_index);
}

bool InterfaceDevice::send_packets(Packets packets) {
  const std::optional<const WriteGate*> gate = open_write_gate();
  if (!gate) {
    return false;
  }
  if (port_->has_segment_size_lookup()) {
    port_->send_gated_packets(packets, *gate);
  } else {
    // The header is copied, so that queued packets never reach a station that replaces the VM.
    context_.send_packets(vm_id_.get_value(), packets,
                          std::bind_front(write_frames, port_->get_descriptor(),
                                          port_->get_gateway().get_outgoing_header(), *gate));
  }
  return true;
}

bool InterfaceDevice::has_same_guest() {
  if (binding_ && binding_->watch_index != 0) {
    return context_.guest_watcher->has_guest(binding_->watch_index, binding_->device_id);
  }
  return binding_ && context_.tap_monitor &&
         context_.tap_monitor->has_guest(*binding_, is_own_tap_);
}

bool InterfaceDevice::has_same_port() {
  return !is_own_tap_ ||
         (binding_ && context_.tap_monitor && context_.tap_monitor->has_guest_port(*binding_));
}

}  // namespace blocknat::attachment
