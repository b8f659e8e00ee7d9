#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "base/address.h"
#include "packet/checksum_update.h"
#include "packet/headers.h"
#include "packet/parse.h"
#include "packet/tcp_options.h"

namespace blocknat {

enum class EndpointRole { Source, Destination };

/// Replaces one address of `ip`, subtracts `ttl_decrement` from the TTL and updates the header
/// checksum. Returns the checksum delta of the address.
template <EndpointRole Role>
std::uint64_t rewrite_address(Ipv4Header& ip, Ipv4Address address, std::uint8_t ttl_decrement) {
  auto& field = Role == EndpointRole::Source ? ip.source : ip.destination;
  const std::uint32_t raw_address = convert_byte_order(address.get_value());
  const std::uint64_t delta = get_checksum_delta(field.raw, raw_address);
  const std::uint16_t raw_ttl = convert_byte_order(static_cast<std::uint16_t>(ttl_decrement << 8));
  field.raw = raw_address;
  ip.ttl -= ttl_decrement;
  ip.checksum = apply_checksum_delta(ip.checksum, delta + get_checksum_delta(raw_ttl, 0));
  return delta;
}

/// Replaces one port of a TCP or UDP header. Returns the checksum delta.
template <EndpointRole Role>
std::uint64_t rewrite_port(std::uint8_t* transport_header, std::uint16_t port) {
  auto& ports = view_header<UdpHeader>(transport_header);
  auto& field = Role == EndpointRole::Source ? ports.source_port : ports.destination_port;
  const std::uint64_t delta = get_checksum_delta(field.raw, convert_byte_order(port));
  field.set(port);
  return delta;
}

/// Replaces one endpoint of a TCP, UDP or ICMP echo packet, and updates the checksums
/// incrementally, so that the receiver still detects corruption.
template <EndpointRole Role>
[[gnu::always_inline]] inline void rewrite_endpoint(std::uint8_t* packet,
                                                    const ParsedPacket& parsed, Endpoint endpoint,
                                                    std::uint8_t ttl_decrement) {
  std::uint8_t* const transport = packet + parsed.ip_header_length;
  const IpProtocol protocol = parsed.protocol;
  const std::uint64_t address_delta =
      rewrite_address<Role>(view_header<Ipv4Header>(packet), endpoint.address, ttl_decrement);
  if (protocol == IpProtocol::Icmp) [[unlikely]] {
    auto& icmp = view_header<IcmpHeader>(transport);
    icmp.checksum = apply_checksum_delta(
        icmp.checksum, get_checksum_delta(icmp.identifier.raw, convert_byte_order(endpoint.port)));
    // An echo reply can be all zeros, and only 0xffff is a valid checksum of that.
    icmp.checksum = icmp.checksum == 0 ? 0xffff : icmp.checksum;
    icmp.identifier.set(endpoint.port);
    return;
  }
  const std::uint64_t delta = address_delta + rewrite_port<Role>(transport, endpoint.port);
  auto& checksum = view_header<BigEndian<std::uint16_t>>(
      transport + (protocol == IpProtocol::Tcp ? offsetof(TcpHeader, checksum)
                                               : offsetof(UdpHeader, checksum)));
  if (protocol == IpProtocol::Tcp) {
    checksum.raw = apply_checksum_delta(checksum.raw, delta);
  } else {
    checksum.raw = apply_udp_checksum_delta(checksum.raw, delta);
  }
}

/// Shifts the numbers of the endpoint in `role`, clamps the MSS of a SYN, and updates the checksum.
/// `header` is a TCP header whose options are all present.
void rewrite_tcp_header(std::uint8_t* header, EndpointRole role, TcpShift shift,
                        std::uint16_t max_segment_size);

/// Translates an ICMP error that parse_quoted_packet accepted: replaces the outer address in
/// `outer_role` and the opposite endpoint of the quoted packet, and decrements the outer TTL.
/// `shift` applies to the numbers of that endpoint in a quoted TCP segment.
void rewrite_icmp_error(std::span<std::uint8_t> packet, const ParsedPacket& error,
                        const ParsedPacket& quoted, EndpointRole outer_role, Endpoint endpoint,
                        TcpShift shift = {});

/// Returns the sequence number of the TCP segment that an ICMP error quotes.
std::uint32_t read_quoted_sequence(const std::uint8_t* packet, const ParsedPacket& error,
                                   const ParsedPacket& quoted);

inline void rewrite_identification(Ipv4Header& ip, std::uint16_t identification) {
  ip.checksum = apply_checksum_delta(
      ip.checksum, get_checksum_delta(ip.identification.raw, convert_byte_order(identification)));
  ip.identification.set(identification);
}

}  // namespace blocknat
