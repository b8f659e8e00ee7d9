#pragma once

#include <cstddef>
#include <functional>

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

}  // namespace blocknat::nat
