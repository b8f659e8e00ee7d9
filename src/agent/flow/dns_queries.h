#pragma once

// The unanswered queries of a DNS flow. Control::flags counts them, and the words that TCP uses for
// sequence numbers hold their IDs. The count alone would take a duplicated answer for another
// query's, and the IDs alone would take one answer for a query and its retransmission.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/tracked_words.h"

namespace blocknat::flow {

/// The part of Control::flags that has the count.
inline constexpr uint8_t kQueryCountMask = 0x7f;
/// The count of a flow that has had more queries than it can track. It never changes again, so the
/// flow lasts until its idle timeout.
inline constexpr uint8_t kUnknownQueryCount = kQueryCountMask;

/// An index of TrackedWords. The IDs end before kStartTimeWord.
inline constexpr uint32_t kFirstQueryWord = 1;

constexpr uint32_t encode_query_id(uint16_t query_id) {
  return 0xd5d5'0000 | query_id;
}

constexpr bool is_query_word(uint32_t word) {
  return word == encode_query_id(static_cast<uint16_t>(word));
}

/// Records the first query of the new `flow`.
inline void start_dns_flow(Flow& flow, uint16_t query_id) {
  uint32_t* const words = view_tracked_words(flow).values;
  for (uint32_t index = kFirstQueryWord; index < kStartTimeWord; ++index) {
    store_shared(words[index], index == kFirstQueryWord ? encode_query_id(query_id) : 0);
  }
}

inline bool has_dns_query(Flow& flow, uint16_t query_id) {
  bool is_found = false;
  for (uint32_t index = kFirstQueryWord; index < kStartTimeWord; ++index) {
    is_found |= load_shared(view_tracked_words(flow).values[index]) == encode_query_id(query_id);
  }
  return is_found;
}

inline bool has_unanswered_dns_query(Flow& flow) {
  bool is_found = (flow.control.flags & kQueryCountMask) == kUnknownQueryCount;
  for (uint32_t index = kFirstQueryWord; index < kStartTimeWord; ++index) {
    is_found |= is_query_word(load_shared(view_tracked_words(flow).values[index]));
  }
  return is_found;
}

inline void record_dns_query(Flow& flow, Control& control, uint16_t query_id) {
  uint32_t* const words = view_tracked_words(flow).values;
  bool is_tracked = has_dns_query(flow, query_id);
  for (uint32_t index = kFirstQueryWord; index < kStartTimeWord && !is_tracked; ++index) {
    if (!is_query_word(load_shared(words[index]))) {
      store_shared(words[index], encode_query_id(query_id));
      is_tracked = true;
    }
  }
  control.flags = is_tracked && (control.flags & kQueryCountMask) != kUnknownQueryCount
                      ? static_cast<uint8_t>(control.flags + 1)
                      : control.flags | kUnknownQueryCount;
}

/// Returns true if every query has an answer now.
inline bool record_dns_answer(Flow& flow, Control& control, uint16_t query_id) {
  uint32_t* const words = view_tracked_words(flow).values;
  bool has_other_query = false;
  for (uint32_t index = kFirstQueryWord; index < kStartTimeWord; ++index) {
    if (const uint32_t word = load_shared(words[index]); word == encode_query_id(query_id)) {
      store_shared(words[index], 0);
    } else {
      has_other_query |= is_query_word(word);
    }
  }
  if (const uint8_t count = control.flags & kQueryCountMask;
      count != 0 && count != kUnknownQueryCount) {
    --control.flags;
  }
  return (control.flags & kQueryCountMask) == 0 && !has_other_query;
}

}  // namespace blocknat::flow
