#include "packet/parse.h"

#include "packet/checksum.h"

namespace blocknat {
namespace {

constexpr std::uint8_t kOptionEnd = 0;
constexpr std::uint8_t kOptionNoOperation = 1;
constexpr std::uint8_t kOptionLooseSourceRoute = 131;
constexpr std::uint8_t kOptionStrictSourceRoute = 137;
/// The part of a transport header that every ICMP error quotes (RFC 792).
constexpr std::size_t kMinTransportLength = 8;

/// A source route would bypass the checks on the destination address (RFC 7126, section 4.3).
ParseStatus validate_options(std::span<const std::uint8_t> options) {
  while (!options.empty() && options[0] != kOptionEnd) {
    std::size_t length = 1;
    if (options[0] != kOptionNoOperation) {
      if (options.size() < 2 || options[1] < 2 || options[1] > options.size()) {
        return ParseStatus::BadIpv4Header;
      }
      length = options[1];
    }
    if (options[0] == kOptionLooseSourceRoute || options[0] == kOptionStrictSourceRoute) {
      return ParseStatus::SourceRoute;
    }
    options = options.subspan(length);
  }
  return ParseStatus::Ok;
}

/// Does not require the payload to be complete, since a quoted packet is truncated.
ParseStatus parse_ipv4_header(std::span<const std::uint8_t> packet, ParsedPacket& parsed) {
  if (!packet.empty() && packet[0] >> 4 != 4) {
    return ParseStatus::NotIpv4;
  }
  if (packet.size() < sizeof(Ipv4Header)) {
    return ParseStatus::Truncated;
  }
  const auto& ip = view_header<Ipv4Header>(packet.data());
  const std::uint32_t header_length = ip.get_header_length();
  if (header_length < sizeof(Ipv4Header) || header_length > ip.total_length.get()) {
    return ParseStatus::BadIpv4Header;
  }
  if (header_length > packet.size()) {
    return ParseStatus::Truncated;
  }
  if (compute_checksum(packet.first(header_length)) != 0) {
    return ParseStatus::BadChecksum;
  }
  parsed = {.source = {Ipv4Address(ip.source.get())},
            .destination = {Ipv4Address(ip.destination.get())},
            .total_length = ip.total_length.get(),
            .ip_header_length = static_cast<std::uint8_t>(header_length),
            .protocol = ip.protocol,
            .is_fragment = ip.is_fragment()};
  if (ip.get_fragment_offset() != 0) {
    parsed.kind = PacketKind::LaterFragment;
  }
  return validate_options(packet.first(header_length).subspan(sizeof(Ipv4Header)));
}

ParseStatus parse_icmp_header(const IcmpHeader& icmp, ParsedPacket& parsed) {
  if (icmp.type == IcmpType::EchoRequest) {
    parsed.kind = PacketKind::EchoRequest;
    parsed.source.port = icmp.identifier.get();
  } else if (icmp.type == IcmpType::EchoReply) {
    parsed.kind = PacketKind::EchoReply;
    parsed.destination.port = icmp.identifier.get();
  } else if (icmp.is_error()) {
    parsed.kind = PacketKind::IcmpError;
  } else {
    return ParseStatus::UnsupportedIcmpType;
  }
  return ParseStatus::Ok;
}

ParseStatus parse_ports(std::span<const std::uint8_t> segment, ParsedPacket& parsed) {
  if (parsed.protocol != IpProtocol::Tcp && parsed.protocol != IpProtocol::Udp &&
      parsed.protocol != IpProtocol::Icmp) {
    return ParseStatus::UnsupportedProtocol;
  }
  if (parsed.kind == PacketKind::LaterFragment) {
    return ParseStatus::Ok;
  }
  if (segment.size() < kMinTransportLength) {
    return ParseStatus::BadTransportHeader;
  }
  if (parsed.protocol == IpProtocol::Icmp) {
    return parse_icmp_header(view_header<IcmpHeader>(segment.data()), parsed);
  }
  const auto& ports = view_header<UdpHeader>(segment.data());
  parsed.kind = parsed.protocol == IpProtocol::Tcp ? PacketKind::Tcp : PacketKind::Udp;
  parsed.source.port = ports.source_port.get();
  parsed.destination.port = ports.destination_port.get();
  return ParseStatus::Ok;
}

bool has_valid_transport_length(std::span<const std::uint8_t> segment, const ParsedPacket& parsed) {
  if (parsed.kind == PacketKind::Tcp) {
    if (segment.size() < sizeof(TcpHeader)) {
      return false;
    }
    const std::uint32_t length = view_header<TcpHeader>(segment.data()).get_header_length();
    return length >= sizeof(TcpHeader) && length <= segment.size();
  }
  if (parsed.kind == PacketKind::Udp) {
    const std::uint32_t length = view_header<UdpHeader>(segment.data()).length.get();
    return length >= sizeof(UdpHeader) && (parsed.is_fragment || length <= segment.size());
  }
  return true;
}

}  // namespace

ParseStatus parse_any_packet(std::span<const std::uint8_t> packet, ParsedPacket& parsed) {
  // The caller need not initialize it, and may read its length after a failure too.
  parsed = {};
  if (const ParseStatus status = parse_ipv4_header(packet, parsed); status != ParseStatus::Ok) {
    return status;
  }
  if (parsed.total_length > packet.size()) {
    return ParseStatus::Truncated;
  }
  const auto segment = packet.first(parsed.total_length).subspan(parsed.ip_header_length);
  if (const ParseStatus status = parse_ports(segment, parsed); status != ParseStatus::Ok) {
    return status;
  }
  return has_valid_transport_length(segment, parsed) ? ParseStatus::Ok
                                                     : ParseStatus::BadTransportHeader;
}

ParseStatus parse_quoted_packet(std::span<const std::uint8_t> packet, const ParsedPacket& error,
                                ParsedPacket& quoted) {
  const auto message = packet.first(error.total_length).subspan(error.ip_header_length);
  if (compute_checksum(message) != 0) {
    return ParseStatus::BadChecksum;
  }
  const auto quote = message.subspan(sizeof(IcmpHeader));
  ParseStatus status = parse_ipv4_header(quote, quoted);
  if (status == ParseStatus::Ok) {
    status = parse_ports(quote.subspan(quoted.ip_header_length), quoted);
  }
  if (status != ParseStatus::Ok) {
    return status;
  }
  if (quoted.kind == PacketKind::IcmpError || quoted.kind == PacketKind::LaterFragment ||
      quoted.source.address != error.destination.address) {
    return ParseStatus::BadTransportHeader;
  }
  return ParseStatus::Ok;
}

std::string_view to_string(ParseStatus status) {
  constexpr std::string_view kNames[] = {"ok",
                                         "truncated",
                                         "not_ipv4",
                                         "bad_ipv4_header",
                                         "bad_checksum",
                                         "source_route",
                                         "bad_transport_header",
                                         "unsupported_protocol",
                                         "unsupported_icmp_type"};
  static_assert(std::size(kNames) == static_cast<std::size_t>(ParseStatus::Count));
  return kNames[static_cast<std::size_t>(status)];
}

std::string_view to_string(IpProtocol protocol) {
  switch (protocol) {
    case IpProtocol::Tcp:
      return "tcp";
    case IpProtocol::Udp:
      return "udp";
    case IpProtocol::Icmp:
      return "icmp";
  }
  return "other";
}

}  // namespace blocknat
