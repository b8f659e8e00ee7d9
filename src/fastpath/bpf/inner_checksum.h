#pragma once

// Recognizes a UDP datagram whose pending checksum is inside its sender's own tunnel. Only the
// daemon's port reports where that checksum is. After encapsulation, neither a peer's UDP socket
// nor a NIC that parses headers would find it.

#include "fastpath/bpf/checksum_offload.h"
#include "fastpath/bpf/udp_segments.h"

namespace blocknat::fastpath {

/// A packet from its TCP or UDP header on, with room for padding.
struct TransportCopy {
  static constexpr uint32_t kMaxSize = 1U << 14U;
  static_assert(kMaxSize >= kMaxTunnelRouteMtu);

  union {
    uint8_t bytes[kMaxSize + 16];
    BigEndian<uint16_t> words[kMaxSize / 2 + 8];
    uint64_t word_groups[kMaxSize / 8 + 2];
  };
};

}  // namespace blocknat::fastpath

BLOCKNAT_BPF_MAP(transport_copy, BPF_MAP_TYPE_PERCPU_ARRAY, blocknat::fastpath::TransportCopy, 1,
                 0);

namespace blocknat::fastpath {

inline constexpr uint32_t kTransportOffset = kEthernetHeaderSize + sizeof(Ipv4Header);

/// Copies the frame from kTransportOffset on, and returns the number of bytes, or 0 on failure.
inline uint64_t copy_transport_packet(__sk_buff& buffer, TransportCopy& copy) {
  const uint64_t last_index = uint64_t{buffer.len} - kTransportOffset - 1;
  // The verifier of Linux 6.1 does not apply the comparison to a copy on the stack, so the
  // remainder proves the bounds.
  const uint64_t size = make_opaque(last_index) % TransportCopy::kMaxSize + 1;
  return last_index < kMaxTunnelRouteMtu &&
                 call_helper<BPF_FUNC_skb_load_bytes>(&buffer, kTransportOffset, &copy, size) == 0
             ? size
             : 0;
}

inline constexpr uint32_t kIpv6HeaderSize = 40;

/// Returns true if a word of `group` equals `size` less the word's offset in the group. It compares
/// the four words at once, without a branch.
inline bool has_length_field(uint64_t group, uint64_t size) {
  constexpr uint64_t kOnePerWord = 0x0001'0001'0001'0001;
  constexpr uint64_t kWordOffsets = 0x0000'0002'0004'0006;
  const uint64_t difference = __builtin_bswap64(group) ^ (size * kOnePerWord - kWordOffsets);
  return ((difference - kOnePerWord) & ~difference & kOnePerWord << 15U) != 0;
}

/// Returns true if `words` look like the header of an IPv4 or IPv6 packet of `size` bytes whose
/// transport checksum can be left to a device.
inline bool is_ip_header(const BigEndian<uint16_t>* words, uint32_t size) {
  // Extension headers, IP in IP, TCP, UDP and GRE.
  constexpr uint64_t kNextHeaders = 1ULL << 0U | 1ULL << 4U | 1ULL << 6U | 1ULL << 17U |
                                    1ULL << 41U | 1ULL << 43U | 1ULL << 47U | 1ULL << 60U;
  const uint32_t version = words[0].get() >> 12U;
  const uint32_t next_header = words[3].get() >> 8U;
  return (version == 4 && words[1].get() == size && (words[3].get() & ~kIpv4DontFragment) == 0) ||
         (version == 6 && words[2].get() + kIpv6HeaderSize == size && next_header < 64 &&
          (kNextHeaders >> next_header & 1U) != 0);
}

/// Returns nonzero if the first `size` bytes of `transport_copy`, a UDP datagram, seem to end with
/// an IP packet, after a tunnel header of any size. 1,400 random bytes do once in 48,000 times.
// NOLINTNEXTLINE(misc-definitions-in-headers): a BPF object has one translation unit.
BLOCKNAT_BPF_FUNCTION int has_inner_packet(uint32_t size) {
  constexpr uint32_t kGroupSize = sizeof(uint64_t);
  constexpr uint32_t kGroupCount = TransportCopy::kMaxSize / kGroupSize;
  const TransportCopy* copy = find_element(transport_copy, 0);
  if (copy == nullptr || size < sizeof(UdpHeader) + kMinPacketSize) {
    return 0;
  }
  int is_found = 0;
  repeat_until((size - kMinPacketSize + 4) / kGroupSize, [&, copy, size](uint32_t iteration) {
    // The group before this one has the UDP header, or the start of the IP header.
    const uint64_t index = make_opaque(iteration) % kGroupCount;
    const uint64_t group = copy->word_groups[index + 1];
    const uint32_t remaining_size = size - (index + 1) * kGroupSize;
    if (!has_length_field(group, remaining_size + 2) &&
        !has_length_field(group, remaining_size + 4 - kIpv6HeaderSize)) {
      return false;
    }
#pragma unroll
    for (uint32_t word = 2; word < 7; ++word) {
      is_found |=
          is_ip_header(&copy->words[4 * index + word], remaining_size + kGroupSize - 2 * word);
    }
    return is_found != 0;
  });
  return is_found;
}

/// Requires a UDP packet of `packet_length` bytes with a pending checksum, in `transport_copy`.
inline bool is_tunnel_datagram(const __sk_buff& buffer, uint32_t packet_length) {
  // A tunnel's complete outer checksum can equal the pseudo-header's sum. It does not depend on the
  // inner payload, so it then does in each retransmission too.
  return !has_pseudo_header_sum(buffer, kEthernetHeaderSize) ||
         has_inner_packet(packet_length - sizeof(Ipv4Header)) != 0;
}

/// Returns true if a checksum inside the frame's UDP payload may be left to a device.
inline bool may_have_inner_partial_checksum(__sk_buff& buffer) {
  const auto* ip = find_header<Ipv4Header>(buffer, kEthernetHeaderSize);
  if (ip == nullptr || ip->protocol != IpProtocol::Udp) {
    return false;
  }
  const uint32_t packet_length = ip->total_length.get();
  if (get_segment_size(buffer) != 0) {
    return !has_pseudo_header_sum(buffer, kEthernetHeaderSize) ||
           !can_encapsulate_udp_segments(buffer);
  }
  if (!has_pending_checksum(buffer)) {
    return false;
  }
  TransportCopy* copy = find_element(transport_copy, 0);
  return copy == nullptr || copy_transport_packet(buffer, *copy) == 0 ||
         is_tunnel_datagram(buffer, packet_length);
}

}  // namespace blocknat::fastpath
