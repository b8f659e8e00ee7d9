// What the log keeps of a failed move, and the transfer of shared blocks (S13).

#include <gmock/gmock.h>

#include "tests/controller/move_fixture.h"

namespace blocknat::controller {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// The VM of host-0 is announced on host-1, and its source has reported the seal.
class FailedMoveTest : public MovePlanningTest {
 protected:
  void SetUp() override {
    MovePlanningTest::SetUp();
    migrate_vm(proto::VmMigration::ANNOUNCE, "host-1");
    report_move(0, proto::MoveReport::SEALED);
    move_id = get_moves().begin()->first;
  }

  void fill_pool() {
    // The two floors fill the pool.
    manifest.mutable_gateways(0)->set_min_ports_per_vm(504 * 64);
    commit_request(manifest);
    ASSERT_TRUE(lease_blocks(0, 504) && lease_blocks(1, 504));
  }

  bool has_reissued_block(std::size_t host_index) const {
    return std::ranges::any_of(agents[host_index].view.get_leases(),
                               [](const auto& entry) { return entry.second.is_reissued(); });
  }

  void reboot_source() {
    restart_agent(0, /*proves_predecessor_dead=*/true);
    ASSERT_TRUE(run_until([this] { return get_moves().empty(); }, 1s));
  }

  void confirm_long_holds(std::size_t host_index) {
    proto::MoveReport& report = *agents[host_index].report.add_moves();
    report.set_move_id(move_id.get_value());
    report.set_state(proto::MoveReport::LONG_HOLDS_REPORTED);
    run_for(1s);
  }

  const auto& get_failed_moves() {
    return get_leader().get_state().get_moves().get_failed_moves().get_moves();
  }

