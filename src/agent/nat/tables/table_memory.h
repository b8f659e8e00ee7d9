#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <type_traits>
#include <vector>

#include "agent/nat/tables/stages.h"

namespace blocknat::nat {

inline constexpr std::size_t kTablePageSize = 16384;

/// Returns kTablePageSize uninitialized bytes, aligned to a cache line. Thread-safe. A process
/// with large tables gets them from transparent huge pages, which removes most TLB misses.
void* allocate_table_page();
void free_table_page(void* page);

/// allocate_table_page calls `handler` while few free pages remain. The
/// handler may arrange a later call of add_table_region, but must not allocate table pages.
void set_table_shortage_handler(std::function<void()> handler);
/// Returns resident memory for add_table_region. Thread-safe and slow.
std::byte* prepare_table_region();
void add_table_region(std::byte* region);

/// An array that grows one page at a time. Elements never move.
template <typename Element>
class PagedArray {
 public:
  static constexpr std::uint32_t kElementsPerPage = kTablePageSize / sizeof(Element);

  Element& operator[](std::uint32_t index) {
    return pages_[index / kElementsPerPage].get()[index % kElementsPerPage];
  }
  const Element& operator[](std::uint32_t index) const {
    return pages_[index / kElementsPerPage].get()[index % kElementsPerPage];
  }

  /// Appends kElementsPerPage value-initialized elements.
  void append_page() {
    auto* const page = static_cast<Element*>(allocate_table_page());
    std::uninitialized_value_construct_n(page, kElementsPerPage);
    pages_.emplace_back(page);
  }

  /// Prefetches the addresses of the first and last pages, which in a small array is all of them.
  void prefetch_page_table() const {
    __builtin_prefetch(&pages_.front());
    __builtin_prefetch(&pages_.back());
  }

  std::uint32_t get_size() const {
    return static_cast<std::uint32_t>(pages_.size()) * kElementsPerPage;
  }
  std::size_t get_memory_usage() const {
    return pages_.size() * kTablePageSize + pages_.capacity() * sizeof(void*);
  }

 private:
  struct PageDeleter {
    void operator()(Element* page) const {
      std::destroy_n(page, kElementsPerPage);
      free_table_page(page);
    }
  };

  std::vector<std::unique_ptr<Element, PageDeleter>> pages_;
};

/// Records with stable 32-bit indexes. A freed record keeps its contents until it is reused.
template <typename Record>
class Slab {
 public:
  Record& operator[](std::uint32_t index) { return records_[index]; }
  const Record& operator[](std::uint32_t index) const { return records_[index]; }

  std::uint32_t allocate_index() {
    prefetch_offset_ = 0;
    if (!free_indexes_.empty()) {
      const std::uint32_t index = free_indexes_.back();
      free_indexes_.pop_back();
      return index;
    }
    if (index_limit_ == records_.get_size()) [[unlikely]] {
      records_.append_page();
    }
    return index_limit_++;
  }

  void free_index(std::uint32_t index) { free_indexes_.push_back(index); }

  void prefetch_free_list() const {
    if (!free_indexes_.empty()) {
      __builtin_prefetch(&free_indexes_.back());
    }
  }

  /// Prefetches a record that allocate_index will return, and returns its index. Consecutive calls
  /// cover consecutive allocations.
  std::uint32_t prefetch_free_record() {
    const auto free_count = static_cast<std::uint32_t>(free_indexes_.size());
    const std::uint32_t offset = prefetch_offset_++;
    const std::uint32_t index = offset < free_count ? free_indexes_[free_count - 1 - offset]
                                                    : index_limit_ + offset - free_count;
    if (index < records_.get_size()) {
      prefetch_range(&records_[index], &records_[index] + 1);
    }
    return index;
  }

  /// Every index that was ever allocated is below this.
  std::uint32_t get_index_limit() const { return index_limit_; }
  std::uint32_t get_record_count() const {
    return index_limit_ - static_cast<std::uint32_t>(free_indexes_.size());
  }
  std::size_t get_memory_usage() const {
    return records_.get_memory_usage() + free_indexes_.capacity() * sizeof(std::uint32_t);
  }

 private:
  PagedArray<Record> records_;
  std::vector<std::uint32_t> free_indexes_;
  std::uint32_t index_limit_ = 0;
  std::uint32_t prefetch_offset_ = 0;
};

}  // namespace blocknat::nat
