#include "base/copy_on_write.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "base/random.h"

namespace blocknat {
namespace {

TEST(CopyOnWriteTest, CopiesOnlyAValueThatIsShared) {
  CopyOnWrite<std::vector<int>> original({1, 2});
  const int* data = original->data();
  EXPECT_EQ(original.get_mutable().data(), data);

  const CopyOnWrite<std::vector<int>> copy = original;
  EXPECT_EQ(copy->data(), data);
  original.get_mutable().push_back(3);

  EXPECT_EQ(*copy, (std::vector{1, 2}));
  EXPECT_EQ(*original, (std::vector{1, 2, 3}));
}

TEST(ShardedMapTest, EachCopyKeepsTheEntriesOfItsMoment) {
  constexpr std::uint64_t kKeyCount = 2000;
  Random random(1);
  ShardedMap<std::uint64_t, int> map;
  std::map<std::uint64_t, int> expected_map;
  std::vector<std::pair<decltype(map), decltype(expected_map)>> copies;
  for (int step = 0; step < 20'000; ++step) {
    const std::uint64_t key = random.draw_below(kKeyCount);
    if (random.draw_bool(0.6)) {
      map.set_value(key, expected_map[key] = step);
    } else {
      map.erase_key(key);
      expected_map.erase(key);
    }
    if (step % 1000 == 0) {
      copies.emplace_back(map, expected_map);
    }
  }

  for (const auto& [copy, expected_copy] : copies) {
    ASSERT_EQ(copy.size(), expected_copy.size());
    for (std::uint64_t key = 0; key < kKeyCount; ++key) {
      const int* value = copy.find_value(key);
      ASSERT_EQ(value != nullptr ? *value : -1,
                expected_copy.contains(key) ? expected_copy.at(key) : -1);
    }
  }
}

}  // namespace
}  // namespace blocknat