  VmId move_id;
};

TEST_F(FailedMoveTest, DestinationLearnsWhichBlocksTheSourceMayName) {
  const auto count_leases = [&](std::size_t host_index) {
    return agents[host_index].view.get_config().moves(0).source_leases_size();
  };
  EXPECT_EQ(count_leases(0), 0);
  EXPECT_EQ(count_leases(1), 2);

  ASSERT_TRUE(lease_blocks(0, 3));
  run_for(100ms);

  EXPECT_EQ(count_leases(1), 3);
}

TEST_F(FailedMoveTest, DestinationMayAddLongHoldsWhileTheVmIsStillOnTheSource) {
  report_move(1, proto::MoveReport::FAILED);
  ASSERT_TRUE(get_moves().empty());

  EXPECT_FALSE(report_long_hold(2));
  EXPECT_TRUE(report_long_hold(1));
}

TEST_F(FailedMoveTest, BlocksStayQuarantinedUntilTheDestinationHasReportedItsLongHolds) {
  reboot_source();
  confirm_long_holds(2);

  run_for(3 * kQuarantine);

  EXPECT_EQ(get_leases().get_revoked_count(), 2);
  EXPECT_THAT(agents[1].view.get_config().failed_move_ids(), ElementsAre(move_id.get_value()));
  EXPECT_TRUE(report_long_hold(1));
  confirm_long_holds(1);
  EXPECT_EQ(get_leases().get_revoked_count(), 0);
  EXPECT_THAT(agents[1].view.get_config().failed_move_ids(), IsEmpty());
}

TEST_F(FailedMoveTest, AddressChangesGatewaysOnlyAfterThatReport) {
  reboot_source();
  const auto get_gateway_id = [this] {
    return get_leases().find_address(kShopAddress)->gateway_id;
  };
  const GatewayId previous_id = get_gateway_id();
  proto::ApplyRequest request;
  proto::Gateway& other = *request.add_gateways() = manifest.gateways(0);
  other.set_name("other");
  proto::Gateway& shop = *request.add_gateways() = manifest.gateways(0);
  shop.set_addresses(0, Ipv4Address(203, 0, 113, 9).get_value());
  commit_request(request);

  run_for(3 * kQuarantine);

  EXPECT_EQ(get_gateway_id(), previous_id);
  confirm_long_holds(1);
  EXPECT_TRUE(run_until([&] { return get_gateway_id() != previous_id; }, 1s));
}

TEST_F(FailedMoveTest, BlocksAreNotReissuedBeforeThatReport) {
  fill_pool();
  reboot_source();

  agents[0].request_blocks(1, 1);
  run_for(1s);

  EXPECT_FALSE(has_reissued_block(0));
  confirm_long_holds(1);
  EXPECT_TRUE(has_reissued_block(0));
}

TEST_F(FailedMoveTest, VmTakesOverItsFormerBlocksOnlyAfterThatReport) {
  fill_pool();
  migrate_vm(proto::VmMigration::COMPLETE, "host-1");
  reboot_source();

  agents[1].request_blocks(1, 1);
  agents[1].report.mutable_demands(0)->set_vm_id(get_vm().attachment_id());
  run_for(1s);

  EXPECT_FALSE(has_reissued_block(1));
  confirm_long_holds(1);
  EXPECT_TRUE(has_reissued_block(1));
}

TEST_F(FailedMoveTest, BlocksDoNotWaitForASilentOrRebootedDestination) {
  reboot_source();
  agents[1].is_connected = false;
  border_heard_hosts.clear();
  EXPECT_TRUE(run_until([&] { return !get_failed_moves().at(move_id).awaits_long_holds(); },
                        kHostTimeout + 2s));
  agents[1].is_connected = true;
  run_for(2s);
  migrate_vm(proto::VmMigration::ANNOUNCE, "host-1");

  restart_agent(1, /*proves_predecessor_dead=*/true);
  run_for(1s);

  ASSERT_EQ(get_failed_moves().size(), 1);
  EXPECT_THAT(get_failed_moves().begin()->second.failure(), HasSubstr("destination has rebooted"));
  EXPECT_FALSE(get_failed_moves().begin()->second.awaits_long_holds());
}

TEST_F(FailedMoveTest, FailureOutlastsASnapshotAndTheDeclarationButNotTheNextMove) {
  reboot_source();
  confirm_long_holds(1);
  const Result<ClusterState> copy = ClusterState::decode_snapshot(
      get_leader().get_state().encode_snapshot(StateScope::Full), StateScope::Full);
  EXPECT_NE(copy->get_moves().get_failed_moves().find_move(move_id), nullptr);

  migrate_vm(proto::VmMigration::COMPLETE, "host-1");
  EXPECT_THAT(get_failed_moves().at(move_id).failure(), HasSubstr("source has rebooted"));

  migrate_vm(proto::VmMigration::COMPLETE, "host-2");
  EXPECT_THAT(get_failed_moves(), IsEmpty());
}

TEST_F(FailedMoveTest, AgentsReasonIsShortAndPrintable) {
  proto::MoveReport& report = *agents[1].report.add_moves();
  report.set_move_id(move_id.get_value());
  report.set_state(proto::MoveReport::FAILED);
  report.set_failure("\x1b[2J\n" + std::string(194, 'a') + "\xc3\xa9 and more");

  run_for(500ms);

  EXPECT_EQ(get_failed_moves().at(move_id).failure(), "?[2J?" + std::string(194, 'a') + "?");
}

TEST_F(FailedMoveTest, BlockThatIsRevokedBeforeItsTransferIsAFailure) {
  migrate_vm(proto::VmMigration::COMPLETE, "host-1");
  agents[0].release_all_leases();
  for (proto::ReleasedLease& lease : *agents[0].report.mutable_released_leases()) {
    lease.set_needs_revocation(true);
  }
  run_for(3 * kQuarantine);

  report_move(1, proto::MoveReport::RECEIVED);
  report_move(1, proto::MoveReport::SETTLED);
  run_for(1s);

  EXPECT_THAT(get_failed_moves().at(move_id).failure(), HasSubstr("revoked before the transfer"));
  EXPECT_EQ(get_leases().get_revoked_count(), 2);
}

TEST_F(MovePlanningTest, HostThatWasCutOffAddsLongHoldsToItsFreedBlocks) {
  agents[0].is_connected = false;
  border_heard_hosts.clear();
  ASSERT_TRUE(
      run_until([this] { return get_leases().get_revoked_count() == 2; }, 2 * kHostTimeout));
  ASSERT_TRUE(run_until([this] { return get_leases().get_revoked_count() == 0; }, 60s));

  agents[0].is_connected = true;

  EXPECT_TRUE(report_long_hold(0));
}

/// vm-0 and `neighbor` share a block on host-0, in a gateway with more VMs than blocks.
class SharedBlockMoveTest : public MovePlanningTest {
 protected:
  void SetUp() override {
    proto::Gateway& gateway = *manifest.add_gateways() = manifest.gateways(0);
    gateway.set_name("small");
    gateway.set_addresses(0, Ipv4Address(203, 0, 113, 9).get_value());
    gateway.set_block_size(1024);
    gateway.set_min_ports_per_vm(128);
    manifest.mutable_vms(0)->set_gateway("small");
    for (int index = 0; index < 70; ++index) {
      proto::Vm& vm = *manifest.add_vms() = manifest.vms(0);
      vm.set_name(index == 0 ? "neighbor" : fmt::format("idle-{}", index));
      vm.set_interface(vm.name());
      vm.set_host(index == 0 ? "host-0" : "host-3");
    }
    commit_request(manifest);
    agents[0].request_blocks(get_vm().gateway_uid(), 1);
    ASSERT_TRUE(run_until([this] { return agents[0].get_lease_count() == 1; }, 1s));
    agents[0].report.clear_demands();
    lease = agents[0].view.get_leases().begin()->second;
    ASSERT_EQ(std::ranges::count_if(lease.vm_ids(), std::identity()), 2);
  }

