#include "api/administration/majority_clock.h"

#include <gtest/gtest.h>

namespace blocknat::api {
namespace {

constexpr std::int64_t kTime = 1'800'000'000'000;
constexpr std::int64_t kHour = 3'600'000;

TEST(MajorityClockTest, OwnClockIsKeptUnlessAMajorityContradictsIt) {
  EXPECT_EQ(select_majority_time(kTime, {}), kTime);
  EXPECT_EQ(select_majority_time(kTime, {kTime + kHour}), kTime);
  EXPECT_EQ(select_majority_time(kTime, {kTime + kHour, kTime - kHour}), kTime);
  EXPECT_EQ(select_majority_time(kTime, {kTime + kHour, kTime + 2000}), kTime);
  EXPECT_EQ(select_majority_time(kTime, {kTime + kHour, kTime + kHour, kTime}), kTime);
}

TEST(MajorityClockTest, OutvotedClockIsReplacedByTheMedian) {
  EXPECT_EQ(select_majority_time(kTime + kHour, {kTime - 5, kTime}), kTime);
  EXPECT_EQ(select_majority_time(kTime - kHour, {kTime + 5, kTime}), kTime);
  EXPECT_EQ(select_majority_time(kTime + kHour, {kTime + kHour, kTime, kTime, kTime}), kTime);
}

TEST(MajorityClockTest, PeerWithAConfirmedTimeOutvotesTheOwnClock) {
  EXPECT_EQ(find_confirmed_time({kTime, 3, {kTime + kHour, kTime}}), kTime);
  const ClockReadings readings{kTime + kHour, 3, {kTime}, kTime};
  EXPECT_EQ(find_confirmed_time(readings), std::nullopt);
  EXPECT_EQ(select_wall_time(readings).unix_ms, kTime);
  EXPECT_EQ(select_wall_time(readings).uncertainty_ms, 0);
}

TEST(MajorityClockTest, UncertaintyCoversAClockThatIsNotOutvoted) {
  for (const ClockReadings& readings :
       {ClockReadings{kTime + kHour, 3, {kTime}},
        ClockReadings{kTime - kHour, 5, {kTime - kHour, kTime}},
        ClockReadings{.own_unix_ms = kTime + kHour, .border_unix_ms = {kTime}}}) {
    const WallTime time = select_wall_time(readings);
    EXPECT_LE(time.get_earliest_unix_ms(), kTime);
    EXPECT_GE(time.get_latest_unix_ms(), kTime);
  }
}

TEST(MajorityClockTest, AgreeingClocksHaveNoUncertainty) {
  for (const ClockReadings& readings :
       {ClockReadings{kTime, 3, {kTime + 2000}},
        ClockReadings{kTime, 3, {kTime + kHour, kTime - kHour}},
        ClockReadings{.own_unix_ms = kTime, .border_unix_ms = {kTime - 9000, kTime - kHour}}}) {
    const WallTime time = select_wall_time(readings);
    EXPECT_EQ(time.uncertainty_ms, 0);
    EXPECT_TRUE(time.has_reached(kTime));
  }
  EXPECT_FALSE(select_wall_time({kTime}).has_reached(0));
}

}  // namespace
}  // namespace blocknat::api
