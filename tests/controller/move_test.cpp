// The leader's side of a move (S13).

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "state/features.h"
#include "tests/controller/move_fixture.h"

namespace blocknat::controller {
namespace {

using testing::HasSubstr;

TEST_F(MovePlanningTest, ChangeOfHostWithoutAGuestIdMovesNoFlow) {
  declare_vm("host-1", "");

  EXPECT_TRUE(get_moves().empty());
  EXPECT_EQ(get_vm().previous_attachment_id(), 0);
}

TEST_F(MovePlanningTest, ChangeOfHostMovesFlowsOnlyWithAnUnchangedGuestId) {
  declare_vm("host-1", "first");
  EXPECT_TRUE(get_moves().empty());
  declare_vm("host-2", "second");
  EXPECT_TRUE(get_moves().empty());

  declare_vm("host-3", "second");

  EXPECT_EQ(get_moves().size(), 1);
}

TEST_F(MovePlanningTest, ChangeOfHostWithoutAGuestIdEndsAnAnnouncedMove) {
  migrate_vm(proto::VmMigration::ANNOUNCE, "host-1");

  declare_vm("host-1", "");

  EXPECT_TRUE(get_moves().empty());
}

TEST_F(MovePlanningTest, LateGuestIdStaysLateOnTheDestination) {
  manifest.mutable_vms(0)->set_guest_id("guest");
  commit_request(manifest);

  declare_vm("host-1", "guest");

  EXPECT_EQ(get_moves().size(), 1);
  EXPECT_TRUE(get_vm().has_late_guest_id());
}

TEST_F(MovePlanningTest, AgentWithoutTheFeatureGetsNoMove) {
  declare_vm("host-0", "guest");
  old_node_features = make_node_version().features() & ~to_mask(Feature::Migration);
  for (const std::string host : {"host-0", "host-1"}) {
    old_nodes = {host};
    run_for(2s);
    for (const auto action : {proto::VmMigration::ANNOUNCE, proto::VmMigration::COMPLETE}) {
      EXPECT_THAT(get_rejection(make_migration(action, "host-1")),
                  HasSubstr(host + "\" does not support the feature migration"));
    }
  }

  declare_vm("host-1", "guest");

  EXPECT_EQ(get_vm().previous_attachment_id(), 0);
}

TEST_F(MovePlanningTest, VmLeavesASilentHostWithoutAMove) {
  agents[0].is_connected = false;
  run_for(4s);
  EXPECT_THAT(get_rejection(make_migration(proto::VmMigration::ANNOUNCE, "host-1")),
              HasSubstr("is not connected"));

  migrate_vm(proto::VmMigration::COMPLETE, "host-1");

  EXPECT_EQ(get_vm().host(), "host-1");
  EXPECT_TRUE(get_moves().empty());
}

TEST_F(MovePlanningTest, LeaderThatHasJustStartedMovesTheFlowsOfHostsThatItHasNotHeard) {
  agents[0].is_connected = agents[1].is_connected = false;
  for (std::size_t index = 0; index < 3; ++index) {
    start_controller(index);
  }
  run_for(2s);

  migrate_vm(proto::VmMigration::COMPLETE, "host-1");

  EXPECT_EQ(get_moves().size(), 1);
}

TEST_F(MovePlanningTest, HypervisorNeedsConsentAndTheGuestId) {
  declare_vm("host-0", "guest");
  proto::ApplyRequest request = make_migration(proto::VmMigration::COMPLETE, "host-1");
  request.mutable_vm_migrations(0)->set_guest_id("guest");
  const proto::ApplyRequest consent = make_migration(proto::VmMigration::ALLOW, "");
  EXPECT_THAT(get_rejection(request, "host-1"), HasSubstr("may not migrate"));
  EXPECT_THAT(get_rejection(consent, "host-1"), HasSubstr("may not migrate"));

  ASSERT_EQ(get_rejection(consent, "host-0"), "");

  EXPECT_THAT(get_rejection(make_migration(proto::VmMigration::COMPLETE, "host-1"), "host-1"),
              HasSubstr("may not migrate"));
  EXPECT_THAT(get_rejection(request, "host-0"), HasSubstr("may not migrate"));
  EXPECT_THAT(get_rejection(request, "host-2"), HasSubstr("may not migrate"));
  EXPECT_EQ(get_rejection(request, "host-1"), "");
  EXPECT_FALSE(get_vm().allows_migration());
}

TEST_F(MovePlanningTest, OnlyAnOrchestratorMigratesASuspendedVm) {
  declare_vm("host-0", "");
  migrate_vm(proto::VmMigration::ALLOW);
  migrate_vm(proto::VmMigration::ANNOUNCE, "host-1");
  suspend_vm();
  EXPECT_TRUE(agents[1].view.get_config().moves(0).move().destination().suspended());
  proto::ApplyRequest deletion;
  deletion.add_deletions()->set_kind(proto::RESOURCE_KIND_VM);
  deletion.mutable_deletions(0)->set_name("vm-0");

  EXPECT_THAT(get_rejection(make_migration(proto::VmMigration::COMPLETE, "host-1"), "host-1"),
              HasSubstr("is suspended"));
  EXPECT_EQ(get_rejection(deletion, "host-0"), "");
  EXPECT_EQ(get_vm().host(), "host-0");

  migrate_vm(proto::VmMigration::COMPLETE, "host-1");
  EXPECT_TRUE(get_vm().suspended());
}

TEST_F(MovePlanningTest, HypervisorsDeletionCompletesAnAnnouncedMove) {
  migrate_vm(proto::VmMigration::ANNOUNCE, "host-1");
  proto::ApplyRequest deletion;
  deletion.add_deletions()->set_kind(proto::RESOURCE_KIND_VM);
  deletion.mutable_deletions(0)->set_name("vm-0");

  ASSERT_EQ(get_rejection(deletion, "host-0"), "");

  EXPECT_EQ(get_vm().host(), "host-1");
  EXPECT_TRUE(get_moves().at(VmId(get_vm().attachment_id())).is_declared());
}

TEST_F(MovePlanningTest, AnnouncementReservesTheInterface) {
  migrate_vm(proto::VmMigration::ANNOUNCE, "host-1");

  manifest.mutable_vms(1)->set_interface("moved");

  EXPECT_THAT(get_rejection(manifest), HasSubstr("is also used by vm \"vm-0\""));
}

/// The VM has been migrated to host-1.
class MoveTest : public MovePlanningTest {
 protected:
  void SetUp() override {
    MovePlanningTest::SetUp();
    migrate_vm(proto::VmMigration::COMPLETE, "host-1");
  }
};

TEST_F(MoveTest, SnapshotHasTheMoveAndARestoreEndsIt) {
  Result<ClusterState> backup = ClusterState::decode_snapshot(
      get_leader().get_state().encode_snapshot(StateScope::Full), StateScope::Full);
  ASSERT_TRUE(backup.has_value());
  EXPECT_EQ(backup->get_moves().list_host_moves(HostId(get_vm().host_uid())).size(), 1);

  restore_backup(std::move(*backup));
  run_for(5s);

  EXPECT_NE(get_leader().get_state().get_revoke_all_epoch(), 0);
  EXPECT_TRUE(get_moves().empty());
}

TEST_F(MoveTest, NewIncarnationOfTheSourceEndsTheMove) {
  restart_agent(0, /*proves_predecessor_dead=*/true);

  EXPECT_TRUE(run_until([this] { return get_moves().empty(); }, 1s));
}

TEST_F(MoveTest, ReleaseOfASealedBlockRevokesIt) {
  agents[0].release_all_leases();
  for (proto::ReleasedLease& lease : *agents[0].report.mutable_released_leases()) {
    lease.set_needs_revocation(true);
  }

  EXPECT_TRUE(run_until([this] { return get_leases().get_revoked_count() == 2; }, 1s));
}

TEST_F(MoveTest, ReleaseOfATransferredBlockRevokesIt) {
  report_move(1, proto::MoveReport::RECEIVED);

  agents[1].release_all_leases();

  EXPECT_TRUE(run_until([this] { return get_leases().get_revoked_count() == 2; }, 1s));
}

TEST_F(MoveTest, OnlyTheDestinationMayAddLongHoldsBeforeTheTransfer) {
  EXPECT_FALSE(report_long_hold(2));
  EXPECT_TRUE(report_long_hold(1));
}

TEST_F(MoveTest, LongHoldOfTheDestinationIsAcceptedAfterTheMoveHasFailed) {
  report_move(1, proto::MoveReport::FAILED);
  ASSERT_TRUE(get_moves().empty());
  ASSERT_EQ(agents[0].get_lease_count(), 2);

  EXPECT_TRUE(report_long_hold(1));
}

TEST_F(MoveTest, OnlyTheDestinationsReportTransfersTheBlocksUnderNewIds) {
  report_move(0, proto::MoveReport::RECEIVED);
  report_move(2, proto::MoveReport::RECEIVED);
  report_move(1, proto::MoveReport::SETTLED);
  EXPECT_EQ(agents[0].get_lease_count(), 2);

  report_move(1, proto::MoveReport::RECEIVED);

  EXPECT_EQ(agents[0].get_lease_count(), 0);
  EXPECT_EQ(agents[1].get_lease_count(), 2);
  for (const auto& [lease_id, lease] : agents[1].view.get_leases()) {
    EXPECT_FALSE(old_leases.contains(lease_id));
  }
}

TEST_F(MoveTest, MoveEndsWhenEveryBorderHasTheTransfer) {
  borders[0].receives_updates = false;
  report_move(1, proto::MoveReport::RECEIVED);
  report_move(1, proto::MoveReport::SETTLED);
  EXPECT_EQ(get_moves().size(), 1);

  borders[0].receives_updates = true;

  EXPECT_TRUE(run_until([this] { return get_moves().empty(); }, 5s));
}

TEST_F(MoveTest, BorderWithALongerLogOfAnotherEpochLacksTheTransfer) {
  borders[0].receives_updates = false;
  borders[0].reported_revision = Revision{.epoch = log.epoch - 1, .sequence = 1'000'000};

  report_move(1, proto::MoveReport::RECEIVED);
  report_move(1, proto::MoveReport::SETTLED);

  EXPECT_EQ(agents[1].get_lease_count(), 2);
  EXPECT_EQ(get_moves().size(), 1);
}

TEST_F(MoveTest, SilentDestinationEndsTheMoveWithoutATransfer) {
  agents[1].is_connected = false;
  border_heard_hosts.clear();

  run_for(kHostTimeout - 2s);
  EXPECT_EQ(get_moves().size(), 1);
  run_for(4s);
  EXPECT_TRUE(get_moves().empty());
}

TEST_F(MoveTest, SilentSourceEndsTheMove) {
  agents[0].is_connected = false;
  border_heard_hosts.clear();

  run_for(kHostTimeout - 2s);
  EXPECT_EQ(get_moves().size(), 1);
  run_for(4s);
  EXPECT_TRUE(get_moves().empty());
}

TEST_F(MoveTest, DowngradedAgentEndsTheMove) {
  old_nodes.insert("host-0");

  EXPECT_TRUE(run_until([this] { return get_moves().empty(); }, 3s));
}

/// The VM of host-0 is announced on host-1.
class AnnouncedMoveTest : public MovePlanningTest {
 protected:
  void SetUp() override { migrate_vm(proto::VmMigration::ANNOUNCE, "host-1"); }

