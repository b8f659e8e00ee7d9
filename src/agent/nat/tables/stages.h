#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <span>

namespace blocknat::nat {

inline constexpr std::ptrdiff_t kCacheLineSize = 64;
/// Enough items for a prefetch to complete before the next stage reads its target.
inline constexpr std::size_t kStageWidth = 128;

/// Prefetches the bytes from `begin`, which is the start of a cache line, up to `end`.
[[gnu::always_inline]] inline void prefetch_range(const void* begin, const void* end) {
  const auto* const bytes = static_cast<const std::byte*>(begin);
  const std::ptrdiff_t size = static_cast<const std::byte*>(end) - bytes;
  for (std::ptrdiff_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(bytes + offset);
  }
}

template <typename Object>
void prefetch_object(const Object& object) {
  prefetch_range(&object, &object + 1);
}

/// A subset of a group. It is built without branches, whose outcomes would be random.
template <typename Item>
class Selection {
 public:
  void add_if(bool condition, const Item& item) {
    items_[item_count_] = &item;
    item_count_ += condition;
  }
  std::span<const Item* const> get_items() const { return {items_.data(), item_count_}; }

 private:
  std::array<const Item*, kStageWidth> items_;
  std::size_t item_count_ = 0;
};

/// Calls `process` for consecutive groups of at most kStageWidth items.
template <typename Item, typename Function>
void for_each_group(std::span<Item> items, Function process) {
  for (std::size_t offset = 0; offset < items.size(); offset += kStageWidth) {
    process(items.subspan(offset, std::min(items.size() - offset, kStageWidth)));
  }
}

/// Applies each of `stages` in turn to groups of `items`. An early stage prefetches what a later
/// one reads, so that the cache misses of a group overlap.
template <typename Item, typename... Stages>
void run_stages(std::span<Item> items, Stages... stages) {
  for_each_group(items,
                 [&](std::span<Item> group) { (std::ranges::for_each(group, stages), ...); });
}

/// Like run_stages for one group, but each stage runs one chunk of items behind
/// the previous stage. The prefetches of a chunk then complete during the work on other chunks.
template <typename Item, typename... Stages>
[[gnu::always_inline]] inline void run_overlapped_stages(std::span<Item> items, Stages... stages) {
  constexpr std::size_t kChunkSize = 32;
  for (std::size_t front = 0; front < items.size() + (sizeof...(stages) - 1) * kChunkSize;
       front += kChunkSize) {
    // Wraps around for the stages that have not started yet.
    std::size_t offset = front + kChunkSize;
    const auto run_next_stage = [&](auto& stage) __attribute__((always_inline)) {
      offset -= kChunkSize;
      if (offset < items.size()) {
        for (Item& item : items.subspan(offset, std::min(kChunkSize, items.size() - offset))) {
          stage(item);
        }
      }
    };
    (run_next_stage(stages), ...);
  }
}

}  // namespace blocknat::nat
