#pragma once

// Freestanding: this header also compiles for the BPF target.

#include "packet/headers.h"

namespace blocknat {

inline constexpr uint8_t kNoWindowScale = 0xff;
/// RFC 7323, section 2.3.
inline constexpr uint8_t kMaxWindowScale = 14;

inline constexpr uint8_t kTcpOptionEnd = 0;
inline constexpr uint8_t kTcpOptionNoOperation = 1;
inline constexpr uint8_t kTcpOptionMaxSegmentSize = 2;
inline constexpr uint8_t kTcpOptionWindowScale = 3;

/// Calls `visit_segment_size` with the offset of each MSS value, and returns the window scale
/// option or kNoWindowScale. `tcp_header` is indexed by byte. Parsing stops at a malformed option.
template <typename Bytes, typename Visitor>
uint8_t parse_syn_options(const Bytes& tcp_header, uint32_t header_length,
                          Visitor visit_segment_size) {
  uint8_t window_scale = kNoWindowScale;
  // The BPF verifier of Linux 6.1 needs the constant bound.
  constexpr uint32_t kMaxHeaderLength = 60;
  for (uint32_t offset = sizeof(TcpHeader);
       offset < kMaxHeaderLength && offset + 1 < header_length;) {
    const uint8_t kind = tcp_header[offset];
    if (kind == kTcpOptionNoOperation) {
      ++offset;
      continue;
    }
    const uint8_t length = tcp_header[offset + 1];
    if (kind == kTcpOptionEnd || length < 2 || offset + length > header_length) {
      break;
    }
    if (kind == kTcpOptionMaxSegmentSize && length == 4) {
      visit_segment_size(offset + 2);
    } else if (kind == kTcpOptionWindowScale && length == 3) {
      const uint8_t value = tcp_header[offset + 2];
      window_scale = value < kMaxWindowScale ? value : kMaxWindowScale;
    }
    offset += length;
  }
  return window_scale;
}

}  // namespace blocknat
