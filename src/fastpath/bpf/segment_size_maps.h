#pragma once

// Freestanding: shared by the segment size program and the daemon.

#include <stdint.h>

namespace blocknat::fastpath {

/// The start of a UDP frame. If the frame is shorter, all after kHeaderSize bytes is zero.
struct FramePrefix {
  /// Ethernet, IPv4 and UDP.
  static constexpr uint32_t kHeaderSize = 42;

  uint64_t words[10];

  constexpr uint32_t compute_key(uint32_t interface_index) const {
    uint64_t hash = interface_index;
    for (const uint64_t word : words) {
      hash = (hash ^ hash >> 32U ^ word) * 0x9e3779b97f4a7c15ULL;
    }
    return hash >> 32U;
  }
};

}  // namespace blocknat::fastpath
