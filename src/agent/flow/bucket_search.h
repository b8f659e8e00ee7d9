#pragma once

// Searches the tags and the private index entries of one bucket, starting at the position that the
// tag selects. A search that runs beside a move must load the positions in that order, so only
// hints and a table's only writer compare many at once.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/context.h"
#include "agent/flow/shared_memory.h"

namespace blocknat::flow {

#ifndef __bpf__
inline constexpr uint32_t kPrivateEntriesPerLine = 16;

template <typename Element>
using Vector16 = Element __attribute__((ext_vector_type(16)));

/// Returns a bit for each of the 16 `elements` whose highest byte is `tag`.
template <typename Element>
[[gnu::always_inline]] inline uint32_t match_elements(const Element* elements, uint32_t tag) {
  Vector16<Element> vector;
  __builtin_memcpy(&vector, __builtin_assume_aligned(elements, 16), sizeof vector);
  const auto tags = __builtin_convertvector(vector >> (sizeof(Element) - 1) * 8, Vector16<uint8_t>);
  return __builtin_bit_cast(
      uint16_t, __builtin_convertvector(tags == static_cast<uint8_t>(tag), Vector16<bool>));
}

/// Returns a bit for each record of `bucket` with `tag`.
[[gnu::always_inline]] inline uint32_t match_tags(const Bucket& bucket, uint32_t tag) {
  return match_elements(bucket.tags, tag);
}

/// Returns a bit for each of the kPrivateEntriesPerLine `entries` with `tag`.
[[gnu::always_inline]] inline uint32_t match_entry_line(const uint32_t* entries, uint32_t tag) {
  static_assert(kFlowIndexBits == 24);
  return match_elements(entries, tag);
}

/// These two return bit N for a match at the Nth position of a search that starts at `start`.
[[gnu::always_inline]] inline uint32_t match_record_steps(const Bucket& bucket, uint32_t tag,
                                                          uint32_t start) {
  return __builtin_rotateright16(match_tags(bucket, tag), start);
}
[[gnu::always_inline]] inline uint32_t match_entry_steps(const Bucket& bucket, uint32_t tag,
                                                         uint32_t start) {
  const uint32_t* const entries = bucket.private_entries;
  return __builtin_rotateright32(
      match_entry_line(entries, tag) | match_entry_line(entries + kPrivateEntriesPerLine, tag)
                                           << kPrivateEntriesPerLine,
      start);
}

/// Returns the first result of `visit` other than kNoSlot for the positions in `steps`.
template <uint32_t PositionCount, typename Visitor>
[[gnu::always_inline]] inline Slot visit_steps(uint32_t steps, uint32_t start, Visitor visit) {
  for (; steps != 0; steps &= steps - 1) {
    if (const Slot slot = visit((start + __builtin_ctz(steps)) % PositionCount); slot != kNoSlot) {
      return slot;
    }
  }
  return kNoSlot;
}
#endif

/// Compares eight tags at a time.
inline bool has_tag(const Bucket& bucket, uint32_t tag) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  const auto* const words = reinterpret_cast<const uint64_t*>(bucket.tags);
  const uint64_t first = load_shared(words[0]) ^ tag * kOnes;
  const uint64_t second = load_shared(words[1]) ^ tag * kOnes;
  return ((((first - kOnes) & ~first) | ((second - kOnes) & ~second)) & kOnes << 7) != 0;
}

/// Calls `visit` with the index of each record that has `tag`, from `start` on, until it returns a
/// slot. Free records have the tag 0.
template <typename Visitor>
[[gnu::always_inline]] inline Slot visit_tagged_records([[maybe_unused]] const Context& context,
                                                        const Bucket& bucket, uint32_t tag,
                                                        uint32_t start, Visitor visit) {
#ifndef __bpf__
  if (!has_other_writers(context)) {
    return visit_steps<kFlowsPerBucket>(match_record_steps(bucket, tag, start), start, visit);
  }
#endif
  if (!has_tag(bucket, tag)) {
    return kNoSlot;
  }
  for (uint32_t step = 0; step < kFlowsPerBucket; ++step) {
    const uint32_t index = (start + step) % kFlowsPerBucket;
    if (load_shared(bucket.tags[index]) != tag) {
      continue;
    }
    if (const Slot slot = visit(index); slot != kNoSlot) {
      return slot;
    }
  }
  return kNoSlot;
}

/// Likewise with the index and the value of each private index entry.
template <typename Visitor>
[[gnu::always_inline]] inline Slot visit_tagged_entries([[maybe_unused]] const Context& context,
                                                        const Bucket& bucket, uint32_t tag,
                                                        uint32_t start, Visitor visit) {
#ifndef __bpf__
  if (!has_other_writers(context)) {
    return visit_steps<kPrivateEntriesPerBucket>(
        match_entry_steps(bucket, tag, start), start,
        [&](uint32_t index) { return visit(index, bucket.private_entries[index]); });
  }
#endif
  for (uint32_t step = 0; step < kPrivateEntriesPerBucket; ++step) {
    const uint32_t index = (start + step) % kPrivateEntriesPerBucket;
    const uint32_t entry = load_shared(bucket.private_entries[index]);
    if (entry >> kFlowIndexBits != tag) {
      continue;
    }
    if (const Slot slot = visit(index, entry); slot != kNoSlot) {
      return slot;
    }
  }
  return kNoSlot;
}

}  // namespace blocknat::flow
