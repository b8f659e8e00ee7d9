#include <gtest/gtest.h>

#include "tests/controller/test_region.h"

namespace blocknat::controller {
namespace {

class RevocationTest : public testing::Test, protected TestRegion {
 protected:
  void SetUp() override {
    for (std::size_t index = 0; index < agents.size(); ++index) {
      ASSERT_TRUE(lease_blocks(index, 2));
      agents[index].report.clear_demands();
    }
  }

  std::size_t get_fencing_count() { return get_leases().get_fencing_count(); }
  std::size_t get_quarantined_count() {
    return get_leases().get_revoked_count() - get_fencing_count();
  }
  const proto::BorderMembership& get_membership() {
    return get_leader().get_state().get_border_membership();
  }
  void move_shop_address_to_bank() {
    manifest.mutable_gateways(0)->set_addresses(0, Ipv4Address(203, 0, 113, 9).get_value());
    manifest.mutable_gateways(1)->set_addresses(0, kShopAddress.get_value());
    manifest.mutable_gateways(1)->add_addresses(kBankAddress.get_value());
    ASSERT_TRUE(apply_request(manifest).has_value());
  }
  GatewayId get_shop_address_owner() { return get_leases().find_address(kShopAddress)->gateway_id; }
};

TEST_F(RevocationTest, RevokesSilentHostAndFreesAfterQuarantine) {
  agents[0].is_connected = false;
  run_for(kHostTimeout - 100ms);
  EXPECT_EQ(get_leases().get_leased_count(), 8);
  ASSERT_TRUE(run_until([&] { return get_quarantined_count() == 2; }, 1s));
  run_for(kReuseDelay - 100ms);
  EXPECT_EQ(get_quarantined_count(), 2);
  run_for(300ms);
  EXPECT_EQ(get_quarantined_count(), 0);
}

TEST_F(RevocationTest, KeepsHostThatBordersHear) {
  agents[0].is_connected = false;
  border_heard_hosts = {1};
  run_for(3 * kHostTimeout);
  EXPECT_EQ(get_leases().get_leased_count(), 8);
}

TEST_F(RevocationTest, KeepsHostWithoutAgentWhileItsKernelProgramAnswers) {
  agents[0].is_connected = false;
  forwarding_hosts = {1};
  run_for(3 * kHostTimeout);
  const std::size_t leader_index = get_leader_index();
  kill_controller(leader_index);
  start_controller(leader_index);
  run_for(3 * kHostTimeout);
  EXPECT_EQ(get_leases().get_leased_count(), 8);
  forwarding_hosts.clear();
  run_for(kHostTimeout + 500ms);
  EXPECT_EQ(get_leases().get_leased_count(), 6);
}

TEST_F(RevocationTest, RevokesForwardingHostAfterTheMaximumAgentOutage) {
  agents[0].is_connected = false;
  forwarding_hosts = {1};
  run_for(SilenceMonitor::kMaxAgentOutage);
  EXPECT_EQ(get_leases().get_leased_count(), 8);
  run_for(kHostTimeout + 500ms);
  EXPECT_EQ(get_leases().get_leased_count(), 6);
}

TEST_F(RevocationTest, RevokesForwardingHostOnlyIfItsAgentHasMissedTheWithdrawalOfAVm) {
  const auto suspend_vm = [&](int vm_index) {
    proto::ApplyRequest request;
    proto::VmSuspension& suspension = *request.add_vm_suspensions();
    suspension.set_name(manifest.vms(vm_index).name());
    suspension.set_suspended(true);
    ASSERT_TRUE(apply_request(request).has_value());
  };
  const auto count_leases = [&](std::uint32_t host_id) {
    return get_leases().list_leased_blocks(HostId(host_id)).size();
  };
  forwarding_hosts = {1, 2};
  suspend_vm(0);
  run_for(2s);
  agents[0].is_connected = agents[1].is_connected = false;
  run_for(2 * kHostTimeout);
  ASSERT_EQ(count_leases(2), 2);
  suspend_vm(1);
  run_for(kHostTimeout + 500ms);
  EXPECT_EQ(count_leases(1), 2);
  EXPECT_EQ(count_leases(2), 0);
}

TEST_F(RevocationTest, RevokesForwardingHostAfterTheDeletionOfItsVmButNotAfterOtherChanges) {
  agents[0].is_connected = false;
  forwarding_hosts = {1};
  manifest.mutable_gateways(0)->add_addresses(Ipv4Address(203, 0, 113, 9).get_value());
  ASSERT_TRUE(apply_request(manifest).has_value());
  run_for(2 * kHostTimeout);
  EXPECT_EQ(get_leases().list_leased_blocks(HostId(1)).size(), 2);
  manifest.mutable_vms()->DeleteSubrange(0, 1);
  manifest.set_prune(true);
  ASSERT_TRUE(apply_request(manifest).has_value());
  run_for(kHostTimeout + 500ms);
  EXPECT_EQ(get_leases().list_leased_blocks(HostId(1)).size(), 0);
}

TEST_F(RevocationTest, IsSuspendedWhileMostHostsAreSilent) {
  for (std::size_t index = 0; index < 3; ++index) {
    agents[index].is_connected = false;
    run_for(1s);
  }
  run_for(2 * kHostTimeout);
  EXPECT_EQ(get_leases().get_leased_count(), 8);
  EXPECT_TRUE(has_alert("RevocationSuspended"));
}

TEST_F(RevocationTest, AgentsThatFailOneByOneAreNoMassSilence) {
  forwarding_hosts = {1, 2};
  for (std::size_t index = 0; index < 3; ++index) {
    agents[index].is_connected = false;
    run_for(2 * kHostTimeout);
  }
  EXPECT_EQ(get_leases().get_leased_count(), 6);
  EXPECT_FALSE(has_alert("RevocationSuspended"));
  forwarding_hosts.erase(1);
  run_for(kHostTimeout + 500ms);
  EXPECT_EQ(get_leases().get_leased_count(), 4);
}

TEST_F(RevocationTest, HostCountsAsAHolderAgainAfterItsAgentReturns) {
  forwarding_hosts = {1};
  agents[0].is_connected = false;
  run_for(2 * kHostTimeout);
  agents[0].is_connected = true;
  run_for(kHostTimeout);
  // Two of four holders are no mass silence, unlike two of three.
  agents[1].is_connected = agents[2].is_connected = false;
  run_for(2 * kHostTimeout);
  EXPECT_EQ(get_leases().get_leased_count(), 4);
}

TEST_F(RevocationTest, HostsHaveAHostTimeoutToReturnAfterAMassSilence) {
  const auto set_connected = [&](std::initializer_list<std::size_t> indexes, bool is_connected) {
    for (const std::size_t index : indexes) {
      agents[index].is_connected = is_connected;
    }
  };
  for (const Duration outage : {2 * kHostTimeout, kHostTimeout - 1s}) {
    set_connected({0, 1, 2, 3}, false);
    run_for(outage);
    set_connected({0, 1}, true);
    run_for(kHostTimeout - 1s);
    set_connected({2, 3}, true);
    run_for(2 * kHostTimeout);
    EXPECT_EQ(get_leases().get_leased_count(), 8);
  }
  set_connected({0, 1, 2, 3}, false);
  run_for(2 * kHostTimeout);
  set_connected({0, 1, 2}, true);
  run_for(kHostTimeout + 1s);
  EXPECT_EQ(get_leases().get_leased_count(), 6);
}

TEST_F(RevocationTest, IsSuspendedWithoutBorderReports) {
  agents[0].is_connected = borders[0].is_connected = borders[1].is_connected = false;
  run_for(2 * kHostTimeout);
  EXPECT_EQ(get_leases().get_leased_count(), 8);
}

TEST_F(RevocationTest, LostBorderReportDelaysRevocation) {
  agents[0].is_connected = false;
  run_for(kHostTimeout - 1s);
  borders[0].is_connected = false;
  run_for(1200ms);
  borders[0].is_connected = true;
  run_for(900ms);
  EXPECT_EQ(get_leases().get_leased_count(), 8);
  EXPECT_TRUE(run_until([&] { return get_quarantined_count() == 2; }, 1s));
}

TEST_F(RevocationTest, MembershipChangeRestartsHostTimeout) {
  agents[0].is_connected = false;
  run_for(kHostTimeout / 2);
  manifest.mutable_borders()->RemoveLast();
  manifest.set_prune(true);
  borders[2].report.set_drained(true);
  ASSERT_TRUE(apply_request(manifest).has_value());
  ASSERT_TRUE(run_until([&] { return get_membership().members_size() == 2; }, 1s));
  run_for(kHostTimeout - 100ms);
  EXPECT_EQ(get_leases().get_leased_count(), 8);
  EXPECT_TRUE(run_until([&] { return get_quarantined_count() == 2; }, 1s));
}

TEST_F(RevocationTest, NewLeaderRestartsQuarantine) {
  restart_agent(1, /*proves_predecessor_dead=*/true);
  run_for(kReuseDelay - 1s);
  kill_controller(get_leader_index());
  run_for(kReuseDelay);
  EXPECT_EQ(get_quarantined_count(), 2);
  run_for(2s);
  EXPECT_EQ(get_quarantined_count(), 0);
}

TEST_F(RevocationTest, DeadPredecessorNeedsNoRounds) {
  borders[0].is_connected = false;
  restart_agent(0, /*proves_predecessor_dead=*/true);
  restart_agent(1, /*proves_predecessor_dead=*/false);
  run_for(1s);
  EXPECT_EQ(get_quarantined_count(), 2);
  EXPECT_EQ(get_fencing_count(), 2);
}

TEST_F(RevocationTest, FenceWaitsForFsyncAndSecondRound) {
  borders[0].syncs_disk = false;
  restart_agent(0, /*proves_predecessor_dead=*/false);
  run_for(5s);
  EXPECT_EQ(get_fencing_count(), 2);
  borders[0].syncs_disk = true;
  borders[0].answers_second_round = false;
  run_for(5s);
  EXPECT_EQ(get_fencing_count(), 2);
  borders[0].answers_second_round = true;
  run_for(500ms);
  EXPECT_EQ(get_quarantined_count(), 2);
}

TEST_F(RevocationTest, BorderRestartBetweenRoundsStartsAgain) {
  borders[0].answers_second_round = false;
  restart_agent(0, /*proves_predecessor_dead=*/false);
  run_for(500ms);
  restart_border_empty(0);
  borders[0].syncs_disk = false;
  run_for(1s);
  EXPECT_EQ(get_fencing_count(), 2);
}

TEST_F(RevocationTest, ConfirmDownEndsTheWaitForASilentBorder) {
  borders[0].is_connected = false;
  restart_agent(0, /*proves_predecessor_dead=*/false);
  run_for(3 * kHostTimeout);
  EXPECT_EQ(get_fencing_count(), 2);
  EXPECT_TRUE(lease_blocks(1, 3));
  EXPECT_FALSE(confirm_down({"border-1"}).has_value());
  EXPECT_TRUE(confirm_down({"border-0"}).has_value());
  run_for(500ms);
  EXPECT_EQ(get_quarantined_count(), 2);
}

TEST_F(RevocationTest, FenceCommandPowersOffOnlyBorderThatNobodyHears) {
  fence_command_succeeds = true;
  borders[0].is_connected = false;
  borders[1].report.mutable_liveness()->add_heard_border_ids(1);
  restart_agent(0, /*proves_predecessor_dead=*/false);
  run_for(2 * kHostTimeout);
  EXPECT_TRUE(fenced_borders.empty());
  borders[1].report.clear_liveness();
  ASSERT_TRUE(run_until([&] { return get_quarantined_count() == 2; }, kHostTimeout + 1s));
  EXPECT_EQ(fenced_borders, std::vector<std::string>{"border-0"});
}

TEST_F(RevocationTest, NeverSkipsMoreThanAThirdOfTheBorders) {
  fence_command_succeeds = true;
  borders[0].is_connected = borders[1].is_connected = false;
  restart_agent(0, /*proves_predecessor_dead=*/false);
  run_for(2 * kHostTimeout);
  EXPECT_FALSE(confirm_down({"border-0", "border-1"}).has_value());
  EXPECT_TRUE(fenced_borders.empty());
  EXPECT_EQ(get_fencing_count(), 2);
}

TEST_F(RevocationTest, FenceCommandDoesNotSkipOneOfTwoBordersOnRemoval) {
  fence_command_succeeds = true;
  manifest.set_prune(true);
  for (const std::size_t border_index : {2, 1}) {
    borders[border_index].is_connected = false;
    manifest.mutable_borders()->RemoveLast();
    ASSERT_TRUE(apply_request(manifest).has_value());
    run_for(3 * kHostTimeout);
  }
  EXPECT_EQ(fenced_borders, std::vector<std::string>{"border-2"});
  EXPECT_FALSE(get_membership().settled());
}

TEST_F(RevocationTest, FenceCommandWaitsWhilePartitionedBordersReconnect) {
  fence_command_succeeds = true;
  borders[0].is_connected = borders[1].is_connected = false;
  restart_agent(0, /*proves_predecessor_dead=*/false);
  run_for(2 * kHostTimeout);
  borders[1].is_connected = true;
  run_for(1s);
  borders[0].is_connected = true;
  ASSERT_TRUE(run_until([&] { return get_quarantined_count() == 2; }, 1s));
  EXPECT_TRUE(fenced_borders.empty());
}

TEST_F(RevocationTest, FenceCommandSparesABorderThatReturnsJustAfterTheWitnesses) {
  const auto set_witnesses_reachable = [&](bool is_reachable) {
    for (TestBorder& border : borders) {
      border.reaches_witnesses = is_reachable;
    }
  };
  fence_command_succeeds = true;
  border_heard_hosts = {1, 2, 3, 4};
  run_for(2s);
  borders[0].is_connected = false;
  set_witnesses_reachable(false);
  restart_agent(0, /*proves_predecessor_dead=*/false);
  run_for(2 * kHostTimeout);
  set_witnesses_reachable(true);
  run_for(1500ms);
  borders[0].is_connected = true;

  ASSERT_TRUE(run_until([&] { return get_quarantined_count() == 2; }, 1s));
  EXPECT_TRUE(fenced_borders.empty());
}

TEST_F(RevocationTest, AddressMovesWhenItsHoldersRelease) {
  move_shop_address_to_bank();
  run_for(1s);
  EXPECT_EQ(agents[0].view.get_leases().begin()->second.state(), proto::Lease::WITHDRAWN);
  agents[0].release_all_leases();
  run_for(1s);
  EXPECT_EQ(get_shop_address_owner(), GatewayId(1));
  agents[1].release_all_leases();
  run_for(300ms);
  EXPECT_EQ(get_shop_address_owner(), GatewayId(2));
}

TEST_F(RevocationTest, RevokesHolderThatDoesNotAcknowledgeWithdrawal) {
  agents[1].is_connected = false;
  border_heard_hosts = {2};
  move_shop_address_to_bank();
  run_for(kHostTimeout + 1s);
  EXPECT_EQ(get_quarantined_count(), 2);
  EXPECT_EQ(get_shop_address_owner(), GatewayId(1));
  agents[0].release_all_leases();
  run_for(300ms);
  EXPECT_EQ(get_shop_address_owner(), GatewayId(2));
  EXPECT_EQ(get_quarantined_count(), 2);
}

TEST_F(RevocationTest, RedeclaredBorderReplacesItsOldMembership) {
  proto::ApplyRequest without_borders = manifest;
  without_borders.clear_borders();
  without_borders.set_prune(true);
  ASSERT_TRUE(apply_request(without_borders).has_value());
  ASSERT_TRUE(apply_request(manifest).has_value());
  run_for(2s);
  ASSERT_EQ(get_membership().members_size(), 3);
  EXPECT_EQ(get_membership().members(0).uid(), 4);
  EXPECT_TRUE(get_membership().settled());
}

TEST_F(RevocationTest, RemovesEachBorderOnceDrainedAndThePreviousStepHasSettled) {
  manifest.mutable_borders()->DeleteSubrange(1, 2);
  manifest.set_prune(true);
  ASSERT_TRUE(apply_request(manifest).has_value());
  run_for(1s);
  EXPECT_EQ(get_membership().members_size(), 3);
  borders[1].report.set_drained(true);
  borders[1].answers_second_round = false;
  run_for(1s);
  EXPECT_EQ(get_membership().members_size(), 2);
  borders[2].report.set_drained(true);
  run_for(1s);
  EXPECT_EQ(get_membership().members_size(), 2);
  borders[1].answers_second_round = true;
  run_for(1s);
  EXPECT_EQ(get_membership().members_size(), 1);
  EXPECT_TRUE(get_membership().settled());
}

}  // namespace
}  // namespace blocknat::controller
