#pragma once

// The daemon's socket on a bridge port sees each frame before the tc program does. Its filter
// decides, for each frame, which of the two takes it, so replacing the filter switches between the
// user-space path and the fast path without a duplicate or a loss.

#include "fastpath/bpf/kernel.h"

// The index of the interface whose socket has declined the frame that this CPU is receiving, or 0.
BLOCKNAT_BPF_MAP(declined_frame, BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, 1, 0);

namespace blocknat::fastpath {

/// The packet mark of a frame that the tc program returns to the socket.
inline constexpr uint32_t kRecirculatedMark = 0x626e6174;

inline void set_declining_interface(uint32_t interface_index) {
  if (uint32_t* value = find_element(declined_frame, 0)) {
    *value = interface_index;
  }
}

// The verifier accepts only plain accesses to the context, which volatile guarantees.

inline bool is_declined_by_socket(const volatile __sk_buff& buffer) {
  const uint32_t* interface_index = find_element(declined_frame, 0);
  return interface_index != nullptr && *interface_index == buffer.ifindex;
}

inline bool is_recirculated(const volatile __sk_buff& buffer) {
  return buffer.mark == kRecirculatedMark;
}

/// Makes the interface receive the frame a second time, for the socket.
inline int recirculate_frame(volatile __sk_buff& buffer) {
  buffer.mark = kRecirculatedMark;
  return redirect_packet(buffer.ifindex, BPF_F_INGRESS);
}

}  // namespace blocknat::fastpath
