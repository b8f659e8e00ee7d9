#pragma once

// Infers which checksum of a frame is left to a device. A program cannot read that state.

#include "fastpath/bpf/frame.h"

namespace blocknat::fastpath {

/// Returns the offset of the TCP or UDP checksum in a packet without IP options.
constexpr uint32_t get_checksum_offset(bool is_tcp) {
  return is_tcp ? __builtin_offsetof(PacketHeaders, tcp.checksum)
                : __builtin_offsetof(PacketHeaders, udp.checksum);
}

/// Returns the checksum field of the TCP or UDP packet at `offset`, or null.
inline uint16_t* find_transport_checksum(const __sk_buff& buffer, uint32_t offset, bool is_tcp) {
  return find_header<uint16_t>(buffer, offset + get_checksum_offset(is_tcp));
}

/// Returns true if the checksum field of the packet at `offset` has the value that it would have if
/// it were left to a device.
inline bool has_pseudo_header_sum(const __sk_buff& buffer, uint32_t offset) {
  const auto* ip = find_header<Ipv4Header>(buffer, offset);
  const uint16_t* checksum =
      ip != nullptr ? find_transport_checksum(buffer, offset, ip->protocol == IpProtocol::Tcp)
                    : nullptr;
  return checksum != nullptr && *checksum == sum_pseudo_header(*ip);
}

/// Returns true if any checksum of the frame is left to a device.
inline bool has_pending_checksum(__sk_buff& buffer) {
  // A program cannot read the offload state, but this helper changes nothing while a checksum is
  // partial.
  constexpr uint32_t kOffset = kEthernetHeaderSize + __builtin_offsetof(Ipv4Header, checksum);
  auto* field = find_header<uint16_t>(buffer, kOffset);
  if (field == nullptr) {
    return false;
  }
  const uint16_t old_value = *field;
  call_helper<BPF_FUNC_l4_csum_replace>(&buffer, kOffset, uint64_t{0}, uint64_t{1},
                                        sizeof old_value);
  field = find_header<uint16_t>(buffer, kOffset);
  if (field == nullptr || *field == old_value) {
    return true;
  }
  *field = old_value;
  return false;
}

}  // namespace blocknat::fastpath
