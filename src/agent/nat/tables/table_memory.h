#pragma once

#include <cstddef>
#include <functional>
#include <vector>

namespace blocknat::nat {

inline constexpr std::size_t kTablePageSize = 16384;

/// Returns kTablePageSize uninitialized bytes, aligned to a cache line. Thread-safe. A process
/// with large tables gets them from transparent huge pages, which removes most TLB misses.
void* allocate_table_page();
void free_table_page(void* page);

/// Returns `size` uninitialized bytes, aligned to a cache line, for a small object on the packet
/// path. Thread-safe. A prefetch from a small page stalls on its TLB miss; one from these does not.
void* allocate_table_object(std::size_t size);
void free_table_object(void* object, std::size_t size);

/// A base of the classes whose heap instances come from allocate_table_object.
struct TableObject {
  static void* operator new(std::size_t size) { return allocate_table_object(size); }
  static void operator delete(void* object, std::size_t size) { free_table_object(object, size); }
};

template <typename Element>
struct TableAllocator {
  using value_type = Element;
  // NOLINTNEXTLINE(bugprone-sizeof-expression): an element may be a pointer.
  static constexpr std::size_t kElementSize = sizeof(Element);

  Element* allocate(std::size_t count) {
    return static_cast<Element*>(allocate_table_object(count * kElementSize));
  }
  void deallocate(Element* elements, std::size_t count) {
    free_table_object(static_cast<void*>(elements), count * kElementSize);
  }
  bool operator==(const TableAllocator&) const = default;
};

template <typename Element>
using TableVector = std::vector<Element, TableAllocator<Element>>;

/// allocate_table_page calls `handler` while few free pages remain. The
/// handler may arrange a later call of add_table_region, but must not allocate table pages.
void set_table_shortage_handler(std::function<void()> handler);
/// Returns resident memory for add_table_region. Thread-safe and slow.
std::byte* prepare_table_region();
void add_table_region(std::byte* region);

}  // namespace blocknat::nat
