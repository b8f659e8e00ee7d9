#include "attachment/device_manager.h"

#include "fastpath/agent/agent_fast_path.h"
#include "io/clock.h"
#include "packet/build.h"

namespace blocknat::attachment {
namespace {

constexpr std::size_t kSendArenaSize = 256 << 10;
/// Limits the disk writes that a guest can cause by changing its MAC address.
constexpr Duration kStationChangeDelay = 1s;
/// How long a guest's packets wait for the write of its pin, or for a pass that identifies it.
constexpr Duration kMaxHoldDuration = 3s;
constexpr Duration kHoldPollInterval = 10ms;
constexpr Duration kSaveRetryInterval = 1s;
/// A bridge forwards on a new port within 1 s without STP. With STP, or while the bridge is down,
/// the port delays each `--wait` for this host no longer than this.
constexpr Duration kGatewayPortTimeout = 5s;
/// Controllers answer each heartbeat, so the declarations may be outdated after this long.
constexpr Duration kMaxConfirmationAge = 3s;
/// The previous MAC address of a VM whose guest sent nothing. No station has it.
constexpr MacAddress kSilentGuestAddress{0xff, 0xff, 0xff, 0xff, 0xff, 0xff};
/// Between the ARP requests to a guest that has sent nothing. The interval doubles.
constexpr Duration kMinQueryInterval = 250ms;
constexpr Duration kMaxQueryInterval = 30s;
/// A bridge can take 1 s to forward on a TAP that was opened again.
constexpr int kAnnouncementCount = 10;
constexpr Duration kAnnouncementInterval = 250ms;

std::size_t write_frames(int descriptor, const EthernetHeader& header, const WriteGate* gate,
                         std::size_t /*thread_index*/, DeviceManager::Packets packets) {
  return write_packets(descriptor, {reinterpret_cast<const std::uint8_t*>(&header), sizeof header},
                       packets, gate);
}

void add_port_counters(AttachmentCounters& total, EthernetPort& port) {
  total.malformed_count += port.get_counters().malformed_count;
  total.send_error_count += port.get_counters().send_error_count;
  total.overflow_count += port.query_overflow_count();
  total.other_guest_count += port.get_gateway().get_refused_frame_count();
}

const MacAddress& get_guest_mac_address(EthernetPort& port) {
  return port.get_gateway().get_outgoing_header().destination;
}

bool is_silent_guest(const proto::Vm& vm, EthernetPort& port) {
  return is_guest_pinned(vm) && get_guest_mac_address(port) == MacAddress{};
}

}  // namespace

bool DeviceManager::Device::may_forward() const {
  return request.binding && request.binding->watch_index != 0 && !request.binding->is_tap_closed &&
         awaited_publication == 0 && bridge_entry_publication == 0;
}

DeviceManager::DeviceManager(EventLoop& loop, ReconcilerOptions options, Handlers handlers)
    : loop_(loop),
      options_(std::move(options)),
      handlers_(std::move(handlers)),
      send_arena_(kSendArenaSize) {}

template <typename Argument>
std::function<void(Argument)> DeviceManager::bind_to_loop(void (DeviceManager::*method)(Argument)) {
  return [&loop = loop_, self = std::weak_ptr(self_), method](Argument argument) {
    loop.post([self, method, argument = std::move(argument)]() mutable {
      if (const auto manager = self.lock()) {
        std::invoke(method, *manager, std::move(argument));
      }
    });
  };
}

void DeviceManager::set_fast_path(fastpath::AgentFastPath* fast_path) {
  for (const auto& [vm_id, device] : devices_) {
    detach_fast_path(*device);
  }
  fast_path_ = fast_path;
  for (const auto& [vm_id, device] : devices_) {
    attach_fast_path(*device);
  }
}

void DeviceManager::attach_fast_path(const Device& device) {
  const std::optional<Binding>& binding = device.request.binding;
  if (fast_path_ == nullptr || !binding || binding->path == PacketPath::UserSpace) {
    return;
  }
  const bool is_bridge_port =
      binding->bridge_index != 0 && binding->path != PacketPath::GatewayPort;
  fast_path_->attach_vm({.vm_id = device.get_id(),
                         .interface_index = binding->port_index,
                         .mtu = binding->mtu,
                         .may_redirect_to_peer = binding->may_redirect_to_peer,
                         .is_own_tap = device.is_own_tap,
                         .bridge_port_socket = is_bridge_port ? device.port->get_descriptor() : -1,
                         .gateway = &device.port->get_gateway(),
                         .watch_index = binding->watch_index,
                         .device_id = binding->device_id,
                         .may_forward = device.may_forward()});
}

void DeviceManager::start_resumption(const proto::FlowOwners& owners) {
  inherited_owners_.emplace();
  for (const proto::FlowOwner& owner : owners.owners()) {
    inherited_owners_->emplace(VmId(owner.vm_id()), import_owner(owner));
  }
}

void DeviceManager::confirm_declarations() {
  confirmation_time_ = get_monotonic_time();
  bool has_changed = false;
  for (const auto& [vm_id, device] : devices_) {
    std::optional<FlowOwner>& owner = device->owner;
    const std::optional<Binding>& binding = device->request.binding;
    if (device->has_update && binding && !binding->is_tap_closed && owner &&
        owner->previous_mac_address != MacAddress{}) {
      has_changed |= !std::exchange(owner->is_confirmed, true);
    }
  }
  if (has_changed) {
    save_owners();
  }
}

void DeviceManager::detach_fast_path(const Device& device) {
  if (fast_path_ != nullptr) {
    fast_path_->detach_vm(device.get_id());
  }
}

void DeviceManager::attach_device(const proto::Vm& vm) {
  const VmId vm_id(vm.attachment_id());
  Device& device = *(devices_[vm_id] = std::make_unique<Device>());
  device.request.vm = std::make_shared<const proto::Vm>(vm);
  if (!watcher_) {
    closing_thread_.emplace(loop_);
    watcher_.emplace(options_, bind_to_loop(&DeviceManager::apply_result));
  }
  device.is_initial = confirmation_time_ == MonotonicTime{};
  device.is_own_tap = is_own_tap(vm);
  if (device.is_own_tap && !tap_monitor_) {
    tap_monitor_.emplace();  // The TAP passes nothing until the monitor has listed the links.
  }
  update_device(vm);
  device.owner_time = get_monotonic_time();
  device.request.is_resumed = inherited_owners_.has_value();
  if (inherited_owners_ && inherited_owners_->contains(vm_id)) {
    device.owner = device.request.inherited_owner = inherited_owners_->at(vm_id);
    device.awaited_publication = device.owner->has_unsaved_pin ? publication_count_ + 1 : 0;
  }
  if (const auto inherited = inherited_devices_.extract(vm_id)) {
    auto [binding, port] = import_port(vm, inherited.mapped());
    if (device.owner) {
      binding.guest_id = device.owner->guest_id;
      binding.interface_tag = device.owner->interface_tag;
      binding.device_id = device.owner->device_id;
      binding.watch_index = device.owner->watch_index;
      binding.master_index = device.owner->master_index;
      binding.guest_link_index = device.owner->guest_link_index;
    }
    set_binding(device, binding);
    if (tap_monitor_) {
      tap_monitor_->wait_for_links();  // The port has queued packets.
    }
    watch_port(device, std::move(port));
  }
  schedule_publication(0s);
}

void DeviceManager::update_device(const proto::Vm& vm) {
  const auto entry = devices_.find(VmId(vm.attachment_id()));
  if (entry == devices_.end()) {
    return;
  }
  Device& device = *entry->second;
  device.prefixes.clear();
  for (const proto::AddressPrefix& prefix : vm.additional_prefixes()) {
    device.prefixes.push_back({Ipv4Address(prefix.address()), prefix.length()});
  }
  if (device.port) {
    device.port->get_gateway().set_prefixes(device.prefixes);
  }
}

bool DeviceManager::has_checked_interfaces() const {
  return std::ranges::all_of(devices_, [](const auto& entry) { return entry.second->has_update; });
}

bool DeviceManager::has_checked_initial_interfaces() const {
  return std::ranges::all_of(devices_, [](const auto& entry) {
    return entry.second->has_update || !entry.second->is_initial;
  });
}

bool DeviceManager::is_opening_interfaces() const {
  return !has_checked_interfaces() || std::ranges::any_of(devices_, [](const auto& entry) {
    const std::optional<MonotonicTime>& deadline = entry.second->gateway_port_deadline;
    return deadline && get_monotonic_time() < *deadline;
  });
}

void DeviceManager::detach_device(VmId vm_id) {
  if (const auto entry = devices_.find(vm_id); entry != devices_.end()) {
    Device& device = *entry->second;
    const MacAddress address = device.owner.value_or(FlowOwner()).mac_address;
    detached_guests_[device.request.vm->uid()] =
        address != MacAddress{} ? address : device.previous_guest_address;
    close_port(device);
    devices_.erase(entry);
    schedule_publication(0s);
  }
}

void DeviceManager::queue_packet(VmId vm_id, std::span<const std::uint8_t> packet) {
  const auto entry = devices_.find(vm_id);
  if (entry == devices_.end() || !entry->second->port || entry->second->is_reporting_loss) {
    ++counters_.closed_count;
    return;
  }
  if (send_arena_.get_free_space().size() < packet.size()) {
    flush_packets();
  }
  Device& device = *entry->second;
  if (device.send_queue.empty()) {
    devices_with_packets_.push_back(&device);
  }
  device.send_queue.push_back(send_arena_.copy_packet(packet));
}

void DeviceManager::flush_packets() {
  for (Device* device : devices_with_packets_) {
    EthernetPort& port = *device->port;
    const WriteGate* gate = nullptr;
    if (!has_watched_guest(*device, gate)) {
      counters_.closed_count += device->send_queue.size();
    } else if (port.has_segment_size_lookup()) {
      port.send_gated_packets(device->send_queue, gate);
    } else {
      // The header is copied, so that queued packets never reach a station that replaces the VM.
      handlers_.send_packets(device->get_id().get_value(), device->send_queue,
                             std::bind_front(write_frames, port.get_descriptor(),
                                             port.get_gateway().get_outgoing_header(), gate));
    }
    device->send_queue.clear();
  }
  devices_with_packets_.clear();
  send_arena_.clear();
}

std::size_t DeviceManager::discard_queued() {
  guest_check_timer_.set_timeout(0s);  // The discarded frames may be another guest's first ones.
  std::size_t count = 0;
  for (const auto& [vm_id, device] : devices_) {
    count += device->port ? device->port->discard_queued() : 0;
  }
  return count;
}

std::optional<MonotonicTime> DeviceManager::find_undeclared_request_time(VmId vm_id) const {
  const auto entry = devices_.find(vm_id);
  return entry != devices_.end() && entry->second->port
             ? entry->second->port->get_undeclared_request_time()
             : std::nullopt;
}

std::string DeviceManager::get_error(VmId vm_id) const {
  const auto entry = devices_.find(vm_id);
  if (entry == devices_.end()) {
    return {};
  }
  const Device& device = *entry->second;
  if (device.port && down_vm_ids_.contains(vm_id)) {
    return "it is down; set it up with `ip link set`";
  }
  const auto station =
      device.port ? device.port->get_gateway().get_refused_station() : std::nullopt;
  if (!station) {
    return device.port && device.has_save_failed
               ? "the guest's connections are refused until the agent has saved its MAC address; "
                 "check the disk of the agent's data directory"
               : device.error;
  }
  return fmt::format(
      "interface {} belongs to another guest: its frames come from {}, and the VM's came from {}; "
      "declare the guest's interface, or delete the VM and declare it again",
      device.request.vm->interface(), format_mac_address(*station),
      format_mac_address(get_guest_mac_address(*device.port)));
}

AttachmentCounters DeviceManager::get_counters() const {
  AttachmentCounters total = counters_;
  for (const auto& [vm_id, device] : devices_) {
    if (device->port) {
      add_port_counters(total, *device->port);
    }
  }
  return total;
}

std::size_t DeviceManager::count_devices(PacketPath path) const {
  return std::ranges::count_if(devices_, [&](const auto& entry) {
    const std::optional<Binding>& binding = entry.second->request.binding;
    return binding && binding->path == path;
  });
}

void DeviceManager::export_devices(proto::HandoverProcess& state) const {
  for (const auto& [vm_id, device] : devices_) {
    if (const VmRequest& request = device->request; request.binding) {
      *state.add_devices() = export_port(*request.vm, *request.binding, *device->port);
    }
  }
}

void DeviceManager::import_devices(const proto::HandoverProcess& state) {
  for (const proto::HandoverDevice& device : state.devices()) {
    inherited_devices_[VmId(device.vm_id())] = device;
  }
}

void DeviceManager::schedule_publication(Duration delay) {
  publication_time_ = std::min(publication_time_, get_monotonic_time() + delay);
  publication_timer_.set_deadline(publication_time_);
}

void DeviceManager::publish_requests() {
  publication_time_ = kNoDeadline;
  VmRequests requests;
  for (const auto& [vm_id, device] : devices_) {
    requests[vm_id] = device->request;
    if (const auto guest = detached_guests_.find(device->request.vm->uid());
        guest != detached_guests_.end() && guest->second != MacAddress{}) {
      device->previous_guest_address = guest->second;
      device->announcement_count = kAnnouncementCount;
    }
  }
  detached_guests_.clear();
  const std::uint64_t publication = ++publication_count_;
  watcher_.value().set_requests(
      std::move(requests), std::bind_front(bind_to_loop(&DeviceManager::finish_pass), publication),
      [publication, on_saved = bind_to_loop(&DeviceManager::finish_save)](bool is_durable) {
        on_saved({publication, is_durable});
      });
}

void DeviceManager::apply_result(ReconcileResult result) {
  counters_.vm_interface_drop_count = result.vm_interface_drop_count;
  counters_.underlay_drop_count = result.underlay_drop_count;
  if (result.is_complete) {
    down_vm_ids_ = std::move(result.down_vm_ids);
  }
  for (InterfaceUpdate& update : result.updates) {
    const auto entry = devices_.find(VmId(update.vm->attachment_id()));
    if (entry != devices_.end() && entry->second->request.vm == update.vm) {
      if (const auto& port = update.port ? update.port : entry->second->port;
          port && update.segment_size_lookup) {
        port->set_segment_size_lookup(std::move(update.segment_size_lookup));
      }
      apply_update(*entry->second, update);
    } else if (update.port) {
      close_in_background(std::move(update.port));
    }
  }
  if (!result.updates.empty()) {
    save_owners();
  }
  check_guests();  // The frame that the fast path has seen may have overflowed its socket.
}

void DeviceManager::apply_update(Device& device, InterfaceUpdate& update) {
  device.has_update = true;
  device.gateway_port_deadline.reset();
  if (update.awaits_gateway_port) {
    device.gateway_port_deadline = get_monotonic_time() + kGatewayPortTimeout;
  }
  const bool keeps_guest = device.port && !update.has_lost_guest;
  if (keeps_guest && update.port && device.packet_watcher) {
    receive_packets(device);
  }
  // A pinned guest stays the VM's on a new interface too.
  if (device.port && update.port && (keeps_guest || is_guest_pinned(*device.request.vm)) &&
      get_guest_mac_address(*device.port) != MacAddress{}) {
    update.port->get_gateway().set_vm_mac_address(get_guest_mac_address(*device.port));
    update.port->get_gateway().take_station_change();
  }
  if (update.port || !update.binding) {
    close_port(device);
  } else {
    detach_fast_path(device);
  }
  if (device.port && update.has_lost_guest) {  // A veth or the agent's TAP outlasts its guest.
    flush_packets();
    handlers_.finish_sends();
    counters_.closed_count += device.port->discard_queued();
    if (!is_guest_pinned(*device.request.vm)) {
      device.port->get_gateway().clear_vm_mac_address();
      device.request.guest_mac_address = {};
    }
  }
  if (take_guest_change(device) || update.has_lost_guest) {
    report_loss(device);
  }
  if (update.binding) {
    set_binding(device, *update.binding);
  } else {
    device.error = update.binding.error().message;
  }
  if (update.has_lost_guest && device.owner) {
    device.owner->is_confirmed = device.owner->has_ambiguous_pin = false;
  }
  // The pin of a previous attachment. A resumed VM's FlowOwner tells whether it has had the NAT.
  if (update.has_unsaved_pin && !device.request.is_resumed && device.awaited_publication == 0) {
    set_awaited_publication(device, publication_count_ + 1);
    schedule_publication(0s);
  }
  if (update.port) {
    watch_port(device, std::move(update.port));
  }
  if (update.binding && !update.binding->is_tap_closed) {
    finish_tap_check(device);
  }
  if (!device.request.alternative_mac_addresses) {
    device.request.alternative_mac_addresses = std::move(update.alternative_mac_addresses);
  }
  if (device.port) {
    for (const MacAddress& address : *device.request.alternative_mac_addresses) {
      device.port->get_gateway().add_alternative_address(address);
    }
  }
  set_owner(device, update);
  attach_fast_path(device);
}

void DeviceManager::set_binding(Device& device, const Binding& binding) {
  device.request.binding = binding;
  if (!tap_monitor_ && binding.guest_id != 0 && binding.watch_index == 0) {
    tap_monitor_.emplace();
  }
}

void DeviceManager::set_owner(Device& device, const InterfaceUpdate& update) {
  FlowOwner& owner = device.owner ? *device.owner : device.owner.emplace();
  if (update.has_lost_guest && !is_guest_pinned(*update.vm)) {
    if (owner.mac_address != MacAddress{}) {
      owner.previous_mac_address = std::exchange(owner.mac_address, {});
    } else if (owner.previous_mac_address == MacAddress{} && owner.device_id != 0) {
      owner.previous_mac_address = kSilentGuestAddress;
    }
  }
  if (device.port) {
    owner.mac_address = get_guest_mac_address(*device.port);
  }
  const Binding binding = update.binding.value_or(Binding());
  if (std::exchange(owner.device_id, binding.device_id) != binding.device_id) {
    device.owner_time = get_monotonic_time();
  }
  owner.has_unsaved_pin = device.awaited_publication != 0;
  owner.guest_id = binding.guest_id;
  owner.interface_tag = binding.interface_tag;
  owner.watch_index = binding.watch_index;
  owner.master_index = binding.master_index;
  owner.guest_link_index = binding.guest_link_index;
}

// An owner is saved only after its predecessor's flows have ended. After a crash in between, the
// successor finds the previous owner, and ends the flows again.
void DeviceManager::save_owners() {
  proto::FlowOwners state;
  for (const auto& [vm_id, device] : devices_) {
    if (const std::optional<FlowOwner>& owner = device->owner) {
      *state.add_owners() = export_owner(vm_id.get_value(), *owner);
    }
  }
  handlers_.save_owners(state);
}

void DeviceManager::watch_port(Device& device, std::shared_ptr<EthernetPort> port) {
  device.error.clear();
  device.port = std::move(port);
  device.port->get_gateway().set_prefixes(device.prefixes);
  if (device.owner && device.owner->has_ambiguous_pin) {
    device.port->get_gateway().mark_pin_ambiguous();
  }
  device.request.guest_mac_address = get_guest_mac_address(*device.port);
  watch_packets(device);
  if (device.port->get_arp_descriptor() >= 0) {
    device.arp_watcher.emplace(loop_, device.port->get_arp_descriptor(), [this, &device] {
      device.port->answer_arp_requests();
      if (accept_guest(device) && take_guest_change(device)) {
        report_loss(device);
      }
    });
  }
  if (is_silent_guest(*device.request.vm, *device.port)) {
    query_interval_ = kMinQueryInterval;
    query_timer_.set_timeout(0s);
  }
  if (device.announcement_count != 0) {
    device.port->send_announcement(device.previous_guest_address);
    announcement_timer_.set_timeout(kAnnouncementInterval);
  }
}

void DeviceManager::watch_packets(Device& device) {
  device.packet_watcher.emplace(loop_, device.port->get_descriptor(),
                                [this, &device] { receive_packets(device); });
}

void DeviceManager::close_port(Device& device) {
  if (!device.port) {
    return;
  }
  flush_packets();
  detach_fast_path(device);
  device.packet_watcher.reset();
  device.arp_watcher.reset();
  device.request.binding.reset();
  device.tap_check_publication = 0;
  counters_.closed_count += std::exchange(device.held_packets, {}).size();
  handlers_.finish_sends();
  add_port_counters(counters_, *device.port);
  close_in_background(std::move(device.port));
}

// Closing a packet socket waits for RCU grace periods, and closing a TAP for the RTNL lock.
void DeviceManager::close_in_background(std::shared_ptr<EthernetPort> port) {
  closing_thread_.value().submit_job(
      [port = std::move(port)]() mutable { return std::exchange(port, {})->discard_queued(); },
      [this](std::size_t discarded_count) {
        counters_.closed_count += discarded_count;
        schedule_publication(0s);  // Another VM may wait for the TAP.
      });
}

bool DeviceManager::take_guest_change(const Device& device) {
  return fast_path_ != nullptr && fast_path_->take_guest_change(device.get_id());
}

void DeviceManager::check_guests() {
  for (const auto& [vm_id, device] : devices_) {
    if (take_guest_change(*device)) {
      report_loss(*device);
    }
  }
}

void DeviceManager::report_loss(Device& device) {
  take_guest_change(device);
  discard_held_packets(device);
  device.is_reporting_loss = true;
  handlers_.on_loss(device.get_id());
  device.is_reporting_loss = false;
}

bool DeviceManager::has_bound_guest(const Device& device) {
  const std::optional<Binding>& binding = device.request.binding;
  if (binding && binding->watch_index != 0) {
    return options_.guest_watcher->has_guest(binding->watch_index, binding->device_id);
  }
  return !binding || !tap_monitor_ || tap_monitor_->has_guest(*device.request.vm, *binding);
}

bool DeviceManager::has_watched_guest(const Device& device, const WriteGate*& gate) {
  const std::optional<Binding>& binding = device.request.binding;
  if (binding && device.is_own_tap && tap_monitor_ && !tap_monitor_->has_guest_port(*binding)) {
    return false;
  }
  if (binding && binding->watch_index != 0) {
    gate = options_.guest_watcher->open_write_gate(binding->watch_index, binding->device_id,
                                                   handlers_.finish_sends);
    return gate != nullptr;
  }
  return has_bound_guest(device);
}

// The VM may have been deleted, and its interface's name given to another tenant's VM.
bool DeviceManager::may_be_undeclared_guest(const Device& device) const {
  const FlowOwner owner = device.owner.value_or(FlowOwner());
  const MacAddress& previous_address = owner.previous_mac_address;
  if (owner.is_confirmed || previous_address == MacAddress{} ||
      previous_address == get_guest_mac_address(*device.port)) {
    return false;
  }
  // A device often joins its bridge just before its first guest's first frame, which must not wait.
  return confirmation_time_ < get_monotonic_time() - kMaxConfirmationAge ||
         (previous_address != kSilentGuestAddress && confirmation_time_ <= device.owner_time);
}

bool DeviceManager::accept_guest(Device& device) {
  EthernetGateway& gateway = device.port->get_gateway();
  if (device.is_own_tap && tap_monitor_ && device.request.binding) {
    // The next pass would end the flows that the new guest opens now.
    if (!tap_monitor_->has_guest_port(*device.request.binding)) {
      gateway.set_vm_mac_address(device.request.guest_mac_address);
      gateway.take_station_change();
      return false;
    }
  }
  const bool has_station_changed = gateway.take_station_change();
  const MacAddress mac_address = get_guest_mac_address(*device.port);
  if (mac_address == MacAddress{} && !device.prefixes.empty()) {
    device.port->send_guest_query();  // The guest may never send from the VM's own address.
  }
  if (may_be_undeclared_guest(device)) {
    gateway.clear_vm_mac_address();
    return false;
  }
  if (has_station_changed) {
    report_loss(device);
  }
  if (is_guest_pinned(*device.request.vm) && device.request.guest_mac_address != mac_address) {
    set_awaited_publication(device, publication_count_ + 1);
  }
  if (device.owner && device.owner->has_ambiguous_pin != gateway.has_ambiguous_pin()) {
    device.owner->has_ambiguous_pin = gateway.has_ambiguous_pin();
    device.owner->mac_address = mac_address;
    save_owners();
  }
  if (auto& addresses = device.request.alternative_mac_addresses;
      addresses && *addresses != gateway.get_alternative_addresses()) {
    addresses = gateway.get_alternative_addresses();
    schedule_publication(0s);
  }
  if (std::exchange(device.request.guest_mac_address, mac_address) != mac_address) {
    schedule_publication(has_station_changed ? kStationChangeDelay : 0s);
    if (device.is_own_tap) {
      device.bridge_entry_publication = publication_count_ + 1;
      update_forwarding(device);
    }
    if (device.owner) {
      device.owner->mac_address = mac_address;
      device.owner->previous_mac_address = {};
      save_owners();
    }
  }
  return !has_station_changed;  // The batch may mix the packets of both stations.
}

// A VM that is not pinned yet would accept the next guest that gets its interface's name.
void DeviceManager::query_silent_guests() {
  bool has_silent_guest = false;
  for (const auto& [vm_id, device] : devices_) {
    if (device->port && is_silent_guest(*device->request.vm, *device->port)) {
      device->port->send_guest_query();
      has_silent_guest = true;
    }
  }
  if (has_silent_guest) {
    query_timer_.set_timeout(query_interval_);
    query_interval_ = std::min(2 * query_interval_, kMaxQueryInterval);
  }
}

void DeviceManager::announce_gateways() {
  for (const auto& [vm_id, device] : devices_) {
    if (device->port && device->announcement_count != 0) {
      --device->announcement_count;
      device->port->send_announcement(device->previous_guest_address);
      announcement_timer_.set_timeout(kAnnouncementInterval);
    }
  }
}

void DeviceManager::receive_packets(Device& device) {
  if (device.request.binding && device.request.binding->is_tap_closed) {
    device.packet_watcher.reset();
    device.tap_check_publication = publication_count_ + 1;
    schedule_publication(0s);
    return;
  }
  EthernetPort& port = *device.port;
  const auto packets = port.receive_packets();
  if (!accept_guest(device)) {
    counters_.other_guest_count += packets.size();
  } else if (!packets.empty() && must_hold_packets(device)) {
    hold_packets(device, packets);
  } else if (!packets.empty()) {
    submit_packets(device, packets);
  }
  if (const std::size_t expired_count = port.discard_expired(); expired_count != 0) {
    counters_.overflow_count += expired_count;
    guest_check_timer_.set_timeout(0s);  // They may include another guest's first frames.
  }
  if (port.is_deleted()) {
    device.packet_watcher.reset();  // The descriptor stays readable until its update arrives.
  }
}

// Frames from a closed TAP have waited in a bandwidth limit. Their flows would pass to the next
// guest.
void DeviceManager::finish_tap_check(Device& device) {
  if (std::exchange(device.tap_check_publication, 0) == 0) {
    return;
  }
  if (device.request.binding && device.request.binding->is_tap_closed) {
    counters_.closed_count += device.port->discard_queued();
  }
  watch_packets(device);
}

void DeviceManager::finish_pass(std::uint64_t publication) {
  for (const auto& [vm_id, device] : devices_) {
    if (device->tap_check_publication <= publication) {
      finish_tap_check(*device);
    }
    if (device->bridge_entry_publication != 0 && device->bridge_entry_publication <= publication) {
      device->bridge_entry_publication = 0;
      update_forwarding(*device);
    }
  }
  release_packets();
}

void DeviceManager::update_forwarding(const Device& device) {
  if (fast_path_ != nullptr) {
    fast_path_->set_forwarding(device.get_id(), device.may_forward());
  }
}

void DeviceManager::set_awaited_publication(Device& device, std::uint64_t publication) {
  device.awaited_publication = publication;
  device.has_save_failed = false;
  if (device.owner) {
    device.owner->has_unsaved_pin = publication != 0;
  }
  update_forwarding(device);
}

void DeviceManager::finish_save(SaveResult result) {
  bool has_saved_pin = false;
  for (const auto& [vm_id, device] : devices_) {
    if (device->awaited_publication == 0 || device->awaited_publication > result.publication) {
      continue;
    }
    if (result.is_durable) {
      set_awaited_publication(*device, 0);
      has_saved_pin = true;
    } else {
      device->has_save_failed = true;
      schedule_publication(kSaveRetryInterval);
    }
  }
  if (has_saved_pin) {
    save_owners();
  }
  release_packets();
}

// The packets of a new guest would leave on its predecessor's flows until a pass has ended those.
// The check must follow the read. A power loss could lose the record of a guest that has used its
// gateway.
bool DeviceManager::must_hold_packets(const Device& device) {
  return !has_bound_guest(device) || device.bridge_entry_publication != 0 ||
         (device.awaited_publication != 0 && !device.has_save_failed);
}

void DeviceManager::hold_packets(Device& device, Packets packets) {
  for (const std::span<std::uint8_t> packet : packets) {
    device.held_packets.emplace_back(packet.begin(), packet.end());
  }
  device.hold_deadline = get_monotonic_time() + kMaxHoldDuration;
  device.packet_watcher.reset();
  release_timer_.set_timeout(kHoldPollInterval);
}

void DeviceManager::discard_held_packets(Device& device) {
  if (!device.held_packets.empty()) {
    counters_.closed_count +=
        std::exchange(device.held_packets, {}).size() + device.port->discard_queued();
    watch_packets(device);
  }
}

void DeviceManager::release_packets() {
  for (const auto& [vm_id, device] : devices_) {
    if (device->held_packets.empty()) {
      continue;
    }
    const bool has_timed_out = get_monotonic_time() >= device->hold_deadline;
    device->has_save_failed |= has_timed_out && device->awaited_publication != 0;
    if (!must_hold_packets(*device)) {
      auto packets = std::exchange(device->held_packets, {});
      watch_packets(*device);
      submit_packets(*device, std::vector<std::span<std::uint8_t>>(packets.begin(), packets.end()));
    } else if (has_timed_out) {
      discard_held_packets(*device);
    } else {
      release_timer_.set_timeout(kHoldPollInterval);
    }
  }
}

void DeviceManager::submit_packets(Device& device, Packets packets) {
  if (device.awaited_publication == 0) {
    handlers_.on_packets(device.get_id(), packets);
    return;
  }
  counters_.unsaved_guest_count += packets.size();
  std::array<std::uint8_t, kMaxIcmpErrorLength> buffer;
  for (const std::span<std::uint8_t> packet : packets) {
    if (ParsedPacket parsed; parse_packet(packet, parsed) == ParseStatus::Ok) {
      if (const auto reply = build_rejection(buffer, packet, parsed); !reply.empty()) {
        queue_packet(device.get_id(), reply);
      }
    }
  }
  flush_packets();
}

}  // namespace blocknat::attachment
