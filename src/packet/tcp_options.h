#pragma once

// Reads and rewrites TCP headers with their options. `Bytes` is indexed by byte, from the start of
// the header. The caller updates the checksum.
// Freestanding: this header also compiles for the BPF target.

#include "packet/headers.h"

namespace blocknat {

inline constexpr uint32_t kMaxTcpHeaderLength = 60;
inline constexpr uint8_t kNoWindowScale = 0xff;
/// RFC 7323, section 2.3.
inline constexpr uint8_t kMaxWindowScale = 14;

inline constexpr uint8_t kTcpOptionEnd = 0;
inline constexpr uint8_t kTcpOptionNoOperation = 1;
inline constexpr uint8_t kTcpOptionMaxSegmentSize = 2;
inline constexpr uint8_t kTcpOptionWindowScale = 3;
inline constexpr uint8_t kTcpOptionSack = 5;
inline constexpr uint8_t kTcpOptionTimestamp = 8;
inline constexpr uint8_t kTcpTimestampLength = 10;

struct TcpOptions {
  uint32_t timestamp = 0;
  uint32_t echoed_timestamp = 0;
  uint8_t window_scale = kNoWindowScale;
  bool has_timestamp = false;
};

/// What is added to the upper halves of one endpoint's sequence numbers and timestamps.
struct TcpShift {
  uint16_t sequence;
  uint16_t timestamp;

  constexpr bool is_zero() const { return (sequence | timestamp) == 0; }
  constexpr TcpShift operator-() const {
    return {static_cast<uint16_t>(-sequence), static_cast<uint16_t>(-timestamp)};
  }
};

template <typename Bytes>
uint16_t read_half_word(const Bytes& bytes, uint32_t offset) {
  return static_cast<uint16_t>(bytes[offset] << 8 | bytes[offset + 1]);
}

template <typename Bytes>
uint32_t read_word(const Bytes& bytes, uint32_t offset) {
  return uint32_t{read_half_word(bytes, offset)} << 16 | read_half_word(bytes, offset + 2);
}

template <typename Bytes>
void add_to_half_word(Bytes& bytes, uint32_t offset, uint16_t addend) {
  const uint32_t sum = read_half_word(bytes, offset) + addend;
  bytes[offset] = static_cast<uint8_t>(sum >> 8);
  bytes[offset + 1] = static_cast<uint8_t>(sum);
}

/// The offsets of the options that a NAT uses, or 0. Of a repeated option, the last counts.
struct TcpOptionOffsets {
  uint8_t max_segment_size;
  uint8_t window_scale;
  uint8_t timestamp;
  uint8_t sack;
};

/// Records the option at `offset`, and returns the offset of the next one. A malformed option ends
/// the header.
template <typename Bytes>
uint32_t scan_tcp_option(const Bytes& header, uint32_t header_length, uint32_t offset,
                         TcpOptionOffsets& offsets) {
  const uint8_t kind = header[offset];
  if (kind == kTcpOptionNoOperation) {
    return offset + 1;
  }
  const uint8_t length = offset + 1 < header_length ? header[offset + 1] : 0;
  if (kind == kTcpOptionEnd || length < 2 || offset + length > header_length) {
    return header_length;
  }
  const auto short_offset = static_cast<uint8_t>(offset);
  if (kind == kTcpOptionMaxSegmentSize && length == 4) {
    offsets.max_segment_size = short_offset;
  } else if (kind == kTcpOptionWindowScale && length == 3) {
    offsets.window_scale = short_offset;
  } else if (kind == kTcpOptionTimestamp && length == kTcpTimestampLength) {
    offsets.timestamp = short_offset;
  } else if (kind == kTcpOptionSack) {
    offsets.sack = short_offset;
  }
  return offset + length;
}

template <typename Bytes>
TcpOptionOffsets find_tcp_options(const Bytes& header, uint32_t header_length) {
  TcpOptionOffsets offsets{};
  for (uint32_t offset = sizeof(TcpHeader); offset < header_length;) {
    offset = scan_tcp_option(header, header_length, offset, offsets);
  }
  return offsets;
}

template <typename Bytes>
TcpOptions read_tcp_options(const Bytes& header, TcpOptionOffsets offsets) {
  TcpOptions options;
  if (offsets.window_scale != 0) {
    const uint8_t value = header[offsets.window_scale + 2U];
    options.window_scale = value < kMaxWindowScale ? value : kMaxWindowScale;
  }
  if (offsets.timestamp != 0) {
    options.has_timestamp = true;
    options.timestamp = read_word(header, offsets.timestamp + 2U);
    options.echoed_timestamp = read_word(header, offsets.timestamp + 6U);
  }
  return options;
}

template <typename Bytes>
void clamp_segment_size(Bytes& header, TcpOptionOffsets offsets, uint16_t max_segment_size) {
  if (offsets.max_segment_size != 0) {
    const uint16_t value = read_half_word(header, offsets.max_segment_size + 2U);
    if (value > max_segment_size) {
      add_to_half_word(header, offsets.max_segment_size + 2U,
                       static_cast<uint16_t>(max_segment_size - value));
    }
  }
}

/// Shifts the numbers of the segment's sender.
template <typename Bytes>
void shift_sent_numbers(Bytes& header, TcpOptionOffsets offsets, TcpShift shift) {
  add_to_half_word(header, __builtin_offsetof(TcpHeader, sequence), shift.sequence);
  if (offsets.timestamp != 0) {
    add_to_half_word(header, offsets.timestamp + 2U, shift.timestamp);
  }
}

/// Shifts the numbers of the segment's receiver: the acknowledgment, SACK and the echoed timestamp.
template <typename Bytes>
void shift_acknowledged_numbers(Bytes& header, TcpOptionOffsets offsets, TcpShift shift) {
  if ((header[__builtin_offsetof(TcpHeader, flags)] & kTcpAck) == 0) {
    return;
  }
  add_to_half_word(header, __builtin_offsetof(TcpHeader, acknowledgment), shift.sequence);
  if (offsets.timestamp != 0 && read_word(header, offsets.timestamp + 6U) != 0) {
    add_to_half_word(header, offsets.timestamp + 6U, shift.timestamp);
  }
  constexpr uint32_t kMaxSackEdgeCount = 8;
  const uint32_t edge_count = offsets.sack != 0 ? (header[offsets.sack + 1U] - 2U) / 4 : 0;
  for (uint32_t edge = 0; edge < kMaxSackEdgeCount && edge < edge_count; ++edge) {
    add_to_half_word(header, offsets.sack + 2 + 4 * edge, shift.sequence);
  }
}

}  // namespace blocknat
