#include "base/long_hold_set.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace blocknat {
namespace {

constexpr Endpoint kGroup{{203, 0, 113, 1}, 1024};
constexpr std::uint8_t kUdp = 17;
constexpr std::uint8_t kIcmp = 1;

LongHold make_hold(std::uint32_t port_offset, Endpoint remote, std::uint64_t owner = 0) {
  return {kGroup, std::uint64_t{1} << port_offset, kUdp, remote, owner, 1h};
}

Endpoint make_remote(std::uint32_t index, std::uint16_t port) {
  return {Ipv4Address(0xc6336400 + index), port};
}

TEST(LongHoldSetTest, PortsTowardOneDestinationShareOneHold) {
  LongHoldSet holds;
  for (std::uint32_t offset = 0; offset < 63; ++offset) {
    holds.add_hold(make_hold(offset, make_remote(1, 4000)));
  }
  EXPECT_EQ(holds.get_hold_count(), 1U);
  EXPECT_FALSE(holds.covers_hold(make_hold(63, make_remote(1, 4000))));
  EXPECT_FALSE(holds.covers_hold(make_hold(0, make_remote(2, 4000))));
  EXPECT_TRUE(holds.contains_any_port({kGroup.address, 1072}, 16));
  EXPECT_FALSE(holds.contains_any_port({kGroup.address, 1088}, 64));
}

TEST(LongHoldSetTest, OverflowReservesOnlyTheUsedPortsTowardTheCommonService) {
  LongHoldSet holds;
  for (std::uint32_t index = 0; index < 1000; ++index) {
    holds.add_hold(make_hold(index % 8, make_remote(index, 4000)));
  }
  EXPECT_LE(holds.get_hold_count(), LongHoldSet::kMaxHoldsPerGroup);
  EXPECT_TRUE(holds.covers_hold(make_hold(0, make_remote(5000, 4000))));
  EXPECT_FALSE(holds.covers_hold(make_hold(0, make_remote(1, 443))));
  EXPECT_FALSE(holds.covers_hold(make_hold(8, make_remote(1, 4000))));
}

TEST(LongHoldSetTest, OverflowOfOtherServicesSparesDnsAndTheOwner) {
  LongHoldSet holds;
  for (std::uint16_t index = 1; index < 1000; ++index) {
    holds.add_hold(make_hold(0, make_remote(index, 1000 + index), /*owner=*/7));
  }
  EXPECT_TRUE(holds.covers_hold(make_hold(0, make_remote(5000, 443), /*owner=*/7)));
  EXPECT_FALSE(holds.covers_hold(make_hold(0, make_remote(1, 53), /*owner=*/7)));
  EXPECT_FALSE(holds.covers_hold(make_hold(0, make_remote(1, 1001), /*owner=*/0)));
}

TEST(LongHoldSetTest, RestartedHoldDoesNotExtendItsNeighbors) {
  LongHoldSet holds;
  holds.add_hold(make_hold(0, make_remote(1, 4000)));
  LongHold restarted = make_hold(1, make_remote(1, 4000));
  holds.add_hold(restarted);
  restarted.end_time = 2h;
  holds.add_hold(restarted);
  holds.remove_expired_holds(1h);
  EXPECT_EQ(holds.list_holds(), std::vector{restarted});
  holds.remove_expired_holds(2h);
  EXPECT_TRUE(holds.is_empty());
  EXPECT_EQ(holds.get_hold_count(kGroup.address), 0U);
}

TEST(LongHoldSetTest, EveryHoldStaysCoveredUntilItsEndWithinTheLimit) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Random random(seed);
    const std::size_t limit =
        seed % 2 == 0 ? LongHoldSet::kMinHoldLimit : LongHoldSet::kMaxHoldsPerGroup;
    LongHoldSet holds;
    std::vector<LongHold> expected_holds;
    for (Duration time{}; time < 400s; time += 1s) {
      LongHold hold = make_hold(random.draw_below(64),
                                make_remote(random.draw_below(20), 50 + random.draw_below(8)),
                                random.draw_below(6));
      if (random.draw_bool(0.2)) {
        hold.protocol = kIcmp;
        hold.remote.port = 0;
      }
      hold.end_time = time + random.draw_duration(1s, 200s);
      holds.add_hold(hold, limit);
      expected_holds.push_back(hold);
      holds.remove_expired_holds(time);
      ASSERT_LE(holds.get_hold_count(), limit);
      ASSERT_EQ(holds.list_holds().size(), holds.get_hold_count());
      for (const LongHold& expected : expected_holds) {
        ASSERT_TRUE(expected.end_time <= time || holds.covers_hold(expected)) << "seed=" << seed;
      }
    }
  }
}

}  // namespace
}  // namespace blocknat
