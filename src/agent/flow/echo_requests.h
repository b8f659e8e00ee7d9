#pragma once

// The last requests of an ICMP echo flow, as digests in the words that TCP uses for sequence
// numbers. A reply to a ping repeats a request's sequence number and payload (RFC 792).
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/dns_queries.h"

namespace blocknat::flow {

inline bool has_echo_request(const Flow& flow, uint32_t digest) {
  const uint32_t* const words = view_tracked_words(const_cast<Flow&>(flow)).values;
  bool is_found = false;
  for (uint32_t index = kFirstQueryWord; index < kStartTimeWord; ++index) {
    is_found |= words[index] == digest;
  }
  return is_found;
}

/// Replaces the oldest digest, unless `flow` has this one.
inline void record_echo_request(Flow& flow, uint32_t digest) {
  if (has_echo_request(flow, digest)) {
    return;
  }
  uint32_t* const words = view_tracked_words(flow).values;
  for (uint32_t index = kStartTimeWord - 1; index > kFirstQueryWord; --index) {
    words[index] = words[index - 1];
  }
  words[kFirstQueryWord] = digest;
}

}  // namespace blocknat::flow
