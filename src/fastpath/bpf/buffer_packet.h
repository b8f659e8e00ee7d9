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

}  // namespace blocknat::fastpath