  /// Returns the move's ID.
  std::uint64_t start_move(const std::string& name, const std::string& host) {
    proto::ApplyRequest request = make_migration(proto::VmMigration::COMPLETE, host);
    request.mutable_vm_migrations(0)->set_name(name);
    request.mutable_vm_migrations(0)->set_interface(name);
    commit_request(request);
    return get_moves().rbegin()->first.get_value();
  }

  void report_reception(std::size_t host_index, std::uint64_t move_id, bool needs_shared_blocks) {
    proto::MoveReport& report = *agents[host_index].report.add_moves();
    report.set_move_id(move_id);
    report.set_state(proto::MoveReport::RECEIVED);
    report.add_lease_ids(lease.lease_id());
    report.set_needs_shared_blocks(needs_shared_blocks);
    run_for(500ms);
  }

  bool is_transferred(std::uint64_t move_id) {
    return get_moves().at(VmId(move_id)).transfer_sequence() != 0;
  }

  proto::Lease lease;
};

TEST_F(SharedBlockMoveTest, MoveWaitsForItsFlowsOnTheBlockAndLeavesItToTheNeighbor) {
  const std::uint64_t move_id = start_move("vm-0", "host-1");
  report_reception(1, move_id, /*needs_shared_blocks=*/true);
  EXPECT_FALSE(is_transferred(move_id));

  agents[1].report.mutable_moves(0)->set_needs_shared_blocks(false);
  run_for(500ms);

  EXPECT_TRUE(is_transferred(move_id));
  EXPECT_EQ(agents[0].get_lease_count(), 1);
}

TEST_F(SharedBlockMoveTest, BlockFollowsItsOwnersToOneHostWithTheSameSlices) {
  const std::uint64_t source_vm_id = get_vm().attachment_id();
  const std::uint64_t first_id = start_move("vm-0", "host-1");
  const std::uint64_t second_id = start_move("neighbor", "host-1");
  report_reception(1, first_id, /*needs_shared_blocks=*/false);
  EXPECT_FALSE(is_transferred(first_id));

  report_reception(1, second_id, /*needs_shared_blocks=*/true);

  EXPECT_TRUE(is_transferred(first_id) && is_transferred(second_id));
  for (std::uint64_t& vm_id : *lease.mutable_vm_ids()) {
    vm_id = vm_id == source_vm_id ? first_id : vm_id != 0 ? second_id : 0;
  }
  ASSERT_EQ(agents[1].get_lease_count(), 1);
  EXPECT_THAT(agents[1].view.get_leases().begin()->second.vm_ids(),
              testing::ElementsAreArray(lease.vm_ids()));
}

TEST_F(SharedBlockMoveTest, BlockFollowsItsLastOwnerOnlyAfterTheOtherMoveHasEnded) {
  const std::uint64_t first_id = start_move("vm-0", "host-1");
  const std::uint64_t second_id = start_move("neighbor", "host-2");
  report_reception(1, first_id, /*needs_shared_blocks=*/true);
  report_reception(2, second_id, /*needs_shared_blocks=*/false);
  EXPECT_FALSE(is_transferred(first_id));

  agents[2].report.mutable_moves(0)->set_state(proto::MoveReport::SETTLED);
  run_for(1s);

  ASSERT_EQ(agents[1].get_lease_count(), 1);
  EXPECT_EQ(
      std::ranges::count_if(agents[1].view.get_leases().begin()->second.vm_ids(), std::identity()),
      1);
}

}  // namespace
}  // namespace blocknat::controller
