#pragma once

#include <bit>
#include <cstdint>

#include "packet/tcp_tracking.h"

namespace blocknat::nat {

/// A range of TCP sequence numbers in 16 bits. `code << 16` is its center, and the lowest set bit
/// of that is a quarter of its radius. Code 0 covers every number.
struct CoarseWindow {
  std::uint16_t code = 0;

  /// Returns a range that covers what `receiver` could accept or recognize.
  static CoarseWindow cover_receive_window(const TcpPeerState& receiver) {
    // Rounding moves the center by at most one quarter, which leaves three.
    const std::uint32_t quarter =
        1U << std::bit_width((get_scaled_window(receiver) + kMinTcpHistory) / (3U << 16));
    return {static_cast<std::uint16_t>((receiver.acknowledgment >> 16 & -quarter) | quarter)};
  }

  /// Returns true if the range includes a number from `min_sequence` to `max_sequence`.
  bool overlaps_range(std::uint32_t min_sequence, std::uint32_t max_sequence) const {
    const std::uint32_t center = std::uint32_t{code} << 16;
    const int radius_log2 = std::countr_zero(center) + 2;
    if (radius_log2 >= 31) {
      return true;
    }
    const std::uint32_t radius = 1U << radius_log2;
    return is_sequence_between(min_sequence, center - radius, center + radius) ||
           is_sequence_between(center - radius, min_sequence, max_sequence);
  }
};

}  // namespace blocknat::nat
