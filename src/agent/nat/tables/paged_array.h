#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "agent/nat/tables/table_memory.h"

namespace blocknat::nat {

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
  [[gnu::noinline]] void append_page() {
    auto* const page = static_cast<Element*>(allocate_table_page());
    std::uninitialized_value_construct_n(page, kElementsPerPage);
    pages_.emplace_back(page);
  }

  /// Prefetches the address of the page of `index`.
  void prefetch_address(std::uint32_t index) const {
    __builtin_prefetch(pages_.data() + index / kElementsPerPage);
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

  TableVector<std::unique_ptr<Element, PageDeleter>> pages_;
};

}  // namespace blocknat::nat
