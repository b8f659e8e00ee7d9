#include <gtest/gtest.h>

#include "tests/border/border_tier.h"
#include "tests/support/deferred_task_runner.h"

namespace blocknat::border {
namespace {

constexpr BlockKey kLaterBlock{kPublicAddress, 4096};

TEST(SnapshotLoadingTest, BordersKeepReportingWhileOneEncodesAndAnotherDecodesASnapshot) {
  DeferredTaskRunner runner;
  BorderTier tier(3);
  for (TestBorder& border : tier.borders) {
    border.task_runner = &runner;
  }
  tier.borders[0].disk.clear();
  tier.borders[0].reaches_controller = false;
  tier.restart_all_borders();

  for (const char* stage : {"encoding", "decoding"}) {
    SCOPED_TRACE(stage);
    const std::uint64_t report_sequence = tier.borders[0].last_report.report_sequence();
    tier.log.grant_blocks(HostId(2), {kLaterBlock});
    tier.run_for(10s);
    tier.log.free_block(kLaterBlock);
    tier.run_for(100ms);
    EXPECT_GT(tier.borders[0].last_report.report_sequence(), report_sequence + 50);
    EXPECT_FALSE(tier.get_core(0).is_forwarding());
    EXPECT_TRUE(tier.is_forwarding_at_head(1));
    EXPECT_TRUE(tier.is_forwarding_at_head(2));
    ASSERT_EQ(runner.get_task_count(), 1);
    runner.run_tasks();
  }
  tier.run_for(500ms);

  EXPECT_TRUE(tier.is_forwarding_at_head(0));
  EXPECT_EQ(runner.get_task_count(), 0);
}

TEST(SnapshotLoadingTest, NeitherAnAuditNorAnEntryRevertsTheSlotsThatATaskHasInstalled) {
  DeferredTaskRunner runner;
  BorderTier tier(1);
  tier.borders[0].task_runner = &runner;
  tier.restart_border(0);
  tier.run_for(1s);
  tier.is_controller_up = false;
  const std::uint64_t sequence = tier.log.get_state().get_revision().sequence;
  tier.log.fence_block(kBlock);
  const proto::BorderUpdate first_entry = tier.log.make_update(sequence);
  tier.log.free_block(kBlock);
  const LeaseId expected_lease_id = tier.log.grant_blocks(HostId(2), {kBlock});
  proto::BorderUpdate update = tier.log.make_update(UINT64_MAX);
  update.set_snapshot(tier.log.get_state().encode_border_snapshot());
  ASSERT_TRUE(tier.get_core(0).handle_update(update, tier.time));

  runner.run_tasks();
  ASSERT_TRUE(tier.get_core(0).handle_update(first_entry, tier.time + 100ms));
  tier.get_core(0).handle_timeout(tier.time + 100ms);

  const std::vector<InstalledLease> leases = tier.get_core(0).get_installed_table().list_leases();
  ASSERT_EQ(leases.size(), 1);
  EXPECT_EQ(leases[0].lease_id, expected_lease_id);
  EXPECT_TRUE(tier.is_forwarding_at_head(0));
}

TEST(SnapshotLoadingTest, PeerOfThePreviousReleaseGetsAWholeSnapshot) {
  BorderTier tier(2);
  tier.restart_all_borders();
  tier.run_for(1s);
  proto::GossipMessage request;
  request.set_boot_id(99);
  request.set_sequence(1);
  request.set_requests_log(true);
  tier.borders[0].gossip_queue.clear();

  ASSERT_TRUE(tier.get_core(0).handle_gossip(get_border_name(1), request, tier.time));

  ASSERT_EQ(tier.borders[0].gossip_queue.size(), 1);
  EXPECT_EQ(tier.borders[0].gossip_queue[0].second.snapshot(),
            tier.get_core(0).get_state().encode_border_snapshot());
}

}  // namespace
}  // namespace blocknat::border
