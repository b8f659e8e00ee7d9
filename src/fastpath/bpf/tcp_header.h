#pragma once

// Reads the usual TCP options in place. Any others, and every rewrite, use a copy, so the header
// need not be in the linear part.

#include "fastpath/bpf/flow_access.h"
#include "fastpath/bpf/frame.h"
#include "packet/checksum_update.h"

namespace blocknat::fastpath {

// NOLINTBEGIN(misc-definitions-in-headers): a BPF object has one translation unit.

/// Returns 0 unless `length` is that of a TCP header. This form proves both bounds to the verifier
/// of Linux 6.1.
inline uint64_t bound_header_length(uint32_t length) {
  const uint64_t option_length = make_opaque(uint64_t{length} - sizeof(TcpHeader));
  return option_length <= kMaxTcpHeaderLength - sizeof(TcpHeader)
             ? option_length + sizeof(TcpHeader)
             : 0;
}

inline void record_tcp_options(PacketState& state, const auto& header, TcpOptionOffsets offsets) {
  state.context.options = read_tcp_options(header, offsets);
  state.announced_segment_size =
      offsets.max_segment_size != 0 ? read_half_word(header, offsets.max_segment_size + 2U) : 0;
}

/// Returns true if the TCP header at `offset` has no options, or those that Linux and most other
/// stacks send, whose offsets need no scan. It then records them.
inline bool read_usual_tcp_options(const __sk_buff& buffer, uint32_t offset, PacketState& state) {
  constexpr uint32_t kStart = sizeof(TcpHeader);
  const uint32_t option_length = state.transport_header_length - kStart;
  const auto find_words = [&](uint32_t length) {
    return option_length == length
               ? find_header<BigEndian<uint32_t>>(buffer, offset, kStart + length)
               : nullptr;
  };
  // Two no-operations and a timestamp.
  if (const auto* words = find_words(12); words != nullptr && words[5].get() == 0x0101080a) {
    record_tcp_options(state, reinterpret_cast<const uint8_t*>(words), {.timestamp = kStart + 2});
    return true;
  }
  // An MSS, SACK permitted, a timestamp, a no-operation and a window scale.
  if (const auto* words = find_words(20); words != nullptr && words[5].get() >> 16U == 0x0204 &&
                                          words[6].get() == 0x0402080a &&
                                          words[9].get() >> 8U == 0x010303) {
    record_tcp_options(
        state, reinterpret_cast<const uint8_t*>(words),
        {.max_segment_size = kStart, .window_scale = kStart + 17, .timestamp = kStart + 6});
    return true;
  }
  return option_length == 0;
}

/// Copies the TCP header at `offset` to `packet_state`, and finds its options. Returns 0 on
/// failure.
BLOCKNAT_BPF_FUNCTION int load_tcp_header(__sk_buff* buffer, uint32_t offset) {
  PacketState* const state = find_element(packet_state, 0);
  const uint64_t length =
      state != nullptr ? bound_header_length(state->transport_header_length) : 0;
  if (length == 0 ||
      call_helper<BPF_FUNC_skb_load_bytes>(buffer, offset, &state->tcp_header, length) != 0) {
    return 0;
  }
  state->option_offsets = {};
  state->scan_offset = sizeof(TcpHeader);
  repeat_until(length - sizeof(TcpHeader), [state](uint32_t /*iteration*/) {
    state->scan_offset = scan_tcp_option(state->tcp_header, state->transport_header_length,
                                         state->scan_offset, state->option_offsets);
    return state->scan_offset >= state->transport_header_length;
  });
  record_tcp_options(*state, state->tcp_header, state->option_offsets);
  state->has_tcp_header = true;
  return 1;
}

inline uint16_t sum_header(const TcpHeaderCopy& header) {
  uint64_t sum = 0;
#pragma unroll
  for (const uint32_t& word : header.words) {
    sum += flow::load_shared(word);
  }
  return fold_checksum(sum);
}

/// Clamps the MSS of a SYN, and applies the shift of the packet's flow. Returns the change of the
/// header's sum, or -1 on failure.
BLOCKNAT_BPF_FUNCTION int rewrite_tcp_header(__sk_buff* buffer, uint32_t offset, int is_outbound,
                                             uint32_t max_segment_size) {
  PacketState* const state = find_element(packet_state, 0);
  if (state == nullptr || (!state->has_tcp_header && load_tcp_header(buffer, offset) == 0)) {
    return -1;
  }
  TcpHeaderCopy& header = state->tcp_header;
  // The checksum may have been completed since the copy was made.
  constexpr uint32_t kChecksumOffset = __builtin_offsetof(TcpHeader, checksum);
  call_helper<BPF_FUNC_skb_load_bytes>(buffer, offset + kChecksumOffset,
                                       &header.bytes[kChecksumOffset], sizeof(uint16_t));
  const uint16_t old_sum = sum_header(header);
  if ((state->context.segment.flags & kTcpSyn) != 0) {
    clamp_segment_size(header, state->option_offsets, max_segment_size);
  }
  const TcpShift shift{state->context.flow.sequence_shift, state->context.flow.timestamp_shift};
  if (is_outbound != 0) {
    shift_sent_numbers(header, state->option_offsets, shift);
  } else {
    shift_acknowledged_numbers(header, state->option_offsets, -shift);
  }
  const uint64_t length = bound_header_length(state->transport_header_length);
  if (length == 0 ||
      call_helper<BPF_FUNC_skb_store_bytes>(buffer, offset, &header, length, uint64_t{0}) != 0) {
    return -1;
  }
  return fold_checksum(get_checksum_delta(old_sum, sum_header(header)));
}

// NOLINTEND(misc-definitions-in-headers)

}  // namespace blocknat::fastpath
