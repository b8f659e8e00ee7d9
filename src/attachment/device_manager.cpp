#include "attachment/device_manager.h"

#include <algorithm>

#include "io/clock.h"

namespace blocknat::attachment {
namespace {

constexpr std::size_t kSendArenaSize = 256 << 10;
/// A bridge forwards on a new port within 1 s without STP. With STP, or while the bridge is down,
/// the port delays each `--wait` for this host no longer than this.
constexpr Duration kGatewayPortTimeout = 5s;

void add_port_counters(AttachmentCounters& total, EthernetPort& port) {
  total.malformed_count += port.get_counters().malformed_count;
  total.send_error_count += port.get_counters().send_error_count;
  total.overflow_count += port.query_overflow_count();
  total.other_guest_count += port.get_gateway().get_refused_frame_count();
}

GuestEvidence get_evidence(const proto::Vm& vm) {
  if (!vm.guest_id().empty()) {
    return GuestEvidence::Label;
  }
  return is_guest_pinned(vm) ? GuestEvidence::FirstMacAddress : GuestEvidence::InterfaceName;
}

}  // namespace

DeviceManager::Attachment::Attachment(DeviceManager& manager, VmRequest initial_request)
    : request(std::move(initial_request)),
      device(manager.context_, *request.vm),
      guest(manager.context_.loop, device,
            {get_evidence(*request.vm), request.inherited_owner, manager.confirmation_time_},
            manager.make_guest_handlers(VmId(request.vm->attachment_id())), manager.counters_),
      is_initial(manager.confirmation_time_ == MonotonicTime{}) {}

DeviceManager::DeviceManager(EventLoop& loop, ReconcilerOptions options, Handlers handlers)
    : options_(std::move(options)),
      handlers_(std::move(handlers)),
      context_{.loop = loop,
               .send_packets = handlers_.send_packets,
               .finish_sends = handlers_.finish_sends,
               .close_port = std::bind_front(&DeviceManager::close_in_background, this)},
      send_arena_(kSendArenaSize) {}

GuestPort::Handlers DeviceManager::make_guest_handlers(VmId vm_id) {
  return {.on_packets = std::bind_front(handlers_.on_packets, vm_id),
          .end_flows = std::bind_front(handlers_.on_loss, vm_id),
          .save_owner = [this] { save_owners(); },
          .on_guest_change = [this] { guest_change_timer_.set_timeout(0s); },
          .request_confirmation = std::bind_front(handlers_.request_confirmation, vm_id),
          .schedule_request = [this](Duration delay) { schedule_requests(delay); }};
}

template <typename Argument>
std::function<void(Argument)> DeviceManager::bind_to_loop(void (DeviceManager::*method)(Argument)) {
  return [&loop = context_.loop, self = std::weak_ptr(self_), method](Argument argument) {
    loop.post([self, method, argument = std::move(argument)]() mutable {
      if (const auto manager = self.lock()) {
        std::invoke(method, *manager, std::move(argument));
      }
    });
  };
}

DeviceManager::Attachment* DeviceManager::find_attachment(VmId vm_id) const {
  const auto entry = attachments_.find(vm_id);
  return entry == attachments_.end() ? nullptr : entry->second.get();
}

void DeviceManager::start_resumption(const proto::FlowOwners& owners) {
  inherited_owners_.emplace();
  for (const proto::FlowOwner& owner : owners.owners()) {
    inherited_owners_->emplace(VmId(owner.vm_id()), import_owner(owner));
  }
}

void DeviceManager::confirm_declarations() {
  confirmation_time_ = get_monotonic_time();
  visit_guests(&GuestPort::handle_confirmation);
}

void DeviceManager::attach_device(const proto::Vm& vm) {
  if (!watcher_) {
    closing_thread_.emplace(context_.loop);
    watcher_.emplace(options_, bind_to_loop(&DeviceManager::apply_result));
  }
  const VmId vm_id(vm.attachment_id());
  VmRequest request{.vm = std::make_shared<const proto::Vm>(vm),
                    .serial_number = ++attachment_count_,
                    .is_resumed = inherited_owners_.has_value()};
  if (inherited_owners_ && inherited_owners_->contains(vm_id)) {
    request.inherited_owner = inherited_owners_->at(vm_id);
  }
  Attachment& attachment = *(attachments_[vm_id] = std::make_unique<Attachment>(*this, request));
  if (const auto inherited = inherited_devices_.extract(vm_id);
      inherited && request.inherited_owner) {
    auto [binding, port] = import_port(vm, inherited.mapped(), *request.inherited_owner);
    attachment.error.clear();
    attachment.overload_drops.set_baseline(port->query_overflow_count());
    attachment.device.set_binding(binding, std::move(port));
    if (context_.tap_monitor) {
      context_.tap_monitor->wait_for_links();  // The port has queued packets.
    }
    attachment.guest.handle_inherited_device(attachment.device.get_status().value());
  }
  schedule_requests(0s);
}

void DeviceManager::update_device(const proto::Vm& vm) {
  Attachment* attachment = find_attachment(VmId(vm.attachment_id()));
  if (attachment == nullptr) {
    return;
  }
  attachment->device.set_prefixes(vm);
  if (VmRequest& request = attachment->request; request.vm->guest_id() != vm.guest_id()) {
    request.vm = std::make_shared<const proto::Vm>(vm);
    attachment->has_update = false;
    schedule_requests(0s);
  }
}

void DeviceManager::prepare_detach(VmId vm_id) {
  if (Attachment* attachment = find_attachment(vm_id)) {
    attachment->is_detaching = true;
  }
}

GuestPort* DeviceManager::find_guest(VmId vm_id) const {
  Attachment* attachment = find_attachment(vm_id);
  return attachment != nullptr ? &attachment->guest : nullptr;
}

void DeviceManager::exchange_resets(const proto::DiagnosticsRequest& request,
                                    proto::DiagnosticsResponse& response) {
  if (const VmId vm_id(request.departed_vm_id());
      vm_id.is_valid() && find_attachment(vm_id) == nullptr) {
    *response.mutable_departed_resets() = departed_resets_.get_resets(vm_id);
  }
  if (Attachment* attachment = find_attachment(VmId(request.moved_vm_id()))) {
    attachment->guest.add_moved_resets(request.moved_resets());
    response.set_has_accepted_resets(true);
  }
}

void DeviceManager::detach_device(VmId vm_id) {
  if (Attachment* attachment = find_attachment(vm_id)) {
    detached_guests_[attachment->request.vm->uid()] = attachment->guest.get_last_mac_address();
    departed_resets_.add_resets(vm_id, attachment->guest.get_resets(), get_monotonic_time());
    flush_packets();
    attachment->device.close_port();
    attachments_.erase(vm_id);
    schedule_requests(0s);
  }
}

bool DeviceManager::has_checked_interfaces() const {
  return std::ranges::all_of(attachments_,
                             [](const auto& entry) { return entry.second->has_update; });
}

bool DeviceManager::has_checked_initial_interfaces() const {
  return std::ranges::all_of(attachments_, [](const auto& entry) {
    return entry.second->has_update || !entry.second->is_initial;
  });
}

bool DeviceManager::is_opening_interfaces() const {
  return !has_checked_interfaces() || std::ranges::any_of(attachments_, [](const auto& entry) {
    const std::optional<MonotonicTime>& deadline = entry.second->gateway_port_deadline;
    return deadline && get_monotonic_time() < *deadline;
  });
}

bool DeviceManager::has_deferred_packets() const {
  return std::ranges::any_of(
      attachments_, [](const auto& entry) { return entry.second->guest.has_deferred_packets(); });
}

void DeviceManager::queue_packet(VmId vm_id, std::span<const std::uint8_t> packet) {
  Attachment* attachment = find_attachment(vm_id);
  // A guest that is paused for its migration never reads its previous device.
  if (attachment != nullptr && (attachment->is_detaching || attachment->guest.is_ending_flows())) {
    attachment->guest.keep_reset(packet);
  }
  if (attachment == nullptr || attachment->guest.is_ending_flows()) {
    ++counters_.closed_count;
    return;
  }
  if (send_arena_.get_free_space().size() < packet.size()) {
    flush_packets();
  }
  if (attachment->send_queue.empty()) {
    attachments_with_packets_.push_back(attachment);
  }
  attachment->send_queue.push_back(send_arena_.copy_packet(packet));
}

void DeviceManager::flush_packets() {
  for (Attachment* attachment : attachments_with_packets_) {
    attachment->guest.send_packets(attachment->send_queue);
    attachment->send_queue.clear();
  }
  attachments_with_packets_.clear();
  send_arena_.clear();
}

std::size_t DeviceManager::discard_queued() {
  std::size_t count = 0;
  for (const auto& [vm_id, attachment] : attachments_) {
    count += attachment->guest.discard_queued();
  }
  return count;
}

std::optional<MonotonicTime> DeviceManager::find_undeclared_request_time(VmId vm_id) const {
  const Attachment* attachment = find_attachment(vm_id);
  const EthernetPort* port = attachment != nullptr ? attachment->device.find_port() : nullptr;
  return port != nullptr ? port->get_undeclared_request_time() : std::nullopt;
}

std::string DeviceManager::get_error(VmId vm_id) const {
  const Attachment* attachment = find_attachment(vm_id);
  if (attachment == nullptr) {
    return {};
  }
  if (!attachment->device.get_binding()) {
    return attachment->error;
  }
  if (attachment->device.get_binding()->is_blocked) {
    return "the host's rules need its gateway port, which waits for the bridge to forward";
  }
  return down_vm_ids_.contains(vm_id)
             ? "it is down; set it up with `ip link set`"
             : attachment->guest.get_error(attachment->request.vm->interface());
}

void DeviceManager::add_drops(proto::VmUsage& usage, MonotonicTime current_time) {
  Attachment* attachment = find_attachment(VmId(usage.vm_id()));
  if (attachment == nullptr) {
    return;
  }
  const EthernetPort* port = attachment->device.find_port();
  attachment->overload_drops.sample_counter(
      attachment->guest.get_expired_count() + (port != nullptr ? port->query_overflow_count() : 0),
      current_time);
  attachment->overload_drops.add_record("interface_overload", current_time, usage);
  attachment->other_guest_drops.sample_counter(attachment->guest.get_other_guest_count(),
                                               current_time);
  attachment->other_guest_drops.add_record("other_guest", current_time, usage);
}

AttachmentCounters DeviceManager::get_counters() const {
  AttachmentCounters total = counters_;
  total.closed_count += context_.rule_drop_count;
  for (const auto& [vm_id, attachment] : attachments_) {
    if (EthernetPort* port = attachment->device.find_port()) {
      add_port_counters(total, *port);
    }
  }
  return total;
}

std::size_t DeviceManager::count_devices(PacketPath path) const {
  return std::ranges::count_if(attachments_, [&](const auto& entry) {
    const std::optional<Binding>& binding = entry.second->device.get_binding();
    return binding && binding->path == path;
  });
}

void DeviceManager::export_devices(proto::HandoverProcess& state) const {
  for (const auto& [vm_id, attachment] : attachments_) {
    if (const std::optional<Binding>& binding = attachment->device.get_binding()) {
      *state.add_devices() =
          export_port(*attachment->request.vm, *binding, *attachment->device.find_port());
    }
  }
}

void DeviceManager::import_devices(const proto::HandoverProcess& state) {
  for (const proto::HandoverDevice& device : state.devices()) {
    inherited_devices_[VmId(device.vm_id())] = device;
  }
}

void DeviceManager::schedule_requests(Duration delay) {
  request_time_ = std::min(request_time_, get_monotonic_time() + delay);
  request_timer_.set_deadline(request_time_);
}

void DeviceManager::send_requests() {
  request_time_ = kNoDeadline;
  const std::uint64_t generation = ++request_generation_;
  VmRequests requests;
  for (const auto& [vm_id, attachment] : attachments_) {
    GuestPort& guest = attachment->guest;
    VmRequest& request = requests[vm_id] = attachment->request;
    request.binding = attachment->device.get_binding();
    request.accepted_device_id = guest.get_identity().get_accepted_device_id();
    request.guest_mac_address = guest.get_identity().get_mac_address();
    request.alternative_mac_addresses = guest.get_identity().get_alternative_addresses();
    guest.handle_request_sent(generation);
    if (const auto previous = detached_guests_.find(request.vm->uid());
        previous != detached_guests_.end() && previous->second != MacAddress{}) {
      guest.announce_gateway(previous->second);
    }
  }
  detached_guests_.clear();
  watcher_.value().set_requests(
      std::move(requests), std::bind_front(bind_to_loop(&DeviceManager::finish_pass), generation),
      [generation, on_saved = bind_to_loop(&DeviceManager::finish_save)](bool is_durable) {
        on_saved({generation, is_durable});
      });
}

void DeviceManager::apply_result(ReconcileResult result) {
  counters_.vm_interface_drop_count = result.vm_interface_drop_count;
  counters_.underlay_drop_count = result.underlay_drop_count;
  if (result.is_complete) {
    down_vm_ids_ = std::move(result.down_vm_ids);
  }
  is_batching_saves_ = true;
  for (InterfaceUpdate& update : result.updates) {
    Attachment* attachment = find_attachment(VmId(update.vm->attachment_id()));
    if (attachment != nullptr && attachment->request.serial_number == update.serial_number) {
      apply_update(*attachment, update);
    } else if (update.port) {
      close_in_background(std::move(update.port));
    }
  }
  // The frame that the fast path has seen may have overflowed its socket.
  visit_guests(&GuestPort::check_station);
}

void DeviceManager::apply_update(Attachment& attachment, InterfaceUpdate& update) {
  InterfaceDevice& device = attachment.device;
  attachment.has_update = update.vm == attachment.request.vm;
  attachment.gateway_port_deadline.reset();
  if (update.awaits_gateway_port) {
    attachment.gateway_port_deadline = get_monotonic_time() + kGatewayPortTimeout;
  }
  if (EthernetPort* port = update.port ? update.port.get() : device.find_port();
      port != nullptr && update.segment_size_lookup) {
    port->set_segment_size_lookup(std::move(update.segment_size_lookup));
  }
  const bool has_new_queue = update.port || !update.binding;
  if (update.port && !update.has_lost_guest) {
    attachment.guest.receive_packets();
  }
  flush_packets();
  if (update.has_lost_guest) {
    handlers_.finish_sends();
  }
  if (update.binding) {
    device.set_binding(*update.binding, std::move(update.port));
  } else {
    device.close_port();
    attachment.error = update.binding.error().message;
  }
  attachment.guest.handle_device_change(
      {.evidence = get_evidence(*update.vm),
       .device = device.get_status(),
       .has_lost_guest = update.has_lost_guest,
       // A resumed VM's FlowOwner tells whether it has had the NAT.
       .has_unsaved_pin = update.has_unsaved_pin && !attachment.request.is_resumed,
       .alternative_mac_addresses = std::move(update.alternative_mac_addresses)},
      has_new_queue);
  device.start_fast_path();
}

void DeviceManager::finish_pass(std::uint64_t generation) {
  visit_guests([&](GuestPort& guest) { guest.handle_pass(generation); });
}

void DeviceManager::finish_save(SaveResult result) {
  visit_guests([&](GuestPort& guest) { guest.handle_save(result.generation, result.is_durable); });
}

void DeviceManager::visit_guests(const std::function<void(GuestPort&)>& visit) {
  is_batching_saves_ = true;
  for (const auto& [vm_id, attachment] : attachments_) {
    visit(attachment->guest);
  }
  is_batching_saves_ = false;
  if (has_unsaved_owner_) {
    save_owners();
  }
}

void DeviceManager::save_owners() {
  has_unsaved_owner_ = is_batching_saves_;
  if (is_batching_saves_) {
    return;
  }
  proto::FlowOwners state;
  for (const auto& [vm_id, attachment] : attachments_) {
    if (const std::optional<FlowOwner>& owner = attachment->guest.get_saved_owner()) {
      *state.add_owners() = export_owner(vm_id.get_value(), *owner);
    }
  }
  handlers_.save_owners(state);
}

// Closing a packet socket waits for RCU grace periods, and closing a TAP for the RTNL lock.
void DeviceManager::close_in_background(std::shared_ptr<EthernetPort> port) {
  add_port_counters(counters_, *port);
  closing_thread_.value().submit_job(
      [port = std::move(port)]() mutable { return std::exchange(port, {})->discard_queued(); },
      [this](std::size_t discarded_count) {
        counters_.closed_count += discarded_count;
        schedule_requests(0s);  // Another VM may wait for the TAP.
      });
}

}  // namespace blocknat::attachment
