#pragma once

// Between packets in user space and the flow code.

#include <cstring>

#include "agent/flow/forwarding.h"
#include "agent/nat/request_digest.h"
#include "agent/nat/vm.h"
#include "packet/rewrite.h"

namespace blocknat::nat {

/// The flow::PacketAccessor of a parsed Packet, which has no segmentation offload.
class LinearPacket {
 public:
  explicit LinearPacket(const Packet& packet)
      : ip_(view_header<Ipv4Header>(packet.data)), length_(packet.length) {}

  IpProtocol get_protocol() const { return ip_.protocol; }
  std::uint8_t get_ttl() const { return ip_.ttl; }
  bool has_dont_fragment() const { return ip_.has_dont_fragment(); }
  std::uint32_t get_length() const { return length_; }
  static std::uint32_t get_segment_size() { return 0; }
  static std::uint32_t get_header_length() { return 0; }

 private:
  const Ipv4Header& ip_;
  std::uint32_t length_;
};

/// Returns true if the packet is answered with an ICMP error instead of being forwarded.
constexpr bool exceeds_router_limit(flow::PacketCheck check) {
  return check == flow::PacketCheck::TtlExpired || check == flow::PacketCheck::MtuExceeded;
}

/// Counts a packet for which exceeds_router_limit holds, and returns the error for its sender.
inline IcmpErrorFields count_router_error(HostServices& host, flow::PacketCheck check,
                                          std::uint32_t mtu) {
  if (check == flow::PacketCheck::TtlExpired) {
    host.count_drop(DropReason::TtlExpired);
    return {.type = IcmpType::TimeExceeded};
  }
  host.count_drop(DropReason::MtuExceeded);
  return {.code = kIcmpFragmentationNeeded, .next_hop_mtu = static_cast<std::uint16_t>(mtu)};
}

/// Describes a TCP, UDP or ICMP echo packet in `context`.
template <flow::Direction PacketDirection>
[[gnu::always_inline]] inline void read_packet(flow::Context& context, const std::uint8_t* packet,
                                               const ParsedPacket& parsed) {
  context.key = make_key(PacketDirection, parsed);
  if (parsed.protocol == IpProtocol::Tcp) {
    const std::uint8_t* const header = packet + parsed.ip_header_length;
    const auto& tcp = view_header<TcpHeader>(header);
    context.segment = read_tcp_segment(tcp, parsed.total_length - parsed.ip_header_length);
    if (flow::needs_tcp_options(tcp.flags)) {
      context.options = read_tcp_options(header, find_tcp_options(header, tcp.get_header_length()));
    }
  } else if (parsed.protocol == IpProtocol::Icmp) {
    context.echo_digest = static_cast<std::uint32_t>(
        compute_request_digest(PacketDirection, {packet, parsed.total_length}, parsed, 0)
            .value_or(0));
  } else if (const std::uint32_t offset = parsed.ip_header_length + sizeof(UdpHeader);
             offset + sizeof context.query_id <= parsed.total_length) {
    std::memcpy(&context.query_id, packet + offset, sizeof context.query_id);
  }
}

template <flow::Direction PacketDirection>
[[gnu::always_inline]] inline void read_packet(flow::Context& context, const Packet& packet,
                                               const ParsedPacket& parsed) {
  context.lease_id = packet.lease_id.get_value();
  read_packet<PacketDirection>(context, packet.data, parsed);
}

/// Returns the endpoint that replaces the VM's side of a packet in `direction`.
constexpr Endpoint get_translated_endpoint(flow::Direction direction, const flow::Flow& flow) {
  return direction == flow::Direction::Outbound
             ? Endpoint{Ipv4Address(flow.public_address), flow.public_port}
             : Endpoint{Ipv4Address(flow.private_address), flow.private_port};
}

/// Translates a packet of `flow` in place, and clamps its MSS to `tunnel_mtu`.
template <flow::Direction PacketDirection>
[[gnu::always_inline]] inline void rewrite_packet(const flow::Flow& flow, Packet& packet,
                                                  const ParsedPacket& parsed,
                                                  std::uint32_t tunnel_mtu) {
  constexpr bool kIsOutbound = PacketDirection == flow::Direction::Outbound;
  constexpr EndpointRole kRole = kIsOutbound ? EndpointRole::Source : EndpointRole::Destination;
  std::uint8_t* const header = packet.data + parsed.ip_header_length;
  const TcpShift shift = flow::get_tcp_shift(flow);
  rewrite_endpoint<kRole>(packet.data, parsed, get_translated_endpoint(PacketDirection, flow), 1);
  if (parsed.protocol == IpProtocol::Tcp &&
      (!shift.is_zero() || (view_header<TcpHeader>(header).flags & kTcpSyn))) {
    const std::uint32_t mtu = std::min(tunnel_mtu, kMaxIpv4PacketLength);
    rewrite_tcp_header(header, kRole, kIsOutbound ? shift : -shift,
                       static_cast<std::uint16_t>(mtu - sizeof(Ipv4Header) - sizeof(TcpHeader)));
  }
}

}  // namespace blocknat::nat
