// Restores and forced cold starts (S4), from the request to the first grant.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/tunnel.h"
#include "state/member_addresses.h"
#include "state/replaced_state.h"
#include "tests/controller/test_region.h"

namespace blocknat::controller {
namespace {

constexpr Ipv4Address kNewAddress(203, 0, 113, 77);

/// The backup has the first three of five borders, and the default timeouts.
class RestoreTest : public testing::Test, public TestRegion {
 protected:
  RestoreTest() : TestRegion(/*is_old_release=*/false, /*border_count=*/5) {
    manifest.set_prune(true);
    declare_borders(3);
    backup = get_leader().get_state();
    declare_borders(5);
  }

  void declare_borders(int count) {
    proto::ApplyRequest request = manifest;
    request.mutable_borders()->DeleteSubrange(count, request.borders_size() - count);
    for (int index = 0; index < std::ssize(borders); ++index) {
      borders[index].report.set_drained(index >= count);
    }
    ASSERT_TRUE(apply_request(request).has_value());
    run_for(3s);
    ASSERT_EQ(get_membership().members_size(), count);
    ASSERT_TRUE(get_membership().settled());
  }

  void set_udp_timeout(Duration timeout) {
    manifest.mutable_gateways(0)->set_udp_timeout_ms(to_milliseconds(timeout));
    ASSERT_TRUE(apply_request(manifest).has_value());
    run_for(1s);
  }

  void connect_borders(std::initializer_list<std::size_t> indexes) {
    for (std::size_t index = 0; index < borders.size(); ++index) {
      borders[index].is_connected = std::ranges::count(indexes, index) != 0;
    }
  }

  /// Restores through controllers that have restarted without a log.
  void restore_without_quorum() {
    storeless_controllers = {"controller-0", "controller-1", "controller-2"};
    for (std::size_t index = 0; index < 3; ++index) {
      start_controller(index);
    }
    run_for(1s);
    ASSERT_FALSE(restore_backup(backup));
    storeless_controllers.clear();
    run_for(3s);
  }

  void add_gateway() {
    proto::ApplyRequest request;
    proto::Gateway& gateway = *request.add_gateways() = manifest.gateways(1);
    gateway.set_name("new");
    gateway.set_addresses(0, kNewAddress.get_value());
    ASSERT_TRUE(apply_request(request).has_value());
  }

  /// Commits `count` long holds of host-0, 16 per block of 64 ports, and releases those blocks.
  void add_long_holds(int count) {
    ASSERT_TRUE(lease_blocks(0, count / 16, 10s));
    proto::AgentReport& report = agents[0].report;
    for (const auto& [lease_id, lease] : agents[0].view.get_leases()) {
      for (std::uint8_t index = 1; index <= 16; ++index) {
        append_long_hold(
            {.group_endpoint = {kShopAddress, static_cast<std::uint16_t>(lease.first_port())},
             .port_bits = 1,
             .protocol = 17,
             .remote = {Ipv4Address(198, 51, 100, index), 8000},
             .end_time = 1h},
            0s, *report.mutable_long_holds());
      }
    }
    report.set_long_hold_batch_id(1);
    run_for(1s);
    report.clear_long_holds();
    report.clear_long_hold_batch_id();
    agents[0].release_all_leases();
    run_for(1s);
    ASSERT_EQ(count_long_holds(), count);
  }

  std::size_t count_long_holds() {
    return get_leader().get_state().get_long_holds().get_holds().get_hold_count();
  }

  bool wait_for_new_address(Duration timeout) {
    return run_until([&] { return get_leases().find_address(kNewAddress) != nullptr; }, timeout);
  }

  /// Returns the probation with which host-0 gets its next block, if it gets one.
  std::optional<Duration> lease_next_block() {
    restart_agent(0, /*proves_predecessor_dead=*/false);
    if (!lease_blocks(0, 1, 2min)) {
      return std::nullopt;
    }
    return agents[0].view.get_leases().begin()->second.probation_ms() * 1ms;
  }

  const proto::BorderMembership& get_membership() {
    return get_leader().get_state().get_border_membership();
  }

