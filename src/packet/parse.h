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

/// Returns true if `packet` has the fields that read_plain_fields reads, unless it is malformed or
/// a fragment.
inline bool has_plain_layout(std::span<const std::uint8_t> packet) {
  return packet.size() >= sizeof(Ipv4Header) + sizeof(UdpHeader) &&
         packet[0] == kIpv4WithoutOptions &&
         view_header<Ipv4Header>(packet.data()).protocol != IpProtocol::Icmp;
}

/// Reads an unfragmented TCP or UDP packet without IP options, and validates nothing.
[[gnu::always_inline]] inline ParsedPacket read_plain_fields(const std::uint8_t* packet) {
  const auto& ip = view_header<Ipv4Header>(packet);
  const auto& ports = view_header<UdpHeader>(packet + sizeof(Ipv4Header));
  return {.source = {Ipv4Address(ip.source.get()), ports.source_port.get()},
          .destination = {Ipv4Address(ip.destination.get()), ports.destination_port.get()},
          .total_length = ip.total_length.get(),
          .ip_header_length = sizeof(Ipv4Header),
          .protocol = ip.protocol,
          .kind = ip.protocol == IpProtocol::Tcp ? PacketKind::Tcp : PacketKind::Udp};
}

/// The common case of parse_packet: an unfragmented packet without IP options, whose `Protocol` is
/// TCP or UDP. Returns false for any other packet, valid or not.
template <IpProtocol Protocol>
[[nodiscard, gnu::always_inline]] inline bool try_parse_plain_packet(
    std::span<const std::uint8_t> packet, ParsedPacket& parsed) {
  constexpr bool kIsTcp = Protocol == IpProtocol::Tcp;
  constexpr std::size_t kMinLength = kIsTcp ? sizeof(TcpHeader) : sizeof(UdpHeader);
  if (packet.size() < sizeof(Ipv4Header) + kMinLength) [[unlikely]] {
    return false;
  }
  const auto& ip = view_header<Ipv4Header>(packet.data());
  const std::uint8_t* const transport = packet.data() + sizeof(Ipv4Header);
  std::uint32_t words[5];
  std::memcpy(words, packet.data(), sizeof(words));
  const std::uint64_t sum = std::uint64_t{words[0]} + words[1] + words[2] + words[3] + words[4];
  const std::uint32_t declared_length = kIsTcp
                                            ? view_header<TcpHeader>(transport).get_header_length()
                                            : view_header<UdpHeader>(transport).length.get();
  // A nonzero sum folds to 0xffff exactly if it is a multiple of that.
  if (ip.version_and_length != kIpv4WithoutOptions || ip.is_fragment() || ip.protocol != Protocol ||
      ip.total_length.get() > packet.size() || declared_length < kMinLength ||
      sizeof(Ipv4Header) + declared_length > ip.total_length.get() || sum % 0xffff != 0)
      [[unlikely]] {
    return false;
  }
  parsed = read_plain_fields(packet.data());
  return true;
}

/// Validates the IPv4 header with its checksum and the transport header's length, and fills in
/// `parsed`. The transport checksum is left to the endpoints.
[[nodiscard, gnu::always_inline]] inline ParseStatus parse_packet(
    std::span<const std::uint8_t> packet, ParsedPacket& parsed) {
  return try_parse_plain_packet<IpProtocol::Tcp>(packet, parsed) ||
                 try_parse_plain_packet<IpProtocol::Udp>(packet, parsed)
             ? ParseStatus::Ok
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
