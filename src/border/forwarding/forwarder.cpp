// The per-packet paths of Forwarder, in one translation unit so that they are inlined.
#include "border/forwarding/forwarder.h"

#include "packet/address_class.h"
#include "packet/checksum.h"

namespace blocknat::border {
namespace {

constexpr std::size_t kMaxTunneledPacketSize = kMaxDatagramSize - tunnel::kDataHeaderSize;

/// The headers of nearly every packet. TCP has its ports where UDP does.
struct BLOCKNAT_WIRE_LAYOUT PlainHeaders {
  Ipv4Header ip;
  UdpHeader transport;
};

/// Nothing answers an ICMP error, and hosts send one for each packet of a stream that has outlasted
/// its flow.
bool may_be_answered(std::span<const std::uint8_t> packet) {
  const auto& ip = view_header<Ipv4Header>(packet.data());
  return ip.protocol != IpProtocol::Icmp ||
         (packet.size() > ip.get_header_length() &&
          static_cast<IcmpType>(packet[ip.get_header_length()]) == IcmpType::EchoRequest);
}

/// Returns null unless `packet` is exactly one unfragmented TCP or UDP packet without IP options.
/// Agents validate the rest, in both directions.
const PlainHeaders* find_plain_headers(std::span<const std::uint8_t> packet) {
  if (packet.size() < sizeof(PlainHeaders)) [[unlikely]] {
    return nullptr;
  }
  const auto& headers = view_header<PlainHeaders>(packet.data());
  const Ipv4Header& ip = headers.ip;
  const bool is_plain = ip.version_and_length == kIpv4WithoutOptions && !ip.is_fragment() &&
                        (ip.protocol == IpProtocol::Tcp || ip.protocol == IpProtocol::Udp) &&
                        ip.total_length.get() == packet.size();
  return is_plain ? &headers : nullptr;
}

/// `packet` has at least an IPv4 header.
bool is_icmp_error(std::span<const std::uint8_t> packet) {
  ParsedPacket parsed;
  return view_header<Ipv4Header>(packet.data()).protocol == IpProtocol::Icmp &&
         parse_packet(packet, parsed) == ParseStatus::Ok && parsed.kind == PacketKind::IcmpError;
}

}  // namespace

[[gnu::always_inline]] inline void Forwarder::start_lookup(std::size_t index,
                                                           std::span<std::uint8_t> bytes,
                                                           Endpoint public_endpoint) {
  lookups_[index].bytes = bytes;
  lookups_[index].public_endpoint = public_endpoint;
  view_.table->addresses.prefetch_bucket(public_endpoint.address);
}

std::span<const Forwarder::Lookup> Forwarder::finish_lookups(std::size_t lookup_count) {
  const ForwardingTable& table = *view_.table;
  const std::span lookups(lookups_.data(), lookup_count);
  for (Lookup& lookup : lookups) {
    lookup.slot = table.find_slot(lookup.public_endpoint);
  }
  // A separate loop lets the processor overlap the page walks and cache misses of a whole batch.
  for (const Lookup& lookup : lookups) {
    __builtin_prefetch(lookup.slot);
  }
  return lookups;
}

void Forwarder::begin_batch(MonotonicTime current_time) {
  current_time_ = current_time;
  // Before any slot is read: a Fenced frame must not carry a revision that is newer than the slot.
  shared_state_.refresh_view(view_, view_version_);
  view_.is_forwarding &= current_time < view_.permit_deadline;
}

bool Forwarder::check_parse_status(ParseStatus status) {
  if (status == ParseStatus::Ok) [[likely]] {
    return true;
  }
  const bool is_unsupported =
      status == ParseStatus::UnsupportedProtocol || status == ParseStatus::UnsupportedIcmpType;
  counters_.count_drop(is_unsupported ? DropReason::UnsupportedProtocol
                                      : DropReason::MalformedPacket);
  return false;
}

bool Forwarder::check_forwarding(std::size_t packet_count) {
  if (!view_.is_forwarding) [[unlikely]] {
    counters_.count_drop(DropReason::NotForwarding, packet_count);
  }
  return view_.is_forwarding;
}

const Endpoint* Forwarder::authenticate_host(HostId host_id, Ipv4Address sender) {
  const Endpoint* underlay = view_.table->host_underlays.find_value(host_id);
  if (underlay == nullptr || underlay->address != sender) [[unlikely]] {
    counters_.count_drop(DropReason::UnknownSender);
    return nullptr;
  }
  return underlay;
}

[[gnu::noinline]] std::optional<Endpoint> Forwarder::classify_frame(tunnel::Frame frame,
                                                                    Ipv4Address sender) {
  if (frame.get_kind() != tunnel::FrameKind::Data) {
    handle_control_frame(frame, sender);
    return std::nullopt;
  }
  const std::span<const std::uint8_t> bytes = frame.get_packet();
  ParsedPacket parsed;
  if (!check_forwarding(1) || !check_parse_status(parse_packet(bytes, parsed))) {
    return std::nullopt;
  }
  if (!frame.get_host_id().is_valid()) {
    handle_relayed_fragment(bytes, sender);
    return std::nullopt;
  }
  Endpoint source = parsed.source;
  if (parsed.kind == PacketKind::LaterFragment) {
    // Agents take fragment IDs from the ports of the sending block.
    source.port = view_header<Ipv4Header>(bytes.data()).identification.get();
  } else if (parsed.kind == PacketKind::IcmpError) {
    ParsedPacket quoted;
    if (!check_parse_status(parse_quoted_packet(bytes, parsed, quoted))) {
      return std::nullopt;
    }
    source.port = quoted.destination.address == source.address ? quoted.destination.port : 0;
  }
  return source;
}

void Forwarder::handle_tunnel_datagram(const Datagram& datagram, MonotonicTime current_time) {
  begin_batch(current_time);
  const Ipv4Address sender = datagram.peer.address;
  tunnel::FrameReader reader(datagram.bytes);
  std::size_t packet_count = 0;
  for (tunnel::Frame frame; reader.read_frame(frame);) {
    const bool is_data = frame.get_kind() == tunnel::FrameKind::Data;
    const PlainHeaders* headers = find_plain_headers(frame.get_packet());
    if (is_data && headers != nullptr && view_.is_forwarding) [[likely]] {
      const Endpoint source{Ipv4Address(headers->ip.source.get()),
                            headers->transport.source_port.get()};
      start_lookup(packet_count++, frame.get_bytes(), source);
    } else if (const std::optional<Endpoint> source = classify_frame(frame, sender)) {
      start_lookup(packet_count++, frame.get_bytes(), *source);
    }
    if (packet_count == kPrefetchCount) [[unlikely]] {
      forward_outbound(finish_lookups(packet_count), sender);
      packet_count = 0;
    }
  }
  forward_outbound(finish_lookups(packet_count), sender);
  if (reader.is_malformed()) {
    counters_.count_drop(DropReason::MalformedFrame);
  }
}

void Forwarder::forward_outbound(std::span<const Lookup> lookups, Ipv4Address sender) {
  std::size_t accepted_count = 0;
  std::size_t accepted_bytes = 0;
  std::size_t answerable_count = 0;
  for (const Lookup& lookup : lookups) {
    const tunnel::Frame frame(lookup.bytes);
    const BlockRoute route = lookup.load_route();
    if (!route.lease_id.is_valid() ||
        route != BlockRoute{frame.get_lease_id(), frame.get_host_id(), sender}) [[unlikely]] {
      reject_outbound(frame, route, sender);
      continue;
    }
    const std::span<std::uint8_t> bytes = frame.get_packet();
    const Ipv4Address destination(view_header<Ipv4Header>(bytes.data()).destination.get());
    if (view_.table->is_plain_destination(destination) ||
        !intercept_destination(bytes, destination)) [[likely]] {
      accepted_packets_[accepted_count++] = bytes;
      accepted_bytes += bytes.size();
      answerable_count += may_be_answered(bytes) ? 1 : 0;
    }
  }
  if (accepted_count != 0) {
    counters_.outbound_packets.increment(accepted_count);
    counters_.answerable_packets.increment(answerable_count);
    counters_.outbound_bytes.increment(accepted_bytes);
    uplink_.send_packets(std::span(accepted_packets_).first(accepted_count));
  }
}

bool Forwarder::intercept_destination(std::span<std::uint8_t> packet, Ipv4Address destination) {
  if (view_.table->addresses.contains(destination)) {
    counters_.hairpin_packets.increment();
    route_inbound(packet, kMaxTunneledPacketSize);
    return true;
  }
  if (!is_public_unicast(destination.get_value()) ||
      view_.table->underlay_addresses.contains(destination)) {
    counters_.count_drop(DropReason::ForbiddenDestination);
    return true;
  }
  return false;
}

[[gnu::always_inline]] inline void Forwarder::forward_inbound(const Lookup& lookup,
                                                              std::size_t max_size) {
  const BlockRoute route = lookup.load_route();
  Endpoint underlay{route.underlay_address, view_.table->get_host_port(route.host_id)};
  if (!route.lease_id.is_valid() || !route.host_id.is_valid() || underlay.port == 0) [[unlikely]] {
    reject_inbound(lookup.bytes, route == kRevokedRoute);
    return;
  }
  if (!view_.relays.empty()) [[unlikely]] {
    underlay = select_next_hop(underlay);
  }
  const auto send_to_host = [this, underlay, route](std::span<const std::uint8_t> bytes) {
    std::memcpy(
        tunnel::append_data(tunnel_bundler_, underlay, route.host_id, route.lease_id, bytes.size()),
        bytes.data(), bytes.size());
  };
  if (lookup.bytes.size() <= max_size) [[likely]] {
    send_to_host(lookup.bytes);
  } else {
    if (omits_udp_checksum(lookup.bytes)) {
      // The agent joins fragments only under a checksum.
      fill_transport_checksum(lookup.bytes);
    }
    fragment_packet(lookup.bytes, max_size, send_to_host);
  }
  counters_.inbound_packets.increment();
  counters_.inbound_bytes.increment(lookup.bytes.size());
}

void Forwarder::handle_uplink_packets(PacketBatch packets, MonotonicTime current_time) {
  begin_batch(current_time);
  if (!check_forwarding(packets.size())) {
    return;
  }
  counters_.internet_batches.increment(std::ranges::any_of(packets, [this](const auto& bytes) {
    // A router that has lost its upstream still sends errors.
    return bytes.size() >= sizeof(Ipv4Header) && bytes[0] >> 4U == 4 && !is_icmp_error(bytes) &&
           !view_.table->addresses.contains(
               Ipv4Address(view_header<Ipv4Header>(bytes.data()).source.get()));
  }));
  while (!packets.empty()) {
    const PacketBatch chunk = packets.first(std::min(packets.size(), kPrefetchCount));
    packets = packets.subspan(chunk.size());
    std::size_t packet_count = 0;
    for (const std::span<std::uint8_t> bytes : chunk) {
      if (const PlainHeaders* headers = find_plain_headers(bytes)) [[likely]] {
        const Endpoint destination{Ipv4Address(headers->ip.destination.get()),
                                   headers->transport.destination_port.get()};
        start_lookup(packet_count++, bytes, destination);
      } else {
        route_inbound(bytes, kMaxTunneledPacketSize);
      }
    }
    for (const Lookup& lookup : finish_lookups(packet_count)) {
      forward_inbound(lookup, kMaxTunneledPacketSize);
    }
  }
}

[[gnu::noinline]] void Forwarder::route_inbound(std::span<std::uint8_t> bytes,
                                                std::size_t max_size) {
  ParsedPacket parsed;
  if (!check_parse_status(parse_packet(bytes, parsed))) {
    return;
  }
  bytes = bytes.first(parsed.total_length);
  if (parsed.is_fragment) {
    if (parsed.kind == PacketKind::Udp && omits_udp_checksum(bytes)) {
      shared_state_.get_unverifiable_datagrams().record_datagram(
          {parsed.destination, parsed.source, current_time_});
    }
    route_fragment(bytes);
    return;
  }
  Endpoint destination = parsed.destination;
  if (parsed.kind == PacketKind::IcmpError) {
    ParsedPacket quoted;
    if (!check_parse_status(parse_quoted_packet(bytes, parsed, quoted))) {
      return;
    }
    destination = quoted.source;
  }
  forward_inbound({bytes, destination, view_.table->find_slot(destination)}, max_size);
}

}  // namespace blocknat::border
