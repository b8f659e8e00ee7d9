#pragma once

// Freestanding: this header also compiles for the BPF target.

#include "packet/headers.h"

namespace blocknat::agent {

/// Fits a SYN with options, and a DNS query for a name of 150 bytes.
inline constexpr uint32_t kMaxFirstPacketSize = 232;

/// Returns true for an unfragmented packet that a server can receive twice without harm, and whose
/// loss costs the VM a second or more: a SYN without data, or a DNS query. `tcp_flags` and
/// `tcp_header_length` matter only for TCP.
constexpr bool is_repeatable_packet(IpProtocol protocol, uint32_t length, uint16_t destination_port,
                                    uint8_t tcp_flags, uint32_t tcp_header_length) {
  constexpr uint16_t kDnsPort = 53;
  return protocol == IpProtocol::Tcp
             ? (tcp_flags & (kTcpSyn | kTcpAck | kTcpRst | kTcpFin)) == kTcpSyn &&
                   length == sizeof(Ipv4Header) + tcp_header_length
             : protocol == IpProtocol::Udp && destination_port == kDnsPort &&
                   length <= kMaxFirstPacketSize;
}

}  // namespace blocknat::agent
