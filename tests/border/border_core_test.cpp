#include "border/border_core.h"

#include <gtest/gtest.h>

#include "border/replication/state_file.h"
#include "tests/border/border_tier.h"

namespace blocknat::border {
namespace {

void probe_with_head(BorderTier& tier, std::size_t index) {
  const Revision& head = tier.log.get_state().get_revision();
  tier.get_core(index).get_shared_state().record_probe(
      {.host_id = HostId(1), .revision = {head.epoch, head.sequence}});
}

TEST(BorderReportTest, ReportsFsyncAtOnceOnlyIfAwaited) {
  for (const bool is_awaited : {false, true}) {
    BorderTier tier(1);
    const std::uint64_t sequence = tier.log.get_state().get_revision().sequence;
    tier.log.grant_blocks(HostId(1), {{kBlock.address, 4096}});
    proto::BorderUpdate update = tier.log.make_update(sequence);
    update.set_awaits_durability(is_awaited);

    ASSERT_TRUE(tier.get_core(0).handle_update(update, tier.time));
    tier.get_core(0).handle_write_completion(/*succeeded=*/true, tier.time);

    EXPECT_EQ(tier.borders[0].last_report.durable_revision().sequence(),
              is_awaited ? sequence + 1 : sequence);
  }
}

TEST(BorderReportTest, ReportsTheHashOfTheNewestProbedRevision) {
  BorderTier tier(1);
  const auto report_after_probe = [&](std::uint64_t sequence, std::uint32_t hash) {
    tier.get_core(0).get_shared_state().record_probe(
        {.host_id = HostId(1), .revision = {1, sequence}, .revision_hash = hash});
    tier.run_for(500ms);
    return from_proto(tier.borders[0].last_report.agent_revision());
  };

  EXPECT_EQ(report_after_probe(50, 7), (Revision{1, 50, 7}));
  EXPECT_EQ(report_after_probe(51, 0), (Revision{1, 51, 0}));
  EXPECT_EQ(report_after_probe(50, 7), (Revision{1, 51, 0}));
  EXPECT_EQ(report_after_probe(51, 8), (Revision{1, 51, 8}));
  EXPECT_EQ(report_after_probe(51, 0), (Revision{1, 51, 8}));
}

TEST(BorderReportTest, CompletesAStateWithoutVmsFromAnOlderSnapshotAndSavesIt) {
  BorderTier tier(1);
  tier.borders[0].disk = kStateFileHeader;
  append_state_record(tier.borders[0].disk, StateRecordKind::Snapshot,
                      tier.log.get_state().encode_snapshot(StateScope::Border));
  tier.restart_border(0);
  tier.run_for(500ms);
  ASSERT_FALSE(tier.borders[0].last_report.has_full_state());
  const std::string full_snapshot = tier.log.get_state().encode_border_snapshot();
  tier.log.grant_blocks(HostId(1), {{kBlock.address, 4096}});
  tier.run_for(500ms);
  proto::BorderUpdate update = tier.log.make_update(tier.log.get_state().get_revision().sequence);
  update.set_snapshot(full_snapshot);

  ASSERT_TRUE(tier.get_core(0).handle_update(update, tier.time));
  tier.run_for(500ms);

  EXPECT_TRUE(tier.is_forwarding_at_head(0));
  EXPECT_TRUE(tier.borders[0].last_report.has_full_state());
  EXPECT_TRUE(Replica(tier.borders[0].disk).get_state().has_full_scope());
}

TEST(BorderReportTest, ReportsTheReplacedStateUntilTheMembershipIsVerified) {
  BorderTier tier(3);
  const proto::BorderReport& report = tier.borders[0].last_report;
  EXPECT_FALSE(report.has_replaced_state());
  tier.borders[1].disk.clear();
  tier.restart_border(1);
  tier.log.revoke_all_blocks();
  tier.run_for(1s);

  EXPECT_EQ(report.replaced_state().membership().members_size(), 3);
  EXPECT_GT(report.replaced_state().inheritance().probations().groups_size(), 0);
  EXPECT_TRUE(report.replaced_state().is_confirmed());
  EXPECT_FALSE(tier.borders[1].last_report.replaced_state().is_confirmed());

  tier.log.set_members(3);
  tier.run_for(1s);
  EXPECT_FALSE(report.has_replaced_state());
}

TEST(BorderFragmentTest, BordersThatAreAllDrainedAgreeOnWhoReassembles) {
  BorderTier tier(3);
  tier.log.set_members(3, /*drained_count=*/3);
  tier.run_for(1s);

  for (std::size_t index = 0; index < 3; ++index) {
    ForwardingView view;
    std::uint64_t version = 0;
    tier.get_core(index).get_shared_state().refresh_view(view, version);
    ASSERT_EQ(tier.get_core(index).get_condition(), BorderCondition::Drained);
    EXPECT_EQ(std::set(view.reassembly_borders.begin(), view.reassembly_borders.end()).size(), 3U);
  }
}

/// Expects that every running border has the same reassembly borders, and returns their number.
std::size_t count_agreed_reassembly_borders(BorderTier& tier) {
  std::set<std::set<Endpoint>> selections;
  for (TestBorder& border : tier.borders) {
    if (border.core) {
      ForwardingView view;
      std::uint64_t version = 0;
      border.core->get_shared_state().refresh_view(view, version);
      selections.emplace(view.reassembly_borders.begin(), view.reassembly_borders.end());
    }
  }
  EXPECT_EQ(selections.size(), 1U);
  return selections.begin()->size();
}

TEST(BorderFragmentTest, BordersWithACutLinkAgreeOnThoseThatBothHear) {
  for (const std::size_t border_count : {3, 5}) {
    BorderTier tier(border_count);
    tier.borders[0].unreachable_peers = {get_border_name(1)};
    tier.borders[1].unreachable_peers = {get_border_name(0)};
    tier.run_for(600ms);
    EXPECT_EQ(count_agreed_reassembly_borders(tier), border_count - 2);

    tier.borders[0].unreachable_peers = tier.borders[1].unreachable_peers = {};
    tier.run_for(300ms);
    EXPECT_EQ(count_agreed_reassembly_borders(tier), border_count);

    tier.borders[2].core.reset();
    tier.run_for(600ms);
    EXPECT_EQ(count_agreed_reassembly_borders(tier), border_count - 1);
  }
}

TEST(BorderStartTest, OwnDiskAloneIsNeverEnough) {
  BorderTier tier(1);
  ASSERT_EQ(tier.get_core(0).get_catch_up_source(), CatchUpSource::Controller);
  tier.is_controller_up = false;

  tier.restart_border(0);
  tier.run_for(10s);

  EXPECT_EQ(tier.get_core(0).get_state().get_revision(), tier.log.get_state().get_revision());
  EXPECT_EQ(tier.get_core(0).get_condition(), BorderCondition::CatchingUp);
  EXPECT_FALSE(tier.borders[0].is_mirror_forwarding);
}

TEST(BorderStartTest, IgnoresConfirmationsForThePreviousProcess) {
  BorderTier tier(2);
  proto::BorderUpdate old_update = tier.log.make_update(0);
  old_update.set_confirmed_boot_id(tier.borders[0].last_report.boot_id());
  tier.get_core(1).handle_timeout(tier.time += 200ms);
  const proto::GossipMessage old_gossip = tier.borders[1].gossip_queue.at(0).second;
  ASSERT_TRUE(old_gossip.forwarding());
  tier.restart_border(0);

  ASSERT_TRUE(tier.get_core(0).handle_update(old_update, tier.time + 1s));
  ASSERT_TRUE(tier.get_core(0).handle_gossip("border-1", old_gossip, tier.time + 1s));

  EXPECT_FALSE(tier.get_core(0).is_forwarding());
}

TEST(BorderStartTest, EmptyBordersCatchUpFromPeersOneAfterAnother) {
  BorderTier tier(3);
  tier.is_controller_up = false;
  for (std::size_t index = 0; index < 3; ++index) {
    tier.borders[index].disk.clear();
    tier.restart_border(index);
    tier.run_for(300ms);

    EXPECT_TRUE(tier.is_forwarding_at_head(index));
    EXPECT_EQ(tier.get_core(index).get_catch_up_source(), CatchUpSource::Peer);
  }
}

TEST(BorderStartTest, BorderThatLostItsDiskStaysUnconfirmedUntilTheStoreAnswers) {
  BorderTier tier(3);
  tier.is_controller_up = false;
  tier.borders[0].disk.clear();
  // The second start reads the state that the first copied from a peer.
  for (int start = 0; start < 2; ++start) {
    tier.restart_border(0);
    tier.run_for(1s);

    EXPECT_TRUE(tier.is_forwarding_at_head(0));
    EXPECT_TRUE(tier.get_core(0).is_unconfirmed());
  }
  tier.is_controller_up = true;
  tier.restart_border(0);
  tier.run_for(1s);
  EXPECT_FALSE(tier.get_core(0).is_unconfirmed());
  tier.is_controller_up = false;
  tier.restart_border(0);
  EXPECT_FALSE(tier.get_core(0).is_unconfirmed());
}

TEST(BorderStartTest, ColdStartTakesTheNewestDiskOfMoreThanTwoThirds) {
  BorderTier tier(4);
  const std::string old_disk = tier.borders[0].disk;
  tier.borders[1].core.reset();
  tier.log.fence_block(kBlock);
  tier.run_for(1s);
  tier.is_controller_up = false;
  tier.borders[0].disk = old_disk;
  tier.restart_all_borders();
  tier.borders[2].core.reset();
  tier.borders[3].core.reset();
  tier.run_for(5s);
  EXPECT_FALSE(tier.get_core(0).is_forwarding() || tier.get_core(1).is_forwarding());

  tier.restart_border(2);
  tier.run_for(500ms);

  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(tier.is_forwarding_at_head(index));
  }
}

TEST(BorderStartTest, OldDisksWaitWhileAControllerAnnouncesANewerHead) {
  BorderTier tier(3);
  tier.is_controller_up = false;
  tier.log.fence_block(kBlock);
  tier.restart_all_borders();
  proto::BorderUpdate heartbeat;
  *heartbeat.mutable_head() = tier.log.make_update(0).head();

  for (int count = 0; count < 20; ++count) {
    for (std::size_t index = 0; index < 3; ++index) {
      ASSERT_TRUE(tier.get_core(index).handle_update(heartbeat, tier.time));
      ASSERT_FALSE(tier.get_core(index).is_forwarding());
    }
    tier.run_for(100ms);
  }

  tier.is_controller_up = true;
  tier.run_for(200ms);
  EXPECT_TRUE(tier.is_forwarding_at_head(0));
}

TEST(BorderStartTest, DisksWaitForANewerPeerOnlyWhileItIsAlive) {
  BorderTier tier(4);
  tier.is_controller_up = false;
  tier.log.fence_block(kBlock);
  tier.restart_all_borders();
  tier.borders[3].core.reset();
  tier.run_for(200ms);
  proto::GossipMessage message;
  message.set_boot_id(99);
  *message.mutable_applied_revision() = tier.log.make_update(0).head();
  for (std::size_t index = 0; index < 3; ++index) {
    message.set_recipient_boot_id(tier.borders[index].last_report.boot_id());
    ASSERT_TRUE(tier.get_core(index).handle_gossip("border-3", message, tier.time));
  }

  tier.run_for(Peer::kTimeout - 50ms);
  EXPECT_FALSE(tier.get_core(0).is_forwarding());
  tier.run_for(200ms);
  EXPECT_TRUE(tier.get_core(0).is_forwarding());
}

TEST(BorderStartTest, EmptyDiskNeverCountsInAColdStart) {
  BorderTier tier(3);
  tier.is_controller_up = false;
  tier.borders[2].disk.clear();
  // The second start would count a copy of a peer's disk that the first had saved.
  for (int start = 0; start < 2; ++start) {
    tier.restart_all_borders();
    tier.run_for(5s);

    for (std::size_t index = 0; index < 3; ++index) {
      EXPECT_FALSE(tier.get_core(index).is_forwarding());
    }
  }
}

TEST(BorderStartTest, WaitsWhileBehindAnAgentsProbe) {
  BorderTier tier(2);
  tier.is_controller_up = false;
  tier.log.fence_block(kBlock);
  tier.restart_border(0);
  probe_with_head(tier, 0);
  tier.run_for(5s);
  EXPECT_FALSE(tier.get_core(0).is_forwarding());
  EXPECT_TRUE(tier.borders[0].last_report.caught_up()) << "a store cold start must count it";

  tier.is_controller_up = true;
  tier.run_for(100ms);

  EXPECT_TRUE(tier.is_forwarding_at_head(0));
}

TEST(BorderStartTest, DisksWaitWhileBehindAnAgentThatProbesOnlyAPeer) {
  BorderTier tier(2);
  tier.is_controller_up = false;
  tier.log.fence_block(kBlock);
  tier.restart_all_borders();
  probe_with_head(tier, 0);
  tier.run_for(5s);
  EXPECT_FALSE(tier.get_core(0).is_forwarding());
  EXPECT_FALSE(tier.get_core(1).is_forwarding());

  tier.is_controller_up = true;
  tier.run_for(100ms);

  EXPECT_TRUE(tier.is_forwarding_at_head(1));
}

TEST(BorderCoreTest, PeerPushesEntriesToABorderWithoutAController) {
  BorderTier tier(3);
  tier.borders[0].reaches_controller = false;
  tier.run_for(1s);

  tier.log.fence_block(kBlock);
  tier.run_for(5ms);

  EXPECT_TRUE(tier.is_forwarding_at_head(0));
  EXPECT_EQ(tier.get_core(0).get_condition(), BorderCondition::Healthy);
}

TEST(BorderCoreTest, ReloadsFromAPeerWhenBeyondAForkPoint) {
  BorderTier tier(2);
  const TestLog fork_point = tier.log;
  tier.borders[1].core.reset();
  tier.log.free_block(kBlock);
  tier.log.grant_blocks(HostId(2), {kBlock});
  tier.run_for(100ms);
  tier.log = fork_point;
  tier.log.start_epoch();

  tier.borders[0].reaches_controller = false;
  tier.restart_border(1);
  tier.run_for(1s);

  EXPECT_TRUE(tier.is_forwarding_at_head(0));
  EXPECT_EQ(Replica(tier.borders[0].disk).get_revision(), tier.log.get_state().get_revision());
}

TEST(BorderCoreTest, ReportsOnlyWhatTheDiskHasAccepted) {
  BorderTier tier(2);
  const Revision saved_revision = tier.log.get_state().get_revision();
  TestBorder& border = tier.borders[0];
  border.is_disk_working = false;
  tier.log.fence_block(kBlock);
  proto::BorderUpdate promise;
  promise.set_promised_epoch(5);
  ASSERT_TRUE(tier.get_core(1).handle_update(promise, tier.time));
  tier.run_for(3s);
  EXPECT_TRUE(tier.is_forwarding_at_head(0));
  EXPECT_EQ(from_proto(border.last_report.durable_revision()), saved_revision);
  EXPECT_EQ(border.last_report.promised_epoch(), 0U);

  border.is_disk_working = true;
  tier.run_for(2s);
  tier.restart_border(0);
  border.core->handle_timeout(tier.time);

  EXPECT_EQ(from_proto(border.last_report.durable_revision()), tier.log.get_state().get_revision());
  EXPECT_EQ(border.last_report.promised_epoch(), 5U);
}

TEST(BorderCoreTest, StopsForwardingWhenRemoved) {
  BorderTier tier(2);
  ASSERT_TRUE(tier.borders[1].is_mirror_forwarding);

  tier.log.set_members(1);
  tier.run_for(100ms);

  EXPECT_EQ(tier.get_core(1).get_condition(), BorderCondition::NotMember);
  EXPECT_FALSE(tier.borders[1].is_mirror_forwarding);
  EXPECT_TRUE(tier.borders[1].last_report.caught_up());
}

TEST(BorderCoreTest, DegradedBordersAskTheRouterToPreferOthers) {
  BorderTier tier(6);
  tier.log.set_members(6, /*drained_count=*/1);
  tier.run_for(100ms);
  tier.is_controller_up = false;
  tier.borders[1].answered_echo_count = 0;
  tier.borders[2].reaches_peers = false;
  tier.log.fence_block(kBlock);
  probe_with_head(tier, 3);
  tier.get_core(4).set_uplink_up(false, tier.time);

  tier.run_for(600ms);

  using enum BorderCondition;
  using enum link::HelloState;
  const std::vector<std::pair<BorderCondition, link::HelloState>> expected = {
      {Drained, PreferOthers},  {HostsUnreachable, PreferOthers},
      {Isolated, PreferOthers}, {Lagging, PreferOthers},
      {UplinkDown, Down},       {Healthy, Up}};
  for (std::size_t index = 0; index < expected.size(); ++index) {
    const BorderCondition condition = tier.get_core(index).get_condition();
    EXPECT_EQ(std::pair(condition, get_routing_state(condition)), expected[index]) << index;
    EXPECT_TRUE(tier.get_core(index).is_forwarding());
    EXPECT_EQ(tier.borders[index].last_report.drained(), index == 0);
  }
}

TEST(BorderCoreTest, DistinguishesDeadHostsFromAPartition) {
  BorderTier tier(3);
  for (TestBorder& border : tier.borders) {
    border.answered_echo_count = 3;
  }
  tier.borders[1].reaches_controller = false;
  tier.run_for(1s);
  EXPECT_EQ(tier.get_core(0).get_condition(), BorderCondition::Healthy);
  EXPECT_EQ(tier.get_core(1).get_condition(), BorderCondition::HostsUnreachable);

  tier.borders[2].answered_echo_count = 10;
  tier.run_for(1s);

  EXPECT_EQ(tier.get_core(0).get_condition(), BorderCondition::HostsUnreachable);
}

TEST(StateFileTest, DamageAtAnyOffsetYieldsTheRevisionBeforeIt) {
  BorderTier tier(1);
  const std::string& disk = tier.borders[0].disk;
  const std::size_t intact_size = disk.size();
  const Revision intact_revision = tier.log.get_state().get_revision();
  tier.log.fence_block(kBlock);
  tier.run_for(100ms);
  ASSERT_EQ(Replica(disk).get_revision(), tier.log.get_state().get_revision());

  for (std::size_t offset = 0; offset < disk.size(); ++offset) {
    std::string corrupted = disk;
    corrupted[offset] ^= 1;
    for (const std::string& damaged : {disk.substr(0, offset), corrupted}) {
      const Replica replica(damaged);
      EXPECT_EQ(replica.get_revision(),
                offset >= intact_size || replica.has_disk_state() ? intact_revision : Revision());
    }
  }
}

TEST(StateFileTest, PromiseBeforeCatchUpKeepsTheSavedState) {
  BorderTier tier(1);
  tier.is_controller_up = false;
  tier.borders[0].disk += "torn record";
  tier.restart_border(0);
  proto::BorderUpdate promise;
  promise.set_promised_epoch(5);

  ASSERT_TRUE(tier.get_core(0).handle_update(promise, tier.time));
  tier.run_for(100ms);

  const Replica replica(tier.borders[0].disk);
  EXPECT_EQ(replica.get_promised_epoch(), 5U);
  EXPECT_EQ(replica.get_revision(), tier.log.get_state().get_revision());
}

}  // namespace
}  // namespace blocknat::border
