#include <gtest/gtest.h>

#include "protocol/tunnel.h"
#include "tests/controller/test_region.h"

namespace blocknat::controller {
namespace {

class FailoverTest : public testing::Test, protected TestRegion {
 protected:
  void restart_controllers() {
    for (std::size_t index = 0; index < 3; ++index) {
      start_controller(index);
    }
  }
};

TEST_F(FailoverTest, GrantsResumeWithinOneSecondOfLosingTheLeader) {
  ASSERT_EQ(get_leader_index(), 0);
  kill_controller(0);
  EXPECT_TRUE(lease_blocks(1, 2, 1s));
}

TEST_F(FailoverTest, PausedLeaderYieldsAndServesItsAgents) {
  set_controller_paused(0, true);
  agents[0].request_blocks(1, 300);
  ASSERT_TRUE(lease_blocks(1, 300, 2s));
  set_controller_paused(0, false);
  ASSERT_TRUE(lease_blocks(0, 300));
  EXPECT_FALSE(get_controller(0).is_leader());
  EXPECT_EQ(get_leases().get_leased_count(), 600);
  EXPECT_EQ(get_controller(0).get_state().get_leases().get_digest(), get_leases().get_digest());
}

TEST_F(FailoverTest, UnknownAppendOutcomeGrantsOnce) {
  log.unknown_outcome_count = 3;
  ASSERT_TRUE(lease_blocks(0, 2));
  run_for(500ms);
  EXPECT_EQ(get_leases().get_leased_count(), 2);
  EXPECT_EQ(get_leader().get_statistics().takeover_count, 1);
}

TEST_F(FailoverTest, AwaitsBorderDurabilityOnlyWhileAControllerIsDown) {
  borders[0].was_durability_requested = false;
  ASSERT_TRUE(lease_blocks(0, 1));
  EXPECT_FALSE(borders[0].was_durability_requested);
  kill_controller(2);
  run_for(kPeerTimeout);
  ASSERT_TRUE(lease_blocks(0, 2));
  EXPECT_TRUE(borders[0].was_durability_requested);
}

TEST_F(FailoverTest, BareMajorityRevealsOnlyWithAThirdOfTheBorders) {
  kill_controller(2);
  for (TestBorder& border : borders) {
    border.syncs_disk = false;
  }
  EXPECT_FALSE(lease_blocks(0, 1, 3s));
  EXPECT_TRUE(has_alert("WatermarkStalled"));
  borders[1].report.set_promised_epoch(2);
  borders[1].syncs_disk = true;
  EXPECT_FALSE(lease_blocks(0, 1));
  borders[0].syncs_disk = true;
  EXPECT_TRUE(lease_blocks(0, 1));
}

TEST_F(FailoverTest, UnconfirmedBordersDoNotCountTowardTheWatermark) {
  kill_controller(2);
  for (TestBorder& border : borders) {
    border.report.set_unconfirmed(true);
  }
  EXPECT_FALSE(lease_blocks(0, 1));
  borders[0].report.set_unconfirmed(false);
  EXPECT_TRUE(lease_blocks(0, 1));
}

TEST_F(FailoverTest, IsolatedControllerRejectsACommandWithinOneSecond) {
  run_for(3s);
  kill_controller(0);
  kill_controller(1);
  std::optional<CommandOutcome> outcome;
  get_controller(2).submit_apply(manifest,
                                 [&](CommandOutcome result) { outcome = std::move(result); }, {});

  ASSERT_TRUE(run_until([&] { return outcome.has_value(); }, 1s));
  ASSERT_FALSE(outcome->has_value());
  EXPECT_EQ(outcome->error().code(), proto::ApplyError::UNAVAILABLE);
}

TEST_F(FailoverTest, BordersGetNoInheritedEntryBeforeTheEpochHasCommitted) {
  borders[0].receives_updates = false;
  ASSERT_TRUE(lease_blocks(0, 1));
  log.epoch = 2;
  log.accepts_appends = false;
  restart_controllers();
  borders[0].receives_updates = true;
  run_for(2s);
  EXPECT_EQ(borders[0].follower.get_state().get_leases().get_leased_count(), 0);

  log.accepts_appends = true;
  run_for(2s);
  EXPECT_EQ(borders[0].follower.get_state().get_leases().get_leased_count(), 1);
}

TEST_F(FailoverTest, RestartFromCheckpointResendsNothing) {
  for (std::uint32_t block_count = 1; block_count <= 20; ++block_count) {
    ASSERT_TRUE(lease_blocks(0, block_count));
  }
  ASSERT_TRUE(log.checkpoint.has_value());
  const int full_update_count = agents[0].full_update_count;
  restart_controllers();
  ASSERT_TRUE(lease_blocks(0, 21));
  EXPECT_EQ(agents[0].full_update_count, full_update_count);
  EXPECT_EQ(get_leader().get_statistics().border_snapshot_count, 0);
}

TEST_F(FailoverTest, BorderBeyondForkPointReloads) {
  kill_controller(2);
  for (TestBorder& border : borders) {
    border.syncs_disk = false;
  }
  ASSERT_FALSE(lease_blocks(0, 5));
  ASSERT_EQ(borders[0].follower.get_state().get_leases().get_leased_count(), 5);
  log.entries.pop_back();
  log.epoch = 2;
  for (TestBorder& border : borders) {
    border.syncs_disk = true;
  }
  ASSERT_TRUE(lease_blocks(0, 2, 2s));
  EXPECT_EQ(borders[0].follower.get_state().get_leases().get_leased_count(), 2);
  EXPECT_FALSE(has_alert("HistoryLost"));
}

/// A cold start adopts an old disk that ends with an entry that its epoch had overwritten.
class ReplacedEntryTest : public FailoverTest {
 protected:
  void start_epoch_with_another_last_entry() {
    store::AppendRequest& request = log.entries.back();
    proto::LogEntry entry = decode_entry(request.entry)->entry;
    entry.clear_records();
    request.entry = entry.SerializeAsString();
    request.new_head = to_log_head(decode_entry(request.entry)->revision);
    log.epoch = 2;
    log.accepts_appends = false;
    restart_controllers();
    run_for(500ms);
    log.accepts_appends = true;
    run_for(1s);
  }
};

TEST_F(ReplacedEntryTest, UnpublishedEntryOnABorderIsNoHistoryLoss) {
  kill_controller(2);
  for (TestBorder& border : borders) {
    border.syncs_disk = false;
  }
  ASSERT_FALSE(lease_blocks(0, 5));
  ASSERT_EQ(borders[0].follower.get_state().get_leases().get_leased_count(), 5);
  agents[0].report.clear_demands();
  borders[0].is_connected = false;
  start_epoch_with_another_last_entry();
  borders[0].is_connected = true;
  run_for(1s);

  EXPECT_FALSE(has_alert("HistoryLost"));
  ASSERT_TRUE(lease_blocks(0, 2));
  for (const TestBorder& border : borders) {
    EXPECT_EQ(border.follower.get_state().get_leases().get_leased_count(), 2);
  }
}

TEST_F(ReplacedEntryTest, PublishedEntryIsAHistoryLoss) {
  ASSERT_TRUE(lease_blocks(0, 5));
  start_epoch_with_another_last_entry();
  EXPECT_TRUE(has_alert("HistoryLost"));
}

class HistoryLossTest : public FailoverTest, public testing::WithParamInterface<std::uint64_t> {};

TEST_P(HistoryLossTest, StopsGrantsUntilForcedEpochRevokesEveryBlock) {
  ASSERT_TRUE(lease_blocks(0, 2));
  log.entries.pop_back();
  log.epoch = GetParam();
  restart_controllers();
  run_for(1s);
  EXPECT_TRUE(has_alert("HistoryLost"));
  EXPECT_FALSE(lease_blocks(1, 1));

  log.epoch = log.forced_epoch = 9;
  run_for(2s);
  EXPECT_FALSE(has_alert("HistoryLost"));
  EXPECT_EQ(agents[0].get_lease_count(), 0);
  restart_agent(1, /*proves_predecessor_dead=*/true);
  EXPECT_FALSE(lease_blocks(1, 1, tunnel::EgressPermit::kMaxLifetime + kReuseDelay - 2s));
  ASSERT_TRUE(lease_blocks(1, 1, 3s));
  for (const auto& [lease_id, lease] : agents[1].view.get_leases()) {
    EXPECT_EQ(lease.probation_ms() * 1ms, 10min);
  }
}

INSTANTIATE_TEST_SUITE_P(SameAndNewEpoch, HistoryLossTest, testing::Values(1, 2));

TEST(BorderSnapshotTest, LeaderSendsTheFullStateToAnUpgradedBorderUntilItHasIt) {
  TestRegion region;
  region.run_for(1s);
  TestBorder& border = region.borders[0];
  EXPECT_EQ(ClusterState::decode_snapshot(border.follower.get_state().encode_border_snapshot(),
                                          StateScope::Full)
                .value()
                .get_resources()
                .get_vms()
                .size(),
            4);
  const auto count_snapshots = [&] {
    return region.get_leader().get_statistics().border_snapshot_count;
  };
  const std::uint64_t initial_count = count_snapshots();

  border.report.set_has_full_state(false);
  region.run_for(7s);
  EXPECT_EQ(count_snapshots(), initial_count + 2);
  border.report.set_has_full_state(true);
  region.run_for(7s);
  EXPECT_EQ(count_snapshots(), initial_count + 2);
}

}  // namespace
}  // namespace blocknat::controller
