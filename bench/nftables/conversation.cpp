#include "bench/nftables/conversation.h"

#include <algorithm>
#include <bit>

#include "packet/build.h"
#include "packet/checksum.h"
#include "packet/tcp_tracking.h"

namespace blocknat::bench {
namespace {

/// Both initial sequence numbers are the flow number shifted by this.
constexpr unsigned kSequenceShift = 7;
constexpr std::uint16_t kWindow = 65535;
constexpr Ipv4Address kVmAddress(10, 0, 0, 5);
constexpr Ipv4Address kPublicAddress(203, 0, 113, 1);
constexpr std::uint32_t kServerAddressCount = 65000;
constexpr auto kVmEthernetHeader = std::bit_cast<std::array<std::uint8_t, sizeof(EthernetHeader)>>(
    EthernetHeader{get_gateway_mac_address(kVmAddress),
                   {2, 0, 0, 0, 0, 1},
                   {convert_byte_order(kEtherTypeIpv4)}});

using Payload = std::array<std::uint8_t, 36>;

Payload make_payload(std::uint32_t flow_number) {
  Payload payload{};
  for (std::size_t offset = 0; offset < payload.size(); offset += sizeof flow_number) {
    std::memcpy(&payload[offset], &flow_number, sizeof flow_number);
  }
  return payload;
}

const TcpHeader& view_tcp(std::span<const std::uint8_t> packet) {
  return view_header<TcpHeader>(&packet[sizeof(Ipv4Header)]);
}

/// Returns nothing if a checksum or the payload is wrong.
std::optional<std::uint32_t> read_flow_number(std::span<const std::uint8_t> packet,
                                              const ParsedPacket& parsed) {
  const bool is_tcp = parsed.protocol == IpProtocol::Tcp;
  const auto payload =
      packet.subspan(sizeof(Ipv4Header) + (is_tcp ? sizeof(TcpHeader) : sizeof(UdpHeader)));
  std::uint32_t flow_number = 0;
  if (is_tcp) {
    flow_number = view_tcp(packet).sequence.get() >> kSequenceShift;
  } else {
    std::memcpy(&flow_number, payload.data(), std::min(payload.size(), sizeof flow_number));
  }
  const bool is_intact =
      (is_tcp && payload.empty()) || std::ranges::equal(payload, make_payload(flow_number));
  return is_intact && has_valid_checksums(packet) ? std::optional(flow_number) : std::nullopt;
}

}  // namespace

Endpoint Conversation::get_client_endpoint(std::uint32_t flow_number) const {
  if (traffic_.path == Path::Border) {
    return recording_.at(flow_number).source;
  }
  return {kVmAddress, static_cast<std::uint16_t>(1024 + flow_number / traffic_.destination_count)};
}

Endpoint Conversation::get_server_endpoint(std::uint32_t flow_number) const {
  const std::uint32_t index = flow_number % traffic_.destination_count;
  return {Ipv4Address(Ipv4Address(198, 18, 0, 1).get_value() + index % kServerAddressCount),
          static_cast<std::uint16_t>(443 + index / kServerAddressCount)};
}

void Conversation::start_exchange(std::uint32_t flow_number) {
  const Endpoint source = get_client_endpoint(flow_number);
  const Endpoint destination = get_server_endpoint(flow_number);
  const auto buffer = traffic_.path == Path::Border
                          ? client_.start_frame(recording_[flow_number].outer_headers)
                          : client_.start_frame(kVmEthernetHeader);
  client_.queue_packet(
      !traffic_.is_tcp
          ? build_udp_packet(buffer, source, destination, make_payload(flow_number))
          : build_tcp_packet(
                buffer, {source, destination, flow_number << kSequenceShift, 0, kTcpSyn, kWindow}));
}

void Conversation::handle_server_packet(std::span<const std::uint8_t> packet) {
  ParsedPacket parsed;
  const auto flow_number = parse_packet(packet, parsed) == ParseStatus::Ok
                               ? read_flow_number(packet, parsed)
                               : std::nullopt;
  if (!flow_number ||
      parsed.source.address != (traffic_.path == Path::Direct ? kVmAddress : kPublicAddress) ||
      parsed.destination != get_server_endpoint(*flow_number)) {
    ++invalid_count;
  } else if (parsed.protocol == IpProtocol::Tcp) {
    answer_segment(server_, packet, parsed, *flow_number);
  } else {
    if (traffic_.is_recorded) {
      const auto headers = server_.get_outer_headers();
      recording_.at(*flow_number) = {parsed.source, {headers.begin(), headers.end()}};
    }
    server_.queue_packet(build_udp_packet(server_.start_reply(), parsed.destination, parsed.source,
                                          make_payload(*flow_number)));
  }
}

void Conversation::handle_client_packet(std::span<const std::uint8_t> packet) {
  ParsedPacket parsed;
  const bool is_parsed = parse_packet(packet, parsed) == ParseStatus::Ok;
  if (is_parsed && (parsed.kind == PacketKind::IcmpError ||
                    (parsed.kind == PacketKind::Tcp && (view_tcp(packet).flags & kTcpRst) != 0))) {
    ++refused_count;
    return;
  }
  const auto flow_number = is_parsed ? read_flow_number(packet, parsed) : std::nullopt;
  if (!flow_number || parsed.destination != get_client_endpoint(*flow_number) ||
      parsed.source != get_server_endpoint(*flow_number)) {
    ++invalid_count;
  } else if (parsed.protocol == IpProtocol::Tcp) {
    answer_segment(client_, packet, parsed, *flow_number);
  } else {
    ++completed_count;
  }
}

void Conversation::answer_segment(FrameSocket& socket, std::span<const std::uint8_t> packet,
                                  const ParsedPacket& parsed, std::uint32_t flow_number) {
  const TcpSegment segment = read_tcp_segment(view_tcp(packet), packet.size() - sizeof(Ipv4Header));
  const bool has_payload = (segment.flags & (kTcpSyn | kTcpFin)) == 0;
  if (segment.end == segment.sequence || (has_payload && traffic_.stays_open)) {
    ++completed_count;
    return;
  }
  const Payload payload = make_payload(flow_number);
  TcpPacketFields answer{parsed.destination, parsed.source, segment.acknowledgment,
                         segment.end,        kTcpAck,       kWindow};
  if (&socket == &server_) {
    // The server mirrors each segment.
    answer.sequence = segment.sequence;
    answer.flags |= segment.flags;
    answer.payload = std::span(payload).first(has_payload ? payload.size() : 0);
  } else if ((segment.flags & kTcpSyn) != 0) {
    answer.payload = payload;
  } else if (has_payload) {
    answer.flags |= kTcpFin;
  }
  socket.queue_packet(build_tcp_packet(socket.start_reply(), answer));
}

}  // namespace blocknat::bench
