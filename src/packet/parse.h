#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

#include "base/address.h"
#include "packet/checksum_update.h"
#include "packet/headers.h"

namespace blocknat {

enum class ParseStatus : std::uint8_t {
  Ok,
  Truncated,
  NotIpv4,
  BadIpv4Header,
  BadChecksum,
  SourceRoute,
  BadTransportHeader,
  /// The IPv4 header is valid, and the addresses and lengths of the result are filled in.
  UnsupportedProtocol,
  UnsupportedIcmpType,
  Count,
};

enum class PacketKind : std::uint8_t {
  Tcp,
  Udp,
  EchoRequest,
  EchoReply,
  /// Has no ports; see parse_quoted_packet.
  IcmpError,
  /// A fragment with a nonzero offset. Has no ports.
  LaterFragment,
};

struct ParsedPacket {
  /// An ICMP echo identifier is the requester's port; the responder's port is 0.
  Endpoint source;
  Endpoint destination;
  /// The IPv4 total length, which excludes link-layer padding.
  std::uint16_t total_length = 0;
  std::uint8_t ip_header_length = 0;
  IpProtocol protocol = IpProtocol::Tcp;
  PacketKind kind = PacketKind::Tcp;
  /// True for every fragment, the first included.
  bool is_fragment = false;
};

/// The general case of parse_packet: options, fragments, ICMP and malformed packets.
[[nodiscard]] ParseStatus parse_any_packet(std::span<const std::uint8_t> packet,
                                           ParsedPacket& parsed);

/// The common case of parse_packet: unfragmented TCP or UDP without IP options. Returns false for
/// any other packet, valid or not.
[[nodiscard, gnu::always_inline]] inline bool try_parse_plain_packet(
    std::span<const std::uint8_t> packet, ParsedPacket& parsed) {
  if (packet.size() < sizeof(Ipv4Header) + sizeof(TcpHeader)) [[unlikely]] {
    return false;
  }
  const auto& ip = view_header<Ipv4Header>(packet.data());
  const auto& tcp = view_header<TcpHeader>(packet.data() + sizeof(Ipv4Header));
  const auto& udp = view_header<UdpHeader>(packet.data() + sizeof(Ipv4Header));
  std::uint32_t words[5];
  std::memcpy(words, packet.data(), sizeof(words));
  const std::uint64_t sum = std::uint64_t{words[0]} + words[1] + words[2] + words[3] + words[4];
  const bool is_tcp = ip.protocol == IpProtocol::Tcp;
  const std::uint32_t declared_length = is_tcp ? tcp.get_header_length() : udp.length.get();
  if (ip.version_and_length != kIpv4WithoutOptions || ip.is_fragment() ||
      (!is_tcp && ip.protocol != IpProtocol::Udp) || ip.total_length.get() > packet.size() ||
      declared_length < sizeof(TcpHeader) ||
      sizeof(Ipv4Header) + declared_length > ip.total_length.get() || fold_checksum(sum) != 0xffff)
      [[unlikely]] {
    return false;
  }
  parsed = {.source = {Ipv4Address(ip.source.get()), udp.source_port.get()},
            .destination = {Ipv4Address(ip.destination.get()), udp.destination_port.get()},
            .total_length = ip.total_length.get(),
            .ip_header_length = sizeof(Ipv4Header),
            .protocol = ip.protocol,
            .kind = is_tcp ? PacketKind::Tcp : PacketKind::Udp};
  return true;
}

/// Validates the IPv4 header with its checksum and the transport header's length, and fills in
/// `parsed`. The transport checksum is left to the endpoints.
[[nodiscard]] inline ParseStatus parse_packet(std::span<const std::uint8_t> packet,
                                              ParsedPacket& parsed) {
  return try_parse_plain_packet(packet, parsed) ? ParseStatus::Ok
                                                : parse_any_packet(packet, parsed);
}

/// Parses the packet that an ICMP error quotes, after verifying the ICMP checksum. `error` is the
/// result of parse_packet(packet), with kind IcmpError. On success `quoted` has ports, and its
/// source address is the error's destination.
[[nodiscard]] ParseStatus parse_quoted_packet(std::span<const std::uint8_t> packet,
                                              const ParsedPacket& error, ParsedPacket& quoted);

/// Returns a snake_case name, for metric labels.
std::string_view to_string(ParseStatus status);
/// Returns "tcp", "udp" or "icmp".
std::string_view to_string(IpProtocol protocol);

}  // namespace blocknat
