#pragma once

#include <cstddef>

namespace blocknat {

inline constexpr std::size_t kHugePageSize = 2 << 20;

enum class PageSize { Small, Huge };

/// Returns at least `size` bytes of new, untouched memory, aligned to kHugePageSize. Heap memory
/// would not do: once any part of it has been used, it keeps its small pages.
std::byte* map_memory(std::size_t size, PageSize page_size);
void unmap_memory(std::byte* memory, std::size_t size);

}  // namespace blocknat
