#include <gtest/gtest.h>

#include <map>

#include "agent/nat/tables/coarse_window.h"
#include "agent/nat/tables/hash_index.h"
#include "agent/nat/tables/paged_map.h"
#include "base/random.h"

namespace blocknat::nat {
namespace {

using HashFunction = std::uint64_t (*)(std::uint64_t);

/// Sends every key to one page until the table has more than 16.
std::uint64_t hash_to_few_pages(std::uint64_t key) {
  return mix_bits(key) & ~(std::uint64_t{15} << 32);
}

std::uint64_t hash_with_collisions(std::uint64_t key) {
  return mix_bits(key < 1000 ? 0 : key % 40);
}

TEST(PagedMapTest, AgreesWithAMapWhileItGrows) {
  for (const HashFunction hash_key : {&mix_bits, &hash_to_few_pages}) {
    Random random(1);
    PagedMap<std::uint64_t, std::uint32_t, HashFunction> table(hash_key);
    std::map<std::uint64_t, std::uint32_t> expected_counts;
    for (int step = 0; step < 60000; ++step) {
      const std::uint64_t key = 1 + random.draw_below(12000);
      ASSERT_EQ(table.find_value(key) != nullptr, expected_counts.contains(key));
      if (random.draw_bool(0.5) && expected_counts.erase(key) != 0) {
        table.erase_key(key);
      } else {
        ASSERT_EQ(++table[key], ++expected_counts[key]);
      }
    }
    for (std::uint32_t page_index = 0; page_index < table.get_page_count(); ++page_index) {
      table.erase_in_page(page_index,
                          [](std::uint64_t /*key*/, std::uint32_t count) { return count == 1; });
    }
    std::erase_if(expected_counts, [](const auto& entry) { return entry.second == 1; });
    std::map<std::uint64_t, std::uint32_t> counts;
    table.visit_entries([&](std::uint64_t key, std::uint32_t count) { counts[key] += count; });
    EXPECT_EQ(counts, expected_counts);
    EXPECT_EQ(table.get_entry_count(), expected_counts.size());
  }
}

TEST(CoarseWindowTest, CoversTheReceiveWindowAndLittleMore) {
  Random random(1);
  for (int step = 0; step < 100000; ++step) {
    const TcpPeerState receiver{.acknowledgment = static_cast<std::uint32_t>(random()),
                                .max_window = static_cast<std::uint16_t>(random()),
                                .window_scale = static_cast<std::uint8_t>(random.draw_below(15))};
    const auto covers_offset = [&](std::uint32_t offset) {
      const std::uint32_t sequence = receiver.acknowledgment + offset;
      return CoarseWindow::cover_receive_window(receiver).overlaps_range(sequence, sequence);
    };
    const std::uint32_t radius = get_scaled_window(receiver) + kMinTcpHistory;
    ASSERT_TRUE(covers_offset(-radius) && covers_offset(0) && covers_offset(radius));
    if (radius < 1U << 28) {
      ASSERT_FALSE(covers_offset(5 * radius) || covers_offset(-5 * radius));
    }
  }
}

class HashIndexTest : public testing::Test {
 protected:
  struct Record {
    std::uint32_t key = 0;
  };

  /// Inserts and erases random keys below `key_count`, and checks a lookup before each change.
  void toggle_keys(std::uint32_t key_count, int step_count, HashFunction hash_key) {
    Random random(1);
    std::vector<std::uint32_t> expected_indexes(key_count, kNoIndex);
    for (int step = 0; step < step_count; ++step) {
      const auto key = static_cast<std::uint32_t>(random.draw_below(key_count));
      std::uint32_t& record_index = expected_indexes[key];
      ASSERT_EQ(
          index.find_index(hash_key(key),
                           [&](std::uint32_t candidate) { return slab[candidate].key == key; }),
          record_index);
      if (record_index != kNoIndex) {
        index.erase_index(hash_key(key), record_index);
        slab.free_index(std::exchange(record_index, kNoIndex));
        continue;
      }
      record_index = slab.allocate_index();
      slab[record_index].key = key;
      int rehash_count = 0;
      index.insert_index(hash_key(key), record_index, slab, [&](const Record& record) {
        ++rehash_count;
        return hash_key(record.key);
      });
      max_rehash_count = std::max(max_rehash_count, rehash_count);
    }
  }

  HashIndex index;
  Slab<Record, &Record::key> slab;
  int max_rehash_count = 0;
};

TEST_F(HashIndexTest, FindsEveryEntryWhenHashesCollide) {
  toggle_keys(2000, 50000, hash_with_collisions);
}

TEST_F(HashIndexTest, FindsEveryEntryWhenAPageFills) {
  toggle_keys(20000, 50000, hash_to_few_pages);
}

TEST_F(HashIndexTest, NoInsertionMovesMoreThanOnePage) {
  toggle_keys(400000, 400000, mix_bits);
  EXPECT_GT(slab.get_record_count(), 150000U);
  EXPECT_GT(max_rehash_count, 0);
  EXPECT_LT(max_rehash_count, 3840);
}

}  // namespace
}  // namespace blocknat::nat
