#pragma once

// The agent program's changes to a packet's addresses, ports, options and checksums.

#include "fastpath/bpf/buffer_packet.h"
#include "fastpath/bpf/checksum_offload.h"
#include "fastpath/bpf/tcp_header.h"

namespace blocknat::fastpath {

using flow::Direction;

template <Direction PacketDirection>
constexpr uint32_t kPacketOffset =
    PacketDirection == Direction::Outbound ? kEthernetHeaderSize : kInnerPacketOffset;

// NOLINTNEXTLINE(misc-definitions-in-headers): a BPF object has one translation unit.
BLOCKNAT_BPF_FUNCTION uint32_t take_identification(flow::Context* context, uint32_t original_value,
                                                   uint32_t segment_count) {
  flow::VmState* const vm = context != nullptr ? flow::find_vm_state(*context) : nullptr;
  return vm != nullptr
             ? flow::choose_identification(*context, *vm, original_value, segment_count).value
             : 0;
}

/// Sets DF in an outbound packet that is no fragment. Returns false on failure.
inline bool set_dont_fragment(__sk_buff& buffer, PacketState& state) {
  auto* ip = find_header<Ipv4Header>(buffer, kEthernetHeaderSize);
  if (ip == nullptr) {
    return false;
  }
  state.has_dont_fragment = true;
  const uint16_t old_value = ip->fragmentation.raw;
  ip->fragmentation.set(kIpv4DontFragment);
  ip->checksum =
      apply_checksum_delta(ip->checksum, get_checksum_delta(old_value, ip->fragmentation.raw));
  return true;
}

/// The changes of a packet's sums.
struct ChecksumDeltas {
  uint64_t address;
  uint64_t transport;
};

/// Replaces the VM's side of the addresses and ports, and finishes the IP header.
template <Direction PacketDirection>
ChecksumDeltas rewrite_headers(PacketHeaders& packet, flow::Context& context,
                               uint32_t identification_count) {
  constexpr bool kIsOutbound = PacketDirection == Direction::Outbound;
  Ipv4Header& ip = packet.ip;
  BigEndian<uint32_t>& address = kIsOutbound ? ip.source : ip.destination;
  BigEndian<uint16_t>& port = kIsOutbound ? packet.udp.source_port : packet.udp.destination_port;
  const uint32_t old_address = address.raw;
  const uint16_t old_port = port.raw;
  const uint16_t old_identification = ip.identification.raw;
  address.set(kIsOutbound ? context.flow.public_address : context.flow.private_address);
  port.set(kIsOutbound ? context.flow.public_port : context.flow.private_port);
  if (identification_count != 0) {
    ip.identification.set(
        take_identification(&context, ip.identification.get(), identification_count));
  }
  const uint64_t address_delta = get_checksum_delta(old_address, address.raw);
  finish_forwarding(ip,
                    address_delta + get_checksum_delta(old_identification, ip.identification.raw));
  return {address_delta, get_checksum_delta(old_port, port.raw)};
}

/// Returns true if the packet's own checksum is left to a device.
template <Direction PacketDirection>
bool is_checksum_partial(__sk_buff& buffer) {
  // A Geneve device on the tunnel's port also merges the frames of a border's UDP socket.
  if (PacketDirection == Direction::Inbound && get_segment_size(buffer) != 0) {
    return has_pending_checksum(buffer);
  }
  // Only a field that holds the pseudo-header's sum can be partial, so most packets need no helper.
  if (get_segment_size(buffer) == 0 &&
      !has_pseudo_header_sum(buffer, kPacketOffset<PacketDirection>)) {
    return false;
  }
  if constexpr (PacketDirection == Direction::Inbound) {
    // A complete checksum can have that value too. In a datagram from a border's UDP socket, only
    // the outer checksum can be pending.
    const auto* outer = find_header<TunnelHeaders>(buffer, kEthernetHeaderSize);
    if (outer == nullptr || outer->udp.checksum != 0) {
      return false;
    }
  }
  return has_pending_checksum(buffer);
}

/// Translates the packet in place, an inbound one before its decapsulation.
template <Direction PacketDirection>
bool rewrite_packet(__sk_buff& buffer, PacketState& state, uint16_t max_segment_size) {
  constexpr uint32_t kOffset = kPacketOffset<PacketDirection>;
  flow::Context& context = state.context;
  const bool is_tcp = context.key.protocol == IpProtocol::Tcp;
  const bool is_partial = is_checksum_partial<PacketDirection>(buffer);
  int option_delta = 0;
  if (is_tcp && (state.announced_segment_size > max_segment_size ||
                 !flow::get_tcp_shift(context.flow).is_zero())) {
    option_delta = rewrite_tcp_header(&buffer, kOffset + sizeof(Ipv4Header),
                                      PacketDirection == Direction::Outbound, max_segment_size);
  }
  // The verifier of an older kernel does not know that the call has invalidated packet pointers.
  auto* packet = find_header<PacketHeaders>(buffer, kOffset, kMinPacketSize);
  uint16_t* checksum = find_transport_checksum(buffer, kOffset, is_tcp);
  if (option_delta < 0 || packet == nullptr || checksum == nullptr) {
    return false;
  }
  const auto [address_delta, port_delta] = rewrite_headers<PacketDirection>(
      *packet, context,
      PacketDirection == Direction::Outbound
          ? flow::count_identifications(BufferPacket{buffer, state})
          : 0);
  const uint16_t old_checksum = *checksum;
  const uint64_t transport_delta = port_delta + option_delta;
  if (is_partial) {
    *checksum = fold_checksum(old_checksum + address_delta);
  } else if (is_tcp) {
    *checksum = apply_checksum_delta(old_checksum, address_delta + transport_delta);
  } else {
    *checksum = apply_udp_checksum_delta(old_checksum, address_delta + transport_delta);
  }
  if constexpr (PacketDirection == Direction::Inbound) {
    // A NIC may have reported the sum of the whole frame (CHECKSUM_COMPLETE), from which the kernel
    // subtracts the headers that it removes. The opposite change in those keeps that sum right.
    UdpHeader& outer = (reinterpret_cast<TunnelHeaders*>(packet) - 1)->udp;
    outer.checksum = apply_checksum_delta(
        outer.checksum, transport_delta + get_checksum_delta(old_checksum, *checksum));
  }
  return true;
}

}  // namespace blocknat::fastpath
