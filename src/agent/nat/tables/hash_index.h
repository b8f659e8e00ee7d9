#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <boost/endian/arithmetic.hpp>
#include <cstdint>

#include "agent/nat/tables/hash_pages.h"
#include "agent/nat/tables/slab.h"
#include "agent/nat/tables/stages.h"
#include "base/check.h"

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace blocknat::nat {

/// Maps hashes to slab indexes, with one cache line per bucket. Unlike a library hash map, it
/// exposes the steps of a lookup, so that a batch can prefetch all buckets and then all records.
class HashIndex {
 public:
  /// Every index is below this.
  static constexpr std::uint32_t kIndexLimit = 1 << 24;

  /// The index splits its pages `split_offset` records early. Indexes over the same records have
  /// different offsets, so that they do not split in the same batch.
  explicit HashIndex(std::uint32_t split_offset = 0) : split_offset_(split_offset) {}

  /// Prefetches what locate_bucket reads.
  void prefetch_address(std::uint64_t hash) const { pages_.prefetch_address(hash); }
  /// Returns the cache line that a lookup of `hash` reads first.
  const void* locate_bucket(std::uint64_t hash) const {
    return &pages_.find_page(hash)[get_home_position(hash)];
  }

  /// Returns the most likely index for `hash` without reading any record, or kNoIndex.
  [[gnu::always_inline]] std::uint32_t find_candidate(std::uint64_t hash) const {
    return find_index(hash, [](std::uint32_t) { return true; });
  }

  /// Like find_candidate without a branch. It misses the few entries outside their first bucket,
  /// and then prefetches the second one.
  std::uint32_t guess_index(std::uint64_t hash) const {
    const Bucket& bucket = pages_.find_page(hash)[get_home_position(hash)];
    const std::uint32_t slots = bucket.match_tag(get_tag(hash));
    const std::uint32_t miss_mask = kNoIndex * (slots == 0);
    __builtin_prefetch(&bucket +
                       ((bucket.overflow_counts[get_overflow_class(hash)] & miss_mask) != 0));
    return bucket.indexes[std::countr_zero(slots | 1U << (kSlotCount - 1))] | miss_mask;
  }

  /// Returns an index that was inserted with `hash` and satisfies `is_match`, or kNoIndex.
  template <typename Predicate>
  [[gnu::always_inline]] std::uint32_t find_index(std::uint64_t hash, Predicate is_match) const {
    const Page& page = pages_.find_page(hash);
    Position position = get_home_position(hash);
    do {
      const Bucket& bucket = page[position];
      for (std::uint32_t slots = bucket.match_tag(get_tag(hash)); slots != 0; slots &= slots - 1) {
        if (const std::uint32_t index = bucket.indexes[std::countr_zero(slots)]; is_match(index)) {
          return index;
        }
      }
      if (bucket.overflow_counts[get_overflow_class(hash)] == 0) [[likely]] {
        break;
      }
    } while (++position != get_home_position(hash));
    return kNoIndex;
  }

  /// Adds `index`, a record of `slab`. `hash_record` returns the hash of any inserted record.
  template <typename RecordSlab, typename HashFunction>
  [[gnu::always_inline]] void insert_index(std::uint64_t hash, std::uint32_t index,
                                           const RecordSlab& slab, HashFunction hash_record) {
    while (pages_.needs_split(slab.get_record_count() + split_offset_) ||
           !try_insert_index(hash, index)) [[unlikely]] {
      split_page(slab, hash_record);
    }
  }

  /// `index` was inserted with `hash`.
  [[gnu::always_inline]] void erase_index(std::uint64_t hash, std::uint32_t index) {
    Page& page = pages_.find_page(hash);
    for (Position position = get_home_position(hash);; ++position) {
      Bucket& bucket = page[position];
      for (std::uint32_t slots = bucket.match_tag(get_tag(hash)); slots != 0; slots &= slots - 1) {
        if (bucket.indexes[std::countr_zero(slots)] == index) {
          bucket.tags[std::countr_zero(slots)] = kEmptyTag;
          return;
        }
      }
      std::uint8_t& overflow_count = bucket.overflow_counts[get_overflow_class(hash)];
      BLOCKNAT_CHECK(overflow_count != 0);
      overflow_count -= overflow_count != kSaturatedCount;
    }
  }

  std::size_t get_memory_usage() const { return pages_.get_memory_usage(); }

 private:
  static constexpr std::uint32_t kSlotCount = 15;
  static constexpr std::size_t kBucketsPerPage = 256;
  /// The load varies between 6.25 and 12.5 entries per bucket.
  static constexpr std::uint32_t kSplitLoad = 10 * kBucketsPerPage;
  static constexpr std::uint8_t kEmptyTag = 0;
  static constexpr std::uint8_t kSaturatedCount = UINT8_MAX;

  struct alignas(64) Bucket {
    std::uint8_t tags[kSlotCount];
    /// Per hash class, the entries that found this bucket full and are stored in a later one.
    std::uint8_t overflow_counts[4];
    boost::endian::little_uint24_t indexes[kSlotCount];

    /// Returns one bit for each slot with `tag`.
    std::uint32_t match_tag(std::uint8_t tag) const {
#ifdef __SSE2__
      const __m128i all_tags = _mm_load_si128(reinterpret_cast<const __m128i*>(this));
      const __m128i repeated_tag = _mm_set1_epi32(static_cast<int>(tag * 0x01010101U));
      return _mm_movemask_epi8(_mm_cmpeq_epi8(all_tags, repeated_tag)) & ((1U << kSlotCount) - 1);
#else
      std::uint32_t slots = 0;
      for (std::uint32_t slot = 0; slot < kSlotCount; ++slot) {
        slots |= std::uint32_t{tags[slot] == tag} << slot;
      }
      return slots;
#endif
    }
  };
  static_assert(sizeof(Bucket) == 64);

  using Page = std::array<Bucket, kBucketsPerPage>;
  /// A bucket of a page. Incrementing it wraps around at the end of the page.
  using Position = std::uint8_t;

  static Position get_home_position(std::uint64_t hash) { return hash >> 56; }
  static std::uint8_t get_tag(std::uint64_t hash) {
    return std::max(static_cast<std::uint8_t>(hash >> 48), std::uint8_t{1});
  }
  static std::uint32_t get_overflow_class(std::uint64_t hash) { return (hash >> 30) % 4; }

  /// Returns false if the page of `hash` is full.
  [[gnu::always_inline]] bool try_insert_index(std::uint64_t hash, std::uint32_t index) {
    Page& page = pages_.find_page(hash);
    Position position = get_home_position(hash);
    do {
      Bucket& bucket = page[position];
      if (const std::uint32_t slots = bucket.match_tag(kEmptyTag); slots != 0) [[likely]] {
        bucket.tags[std::countr_zero(slots)] = get_tag(hash);
        bucket.indexes[std::countr_zero(slots)] = index;
        return true;
      }
      std::uint8_t& overflow_count = bucket.overflow_counts[get_overflow_class(hash)];
      overflow_count += overflow_count != kSaturatedCount;
    } while (++position != get_home_position(hash));
    return false;
  }

  template <typename RecordSlab, typename HashFunction>
  [[gnu::noinline]] void split_page(const RecordSlab& slab, HashFunction hash_record) {
    boost::container::static_vector<std::uint32_t, kBucketsPerPage * kSlotCount> indexes;
    for (const Bucket& bucket : pages_.split_page()) {
      for (std::uint32_t slot = 0; slot < kSlotCount; ++slot) {
        if (bucket.tags[slot] != kEmptyTag) {
          indexes.push_back(bucket.indexes[slot]);
        }
      }
    }
    run_stages(
        std::span(indexes.data(), indexes.size()),
        [&](std::uint32_t index) { __builtin_prefetch(&slab[index]); },
        [&](std::uint32_t index) {
          BLOCKNAT_CHECK(try_insert_index(hash_record(slab[index]), index));
        });
  }

  HashPages<Page, kSplitLoad> pages_;
  std::uint32_t split_offset_;
};

}  // namespace blocknat::nat
