#include "api/changes/rollout_tracker.h"

#include <gmock/gmock.h>

#include "api/changes/previous_host_tracker.h"
#include "protocol/border_health.pb.h"
#include "protocol/link.h"
#include "tests/controller/test_region.h"

namespace blocknat::api {
namespace {

/// host-0 has a lease for vm-0, and has just lost its session.
class DisconnectedHostRolloutTest : public testing::Test, protected controller::TestRegion {
 protected:
  void SetUp() override {
    departures.push_back(std::make_unique<VmDepartures>(get_leader()));
    ASSERT_TRUE(lease_blocks(0, 1));
    run_for(2s);
    border_heard_hosts = {get_resources().get_hosts().find_by_name("host-0")->uid()};
    agents[0].is_connected = false;
    agents[0].receives_updates = false;
    run_for(4s);
  }

  const ResourceSet& get_resources() { return get_leader().get_state().get_resources(); }

  void expect_wait_until_fence(const proto::ApplyRequest& request) {
    PreviousHostTracker tracker(get_resources(), request);
    const controller::CommandOutcome outcome = apply_request(request);
    ASSERT_TRUE(outcome);
    const auto poll = [&] {
      return tracker.poll_pending_hosts(get_leader(), *departures.back(), outcome->revision);
    };
    run_for(1s);
    EXPECT_THAT(poll(), testing::ElementsAre("host-0"));

    border_heard_hosts.clear();
    EXPECT_TRUE(run_until([&] { return poll().empty(); }, 1min));
    EXPECT_EQ(get_leases().get_leased_count() + get_leases().get_fencing_count(), 0);
  }

  std::vector<std::string> apply_and_list_pending_hosts(const proto::ApplyRequest& request) {
    PreviousHostTracker tracker(get_resources(), request);
    const controller::CommandOutcome outcome = apply_request(request);
    EXPECT_TRUE(outcome);
    run_for(1s);
    return tracker.poll_pending_hosts(get_leader(), *departures.back(), outcome.value().revision);
  }

  /// Has the effect of a controller's start from a checkpoint of the current state.
  void discard_departures() { departures.push_back(std::make_unique<VmDepartures>(get_leader())); }

  static proto::ApplyRequest make_deletion(const std::string& vm_name) {
    proto::ApplyRequest request;
    proto::ResourceReference& deletion = *request.add_deletions();
    deletion.set_kind(proto::RESOURCE_KIND_VM);
    deletion.set_name(vm_name);
    return request;
  }

  proto::ApplyRequest make_move() const {
    proto::ApplyRequest request;
    proto::Vm& vm = *request.add_vms() = manifest.vms(0);
    vm.set_host("host-1");
    vm.set_interface("vnet1");
    return request;
  }

