#include <gtest/gtest.h>

#include "tests/controller/test_region.h"

namespace blocknat::controller {
namespace {

class DrainDeadlineTest : public testing::Test, protected TestRegion {
 protected:
  void start_drain(Duration timeout) {
    ASSERT_TRUE(lease_blocks(0, 1));
    proto::ApplyRequest request;
    proto::AddressDrain& drain = *request.add_address_drains();
    drain.set_address(kShopAddress.get_value());
    drain.set_deadline_unix_ms(20'000);  // From a wall clock that is an hour behind the leader's.
    request.set_drain_timeout_ms(to_milliseconds(timeout));
    ASSERT_TRUE(apply_request(request, 1));
  }

  bool run_until_removal(Duration timeout) {
    return run_until(
        [this] {
          return get_leader().get_state().get_resources().find_address_gateway(
                     kShopAddress.get_value()) == nullptr;
        },
        timeout);
  }
};

TEST_F(DrainDeadlineTest, DurationIsMeasuredOnTheLeadersClock) {
  start_drain(20s);
  EXPECT_FALSE(run_until_removal(19s));
  EXPECT_TRUE(run_until_removal(3s));
}

TEST_F(DrainDeadlineTest, ClockThatIsAheadDoesNotEndADrainEarly) {
  start_drain(20s);
  wall_clock_error = {.unix_ms = 600'000, .is_compared = false};
  EXPECT_FALSE(run_until_removal(5s));
  wall_clock_error = {.unix_ms = 600'000, .uncertainty_ms = 600'000};
  EXPECT_FALSE(run_until_removal(14s));
  EXPECT_TRUE(run_until_removal(3s));
}

TEST_F(DrainDeadlineTest, ClockThatIsBehindDoesNotShortenANewDrain) {
  wall_clock_error = {.unix_ms = -600'000, .uncertainty_ms = 600'000};
  start_drain(20s);
  wall_clock_error = {};
  EXPECT_FALSE(run_until_removal(19s));
  EXPECT_TRUE(run_until_removal(3s));
}

}  // namespace
}  // namespace blocknat::controller
