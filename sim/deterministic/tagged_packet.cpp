#include "sim/deterministic/tagged_packet.h"

#include <array>
#include <boost/endian/conversion.hpp>

#include "packet/build.h"

namespace blocknat::deterministic {

constexpr std::size_t kTagSize = 8;

Bytes encode_packet(const TaggedPacket& packet) {
  // An experimental option (RFC 4727), which a NAT leaves alone.
  std::array<std::uint8_t, 4 + kTagSize> tag_option{1, 1, 253, 10};
  const auto tag = std::span(tag_option).last(kTagSize);
  boost::endian::store_big_u32(tag.data(), packet.flow_id);
  boost::endian::store_big_u32(tag.data() + 4, packet.send_time_ms);
  std::array<std::uint8_t, 64> buffer{};
  std::span<std::uint8_t> bytes;
  if (packet.protocol == IpProtocol::Tcp) {
    bytes = build_tcp_packet(buffer, {packet.source, packet.destination, packet.sequence,
                                      packet.acknowledgment, packet.tcp_flags, 65535, tag_option});
  } else if (packet.protocol == IpProtocol::Udp) {
    bytes = build_udp_packet(buffer, packet.source, packet.destination, tag);
  } else {
    const bool is_request = packet.destination.port == 0;
    bytes = build_echo_packet(buffer,
                              {packet.source.address, packet.destination.address,
                               is_request ? IcmpType::EchoRequest : IcmpType::EchoReply,
                               is_request ? packet.source.port : packet.destination.port, 0, tag});
  }
  return {bytes.begin(), bytes.end()};
}

std::optional<TaggedPacket> decode_packet(std::span<const std::uint8_t> bytes) {
  ParsedPacket parsed;
  if (parse_packet(bytes, parsed) != ParseStatus::Ok) {
    return std::nullopt;
  }
  if (parsed.kind == PacketKind::IcmpError) {
    ParsedPacket quoted;
    if (parse_quoted_packet(bytes, parsed, quoted) != ParseStatus::Ok) {
      return std::nullopt;
    }
    return TaggedPacket{quoted.protocol, quoted.destination, quoted.source};
  }
  TaggedPacket packet{parsed.protocol, parsed.source, parsed.destination};
  if (parsed.kind == PacketKind::Tcp) {
    const auto& tcp = view_header<TcpHeader>(bytes.data() + parsed.ip_header_length);
    packet.tcp_flags = tcp.flags;
    if (tcp.get_header_length() == sizeof(TcpHeader)) {
      return packet;
    }
    packet.sequence = tcp.sequence.get();
    packet.acknowledgment = tcp.acknowledgment.get();
  }
  packet.flow_id = boost::endian::load_big_u32(bytes.last(kTagSize).data());
  packet.send_time_ms = boost::endian::load_big_u32(bytes.last(4).data());
  return packet;
}

}  // namespace blocknat::deterministic
