// Work on a whole state may take any time, and delays only what needs its result.

#include <gtest/gtest.h>

#include "tests/controller/test_region.h"
#include "tests/support/deferred_task_runner.h"

namespace blocknat::controller {
namespace {

class BackgroundTaskTest : public testing::Test {
 protected:
  BackgroundTaskTest() {
    region_.task_runner = &runner_;
    region_.max_entries_per_checkpoint = 1;
    for (std::size_t index = 0; index < 3; ++index) {
      region_.kill_controller(index);
      region_.start_controller(index);
    }
    region_.run_for(2s);
  }

  DeferredTaskRunner runner_;
  TestRegion region_;
};

TEST_F(BackgroundTaskTest, LeaderGrantsWhileACheckpointAndASnapshotAreEncoded) {
  const std::uint64_t term = region_.get_leader().get_state().get_leader().term();
  region_.restart_border_empty(0);
  region_.run_for(20s);

  EXPECT_TRUE(region_.lease_blocks(0, 3));
  EXPECT_FALSE(region_.log.checkpoint);
  EXPECT_EQ(region_.borders[0].snapshot_count, 0);

  runner_.run_tasks();
  region_.run_for(500ms);
  EXPECT_TRUE(region_.log.checkpoint);
  EXPECT_EQ(region_.borders[0].follower.get_revision(),
            region_.get_leader().get_state().get_revision());
  EXPECT_EQ(region_.get_leader().get_state().get_leader().term(), term);
}

TEST_F(BackgroundTaskTest, ControllerIsHeardWhileItDecodesACheckpoint) {
  ASSERT_TRUE(region_.lease_blocks(0, 3));
  runner_.run_tasks();
  region_.run_for(100ms);
  ASSERT_TRUE(region_.log.checkpoint);
  const std::size_t index = (region_.get_leader_index() + 1) % 3;
  region_.kill_controller(index);
  region_.start_controller(index);
  region_.run_for(20s);

  EXPECT_FALSE(region_.get_controller(index).is_ready());
  EXPECT_TRUE(region_.get_leader().get_cluster_status().controllers.at(index).is_reachable);

  runner_.run_tasks();
  region_.run_for(500ms);
  EXPECT_TRUE(region_.get_controller(index).is_ready());
  EXPECT_EQ(region_.get_controller(index).get_state().get_leases().get_digest(),
            region_.get_leases().get_digest());
}

}  // namespace
}  // namespace blocknat::controller