  std::string get_alert_text() {
    std::string text;
    for (const Alert& alert : get_leader().get_cluster_status().alerts) {
      text += alert.name == "FenceBlocked" ? alert.message : "";
    }
    return text;
  }

  ClusterState backup;
};

TEST_F(RestoreTest, QuorumReadKeepsTheExactTimeouts) {
  set_udp_timeout(2min);
  ASSERT_TRUE(restore_backup(backup, /*controller_index=*/2));
  run_for(3s);

  EXPECT_EQ(lease_next_block(), 2min + kReuseDelay);
  EXPECT_EQ(get_leases().get_probation_duration(kBankAddress), kQuarantine);
}

TEST_F(RestoreTest, QuorumReadKeepsTheBordersThatAreCutOff) {
  connect_borders({0, 1, 2});
  ASSERT_TRUE(restore_backup(backup));
  run_for(3s);

  EXPECT_EQ(lease_next_block(), std::nullopt);
  EXPECT_THAT(get_alert_text(), testing::HasSubstr("border-3, border-4"));
}

TEST_F(RestoreTest, ControllerAtTheRevisionOfTheBackupLoadsTheRestoredState) {
  backup = get_controller(2).get_state();
  set_controller_paused(2, true);
  disconnected_receivers.insert("controller-2");
  run_for(3s);
  set_udp_timeout(2min);
  ASSERT_TRUE(restore_backup(backup));
  run_for(2s);
  disconnected_receivers.clear();
  set_controller_paused(2, false);
  run_for(2s);

  EXPECT_EQ(get_controller(2).get_state().encode_snapshot(StateScope::Full).size(),
            get_leader().get_state().encode_snapshot(StateScope::Full).size());
  EXPECT_EQ(get_controller(2).get_state().get_leases().get_probation_duration(kShopAddress),
            2min + kReuseDelay);
}

TEST_F(RestoreTest, StaleControllerForgetsNoTimeout) {
  storeless_controllers.insert("controller-2");
  disconnected_receivers.insert("controller-2");
  delayed_senders.insert("controller-2");
  run_for(3s);
  set_udp_timeout(24h);
  ASSERT_FALSE(restore_backup(backup, /*controller_index=*/2));
  storeless_controllers = disconnected_receivers = delayed_senders = {};
  run_for(3s);

  EXPECT_EQ(lease_next_block(), 24h + kReuseDelay);
}

TEST_F(RestoreTest, FixedBoundCoversATimeoutThatNoBorderHas) {
  connect_borders({});
  set_udp_timeout(2min);
  restore_without_quorum();
  connect_borders({0, 1, 2, 3, 4});

  EXPECT_EQ(lease_next_block(), kUnknownHistoryProbation);
}

TEST_F(RestoreTest, BordersThatStartLaterGiveTimeoutsBeyondTheFixedBound) {
  set_udp_timeout(24h);
  connect_borders({});
  restore_without_quorum();
  EXPECT_EQ(lease_next_block(), std::nullopt);

  connect_borders({0, 1, 2, 3, 4});

  EXPECT_EQ(lease_next_block(), 24h + kReuseDelay);
  EXPECT_EQ(get_leases().get_probation_duration(kBankAddress), kUnknownHistoryProbation);
}

TEST_F(RestoreTest, BordersThatStartLaterNameTheBordersThatTheBackupLacks) {
  connect_borders({});
  restore_without_quorum();
  connect_borders({0, 1, 2});

  EXPECT_EQ(lease_next_block(), std::nullopt);
  EXPECT_THAT(get_alert_text(), testing::HasSubstr("border-3, border-4"));
  EXPECT_TRUE(are_addresses_bound(get_leader().get_state().get_witness_marker()));

  ASSERT_TRUE(confirm_down({"border-3", "border-4"}).has_value());
  EXPECT_EQ(lease_next_block(), kUnknownHistoryProbation);
}

TEST_F(RestoreTest, SecondRestoreLosesNoEvidence) {
  set_udp_timeout(24h);
  connect_borders({0});
  restore_without_quorum();
  ASSERT_TRUE(get_membership().has_verification());
  EXPECT_FALSE(restore_backup(backup)) << "the quorum has an unverified state";
  run_for(3s);
  connect_borders({0, 1, 2});

  EXPECT_EQ(lease_next_block(), std::nullopt);
  EXPECT_THAT(get_alert_text(), testing::HasSubstr("border-3, border-4"));
  EXPECT_EQ(get_leases().get_probation_duration(kShopAddress), 24h + kReuseDelay);
}

TEST_F(RestoreTest, EmptyDisksProveNothingUntilTheOperatorConfirms) {
  for (std::size_t index = 0; index < 3; ++index) {
    restart_border_empty(index);
  }
  connect_borders({});
  restore_without_quorum();
  connect_borders({0, 1, 2});

  EXPECT_EQ(lease_next_block(), std::nullopt);
  EXPECT_THAT(get_alert_text(), testing::HasSubstr("blocknat border confirm-down --unlisted"));
  EXPECT_FALSE(confirm_down({"border-2"}).has_value());
  EXPECT_FALSE(are_addresses_bound(get_leader().get_state().get_witness_marker()));

  ASSERT_TRUE(confirm_down({}).has_value());
  EXPECT_EQ(lease_next_block(), kUnknownHistoryProbation);
  EXPECT_FALSE(confirm_down({}).has_value());
}

TEST_F(RestoreTest, ForcedColdStartWithoutAQuorumReadGivesTheFixedBound) {
  log.epoch = log.forced_epoch = 9;
  run_for(3s);

  EXPECT_EQ(lease_next_block(), kUnknownHistoryProbation);
}

TEST_F(RestoreTest, ForcedColdStartAfterAQuorumReadKeepsTheTimeouts) {
  ASSERT_TRUE(get_controller(1).prepare_override(/*is_current=*/true, nullptr));
  run_for(100ms);
  log.epoch = log.forced_epoch = 9;
  run_for(3s);

  EXPECT_EQ(lease_next_block(), kQuarantine);
}

TEST_F(RestoreTest, QuorumReadCountsWhileItsControllerStalls) {
  ASSERT_TRUE(restore_backup(backup, /*controller_index=*/2));
  set_controller_paused(2, true);
  log.accepts_appends = false;
  run_for(3s);
  log.accepts_appends = true;
  run_for(10s);

  EXPECT_EQ(lease_next_block(), kQuarantine);
}

TEST_F(RestoreTest, QuorumReadOfAFailedRequestDoesNotCountLater) {
  ASSERT_TRUE(get_controller(1).prepare_override(/*is_current=*/true, nullptr));
  get_controller(1).cancel_override();
  run_for(100ms);
  log.epoch = log.forced_epoch = 9;
  run_for(3s);

  EXPECT_EQ(lease_next_block(), kUnknownHistoryProbation);
}

TEST_F(RestoreTest, BackupOfAnotherClusterGivesTheFixedBoundAndKeepsTheRunningBorders) {
  backup.advance_revision({.epoch = 77, .sequence = backup.get_revision().sequence + 1});
  connect_borders({0, 1, 2});
  ASSERT_FALSE(restore_backup(backup));
  run_for(10s);

  EXPECT_THAT(get_alert_text(), testing::HasSubstr("border-3, border-4"));
  EXPECT_EQ(get_leases().get_probation_duration(kShopAddress), kUnknownHistoryProbation);
}

TEST_F(RestoreTest, FenceWaitsForEgressPermitsThatTheBackupDoesNotKnow) {
  manifest.mutable_settings()->set_direct_egress(true);
  ASSERT_TRUE(apply_request(manifest).has_value());
  ASSERT_TRUE(restore_backup(backup));
  run_for(tunnel::EgressPermit::kMaxLifetime);

  EXPECT_GT(get_leases().get_fencing_count(), 0);
  EXPECT_TRUE(run_until([&] { return get_leases().get_fencing_count() == 0; }, 3s));
}

TEST_F(RestoreTest, KeepsTheLongHoldsOfTheBackup) {
  add_long_holds(16);
  backup = get_leader().get_state();
  connect_borders({});
  restore_without_quorum();

  EXPECT_EQ(count_long_holds(), 16);
}

TEST_F(RestoreTest, QuorumReadKeepsTheLongHoldsThatTheBackupLacks) {
  add_long_holds(16);
  connect_borders({});
  ASSERT_TRUE(restore_backup(backup));
  run_for(3s);

  EXPECT_EQ(count_long_holds(), 16);
}

TEST_F(RestoreTest, BordersGiveTheLongHoldsAlsoIfOneFailsWhileItSendsThem) {
  add_long_holds(4000);
  connect_borders({});
  restore_without_quorum();
  ASSERT_EQ(count_long_holds(), 0);
  connect_borders({0, 1, 2, 3, 4});
  ASSERT_TRUE(run_until([&] { return count_long_holds() != 0; }, 5s));
  ASSERT_LT(count_long_holds(), 4000);
  for (TestBorder& border : borders) {
    border.is_connected =
        border.report.boot_id() != get_membership().verification().hold_source_boot_id();
  }

  ASSERT_TRUE(run_until([&] { return !get_membership().has_verification(); }, 5s));
  EXPECT_EQ(count_long_holds(), 4000);
  EXPECT_GT(get_leader().get_state().get_long_holds().get_holds().get_first_end_time(), 59min);
}

TEST_F(RestoreTest, CopyOfTheLongHoldsWaitsWhileNoBorderIsHeard) {
  add_long_holds(4000);
  connect_borders({});
  restore_without_quorum();
  connect_borders({0, 1, 2, 3, 4});
  ASSERT_TRUE(
      run_until([&] { return get_membership().verification().hold_source_boot_id() != 0; }, 5s));
  connect_borders({});
  run_for(5s);
  connect_borders({0, 1, 2, 3, 4});

  ASSERT_TRUE(run_until([&] { return !get_membership().has_verification(); }, 5s));
  run_for(5s);
  EXPECT_EQ(count_long_holds(), 4000);
}

TEST_F(RestoreTest, UnusedAddressNeedsNoProbationAfterAQuorumRead) {
  ASSERT_TRUE(restore_backup(backup));
  run_for(10s);
  // The next leader has the state from a checkpoint.
  for (std::size_t index = 0; index < 3; ++index) {
    start_controller(index);
  }
  run_for(2s);
  add_gateway();

  ASSERT_TRUE(wait_for_new_address(1s));
  EXPECT_EQ(get_leases().find_address(kNewAddress)->probation_count, 0);
}

TEST_F(RestoreTest, NewAddressWaitsForNoOtherGatewaysDelays) {
  manifest.mutable_gateways(0)->set_reuse_delay_ms(to_milliseconds(1h));
  set_udp_timeout(24h);
  backup = get_leader().get_state();
  restore_without_quorum();
  add_gateway();

  ASSERT_TRUE(wait_for_new_address(tunnel::EgressPermit::kMaxLifetime + kReuseDelay));
  EXPECT_EQ(get_leases().get_probation_duration(kNewAddress), kUnknownHistoryProbation);
}

TEST_F(RestoreTest, NewAddressWaitsForTheFenceAlsoIfTheBackupHasNoAddress) {
  proto::ApplyRequest request = manifest;
  request.clear_gateways();
  request.clear_vms();
  ASSERT_TRUE(apply_request(request).has_value());
  ASSERT_TRUE(run_until([&] { return get_leases().get_addresses().empty(); }, 2min));
  backup = get_leader().get_state();
  add_gateway();
  connect_borders({0, 1, 2, 3});
  ASSERT_TRUE(restore_backup(backup));
  run_for(3s);
  add_gateway();
  EXPECT_FALSE(wait_for_new_address(2min));

  border_heard_hosts = {1, 2, 3, 4};
  connect_borders({0, 1, 2, 3, 4});
  EXPECT_FALSE(wait_for_new_address(kReuseDelay - 100ms));
  EXPECT_TRUE(wait_for_new_address(10s));
}

}  // namespace
}  // namespace blocknat::controller
