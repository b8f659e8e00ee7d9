#include "border/forwarding/echo_window.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace blocknat::border {
namespace {

/// Runs rounds as the forwarder does: samples, with one host that is known to answer.
class EchoWindowTest : public testing::Test {
 protected:
  std::uint32_t run_round(double reached_fraction) {
    window_.start_round(kEchoBurstSize + 1);
    window_.record_answer(HostId(kEchoBurstSize + 1));
    for (std::uint32_t index = 0; index < kEchoBurstSize; ++index) {
      if (random_.draw_bool(reached_fraction)) {
        window_.record_answer(HostId(index + 1));
      }
    }
    return window_.finish_round();
  }

  int count_majorities(double reached_fraction, int round_count) {
    int majority_count = 0;
    for (int round = 0; round < round_count; ++round) {
      majority_count += run_round(reached_fraction) >= 50 ? 1 : 0;
    }
    return majority_count;
  }

 private:
  EchoWindow window_;
  Random random_{1};
};

TEST_F(EchoWindowTest, AThirdOfTheHostsNeverPassesForAMajority) {
  ASSERT_EQ(count_majorities(1, 10), 10);
  count_majorities(1.0 / 3, 10);
  EXPECT_EQ(count_majorities(1.0 / 3, 100'000), 0);
}

TEST_F(EchoWindowTest, TwoThirdsOfTheHostsAreAMajorityAlmostAlways) {
  EXPECT_GT(count_majorities(2.0 / 3, 100'000), 99'500);
}

TEST_F(EchoWindowTest, ReturnOfAllHostsShowsWithinThreeRounds) {
  count_majorities(0, 100);
  EXPECT_EQ(count_majorities(1, 3), 1);
}

TEST_F(EchoWindowTest, SmallMajorityShowsAfterALongWindow) {
  count_majorities(0, 100);
  count_majorities(0.6, 32);
  EXPECT_GT(count_majorities(0.6, 100), 80);
}

TEST(SmallEchoWindowTest, LateAnswersOfAMinorityDoNotAddUpToAMajority) {
  EchoWindow window;
  for (const std::uint32_t answer_count : {3, 3, 3, 6, 6, 3}) {
    window.start_round(7);
    for (std::uint32_t index = 0; index < answer_count; ++index) {
      window.record_answer(HostId(index % 3 + 1));
    }
    EXPECT_EQ(window.finish_round(), 42U);
  }
}

}  // namespace
}  // namespace blocknat::border
