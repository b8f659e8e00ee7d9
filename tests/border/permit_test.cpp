#include <gtest/gtest.h>

#include "tests/border/border_tier.h"

namespace blocknat::border {
namespace {

/// Three borders and three witnesses. The controller is down.
class PermitTest : public testing::Test, protected BorderTier {
 protected:
  PermitTest() : BorderTier(3, 3) {
    running_witness_count = 3;
    log.set_witnesses(3);
    run_for(1s);
    is_controller_up = false;
  }
};

TEST_F(PermitTest, OnePeerOrTwoWitnessesRenewIt) {
  running_witness_count = 0;
  borders[2].core.reset();
  run_for(2 * kPermitDuration);
  EXPECT_TRUE(borders[0].is_mirror_forwarding);

  running_witness_count = 2;
  borders[1].core.reset();
  run_for(2 * kPermitDuration);
  EXPECT_TRUE(borders[0].is_mirror_forwarding);
}

TEST_F(PermitTest, ResetsWaitUntilTheBorderHasTheHeadOfALaterQuorumRead) {
  ResetQueue& resets = get_core(0).get_shared_state().get_resets();
  resets.add_reset({});
  run_for(1s);
  log.grant_blocks(HostId(2), {{kPublicAddress, 2048}});
  proto::BorderUpdate update;
  update.set_permit_token(borders[0].last_report.permit_token());
  *update.mutable_permit_head() = to_proto(log.get_state().get_revision());
  ASSERT_NE(update.permit_token(), 0);

  ASSERT_TRUE(get_core(0).handle_update(update, time));
  EXPECT_TRUE(resets.take_confirmed_resets().empty());
  ASSERT_TRUE(get_core(0).handle_update(log.make_update(/*sequence=*/0), time));

  EXPECT_EQ(resets.take_confirmed_resets().size(), 1U);
}

TEST_F(PermitTest, ExpiresWithoutAQuorumAndReturnsWithOne) {
  running_witness_count = 1;
  borders[0].reaches_peers = false;
  run_for(kPermitDuration - 1s);
  EXPECT_TRUE(borders[0].is_mirror_forwarding);
  run_for(1100ms);
  EXPECT_FALSE(borders[0].is_mirror_forwarding);

  borders[0].reaches_peers = true;
  run_for(1s);
  EXPECT_TRUE(borders[0].is_mirror_forwarding);
}

TEST_F(PermitTest, ExpiredBorderThatStartedEmptyCountsAsADisk) {
  running_witness_count = 0;
  borders[1].core.reset();
  borders[2].core.reset();
  run_for(kPermitDuration + 1s);
  ASSERT_FALSE(get_core(0).is_forwarding());

  restart_border(1);
  restart_border(2);
  run_for(1s);
  EXPECT_TRUE(is_forwarding_at_head(0));
  EXPECT_TRUE(is_forwarding_at_head(1));
}

TEST_F(PermitTest, WitnessesWithALaterMarkerDoNotRenewIt) {
  borders[0].reaches_peers = false;
  log.set_witnesses(3);
  run_for(kPermitDuration + 100ms);
  EXPECT_FALSE(borders[0].is_mirror_forwarding);
}

TEST_F(PermitTest, WitnessesWithoutContactNeedASecondDisk) {
  witness_contact_age = kPermitDuration;
  borders[1].core.reset();
  borders[2].core.reset();
  restart_border(0);
  run_for(2s);
  EXPECT_FALSE(get_core(0).is_forwarding());

  restart_border(1);
  run_for(1s);
  EXPECT_TRUE(is_forwarding_at_head(0));
  EXPECT_EQ(get_core(1).get_catch_up_source(), CatchUpSource::Witnesses);
}

TEST_F(PermitTest, WitnessesWithContactExcuseAGrantThatNoDiskHas) {
  log.grant_blocks(HostId(2), {{kPublicAddress, 2048}});
  borders[1].core.reset();
  borders[2].core.reset();
  restart_border(0);
  get_core(0).get_shared_state().record_probe(
      {.host_id = HostId(2), .revision = log.get_state().get_revision().get_position()});
  run_for(1s);
  EXPECT_TRUE(get_core(0).is_forwarding());
}

TEST(OldDiskTest, BorderThatNoHostAnswersWaitsForTheMarkerThatALaterPeerIsShown) {
  BorderTier tier(2, 3);
  tier.running_witness_count = 3;
  tier.log.set_witnesses(3);
  tier.run_for(1s);
  tier.is_controller_up = false;
  tier.log.fence_block(kBlock);
  tier.log.set_witnesses(3);
  tier.borders[0].core.reset();
  tier.borders[0].reaches_witnesses = tier.borders[1].reaches_witnesses = false;
  tier.restart_border(1);
  tier.run_for(1s);

  tier.restart_border(0);
  tier.time += 400ms;  // The process loads its kernel program before it hears anything.
  tier.run_for(200ms);
  tier.borders[0].reaches_witnesses = true;
  tier.run_for(5s);

  EXPECT_FALSE(tier.get_core(0).is_forwarding());
  EXPECT_FALSE(tier.get_core(1).is_forwarding());
  tier.is_controller_up = true;
  tier.run_for(100ms);
  EXPECT_TRUE(tier.is_forwarding_at_head(1));
}

TEST_F(PermitTest, MachineWithAMembersNameAndAnotherAddressNeverCatchesUp) {
  is_controller_up = true;
  borders[0].underlay_address = get_border_underlay(0).address;
  borders[1].underlay_address = get_border_underlay(7).address;
  borders[1].disk.clear();
  restart_border(0);
  restart_border(1);

  run_for(5s);

  EXPECT_TRUE(borders[0].last_report.caught_up());
  EXPECT_FALSE(borders[1].last_report.caught_up());
  EXPECT_FALSE(get_core(1).is_forwarding());
}

TEST_F(PermitTest, PeersDoNotHearAMachineWhoseNameIsAMemberAtAnotherAddress) {
  is_controller_up = true;
  borders[2].underlay_address = get_border_underlay(7).address;
  restart_border(2);
  run_for(3s);

  EXPECT_EQ(Ipv4Address(borders[2].last_report.underlay_address()), borders[2].underlay_address);
  for (int step = 0; step < 1000 && !borders[0].last_report.has_liveness(); ++step) {
    run_for(1ms);
  }
  EXPECT_EQ(borders[0].last_report.liveness().heard_border_ids_size(), 1);
}

TEST_F(PermitTest, RunningMachineLosesItsCatchUpWhileItsNameIsAMemberAtAnotherAddress) {
  is_controller_up = true;
  log.set_members(2);
  borders[2].underlay_address = get_border_underlay(7).address;
  restart_border(2);
  run_for(1s);
  ASSERT_TRUE(borders[2].last_report.caught_up());

  log.set_members(3);
  run_for(1s);
  EXPECT_FALSE(borders[2].last_report.caught_up());
  EXPECT_FALSE(borders[2].is_mirror_forwarding);

  log.set_members(2);
  run_for(1s);
  EXPECT_TRUE(borders[2].last_report.caught_up());
}

}  // namespace
}  // namespace blocknat::border
