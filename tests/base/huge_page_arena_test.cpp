#include "base/huge_page_arena.h"

#include <gtest/gtest.h>

#include <cstdint>

#include "base/random.h"

namespace blocknat {
namespace {

TEST(HugePageArenaTest, ObjectsNeverOverlapAndEveryChunkIsFreed) {
  HugePageArena arena;
  arena.prepare_chunks();
  Random random(1);
  std::map<std::byte*, std::size_t> objects;
  std::size_t max_chunk_count = 0;
  for (int step = 0; step < 20'000; ++step) {
    const std::size_t size = 1 + random.draw_below(std::size_t{64} << random.draw_below(21));
    auto* const address = static_cast<std::byte*>(arena.allocate(size));
    ASSERT_EQ(reinterpret_cast<std::uintptr_t>(address) % 64, 0U);
    const auto next = objects.lower_bound(address);
    ASSERT_TRUE(next == objects.end() || address + size <= next->first);
    ASSERT_TRUE(next == objects.begin() ||
                std::prev(next)->first + std::prev(next)->second <= address);
    objects.emplace(address, size);
    max_chunk_count = std::max(max_chunk_count, arena.get_used_chunk_count());
    if (objects.size() == 100) {
      const auto object = objects.extract(std::next(objects.begin(), random.draw_below(100)));
      arena.deallocate(object.key(), object.mapped());
    }
  }
  EXPECT_GT(max_chunk_count, 2U);

  for (const auto& [address, size] : objects) {
    arena.deallocate(address, size);
  }
  EXPECT_EQ(arena.get_used_chunk_count(), 0U);
}

TEST(HugePageArenaTest, ReusesAdjacentFreedObjectsForALargerOne) {
  constexpr std::size_t kSize = HugePageArena::kChunkSize / 4;
  HugePageArena arena;
  const std::vector objects{arena.allocate(kSize), arena.allocate(kSize), arena.allocate(kSize),
                            arena.allocate(kSize)};
  for (const int index : {0, 2, 1}) {
    arena.deallocate(objects[index], kSize);
  }

  EXPECT_EQ(arena.allocate(3 * kSize), objects[0]);

  arena.deallocate(objects[0], 3 * kSize);
  arena.deallocate(objects[3], kSize);
}

}  // namespace
}  // namespace blocknat
