// The part of AgentCore that carries packets between its ports and the hosts' translators.

#include "agent/agent_core.h"
#include "agent/nat/vm.h"

namespace blocknat::agent {
namespace {

struct SkippedFrames {
  std::size_t unknown_host_count = 0;
  bool has_malformed_frame = false;
};

/// Calls `visit(frame, host_index)` for each frame of `datagram` whose host is in `host_indexes`.
template <typename Visitor>
SkippedFrames visit_host_frames(const Datagram& datagram,
                                const boost::unordered_flat_map<HostId, HostIndex>& host_indexes,
                                Visitor visit) {
  std::size_t unknown_host_count = 0;
  tunnel::FrameReader reader(datagram.bytes);
  for (tunnel::Frame frame; reader.read_frame(frame);) {
    const auto host = host_indexes.find(frame.get_host_id());
    if (host == host_indexes.end()) [[unlikely]] {
      ++unknown_host_count;
    } else {
      visit(frame, host->second);
    }
  }
  return {.unknown_host_count = unknown_host_count, .has_malformed_frame = reader.is_malformed()};
}

}  // namespace

std::string_view to_string(IngressDrop reason) {
  constexpr std::array kNames = {"malformed_tunnel_frame", "malformed_link_record",
                                 "undeclared_border",      "unknown_host",
                                 "unknown_port",           "stalled"};
  static_assert(kNames.size() == static_cast<std::size_t>(IngressDrop::Count));
  return kNames.at(static_cast<std::size_t>(reason));
}

void AgentCore::handle_tunnel_datagrams(std::span<const Datagram> datagrams,
                                        MonotonicTime current_time) {
  if (!begin_event(current_time)) {
    counters_.drops[IngressDrop::Stalled] += datagrams.size();
    return;
  }
  for (const Datagram& datagram : datagrams) {
    read_tunnel_datagram(datagram, current_time);
  }
  forward_inbound_batch(current_time);
  finish_event(current_time);
}

void AgentCore::handle_link_datagrams(std::span<const Datagram> datagrams,
                                      MonotonicTime current_time) {
  if (!begin_event(current_time)) {
    counters_.drops[IngressDrop::Stalled] += datagrams.size();
    return;
  }
  for (const Datagram& datagram : datagrams) {
    read_link_datagram(datagram, current_time);
  }
  forward_outbound_batch(current_time);
  finish_event(current_time);
}

void AgentCore::handle_device_packets(VmId vm_id, std::span<const std::span<std::uint8_t>> packets,
                                      MonotonicTime current_time) {
  if (!begin_event(current_time)) {
    counters_.drops[IngressDrop::Stalled] += packets.size();
    return;
  }
  const std::size_t previous_flow_count = admission_.get_flow_count();
  for (const std::span<std::uint8_t> packet : packets) {
    add_outbound_packet(get_device_port(vm_id), packet, current_time);
  }
  forward_outbound_batch(current_time);
  admission_.record_vm_read(vm_id, packets.size(),
                            admission_.get_flow_count() - previous_flow_count, current_time);
  finish_event(current_time);
}

void AgentCore::read_tunnel_datagram(const Datagram& datagram, MonotonicTime current_time) {
  if (!borders_.record_reception(datagram.peer.address, current_time)) {
    discard_undeclared_datagram(datagram, current_time);
    return;
  }
  const SkippedFrames skipped = visit_host_frames(
      datagram, host_indexes_, [&](const tunnel::Frame& frame, HostIndex host_index) {
        if (frame.get_kind() != tunnel::FrameKind::Data) [[unlikely]] {
          handle_control_frame(datagram.peer, frame, host_index, current_time);
          return;
        }
        if (host_slots_[host_index].has_moves &&
            divert_frame(datagram.peer.address, frame, host_index, current_time)) [[unlikely]] {
          return;
        }
        nat::Packet& packet = batch_[batch_size_++];
        packet = nat::make_packet(frame.get_packet(), frame.get_lease_id());
        assign_host(packet, host_index);
        if (batch_size_ == kBatchSize) {
          forward_inbound_batch(current_time);
        }
      });
  counters_.drops[IngressDrop::UnknownHost] += skipped.unknown_host_count;
  if (skipped.has_malformed_frame) {
    ++counters_.drops[IngressDrop::MalformedTunnelFrame];
  }
}

void AgentCore::discard_undeclared_datagram(const Datagram& datagram, MonotonicTime current_time) {
  bool is_from_peer = false;
  // The sender may be a border that was added while this host could not reach the controllers.
  visit_host_frames(datagram, host_indexes_, [&](const tunnel::Frame& frame, HostIndex host_index) {
    if (frame.get_kind() != tunnel::FrameKind::Data) {
      return;
    }
    if (nat::is_lease_alias(frame.get_lease_id())) {
      is_from_peer |= divert_frame(datagram.peer.address, frame, host_index, current_time);
    } else {
      nat::Packet packet = nat::make_packet(frame.get_packet(), frame.get_lease_id());
      assign_host(packet, host_index);
      packet.translator->record_discarded_packet(packet, current_time);
    }
  });
  counters_.drops[IngressDrop::UndeclaredBorder] += is_from_peer ? 0 : 1;
}

bool AgentCore::divert_frame(Ipv4Address sender, const tunnel::Frame& frame, HostIndex host_index,
                             MonotonicTime current_time) {
  record_host_traffic(host_index);
  migration::Migrator& migrator = hosts_[host_index]->get_migrator();
  const LeaseId lease_id = frame.get_lease_id();
  return nat::is_lease_alias(lease_id)
             ? migrator.handle_peer_frame(sender, lease_id, frame.get_packet(), current_time)
             : migrator.divert_inbound(lease_id, frame.get_packet(), current_time);
}

void AgentCore::read_link_datagram(const Datagram& datagram, MonotonicTime current_time) {
  const std::optional<PortHandle> first_port = ports_.find_link_peer(datagram.peer);
  if (!first_port) {
    ++counters_.drops[IngressDrop::UnknownPort];
    return;
  }
  link::RecordReader reader(datagram.bytes);
  for (link::Record record; reader.read_record(record);) {
    if (record.kind == link::RecordKind::Packet) [[likely]] {
      add_outbound_packet(*first_port | record.port_number, record.packet, current_time);
    }
  }
  if (reader.is_malformed()) {
    ++counters_.drops[IngressDrop::MalformedLinkRecord];
  }
}

void AgentCore::attribute_dropped_syns(Endpoint peer, std::uint32_t port_number,
                                       std::size_t syn_count) {
  const std::optional<PortHandle> first_port = ports_.find_link_peer(peer);
  if (const PortOwner* owner =
          first_port ? ports_.find_owner(*first_port | port_number) : nullptr) {
    if (const auto* vm = hosts_[owner->host_index]->get_translator().find_vm(owner->vm_index)) {
      admission_.attribute_dropped_syns(vm->get_id(), syn_count);
    }
  }
}

void AgentCore::handle_control_frame(Endpoint sender, const tunnel::Frame& frame,
                                     HostIndex host_index, MonotonicTime current_time) {
  const Ipv4Address source = sender.address;
  switch (frame.get_kind()) {
    case tunnel::FrameKind::ProbeReply:
      borders_.handle_probe_reply(source, frame.get_probe_reply(), current_time);
      if (frame.get_probe_reply().is_congested) {
        admission_.record_border_congestion(sender, frame.get_host_id(), current_time);
      }
      break;
    case tunnel::FrameKind::FlowRateLimit:
      admission_.handle_border_limit(source, frame.get_flow_rate_limit(), current_time);
      break;
    case tunnel::FrameKind::Echo:
      borders_.handle_echo(source, frame.get_host_id());
      break;
    case tunnel::FrameKind::PathCheck:
      borders_.handle_path_check(source, current_time);
      break;
    case tunnel::FrameKind::BorderNotice:
      borders_.handle_notice(frame.get_border_notice(), current_time);
      break;
    case tunnel::FrameKind::EgressPermit:
      hosts_[host_index]->handle_egress_permit(frame.get_egress_permit());
      break;
    case tunnel::FrameKind::AddressProbe:
      hosts_[host_index]->handle_address_probe(source, frame.get_address_probe(), current_time);
      schedule_host(host_index, hosts_[host_index]->get_next_deadline());
      break;
    case tunnel::FrameKind::BorderMember:
      borders_.handle_member(frame.get_border_member());
      break;
    case tunnel::FrameKind::WitnessQuery:
      hosts_[host_index]->handle_witness_query(source, frame.get_witness_query(), current_time);
      break;
    case tunnel::FrameKind::Fenced:
      hosts_[host_index]->handle_fenced(source, frame.get_fenced(), current_time);
      run_host(host_index, current_time);
      break;
    default:
      ++counters_.drops[IngressDrop::MalformedTunnelFrame];
  }
}

inline void AgentCore::record_host_traffic(HostIndex host_index) {
  if (!std::exchange(host_slots_[host_index].has_traffic, true)) {
    hosts_with_traffic_.push_back(host_index);
  }
}

inline void AgentCore::assign_host(nat::Packet& packet, HostIndex host_index) {
  record_host_traffic(host_index);
  packet.translator = &hosts_[host_index]->get_translator();
  __builtin_prefetch(packet.translator);
}

inline void AgentCore::add_outbound_packet(PortHandle port, std::span<std::uint8_t> bytes,
                                           MonotonicTime current_time) {
  nat::Packet& packet = batch_[batch_size_++];
  packet = nat::make_packet(bytes);
  packet.port_handle = port;
  if (batch_size_ == kBatchSize) {
    forward_outbound_batch(current_time);
  }
}

std::span<nat::Packet> AgentCore::identify_senders(std::span<nat::Packet> packets,
                                                   MonotonicTime current_time) {
  // In a loop of their own, the cache misses of the lookups overlap.
  std::array<const PortOwner*, kBatchSize> owners;
  for (std::size_t index = 0; index < packets.size(); ++index) {
    owners[index] = ports_.find_owner(packets[index].port_handle);
  }
  std::size_t known_count = 0;
  for (std::size_t index = 0; index < packets.size(); ++index) {
    if (owners[index] == nullptr) [[unlikely]] {
      ++counters_.drops[IngressDrop::UnknownPort];
      continue;
    }
    nat::Packet& packet = packets[known_count] = packets[index];
    packet.vm_index = owners[index]->vm_index;
    assign_host(packet, owners[index]->host_index);
    if (const HostIndex host_index = owners[index]->host_index;
        host_slots_[host_index].has_moves &&
        hosts_[host_index]->get_migrator().divert_outbound(
            packet.translator->find_vm(packet.vm_index)->get_id(), packet.get_bytes(),
            current_time)) [[unlikely]] {
      continue;
    }
    batch_hosts_[known_count++] = owners[index]->host_index;
  }
  return packets.first(known_count);
}

void AgentCore::forward_outbound_batch(MonotonicTime current_time) {
  const std::span packets =
      identify_senders(std::span(batch_).first(std::exchange(batch_size_, 0)), current_time);
  const std::size_t new_flow_count = nat::translate_outbound(packets, current_time);
  admission_.record_packets(packets.size(), new_flow_count);
  for (std::size_t index = 0; index < packets.size(); ++index) {
    const nat::Packet& packet = packets[index];
    const HostIndex host_index = batch_hosts_[index];
    if (packet.should_forward && nat::is_lease_alias(packet.lease_id)) [[unlikely]] {
      hosts_[host_index]->send_to_border(packet.lease_id, packet.get_bytes());
      continue;
    }
    // Unlike HostAgent::send_to_border, this reads no cache line of the host.
    if (packet.should_forward &&
        !border_selector_.send_packet(host_slots_[host_index].host_id, packet.lease_id,
                                      {packet.data, packet.length})) [[unlikely]] {
      hosts_[host_index]->count_unroutable_packet();
    }
  }
}

void AgentCore::repeat_first_packets(const RepeatSchedule::Round& round) {
  const std::uint64_t end_count = counters_.repeated_packets + RepeatSchedule::kMaxPacketsPerRound;
  const FirstPacketVisitor repeat_packet = [&](const FirstPacket& packet) {
    if (packet.send_time < round.first_send_time || packet.send_time > round.last_send_time ||
        counters_.repeated_packets == end_count) {
      return;
    }
    const auto host = host_indexes_.find(packet.host_id);
    if (host != host_indexes_.end() &&
        hosts_[host->second]->get_translator().is_flow_unanswered(packet.lease_id, packet.bytes,
                                                                  packet.send_time) &&
        border_selector_.repeat_packet(packet.host_id, packet.lease_id, packet.bytes)) {
      ++counters_.repeated_packets;
    }
  };
  environment_.visit_kernel_first_packets(repeat_packet);
  border_selector_.get_first_packets().visit_packets(repeat_packet);
}

void AgentCore::forward_inbound_batch(MonotonicTime current_time) {
  const std::span packets = std::span(batch_).first(std::exchange(batch_size_, 0));
  nat::translate_inbound(packets, current_time);
  admission_.record_packets(packets.size(), 0);
  flood_limiter_.record_packets(packets.size());
  for (const nat::Packet& packet : packets) {
    if (packet.should_forward) {
      ports_.send_packet(packet.port_handle, {packet.data, packet.length});
    } else if (!packet.was_fragmented && !packet.has_exceeded_bandwidth) {
      flood_limiter_.record_undelivered_packet({packet.data, packet.length});
    }
  }
}

}  // namespace blocknat::agent