  std::string format_moves() {
    std::string text;
    for (const auto& [move_id, move] : get_moves()) {
      const char* phase = move.is_cancelled() ? "cancelled" : "announced";
      text += fmt::format("[{} {} {}]", move.source().host(), move.destination().host(),
                          move.is_declared() ? "declared" : phase);
    }
    return text;
  }
};

TEST_F(AnnouncedMoveTest, ThirdHostGetsTheFlowsFromTheSourceBeforeItsSeal) {
  report_move(1, proto::MoveReport::SEALED);

  migrate_vm(proto::VmMigration::COMPLETE, "host-2");
  report_move(0, proto::MoveReport::CANCELLED);

  EXPECT_EQ(format_moves(), "[host-0 host-2 declared]");
}

TEST_F(AnnouncedMoveTest, ThirdHostGetsTheFlowsFromTheDestinationAfterALateSealReport) {
  migrate_vm(proto::VmMigration::COMPLETE, "host-2");

  report_move(0, proto::MoveReport::SEALED);

  EXPECT_EQ(format_moves(), "[host-0 host-1 declared][host-1 host-2 declared]");
}

TEST_F(AnnouncedMoveTest, FlowsReturnAfterACancellationAndALateSealReport) {
  migrate_vm(proto::VmMigration::CANCEL);

  report_move(0, proto::MoveReport::SEALED);
  run_for(2s);

  EXPECT_EQ(format_moves(), "[host-0 host-1 declared][host-1 host-0 declared]");
}

TEST_F(AnnouncedMoveTest, DeclarationResumesACancelledMoveToTheSameDestination) {
  const VmId move_id = get_moves().begin()->first;
  migrate_vm(proto::VmMigration::CANCEL);

  migrate_vm(proto::VmMigration::COMPLETE, "host-1");
  report_move(0, proto::MoveReport::SEALED);

  EXPECT_EQ(format_moves(), "[host-0 host-1 declared]");
  EXPECT_TRUE(get_moves().contains(move_id));
}

TEST_F(AnnouncedMoveTest, AnnouncementResumesACancelledMoveToTheSameDestination) {
  const VmId move_id = get_moves().begin()->first;
  migrate_vm(proto::VmMigration::CANCEL);

  migrate_vm(proto::VmMigration::ANNOUNCE, "host-1");

  EXPECT_EQ(format_moves(), "[host-0 host-1 announced]");
  EXPECT_TRUE(get_moves().contains(move_id));
}

TEST_F(AnnouncedMoveTest, AnswerToAnEarlierCancellationDoesNotEndAResumedMove) {
  migrate_vm(proto::VmMigration::CANCEL);
  proto::MoveReport report;
  report.set_move_id(get_moves().begin()->first.get_value());
  report.set_state(proto::MoveReport::CANCELLED);
  report.set_source_generation(get_moves().begin()->second.source().generation());
  migrate_vm(proto::VmMigration::ANNOUNCE, "host-1");
  migrate_vm(proto::VmMigration::CANCEL);

  *agents[0].report.add_moves() = report;
  run_for(2s);

  EXPECT_EQ(format_moves(), "[host-0 host-1 cancelled]");
}

TEST_F(AnnouncedMoveTest, SecondAnnouncementOutlastsALateSealReport) {
  migrate_vm(proto::VmMigration::ANNOUNCE, "host-2");

  report_move(0, proto::MoveReport::SEALED);
  run_for(2s);

  EXPECT_EQ(format_moves(),
            "[host-0 host-1 declared][host-0 host-2 cancelled][host-1 host-0 declared]"
            "[host-0 host-2 announced]");
}

TEST_F(AnnouncedMoveTest, ThirdHostGetsTheFlowsFromTheDestinationAfterTheSeal) {
  report_move(0, proto::MoveReport::SEALED);

  migrate_vm(proto::VmMigration::COMPLETE, "host-2");

  EXPECT_EQ(format_moves(), "[host-0 host-1 declared][host-1 host-2 declared]");
}

TEST_F(AnnouncedMoveTest, SecondAnnouncementAfterTheSealCompletesTheFirst) {
  report_move(0, proto::MoveReport::SEALED);

  migrate_vm(proto::VmMigration::ANNOUNCE, "host-1");
  EXPECT_EQ(format_moves(), "[host-0 host-1 announced]");
  migrate_vm(proto::VmMigration::ANNOUNCE, "host-2");
  EXPECT_EQ(format_moves(), "[host-0 host-1 declared][host-1 host-2 announced]");
}

TEST_F(AnnouncedMoveTest, ReturnedGuestCancelsTheAnnouncementAndGetsItsFlows) {
  report_move(0, proto::MoveReport::RETURNED);
  run_for(2s);

  EXPECT_EQ(format_moves(), "[host-0 host-1 declared][host-1 host-0 declared]");
}

TEST_F(AnnouncedMoveTest, RepeatedAnnouncementRestartsAnEndedMoveUnderANewId) {
  const VmId move_id = get_moves().begin()->first;
  report_move(1, proto::MoveReport::FAILED);
  EXPECT_EQ(format_moves(), "");

  migrate_vm(proto::VmMigration::ANNOUNCE, "host-1");

  EXPECT_EQ(format_moves(), "[host-0 host-1 announced]");
  EXPECT_FALSE(get_moves().contains(move_id));
}

class OldRegionMoveTest : public MovePlanningTest {
 protected:
  OldRegionMoveTest() : MovePlanningTest(/*is_old_release=*/true) {}
  void SetUp() override {}
};

TEST_F(OldRegionMoveTest, MigrationIsRefusedBeforeTheFeature) {
  EXPECT_THAT(get_rejection(make_migration(proto::VmMigration::COMPLETE, "host-1")),
              HasSubstr("needs the feature migration"));
}

}  // namespace
}  // namespace blocknat::controller
