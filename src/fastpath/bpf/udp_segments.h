#pragma once

// Whether UDP with segmentation offload can enter or leave the tunnel. A program cannot read the
// offload state, so both functions call bpf_skb_adjust_room with arguments that it rejects, and
// read from the error which of its checks have passed. They change no byte, but invalidate the
// pointers into the packet.

#include <asm-generic/errno-base.h>

#include "fastpath/bpf/frame.h"

namespace blocknat::fastpath {

/// Returns false if the sender has asked for fragments instead of segments, or if its own tunnel
/// has used the one encapsulation that Linux records.
inline bool can_encapsulate_udp_segments(__sk_buff& buffer) {
  // The inner link header, which does not fit 0 bytes, is checked last.
  return adjust_headroom(buffer, 0, kEncapsulateUdp | BPF_F_ADJ_ROOM_ENCAP_L2(1)) == -EINVAL;
}

/// Only a virtual underlay delivers such a packet unsplit. Returns false if the kernel lacks
/// kDecapsulateUdp, and would later split the payload as if it were still in the tunnel. The
/// daemon's socket then receives each segment in a frame of its own.
inline bool can_decapsulate_udp_segments(__sk_buff& buffer) {
  constexpr int kExcessiveSize = 0x1000;  // It is checked after the flags.
  return adjust_headroom(buffer, -kExcessiveSize, kDecapsulateUdp) == -EFAULT;
}

}  // namespace blocknat::fastpath
