#include "fastpath/agent/agent_fast_path.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "agent/flow/shared_memory.h"
#include "fastpath/agent/external_path.h"
#include "fastpath/routes.h"
#include "io/device/interfaces.h"
#include "io/socket.h"

namespace blocknat::fastpath {
namespace {

alignas(8) constexpr std::uint8_t kObjectFile[] = {
#include "agent_program.o.inc"
};

/// A changed VM is attached again after the next pass. A new link would wait for RCU grace periods,
/// one VM after another. Without an entry in `interface_owners`, the program takes no frame.
constexpr Duration kDetachDelay = 3s;

/// A successor uses that program until it has loaded its own.
std::string get_filter_pin_name() {
  return std::string(AgentMapSet::kPinPrefix) + "bridge_port_filter";
}

bool is_enabled(const VmPort& port) {
  return port.version % 2 != 0;
}

void set_enabled(VmPort& port, bool should_enable) {
  if (is_enabled(port) != should_enable) {
    flow::add_shared(port.version, 1);
  }
}

/// The result calls `set_filter` for the socket of a bridge port, even after that has been closed.
/// It returns false if that fails.
std::function<bool()> make_filter_setter(
    const VmAttachment& attachment, const std::function<bool(const FileDescriptor&)>& set_filter) {
  const auto socket =
      std::make_shared<FileDescriptor>(duplicate_descriptor(attachment.bridge_port_socket));
  return [=] {
    if (socket->is_valid() && !set_filter(*socket)) {
      spdlog::warn("cannot replace the socket filter of a bridge port: errno={}", errno);
      return false;
    }
    return true;
  };
}

/// The result makes the socket of a bridge port accept the gateway's frames again.
std::function<bool()> make_filter_restorer(const VmAttachment& attachment) {
  return make_filter_setter(
      attachment,
      [mac_address = attachment.gateway->get_outgoing_header().source](
          const FileDescriptor& socket) { return attach_gateway_filter(socket, mac_address); });
}

}  // namespace

Result<BpfObject> AgentFastPath::load_programs(const AgentMapSet& maps) {
  return BpfObject::load(kObjectFile, {}, maps.descriptors);
}

AgentFastPath::AgentFastPath(const PinDirectory& pins, AgentMapSet maps,
                             const AgentFastPathOptions& options)
    : options_(options),
      pins_(pins),
      maps_(std::move(maps)),
      settings_(maps_.settings.get_elements<AgentSettings>().front()),
      ports_(maps_.vm_ports.get_elements<VmPort>()),
      attachments_(pins),
      border_routes_(maps_, options.underlay.address, options.tunnel_mtu,
                     std::bind_front(&AgentFastPath::attach_to_underlay, this)) {
  settings_.underlay_address = to_wire(options.underlay.address);
  settings_.underlay_port = to_wire(options.underlay.port);
  get_external_state(maps_.external_path).socket_port = to_wire(options.socket_port);
  settings_.max_segment_size =
      static_cast<std::uint16_t>(options.tunnel_mtu - sizeof(Ipv4Header) - sizeof(TcpHeader));
}

void AgentFastPath::set_programs(BpfObject programs) {
  programs.get_array<ProgramSettings>("program_settings").front().socket_port =
      to_wire(options_.socket_port);
  reply_merger_.emplace(programs, options_.underlay.address, attachments_);
  std::unique_lock lock(mutex_);
  programs_ = std::move(programs);
  const std::set<unsigned> underlay_interfaces = underlay_interfaces_;
  lock.unlock();
  // Without the pin, a successor's sockets take the frames of bridge ports while it loads.
  std::ignore = pins_.pin_object(programs_->get_program_descriptor("filter_bridge_port"),
                                 get_filter_pin_name());
  std::ranges::for_each(underlay_interfaces,
                        std::bind_front(&AgentFastPath::attach_to_underlay, this));
  for (const auto& [vm_id, vm] : vms_) {
    attach_program(vm);
  }
}

void AgentFastPath::disable_programs() {
  is_disabled_ = true;
  for (const auto& [vm_id, vm] : vms_) {
    attach_program(vm);
  }
  for (VmPort& port : ports_) {
    set_enabled(port, false);
  }
}

void AgentFastPath::detach_inherited_programs() {
  std::set<std::uint32_t> interface_indexes;
  for (const auto& [vm_id, vm] : vms_) {
    interface_indexes.insert(vm.attachment.interface_index);
  }
  for (const std::uint32_t key : maps_.interface_owners.list_keys<std::uint32_t>()) {
    if (!interface_indexes.contains(key)) {
      maps_.interface_owners.erase_key(&key);
    }
  }
  for (VmPort& port : ports_) {
    if (!vms_.contains(VmId(port.vm_id))) {
      set_enabled(port, false);
    }
  }
  attachments_.detach_inherited_programs();
}

void AgentFastPath::attach_vm(const VmAttachment& attachment) {
  detach_vm(attachment.vm_id);
  vms_[attachment.vm_id] = {attachment};
  new_vm_ids_.insert(attachment.vm_id);
  refresh_new_vms();
}

void AgentFastPath::detach_vm(VmId vm_id) {
  const auto entry = vms_.find(vm_id);
  if (entry == vms_.end()) {
    return;
  }
  const VmAttachment& attachment = entry->second.attachment;
  // The socket must accept frames before the program stops taking them. The filter is restored
  // again after an attachment that may still be in progress.
  const auto restore_filter = make_filter_restorer(attachment);
  restore_filter();
  disable_vm(vm_id);
  // The VM that takes over the interface may have been attached first.
  if (std::ranges::none_of(vms_, [&](const auto& other) {
        return other.first != vm_id &&
               other.second.attachment.interface_index == attachment.interface_index;
      })) {
    maps_.interface_owners.erase_key(&attachment.interface_index);
    const std::scoped_lock lock(mutex_);
    if (!underlay_interfaces_.contains(attachment.interface_index)) {
      attachments_.detach_program(attachment.interface_index, restore_filter, kDetachDelay);
    }
  }
  vms_.erase(entry);
  new_vm_ids_.erase(vm_id);
}

void AgentFastPath::refresh_new_vms() {
  failure_count_ = 0;
  std::erase_if(new_vm_ids_, [this](VmId vm_id) {
    Vm& vm = vms_.at(vm_id);
    const std::uint32_t vm_index = find_vm_index(vm_id);
    if (vm_index == 0) {
      return false;
    }
    if (!maps_.interface_owners.store_value(&vm.attachment.interface_index, &vm_index)) {
      ++failure_count_;
      return false;
    }
    vm.vm_index = vm_index;
    flow::store_shared(ports_[vm_index].may_take_every_frame,
                       vm.attachment.bridge_port_socket < 0 || inherit_filter(vm));
    publish_port(vm);
    attach_program(vm);
    return true;
  });
}

// If the socket took the frames until this process's program is attached, nobody would take them
// after a crash in between.
bool AgentFastPath::inherit_filter(const Vm& vm) const {
  const VmAttachment& attachment = vm.attachment;
  const VmPort& port = ports_[vm.vm_index];
  return !is_disabled_ && is_enabled(port) && port.may_take_every_frame != 0 &&
         port.vm_id == attachment.vm_id.get_value() && port.device_id == attachment.device_id &&
         port.interface.interface_index == attachment.interface_index &&
         set_socket_option(attachment.bridge_port_socket, SOL_SOCKET, SO_ATTACH_BPF,
                           pins_.find_object(get_filter_pin_name()).get());
}

void AgentFastPath::disable_vm(VmId vm_id) {
  for (VmPort& port : ports_) {
    if (port.vm_id == vm_id.get_value()) {
      set_enabled(port, false);
    }
  }
}

bool AgentFastPath::take_guest_change(VmId vm_id) {
  const auto vm = vms_.find(vm_id);
  const bool knows_index = vm != vms_.end() && vm->second.vm_index != 0;
  bool has_changed = false;
  for (VmPort& port : knows_index ? ports_.subspan(vm->second.vm_index, 1) : ports_) {
    if (port.vm_id == vm_id.get_value() && flow::load_shared(port.has_other_guest) != 0) {
      set_enabled(port, false);
      flow::store_shared(port.has_other_guest, 0);
      has_changed = true;
    }
  }
  return has_changed;
}

void AgentFastPath::refresh_vm(VmId vm_id) {
  const auto entry = vms_.find(vm_id);
  if (entry == vms_.end()) {
    return;
  }
  Vm& vm = entry->second;
  if (maps_.vm_states.get_elements<flow::VmState>()[vm.vm_index].vm_id == vm_id.get_value()) {
    publish_port(vm);
  } else {
    vm.vm_index = 0;
    new_vm_ids_.insert(vm_id);
  }
}

void AgentFastPath::set_forwarding(VmId vm_id, bool may_forward, MonotonicTime reply_deadline) {
  if (const auto entry = vms_.find(vm_id); entry != vms_.end()) {
    entry->second.attachment.may_forward = may_forward;
    entry->second.attachment.reply_deadline = reply_deadline;
    if (!is_same_mac_address(ports_[entry->second.vm_index].interface.ethernet.destination, {})) {
      refresh_vm(vm_id);
    }
  }
}

void AgentFastPath::set_daemon_deadline(MonotonicTime deadline) {
  flow::store_shared(settings_.daemon_deadline_ns, deadline.time_since_epoch().count());
}

std::vector<Ipv4Address> AgentFastPath::take_heard_borders() {
  std::vector<Ipv4Address> addresses;
  if (!programs_) {
    return addresses;
  }
  for (auto& entry :
       programs_->get_array<ProgramSettings>("program_settings").front().heard_borders) {
    if (const BigEndian<std::uint32_t> address{flow::load_shared(entry.raw)}; address.raw != 0) {
      flow::store_shared(entry.raw, 0);
      addresses.emplace_back(address.get());
    }
  }
  return addresses;
}

std::uint32_t AgentFastPath::find_vm_index(VmId vm_id) const {
  const auto states = maps_.vm_states.get_elements<flow::VmState>();
  const auto state = std::ranges::find(states, vm_id.get_value(), &flow::VmState::vm_id);
  return state == states.end() ? 0 : state - states.begin();
}

void AgentFastPath::publish_port(const Vm& vm) {
  const VmAttachment& attachment = vm.attachment;
  const Delivery existing_delivery =
      attachment.may_redirect_to_peer ? Delivery::ReceiveOnPeer : Delivery::Transmit;
  VmInterface interface{
      .interface_index = attachment.interface_index,
      .max_packet_size = static_cast<std::uint16_t>(std::min(attachment.mtu, options_.vm_mtu)),
      .delivery = attachment.is_own_tap ? Delivery::Receive : existing_delivery,
      .next_hop = to_wire(attachment.gateway->get_next_hop())};
  std::memcpy(&interface.ethernet, &attachment.gateway->get_outgoing_header(),
              sizeof interface.ethernet);
  VmPort& port = ports_[vm.vm_index];
  static_assert(std::has_unique_object_representations_v<VmInterface>);
  if (port.vm_id != attachment.vm_id.get_value() || port.watch_index != attachment.watch_index ||
      port.device_id != attachment.device_id ||
      std::memcmp(&port.interface, &interface, sizeof interface) != 0) {
    set_enabled(port, false);
    if (port.vm_id != attachment.vm_id.get_value()) {
      port.has_other_guest = 0;
    }
    port.vm_id = attachment.vm_id.get_value();
    port.interface = interface;
    port.watch_index = attachment.watch_index;
    port.device_id = attachment.device_id;
  }
  // A successor may know more kinds of rules. The port stays enabled, so that the inherited program
  // finishes the packets that it is translating.
  flow::store_shared(maps_.host_watch.get_elements<HostWatch>().front().applied_rules[vm.vm_index],
                     attachment.applied_rules);
  flow::store_shared(
      port.reply_deadline_ns,
      attachment.reply_deadline == kNoDeadline
          ? 0
          : std::max<std::uint64_t>(attachment.reply_deadline.time_since_epoch().count(), 1));
  // Until the daemon has learned the guest's MAC address from its socket, that is zero.
  set_enabled(port, !is_disabled_ && attachment.may_forward &&
                        !is_same_mac_address(interface.ethernet.destination, {}));
}

void AgentFastPath::attach_program(const Vm& vm) {
  const VmAttachment& attachment = vm.attachment;
  if (is_disabled_) {
    make_filter_restorer(attachment)();  // The socket may be a predecessor's.
  }
  // An interface has one program, and every VM depends on that of the underlay.
  const std::scoped_lock lock(mutex_);
  if (!programs_ || vm.vm_index == 0 || underlay_interfaces_.contains(attachment.interface_index)) {
    return;
  }
  const auto set_filter = make_filter_setter(
      attachment, [filter = programs_->get_program_descriptor("filter_bridge_port")](
                      const FileDescriptor& socket) {
        return set_socket_option(socket.get(), SOL_SOCKET, SO_ATTACH_BPF, filter);
      });
  attachments_.attach_program(
      programs_->get_program_descriptor("forward_outbound"), attachment.interface_index,
      attachment.is_own_tap ? Hook::Egress : Hook::Ingress,
      [set_filter, &port = ports_[vm.vm_index]] {
        flow::store_shared(port.may_take_every_frame, set_filter());
      },
      Position::Last, /*checks_index=*/true);
}

// The program takes only this host's tunnel packets, so it may precede those of other software.
void AgentFastPath::attach_to_underlay(unsigned interface_index) {
  const std::scoped_lock lock(mutex_);
  underlay_interfaces_.insert(interface_index);
  if (programs_) {
    attachments_.attach_program(programs_->get_program_descriptor("forward_inbound"),
                                interface_index, Hook::Ingress, {}, Position::First);
  }
}

}  // namespace blocknat::fastpath
