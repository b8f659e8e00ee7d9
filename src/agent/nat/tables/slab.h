#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "agent/nat/tables/paged_array.h"

namespace blocknat::nat {

inline constexpr std::uint32_t kNoIndex = UINT32_MAX;

/// Records with stable 32-bit indexes. A freed record keeps its contents until it is reused, apart
/// from the member `Link`, which chains the free records.
template <typename Record, std::uint32_t Record::* Link>
class Slab {
 public:
  Slab() { records_.append_page(); }

  Record& operator[](std::uint32_t index) { return records_[index]; }
  const Record& operator[](std::uint32_t index) const { return records_[index]; }

  void prefetch_address(std::uint32_t index) const { records_.prefetch_address(index); }

  /// Returns what allocate_index will return. That record already exists.
  std::uint32_t get_next_index() const {
    return free_count_ == 0 ? index_limit_ : free_lists_[(free_count_ - 1) % kFreeListCount];
  }

  /// Announces one more allocation of a series, prefetches its record, and returns its probable
  /// index. Past kFreeListCount allocations, allocate_index prefetches instead.
  std::uint32_t prefetch_free_record() {
    prefetch_count_ = std::exchange(has_allocated_, false) ? 1 : prefetch_count_ + 1;
    const std::uint32_t index = free_count_ < prefetch_count_
                                    ? index_limit_
                                    : free_lists_[(free_count_ - prefetch_count_) % kFreeListCount];
    __builtin_prefetch(&records_[index]);
    return index;
  }

  [[gnu::always_inline]] std::uint32_t allocate_index() {
    has_allocated_ = true;
    if (free_count_ != 0) {
      std::uint32_t& head = free_lists_[--free_count_ % kFreeListCount];
      const std::uint32_t index = std::exchange(head, records_[head].*Link);
      if (prefetch_count_ > kFreeListCount) {
        __builtin_prefetch(&records_[head]);
      }
      return index;
    }
    if (index_limit_ + 1 == records_.get_size()) [[unlikely]] {
      records_.append_page();
    }
    return index_limit_++;
  }

  void free_index(std::uint32_t index) {
    records_[index].*Link = std::exchange(free_lists_[free_count_++ % kFreeListCount], index);
  }

  /// Every index that was ever allocated is below this.
  std::uint32_t get_index_limit() const { return index_limit_; }
  std::uint32_t get_record_count() const { return index_limit_ - free_count_; }
  std::size_t get_memory_usage() const { return records_.get_memory_usage(); }

 private:
  /// The lists are used in turn, so a record is prefetched this many allocations before its own.
  static constexpr std::uint32_t kFreeListCount = 4;

  PagedArray<Record> records_;
  std::uint32_t index_limit_ = 0;
  std::uint32_t free_count_ = 0;
  std::array<std::uint32_t, kFreeListCount> free_lists_{};
  std::uint32_t prefetch_count_ = 0;
  bool has_allocated_ = false;
};

}  // namespace blocknat::nat
