#pragma once

// Writes the part of a flow's record that packets change, apart from its control word.
//
// These words are written before the control word is committed, so that the agent moves no record
// without them. The writer's copy may be outdated by then, so each word is replaced only if it
// still has the copy's value. A writer that fails starts again from a new copy, which may already
// have some of its words: recording a packet twice must equal recording it once. Freestanding: this
// header also compiles for the BPF target.

#include "agent/flow/layout.h"
#include "agent/flow/shared_memory.h"

namespace blocknat::flow {

struct [[gnu::may_alias]] TrackedWords {
  uint32_t values[8];
};

inline TrackedWords& view_tracked_words(Flow& flow) {
  static_assert(__builtin_offsetof(Flow, private_port) + sizeof(TrackedWords) == sizeof(Flow));
  return *reinterpret_cast<TrackedWords*>(&flow.private_port);
}

/// Loads a word of a private copy of a flow. In BPF, a volatile load keeps it off the stack.
BLOCKNAT_FLOW_INLINE inline uint32_t load_copied_word(const uint32_t& word) {
#ifdef __bpf__
  return load_shared(word);
#else
  uint32_t value;
  __builtin_memcpy(&value, &word, sizeof value);
  return value;
#endif
}

/// The word that has the time of a UDP or ICMP flow's first packet. Release 0.2.0 set it only for
/// DNS.
inline constexpr uint32_t kStartTimeWord = 6;

inline void set_start_time_ms(Flow& flow, uint32_t time_ms) {
  store_shared(view_tracked_words(flow).values[kStartTimeWord], time_ms);
}

inline uint32_t get_start_time_ms(const Flow& flow) {
  return load_copied_word(view_tracked_words(const_cast<Flow&>(flow)).values[kStartTimeWord]);
}

/// Changes the words of `record` that differ between `old_words` and `new_words`. Returns false if
/// one of them no longer had its old value.
BLOCKNAT_FLOW_INLINE inline bool replace_tracked_words(Flow& record, const TrackedWords& old_words,
                                                       const TrackedWords& new_words) {
  bool is_complete = true;
#pragma unroll
  for (uint32_t index = 0; index < sizeof old_words / sizeof(uint32_t); ++index) {
    const uint32_t old_word = load_copied_word(old_words.values[index]);
    const uint32_t new_word = load_copied_word(new_words.values[index]);
    if (old_word != new_word) {
      is_complete &= replace_shared(view_tracked_words(record).values[index], old_word, new_word);
    }
  }
  return is_complete;
}

}  // namespace blocknat::flow
