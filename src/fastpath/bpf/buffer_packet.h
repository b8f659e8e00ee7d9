#pragma once

// The flow::PacketAccessor of a socket buffer.

#include "agent/flow/forwarding.h"
#include "fastpath/bpf/flow_access.h"
#include "fastpath/bpf/frame.h"

namespace blocknat::fastpath {

/// Reads the copies in `state`, because a helper call invalidates the pointers into a packet.
struct BufferPacket {
  const __sk_buff& buffer;
  const PacketState& state;

  [[gnu::nodebug]] IpProtocol get_protocol() const { return state.context.key.protocol; }
  [[gnu::nodebug]] uint8_t get_ttl() const { return state.ttl; }
  [[gnu::nodebug]] bool has_dont_fragment() const { return state.has_dont_fragment; }
  [[gnu::nodebug]] uint32_t get_length() const { return state.length; }
  [[gnu::nodebug]] uint32_t get_segment_size() const { return fastpath::get_segment_size(buffer); }
  [[gnu::nodebug]] uint32_t get_header_length() const {
    return sizeof(Ipv4Header) + state.transport_header_length;
  }
};

/// Returns the number of packets on the wire. `gso_segs` is 0 from a TAP, and a guest can choose
/// it.
inline uint32_t count_wire_packets(const BufferPacket& packet) {
  const uint32_t segment_size = packet.get_segment_size();
  const uint32_t payload_size = packet.get_length() - packet.get_header_length();
  return segment_size == 0 || payload_size == 0 ? 1 : (payload_size - 1) / segment_size + 1;
}

/// Returns the IP bytes of the `packet_count` packets on the wire.
inline uint32_t count_wire_bytes(const BufferPacket& packet, uint32_t packet_count) {
  return packet.get_length() + (packet_count - 1) * packet.get_header_length();
}

}  // namespace blocknat::fastpath
