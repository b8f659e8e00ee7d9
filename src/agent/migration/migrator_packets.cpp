// The methods of Migrator that queue and relay packets.

#include "agent/migration/lease_alias.h"
#include "agent/migration/migrator.h"
#include "agent/nat/vm.h"
#include "packet/build.h"

namespace blocknat::migration {
namespace {

constexpr std::size_t kReplayedPacketsPerSlice = 1024;

/// Returns the public endpoint of a packet in `direction`, if the packet shows it.
std::optional<Endpoint> find_public_endpoint(flow::Direction direction,
                                             std::span<const std::uint8_t> packet) {
  const bool is_inbound = direction == flow::Direction::Inbound;
  ParsedPacket parsed;
  if (parse_packet(packet, parsed) != ParseStatus::Ok) {
    return std::nullopt;
  }
  if (parsed.kind == PacketKind::LaterFragment) {
    // Agents take the identifications of fragments from the VM's ports.
    const std::uint16_t port = view_header<Ipv4Header>(packet.data()).identification.get();
    return is_inbound ? std::nullopt : std::optional(Endpoint{parsed.source.address, port});
  }
  if (parsed.kind != PacketKind::IcmpError) {
    return is_inbound ? parsed.destination : parsed.source;
  }
  ParsedPacket quoted;
  if (parse_quoted_packet(packet, parsed, quoted) != ParseStatus::Ok) {
    return std::nullopt;
  }
  return is_inbound ? quoted.source : quoted.destination;
}

std::optional<std::uint16_t> find_public_port(flow::Direction direction,
                                              std::span<const std::uint8_t> packet) {
  const std::optional<Endpoint> endpoint = find_public_endpoint(direction, packet);
  return endpoint ? std::optional(endpoint->port) : std::nullopt;
}

/// Returns whether the outbound `packet` is a SYN, or a datagram without a flow in the VM's table.
bool is_first_packet(const nat::Vm& vm, std::span<const std::uint8_t> packet) {
  ParsedPacket parsed;
  if (parse_packet(packet, parsed) != ParseStatus::Ok || parsed.is_fragment) {
    return false;
  }
  if (parsed.kind == PacketKind::Tcp) {
    return flow::is_initial_syn(
        view_header<TcpHeader>(packet.data() + parsed.ip_header_length).flags);
  }
  flow::Context context = vm.get_tables().make_context();
  context.key = nat::make_key(flow::Direction::Outbound, parsed);
  return !flow::find_flow<flow::Direction::Outbound>(context, vm.get_tables().get_state());
}

}  // namespace

VmId Migrator::find_relaying_move(LeaseId lease_id, std::optional<std::uint16_t> port) const {
  if (const auto entry = relayed_leases_.find(lease_id); entry != relayed_leases_.end()) {
    for (const RelayedRange& range : entry->second) {
      if (!range.is_shared || (port && *port - range.first_port < range.port_count)) {
        return range.move_id;
      }
    }
  }
  return {};
}

bool Migrator::is_packet_relayed(LeaseId lease_id, std::span<const std::uint8_t> packet) const {
  return relayed_leases_.contains(lease_id) &&
         find_relaying_move(lease_id, find_public_port(flow::Direction::Outbound, packet))
             .is_valid();
}

bool Migrator::relay_inbound(LeaseId lease_id, std::span<const std::uint8_t> packet) {
  const auto entry = relayed_leases_.find(lease_id);
  if (entry == relayed_leases_.end()) {
    return false;
  }
  const std::optional<std::uint16_t> port = find_public_port(flow::Direction::Inbound, packet);
  if (const VmId move_id = find_relaying_move(lease_id, port); move_id.is_valid()) {
    departures_.at(move_id).relay_inbound(lease_id, packet);
    return true;
  }
  // Only the host that gets a datagram's first fragment can join the later ones.
  if (!port) {
    for (const RelayedRange& range : entry->second) {
      departures_.at(range.move_id).relay_inbound(lease_id, packet);
    }
  }
  return false;
}

bool Migrator::handle_peer_frame(Ipv4Address sender, LeaseId alias, std::span<std::uint8_t> packet,
                                 MonotonicTime current_time) {
  services_.translator.advance_time(current_time);
  for (auto& [move_id, departure] : departures_) {
    const std::optional<LeaseId> lease_id = departure.resolve_alias(alias);
    if (lease_id && departure.get_state().peer().underlay_address() == sender.get_value()) {
      if (find_relaying_move(*lease_id, find_public_port(flow::Direction::Outbound, packet)) ==
          move_id) {
        departure.relay_outbound(*lease_id, packet);
      }
      return true;
    }
  }
  const auto is_from_source = [&](const Arrival& arrival) {
    return arrival.get_peer().underlay_address() == sender.get_value();
  };
  for (auto& [move_id, arrival] : arrivals_) {
    if (const auto lease_id = arrival.resolve_alias(alias); lease_id && is_from_source(arrival)) {
      translate_inbound(*lease_id, packet, current_time);
      return true;
    }
  }
  // The source relays from its seal on, and names its leases only in the final slice.
  for (const auto& [move_id, arrival] : arrivals_) {
    if (arrival.is_copying() && is_from_source(arrival) && is_alias_of_move(alias, move_id)) {
      queue_packet(move_id, alias, packet, current_time);
      return true;
    }
  }
  return false;
}

bool Migrator::divert_outbound(VmId vm_id, std::span<const std::uint8_t> packet,
                               MonotonicTime current_time) {
  const auto entry = vms_.find(vm_id);
  const nat::Vm* vm = entry != vms_.end() ? services_.translator.find_vm(vm_id) : nullptr;
  if (vm == nullptr || !vm->is_frozen()) {
    return false;
  }
  if (Departure* const departure = find_sealing_departure(vm_id)) {
    ++services_.counters.dropped_packets;
    // The sender may be another guest, which must not cancel the move.
    if (!entry->second.absence) {
      departure->record_guest_packet(current_time);
    }
    if (entry->second.absence || departure->should_refuse_guest(current_time)) {
      refuse_packet(vm_id, packet);
    }
    return true;
  }
  if (!std::exchange(entry->second.has_packet, true)) {
    vm_deadline_ = current_time;
  }
  if (is_copying(vm_id) && find_arrival(vm_id)->is_source_silent() &&
      is_first_packet(*vm, packet)) {
    refuse_packet(vm_id, packet);
  } else {
    queue_packet(vm_id, {}, packet, current_time);
  }
  return true;
}

bool Migrator::divert_inbound(LeaseId lease_id, std::span<const std::uint8_t> packet,
                              MonotonicTime current_time) {
  services_.translator.advance_time(current_time);
  if (relay_inbound(lease_id, packet)) {
    return true;
  }
  const nat::Lease* lease = services_.translator.find_lease(lease_id);
  const auto is_frozen = [](const nat::Lease::Owner& owner) { return owner.vm->is_frozen(); };
  if (lease != nullptr && std::ranges::none_of(lease->owners, is_frozen)) [[likely]] {
    return false;
  }
  const std::optional<Endpoint> endpoint = find_public_endpoint(flow::Direction::Inbound, packet);
  if (lease != nullptr) {
    for (const nat::Lease::Owner& owner : lease->owners) {
      if (is_frozen(owner) &&
          (lease->config.vm_ids.size() == 1 || (endpoint && owner.has_port(endpoint->port)))) {
        queue_packet(owner.vm->get_id(), lease_id, packet, current_time);
        return true;
      }
    }
    return false;
  }
  // The borders learn of a transfer first.
  for (const auto& [move_id, arrival] : arrivals_) {
    if (endpoint && !nat::is_lease_alias(lease_id) && arrival.awaits_transfer_of(*endpoint)) {
      queue_packet(move_id, lease_id, packet, current_time);
      return true;
    }
  }
  return false;
}

void Migrator::send_to_source(LeaseId alias, std::span<const std::uint8_t> packet) {
  for (auto& [move_id, arrival] : arrivals_) {
    if (arrival.is_in_transit() && arrival.resolve_alias(alias)) {
      arrival.send_to_source(alias, packet);
      return;
    }
  }
}

void Migrator::queue_packet(VmId vm_id, LeaseId lease_id, std::span<const std::uint8_t> packet,
                            MonotonicTime current_time) {
  PacketQueue& queue = vms_[vm_id].queue;
  queue.push_packet(lease_id, packet, current_time);
  discard_excess_packets(vm_id, queue, current_time);
  vm_deadline_ = std::min(vm_deadline_, queue.get_expiry_time());
}

void Migrator::discard_excess_packets(VmId vm_id, PacketQueue& queue, MonotonicTime current_time) {
  while (queue.has_excess(current_time)) {
    PacketQueue::Entry entry = queue.pop_packet();
    ++services_.counters.dropped_packets;
    // Its peer is still sending (S10). Only the importer writes a table that is being copied.
    if (entry.lease_id.is_valid() && !is_copying(vm_id)) {
      services_.translator.record_discarded_packet(nat::make_packet(entry.bytes, entry.lease_id),
                                                   current_time);
    }
  }
}

void Migrator::refuse_packet(VmId vm_id, std::span<const std::uint8_t> packet) {
  const agent::VmReconciler::Attachment* attachment = services_.vms.find_attachment(vm_id);
  std::array<std::uint8_t, kMaxIcmpErrorLength> buffer;
  if (ParsedPacket parsed;
      attachment != nullptr && parse_packet(packet, parsed) == ParseStatus::Ok) {
    if (const auto reply = build_rejection(buffer, packet, parsed); !reply.empty()) {
      services_.ports.send_packet(attachment->port, reply);
    }
  }
}

void Migrator::replay_packets(const nat::Vm& vm, PacketQueue& queue, MonotonicTime current_time) {
  discard_excess_packets(vm.get_id(), queue, current_time);
  const bool is_sealed = vm.get_mode() == nat::VmMode::Sealed;
  const std::size_t packet_count =
      vm.is_frozen() && !is_sealed ? 0 : std::min(queue.get_size(), kReplayedPacketsPerSlice);
  vm_deadline_ = std::min(vm_deadline_, packet_count == kReplayedPacketsPerSlice
                                            ? current_time + nat::kSliceInterval
                                            : queue.get_expiry_time());
  const auto arrival = arrivals_.find(vm.get_id());
  for (std::size_t index = 0; index < packet_count && queue.get_size() != 0; ++index) {
    PacketQueue::Entry entry = queue.pop_packet();
    if (!entry.lease_id.is_valid()) {
      nat::Packet packet = nat::make_packet(entry.bytes);
      packet.translator = &services_.translator;
      packet.vm_index = vm.get_index();
      nat::translate_outbound({&packet, 1}, current_time);
      if (packet.should_forward && nat::is_lease_alias(packet.lease_id)) {
        send_to_source(packet.lease_id, packet.get_bytes());
      } else if (packet.should_forward) {
        services_.send_to_border(packet.lease_id, packet.get_bytes());
      }
      continue;
    }
    const std::optional<LeaseId> lease_id =
        nat::is_lease_alias(entry.lease_id) && arrival != arrivals_.end()
            ? arrival->second.resolve_alias(entry.lease_id)
            : entry.lease_id;
    // It must not be queued again, with a new age.
    if (lease_id && (is_sealed ? relayed_leases_.contains(*lease_id)
                               : services_.translator.find_lease(*lease_id) != nullptr)) {
      translate_inbound(*lease_id, entry.bytes, current_time);
    }
  }
}

void Migrator::translate_inbound(LeaseId lease_id, std::span<std::uint8_t> bytes,
                                 MonotonicTime current_time) {
  if (divert_inbound(lease_id, bytes, current_time)) {
    return;
  }
  nat::Packet packet = nat::make_packet(bytes, lease_id);
  packet.translator = &services_.translator;
  nat::translate_inbound({&packet, 1}, current_time);
  if (packet.should_forward) {
    services_.ports.send_packet(packet.port_handle, packet.get_bytes());
  }
}

}  // namespace blocknat::migration
