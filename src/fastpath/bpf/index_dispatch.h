#pragma once

// Freestanding: shared by index_dispatch_program.cpp and its loader.

#include <stdint.h>

namespace blocknat::fastpath {

/// The loader replaces this constant in the object file with the interface's index. A map would
/// cost each packet a cache miss.
inline constexpr uint32_t kIndexPlaceholder = 0x6e64'7869;

}  // namespace blocknat::fastpath
