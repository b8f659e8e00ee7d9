#include "sim/deterministic/host_node.h"

#include "border/forwarding/looped_probe.h"
#include "sim/deterministic/world.h"

namespace blocknat::deterministic {

void HostNode::receive_update(const proto::AgentUpdate& update) {
  core_->handle_update(0, update, get_time());
  if (get_world().has_migrations) {
    get_world().lease_checker.record_seals(*this);
  }
  if (!update.leases().empty()) {
    get_world().lease_checker.check_holders();
    get_world().streams.check_holder(get_agent().get_translator());
  }
}

bool HostNode::holds_endpoint(Endpoint endpoint) const {
  return core_ && std::ranges::any_of(get_agent().get_view().get_leases(), [&](const auto& entry) {
           const proto::Lease& lease = entry.second;
           return lease.address() == endpoint.address.get_value() &&
                  endpoint.port - lease.first_port() < lease.port_count();
         });
}

void HostNode::record_stream_arrivals(const Datagram& datagram) {
  Streams& streams = get_world().streams;
  tunnel::FrameReader reader(datagram.bytes);
  for (tunnel::Frame frame; reader.read_frame(frame);) {
    const std::optional<TaggedPacket> packet = frame.get_kind() == tunnel::FrameKind::Data
                                                   ? decode_packet(frame.get_packet())
                                                   : std::nullopt;
    if (packet && streams.has_stream(packet->flow_id) && holds_endpoint(packet->destination)) {
      streams.record_arrival(*packet);
    }
  }
}

void HostNode::receive_datagram(const Datagram& datagram) {
  if (get_world().has_streams) {
    record_stream_arrivals(datagram);
  }
  core_->handle_tunnel_datagrams({&datagram, 1}, get_time());
}

void HostNode::send_datagrams(std::span<const Datagram> datagrams) {
  for (const Datagram& datagram : datagrams) {
    Bytes tunneled;
    tunnel::FrameReader reader(datagram.bytes);
    for (tunnel::Frame frame; reader.read_frame(frame);) {
      if (!send_directly(frame)) {
        tunneled.insert(tunneled.end(), frame.get_bytes().begin(), frame.get_bytes().end());
      }
    }
    if (!tunneled.empty()) {
      Node::send_datagrams(std::array{Datagram{datagram.peer, tunneled}});
    }
  }
}

bool HostNode::send_directly(const tunnel::Frame& frame) {
  const std::optional<TaggedPacket> packet = frame.get_kind() == tunnel::FrameKind::Data
                                                 ? decode_packet(frame.get_packet())
                                                 : std::nullopt;
  if (!packet || packet->flow_id == 0 || nat::is_lease_alias(frame.get_lease_id()) ||
      get_time().time_since_epoch() >= get_agent().get_egress().get_permit_deadline() ||
      !get_agent().get_egress().get_accepted_addresses().contains(packet->source.address)) {
    return false;
  }
  World& world = get_world();
  world.count_event("packets sent past the borders");
  world.lease_checker.check_outbound_packet(frame.get_packet());
  world.network.send_packet(*this, world.internet, [&world, bytes = encode_packet(*packet)] {
    world.internet.receive_packet(bytes);
  });
  return true;
}

std::size_t HostNode::send_direct_probe(const tunnel::AddressProbe& probe, Ipv4Address source) {
  World& world = get_world();
  world.network.send_packet(*this, world.internet,
                            [&world, bytes = border::build_looped_probe(probe, source)] {
                              world.internet.receive_packet(bytes);
                            });
  return 1;
}

VmId HostNode::find_device(const std::string& interface) const {
  const auto match = std::ranges::find(devices_, interface,
                                       [](const auto& entry) { return entry.second.interface; });
  return match != devices_.end() ? match->first : VmId();
}

void HostNode::accept_guest(VmId vm_id) {
  const std::uint64_t address =
      get_world().workload.get_guest_address(devices_.at(vm_id).interface);
  agent::GuestStatus& guest = guests_[vm_id];
  if (guest.address == address) {
    return;
  }
  if (guest.address != 0) {
    core_->handle_device_loss(vm_id, get_time());
  }
  guest = {address, /*is_present=*/true};
  core_->handle_guest_change(get_time());
}

void HostNode::receive_vm_packet(const std::string& interface, std::span<std::uint8_t> packet) {
  const VmId vm_id = find_device(interface);
  // The packets that a guest has left in a removed interface are lost.
  if (vm_id.is_valid() &&
      (guests_[vm_id].is_present || &get_world().workload.get_guest_host(interface) == this)) {
    accept_guest(vm_id);
    core_->handle_device_packets(vm_id, {&packet, 1}, get_time());
  }
}

void HostNode::query_guest(const std::string& interface) {
  if (const VmId vm_id = find_device(interface);
      vm_id.is_valid() && &get_world().workload.get_guest_host(interface) == this) {
    accept_guest(vm_id);
  }
}

void HostNode::remove_interface(const std::string& interface) {
  if (const VmId vm_id = find_device(interface); vm_id.is_valid()) {
    guests_[vm_id].is_present = false;
    core_->handle_device_loss(vm_id, get_time());
    guests_.erase(vm_id);
  }
}

agent::GuestStatus HostNode::get_guest_status(VmId vm_id) const {
  const auto entry = guests_.find(vm_id);
  return entry != guests_.end() ? entry->second : agent::GuestStatus();
}

void HostNode::set_seeking_guest(VmId vm_id, bool is_seeking) {
  if (const auto entry = devices_.find(vm_id);
      entry != devices_.end() && !std::exchange(entry->second.is_seeking_guest, is_seeking)) {
    post(0s, [this, vm_id] { seek_guest(vm_id); });
  }
}

void HostNode::seek_guest(VmId vm_id) {
  if (const auto entry = devices_.find(vm_id);
      entry != devices_.end() && entry->second.is_seeking_guest) {
    post(100ms, [this, vm_id] { seek_guest(vm_id); });
    query_guest(std::string(entry->second.interface));
  }
}

void HostNode::set_ending_guest(VmId vm_id, std::optional<std::uint64_t> address) {
  devices_.at(vm_id).ending_guest_address = address;
}

void HostNode::send_to_peer(agent::HostIndex /*host_index*/, const proto::Host& peer,
                            const proto::MigrationMessage& message) {
  HostNode& receiver = find_node(get_world().hosts, peer.name());
  get_world().network.send_message(*this, receiver, [this, &receiver, message] {
    receiver.core_->handle_peer_message(get_name(), message, receiver.get_time());
  });
}

void HostNode::upgrade_agent() {
  get_world().trace("{} hands over to a new process", get_name());
  const proto::HandoverState handover = core_->export_state(get_time());
  close_session();
  create_core(handover);
}

void HostNode::start_process(DiskState disk_state) {
  disk_.replace(disk_state);
  mark_disk_current();
  if (disk_state != DiskState::Own) {
    checkpoint_.Clear();
  }
  create_core({});
}

void HostNode::end_process(bool is_power_loss) {
  if (is_power_loss) {
    checkpoint_.Clear();
  } else {
    close_session();
  }
  session_id_ = 0;
  core_.reset();
}

void HostNode::create_core(const proto::HandoverState& handover) {
  World& world = get_world();
  core_.reset();
  devices_.clear();
  const agent::SavedState saved_state{checkpoint_, handover};
  const bool is_resuming = has_boot_memory();
  if (!is_resuming) {
    table_store_ = {};
    guests_.clear();
    world.workload.exempt_host(*this, world.scheduler.get_time());
  }
  // Small tables make most bursts resize them.
  const agent::HostOptions options{
      .name = get_name(),
      .seed = world.random(),
      .dead_process_nonces = is_resuming ? std::vector<std::uint64_t>() : disk_.current,
      .translator = {.min_bucket_count = 2, .min_hold_duration = kDatagramTimeout + kReuseDelay},
      .table_store = &table_store_};
  core_.emplace(std::vector{options}, static_cast<AgentEnvironment&>(*this), *this, nullptr,
                get_time());
  if (is_resuming) {
    world.count_event("agents that resumed their flows");
    if (const Status status = core_->import_state(saved_state, get_time()); !status) {
      world.report_violation("failed_restart: {}: {}", get_name(), status.error().message);
    }
  }
  post(1ms, [this] { open_session(); });
}

void HostNode::open_session() {
  World& world = get_world();
  if (session_id_ != 0) {
    return;
  }
  controller_index_ = world.random.draw_below(world.controllers.size());
  if (world.network.are_connected(*this, world.controllers[controller_index_])) {
    session_id_ = world.random() | 1;
    core_->handle_session_open(0, get_time());
  } else {
    post(world.random.draw_duration(20ms, 300ms), [this] { open_session(); });
  }
}

void HostNode::close_session() {
  if (session_id_ != 0) {
    get_world().controllers[controller_index_].close_session(*this, std::exchange(session_id_, 0));
  }
}

void HostNode::send_report(agent::HostIndex /*host_index*/, const proto::AgentReport& report) {
  if (session_id_ == 0) {
    return;
  }
  ControllerNode& controller = get_world().controllers[controller_index_];
  get_world().network.send_message(*this, controller,
                                   [this, &controller, session_id = session_id_, report] {
                                     controller.get_core().handle_agent_report(
                                         session_id, get_name(), report, controller.get_time());
                                   });
}

void HostNode::switch_controller(agent::HostIndex /*host_index*/, std::string_view /*reason*/) {
  close_session();
  post(0s, [this] {
    // An attempt that was deferred by a pause may have opened the next session already.
    if (session_id_ == 0) {
      core_->handle_session_close(0, get_time());
    }
  });
  post(20ms, [this] { open_session(); });
}

void HostNode::record_process_nonce(agent::HostIndex /*host_index*/, std::uint64_t nonce) {
  disk_.current.push_back(nonce);
}

std::size_t HostNode::discard_queued_packets() {
  discard_packets();
  return 0;
}

void HostNode::send_to_device(VmId vm_id, std::span<const std::uint8_t> packet) {
  Workload& workload = get_world().workload;
  const auto entry = devices_.find(vm_id);
  if (entry == devices_.end() || &workload.get_guest_host(entry->second.interface) != this) {
    return;
  }
  // A device delivers nothing to a guest that has replaced the accepted one. If it has accepted
  // none, or the new one, only the core can tell whose flows it has.
  const std::uint64_t address =
      entry->second.ending_guest_address.value_or(get_guest_status(vm_id).address);
  if (address == 0 || address == workload.get_guest_address(entry->second.interface)) {
    workload.receive_packet(entry->second.interface, packet);
  }
}

void HostNode::log_event(std::string_view message) {
  get_world().trace("{}: {}", get_name(), message);
}

}  // namespace blocknat::deterministic
