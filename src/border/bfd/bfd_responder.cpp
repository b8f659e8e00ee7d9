#include "border/bfd/bfd_responder.h"

#include <algorithm>

#include "packet/build.h"
#include "packet/checksum.h"

namespace blocknat::border {
namespace {

constexpr std::uint16_t kBfdPort = 3784;
constexpr std::uint16_t kSourcePort = 49152;
/// A packet that any router has forwarded, this machine included, has a lower TTL.
constexpr std::uint8_t kSingleHopTtl = 255;
constexpr std::size_t kPayloadOffset = sizeof(Ipv4Header) + sizeof(UdpHeader);
constexpr std::size_t kPacketSize = kPayloadOffset + sizeof(BfdPacket);

}  // namespace

BfdResponder::Neighbors BfdResponder::make_neighbors(std::uint32_t discriminator_mask) {
  const auto make_neighbor = [=](Ipv4Address address, link::HelloState minimum_state) {
    return Neighbor{address, minimum_state, BfdSession(address.get_value() ^ discriminator_mask)};
  };
  return {make_neighbor(kForwardingAddress, link::HelloState::Disconnected),
          make_neighbor(kConnectedAddress, link::HelloState::PartiallyConnected),
          make_neighbor(kDeliveringAddress, link::HelloState::PreferOthers),
          make_neighbor(kPreferredAddress, link::HelloState::Up)};
}

void BfdResponder::handle_packet(std::span<const std::uint8_t> packet, MonotonicTime current_time,
                                 UplinkSink& sink) {
  ParsedPacket parsed;
  if (parse_packet(packet, parsed) != ParseStatus::Ok || parsed.kind != PacketKind::Udp ||
      parsed.destination.port != kBfdPort || parsed.source.address != kDeviceAddress ||
      parsed.ip_header_length != sizeof(Ipv4Header) || parsed.total_length < kPacketSize ||
      view_header<Ipv4Header>(packet.data()).ttl != kSingleHopTtl) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  for (Neighbor& neighbor : neighbors_) {
    if (neighbor.address == parsed.destination.address) {
      neighbor.session.handle_packet(view_header<BfdPacket>(&packet[kPayloadOffset]), current_time);
      send_due_packet(neighbor, current_time, sink);
    }
  }
}

void BfdResponder::announce_state(link::HelloState state, MonotonicTime current_time,
                                  UplinkSink& sink) {
  const std::scoped_lock lock(mutex_);
  for (Neighbor& neighbor : neighbors_) {
    neighbor.session.set_enabled(state >= neighbor.minimum_state);
    send_due_packet(neighbor, current_time, sink);
  }
}

bool BfdResponder::is_forwarding_session_up() const {
  const std::scoped_lock lock(mutex_);
  return neighbors_.front().session.get_state() == BfdState::Up;
}

bool BfdResponder::has_missing_sessions() const {
  const auto has_session = [](const Neighbor& neighbor) {
    return neighbor.session.has_remote_session();
  };
  const std::scoped_lock lock(mutex_);
  return has_session(neighbors_.front()) && !std::ranges::all_of(neighbors_, has_session);
}

void BfdResponder::send_due_packet(Neighbor& neighbor, MonotonicTime current_time,
                                   UplinkSink& sink) {
  const std::optional<BfdPacket> payload = neighbor.session.take_packet(current_time);
  if (!payload) {
    return;
  }
  std::array<std::uint8_t, kPacketSize> buffer{};
  const std::span<std::uint8_t> packet =
      build_udp_packet(buffer, {neighbor.address, kSourcePort}, {kDeviceAddress, kBfdPort},
                       {reinterpret_cast<const std::uint8_t*>(&*payload), sizeof(BfdPacket)});
  view_header<Ipv4Header>(packet.data()).ttl = kSingleHopTtl;
  fill_ipv4_checksum(packet.data());
  sink.send_packets({&packet, 1});
}

}  // namespace blocknat::border