  /// The last one is in use. An observer cannot be unregistered.
  std::vector<std::unique_ptr<VmDepartures>> departures;
};

TEST_F(DisconnectedHostRolloutTest, DeletionWaitsUntilTheHostIsFenced) {
  expect_wait_until_fence(make_deletion("vm-0"));
}

TEST_F(DisconnectedHostRolloutTest, RepeatedDeletionWaitsToo) {
  ASSERT_TRUE(apply_request(make_deletion("vm-0")));
  expect_wait_until_fence(make_deletion("vm-0"));
}

TEST_F(DisconnectedHostRolloutTest, MoveWaitsUntilThePreviousHostIsFenced) {
  expect_wait_until_fence(make_move());
}

TEST_F(DisconnectedHostRolloutTest, RepeatedMoveWaitsToo) {
  ASSERT_TRUE(apply_request(make_move()));
  expect_wait_until_fence(make_move());
}

TEST_F(DisconnectedHostRolloutTest, DeletionOfAMovedVmWaitsForItsFirstHost) {
  ASSERT_TRUE(apply_request(make_move()));
  expect_wait_until_fence(make_deletion("vm-0"));
}

TEST_F(DisconnectedHostRolloutTest, RepetitionsWaitAfterAStartFromACheckpoint) {
  for (const proto::ApplyRequest& request : {make_move(), make_deletion("vm-0")}) {
    ASSERT_TRUE(apply_request(request));
    discard_departures();
    EXPECT_THAT(apply_and_list_pending_hosts(request), testing::ElementsAre("host-0"));
  }
}

TEST_F(DisconnectedHostRolloutTest, RequestsForOtherVmsIgnoreTheHost) {
  ASSERT_TRUE(apply_request(make_deletion("vm-0")));
  EXPECT_THAT(apply_and_list_pending_hosts(make_deletion("absent")), testing::IsEmpty());
  EXPECT_THAT(apply_and_list_pending_hosts(make_move()), testing::IsEmpty());
  discard_departures();
  EXPECT_THAT(apply_and_list_pending_hosts(make_move()), testing::IsEmpty());
  EXPECT_THAT(apply_and_list_pending_hosts(make_deletion("vm-0")), testing::IsEmpty());
}

TEST_F(DisconnectedHostRolloutTest, ReportFromBeforeTheVmsCreationDoesNotEndTheWait) {
  agents[0].is_connected = true;
  proto::ApplyRequest creation;
  proto::Vm& job = *creation.add_vms() = manifest.vms(0);
  job.set_name("job");
  job.set_interface("job0");
  job.set_address(job.address() + 1000);
  ASSERT_TRUE(apply_request(creation));
  EXPECT_THAT(apply_and_list_pending_hosts(make_deletion("job")), testing::ElementsAre("host-0"));
  const HostId host_id(get_resources().get_hosts().find_by_name("host-0")->uid());
  EXPECT_TRUE(get_leader().get_host_status(host_id).is_connected);
  EXPECT_TRUE(get_leader().get_host_status(host_id).has_current_config);
}

TEST_F(DisconnectedHostRolloutTest, OnlyADeclarationWaitsForAHostThatOpensInterfaces) {
  agents[1].report.set_is_opening_interfaces(true);
  const auto list_pending_nodes = [&](const proto::ApplyRequest& request) {
    RolloutTracker tracker(get_resources(), request);
    const controller::CommandOutcome outcome = apply_request(request);
    run_for(2s);
    return tracker.poll_pending_nodes(get_leader(), outcome.value().revision);
  };
  EXPECT_THAT(list_pending_nodes(make_move()), testing::ElementsAre("host-1"));
  proto::ApplyRequest request;
  proto::VmSuspension& suspension = *request.add_vm_suspensions();
  suspension.set_name("vm-0");
  suspension.set_suspended(true);
  EXPECT_THAT(list_pending_nodes(request), testing::IsEmpty());
}

TEST_F(DisconnectedHostRolloutTest, CleanupKeepsAPendingDeparture) {
  ASSERT_TRUE(apply_request(make_deletion("vm-0")));
  for (int round = 0; round < 30; ++round) {
    proto::ApplyRequest creation;
    proto::ApplyRequest deletion;
    for (int index = 0; index < 50; ++index) {
      proto::Vm& vm = *creation.add_vms() = make_move().vms(0);
      vm.set_name(fmt::format("job-{}-{}", round, index));
      vm.set_interface(fmt::format("job{}", index));
      vm.set_address(vm.address() + 1000 + index);
      deletion.MergeFrom(make_deletion(vm.name()));
    }
    ASSERT_TRUE(apply_request(creation));
    ASSERT_TRUE(apply_request(deletion));
    run_for(1s);
  }
  EXPECT_LT(departures.back()->get_departures().size(), 1024);
  EXPECT_THAT(apply_and_list_pending_hosts(make_deletion("vm-0")), testing::ElementsAre("host-0"));
}

TEST_F(DisconnectedHostRolloutTest, PruneWaitsUntilTheHostIsFenced) {
  manifest.set_prune(true);
  manifest.mutable_vms()->DeleteSubrange(0, 1);
  expect_wait_until_fence(manifest);
}

TEST_F(DisconnectedHostRolloutTest, SuspensionWithSettingsWaitsForTheHost) {
  proto::ApplyRequest request;
  *request.mutable_settings() = manifest.settings();
  proto::VmSuspension& suspension = *request.add_vm_suspensions();
  suspension.set_name("vm-0");
  suspension.set_suspended(true);
  RolloutTracker tracker(get_resources(), request);
  const controller::CommandOutcome outcome = apply_request(request);
  ASSERT_TRUE(outcome);
  run_for(1s);
  EXPECT_THAT(tracker.poll_pending_nodes(get_leader(), outcome->revision),
              testing::ElementsAre("host-0"));
}

/// border-0 has applied its drain, and border-2 is withdrawn.
class DrainRolloutTest : public testing::Test, protected controller::TestRegion {
 protected:
  using State = link::HelloState;

  void SetUp() override {
    proto::BorderDrain& drain = *request_.add_border_drains();
    drain.set_name(borders[0].name);
    drain.set_drained(true);
    const controller::CommandOutcome outcome = apply_request(request_);
    ASSERT_TRUE(outcome);
    revision_ = outcome->revision;
    borders[0].report.set_drained(true);
    set_health(2, "uplink_down", State::Down);
  }

  void set_health(std::size_t index, const std::string& condition, std::optional<State> state) {
    proto::BorderHealth health;
    health.set_condition(condition);
    if (state) {
      health.set_routing_state(static_cast<std::uint32_t>(*state));
    }
    borders[index].report.set_health(health.SerializeAsString());
  }

  bool is_drain_pending() {
    run_for(2s);
    RolloutTracker tracker(get_leader().get_state().get_resources(), request_);
    return std::ranges::count(tracker.poll_pending_nodes(get_leader(), revision_),
                              borders[0].name) != 0;
  }

  proto::ApplyRequest request_;
  Revision revision_;
};

TEST_F(DrainRolloutTest, WaitsUntilAnotherBorderHasAHigherPriority) {
  set_health(0, "drained", State::PreferOthers);
  set_health(1, "lossy", State::PreferOthers);
  EXPECT_TRUE(is_drain_pending());
  set_health(1, "hosts_unreachable", State::PartiallyConnected);
  EXPECT_TRUE(is_drain_pending());
  set_health(0, "drained", State::Disconnected);
  EXPECT_FALSE(is_drain_pending());
}

TEST_F(DrainRolloutTest, WaitsForAHealthyBorderIfAPriorityIsUnknown) {
  set_health(0, "drained", std::nullopt);
  set_health(1, "hosts_unreachable", State::PartiallyConnected);
  EXPECT_TRUE(is_drain_pending());
  set_health(1, "healthy", std::nullopt);
  EXPECT_FALSE(is_drain_pending());
}

TEST_F(DrainRolloutTest, WaitsWhileNoOtherBorderHasReportedItsHealth) {
  set_health(0, "drained", State::PreferOthers);
  EXPECT_TRUE(is_drain_pending());
}

TEST_F(DrainRolloutTest, DoesNotWaitForAWithdrawnBorder) {
  set_health(0, "uplink_down", State::Down);
  set_health(1, "uplink_down", State::Down);
  EXPECT_FALSE(is_drain_pending());
}

}  // namespace
}  // namespace blocknat::api
