#include <gtest/gtest.h>

#include "protocol/tunnel.h"
#include "state/features.h"
#include "state/resources/defaults.h"
#include "tests/controller/test_region.h"

namespace blocknat::controller {
namespace {

class FeatureRolloutTest : public testing::Test, protected TestRegion {
 protected:
  FeatureRolloutTest() : TestRegion(/*is_old_release=*/true) {}

  void upgrade_nodes(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      old_nodes.erase(name);
    }
    run_for(500ms);
  }

  bool is_enabled(Feature feature) {
    return has_feature(get_leader().get_state().get_enabled_features(), feature);
  }
};

TEST(NewClusterTest, StartsWithEveryFeature) {
  TestRegion region;
  EXPECT_EQ(region.agents[0].view.get_enabled_features(), make_node_version().features());
  EXPECT_TRUE(region.get_leader().get_cluster_status().pending_features.empty());
}

TEST_F(FeatureRolloutTest, WaitsForEveryNodeThatTheFeatureConcerns) {
  upgrade_nodes({"controller-0", "controller-1"});
  EXPECT_FALSE(agents[0].last_update.vm_leases_enabled());
  EXPECT_EQ(get_leader().get_cluster_status().pending_features.at(0).unsupporting_node,
            "controller controller-2");
  upgrade_nodes({"controller-2", "border-0", "border-2"});
  EXPECT_TRUE(agents[0].last_update.vm_leases_enabled());
  EXPECT_FALSE(is_enabled(Feature::EarlyReclaim));
  upgrade_nodes({"border-1"});
  EXPECT_TRUE(is_enabled(Feature::EarlyReclaim));
  EXPECT_TRUE(
      has_feature(borders[0].follower.get_state().get_enabled_features(), Feature::EarlyReclaim));
}

TEST_F(FeatureRolloutTest, NewLeaderKeepsFeaturesWithoutHearingEveryNode) {
  upgrade_nodes({"controller-0", "controller-1", "controller-2"});
  kill_controller(0);
  start_controller(1);
  start_controller(2);
  run_for(3s);
  EXPECT_NE(get_leader().get_state().get_leader().controller(), "controller-0");
  EXPECT_TRUE(is_enabled(Feature::VmLeases));
}

/// Nodes and stored data of earlier releases that appear after the features are enabled.
class OutdatedNodeTest : public testing::Test, protected TestRegion {
 protected:
  int count_vms(std::size_t host_index) {
    run_for(500ms);
    return agents[host_index].view.get_config().vms_size();
  }

  /// Restarts the controllers on a log that ends with `record`.
  void restart_with_record(const proto::LogRecord& record) {
    for (std::size_t index = 0; index < 3; ++index) {
      kill_controller(index);
    }
    proto::LogEntry entry;
    entry.set_format_version(kLogFormatVersion);
    entry.set_epoch(log.epoch);
    entry.set_sequence(log.get_head().sequence + 1);
    entry.set_previous_hash(log.get_head().hash);
    *entry.add_records() = record;
    store::AppendRequest request{.entry = entry.SerializeAsString()};
    request.new_head = to_log_head(decode_entry(request.entry)->revision);
    log.entries.push_back(request);
    for (std::size_t index = 0; index < 3; ++index) {
      start_controller(index);
    }
  }
};

TEST_F(OutdatedNodeTest, AgentGetsNoVmWhoseGuestIdItWouldIgnore) {
  old_nodes = {"host-0", "host-1", "host-2"};
  old_node_features = make_node_version().features() & ~to_mask(Feature::GuestIds);
  for (const int index : {0, 2, 3}) {
    manifest.mutable_vms(index)->set_guest_id("guest");
  }
  ASSERT_TRUE(apply_request(manifest).has_value());
  EXPECT_EQ(count_vms(0), 0);
  EXPECT_EQ(count_vms(1), 1);
  EXPECT_EQ(count_vms(2), 0);
  EXPECT_EQ(count_vms(3), 1);
  EXPECT_TRUE(has_alert("AgentOutdated"));

  old_nodes = {"host-1"};
  run_for(2s);
  EXPECT_EQ(count_vms(0), 1);
  EXPECT_EQ(count_vms(2), 1);
  EXPECT_FALSE(has_alert("AgentOutdated"));
}

TEST_F(OutdatedNodeTest, AgentOfAnUnsupportedReleaseIsRefusedUntilItsUpgrade) {
  const std::size_t index = get_leader_index();
  unsupported_nodes = {agents[index].name};
  restart_agent(index, /*proves_predecessor_dead=*/true);
  EXPECT_FALSE(lease_blocks(index, 1));
  EXPECT_EQ(agents[index].view.get_config().vms_size(), 0);
  EXPECT_TRUE(has_alert("NodeOutdated"));

  unsupported_nodes.clear();
  EXPECT_TRUE(lease_blocks(index, 1));
  EXPECT_FALSE(has_alert("NodeOutdated"));
}

TEST_F(OutdatedNodeTest, BorderOfAnUnsupportedReleaseNeverCatchesUp) {
  unsupported_nodes = {"border-0"};
  restart_border_empty(0);
  run_for(2s);
  EXPECT_FALSE(borders[0].report.caught_up());
  EXPECT_TRUE(has_alert("NodeOutdated"));

  unsupported_nodes.clear();
  EXPECT_TRUE(run_until([&] { return borders[0].report.caught_up(); }, 5s));
}

TEST_F(OutdatedNodeTest, StoredLeaseWithoutAnOwnerIsRevoked) {
  ASSERT_TRUE(lease_blocks(1, 2));
  proto::LogRecord record;
  record.mutable_grant()->set_host_id(agents[2].view.get_config().host().uid());
  const BlockKey key{kBankAddress, 2048};
  record.mutable_grant()->add_block_keys(key.to_integer());
  restart_with_record(record);

  const auto has_state = [&](proto::Lease::State state) {
    return agents[2].get_lease_count() == 1 &&
           agents[2].view.get_leases().begin()->second.state() == state;
  };
  EXPECT_TRUE(run_until([&] { return has_state(proto::Lease::WITHDRAWN); }, 5s));
  EXPECT_TRUE(run_until([&] { return agents[2].get_lease_count() == 0; }, 2 * kQuarantine));
  EXPECT_EQ(get_leases().list_leased_blocks(HostId(2)).size(), 2);
}

TEST_F(OutdatedNodeTest, FenceDoesNotSkipABorderThatForwardsWithoutAPermit) {
  ASSERT_TRUE(lease_blocks(0, 2));
  old_nodes = {"border-0"};
  run_for(1s);
  borders[0].is_connected = false;
  restart_agent(0, /*proves_predecessor_dead=*/false);
  run_for(60s);
  EXPECT_EQ(get_leases().get_fencing_count(), 2);
  EXPECT_TRUE(has_alert("FenceBlocked"));
  EXPECT_TRUE(confirm_down({"border-0"}).has_value());
  run_for(500ms);
  EXPECT_EQ(get_leases().get_fencing_count(), 0);
}

TEST_F(OutdatedNodeTest, BorderBecomesAMemberOnlyAfterItsUpgrade) {
  const auto is_member = [&] {
    return get_leader().get_state().find_member_border("border-2") != nullptr;
  };
  proto::ApplyRequest removal = manifest;
  removal.mutable_borders()->RemoveLast();
  removal.set_prune(true);
  borders[2].report.set_drained(true);
  ASSERT_TRUE(apply_request(removal).has_value());
  ASSERT_TRUE(run_until([&] { return !is_member(); }, 5s));
  old_nodes = {"border-2"};
  run_for(1s);
  ASSERT_TRUE(apply_request(manifest).has_value());
  EXPECT_FALSE(run_until(is_member, 5s));
  old_nodes.clear();
  EXPECT_TRUE(run_until(is_member, 5s));
}

TEST_F(OutdatedNodeTest, FenceWaitsForEgressPermitsThatAnOldLeaderEnabled) {
  ASSERT_TRUE(lease_blocks(0, 2));
  // A leader of release 0.1.0 copied direct_egress as an unknown field, and set no other.
  proto::LogRecord record;
  proto::Settings& settings = *record.mutable_resource_changes()->add_changes()->mutable_settings();
  settings = make_default_settings();
  settings.set_generation(100);
  settings.set_direct_egress(true);
  restart_with_record(record);
  run_for(3s);
  ASSERT_TRUE(get_leader().get_state().get_resources().get_settings().direct_egress());

  for (const std::size_t host_index : {0, 1}) {
    ASSERT_TRUE(lease_blocks(host_index, 2));
    restart_agent(host_index, /*proves_predecessor_dead=*/false);
    run_for(tunnel::EgressPermit::kLifetime);
    EXPECT_EQ(get_leases().get_fencing_count(), 2) << "host-" << host_index;
    run_for(2s);
    EXPECT_EQ(get_leases().get_fencing_count(), 0) << "host-" << host_index;
    // The second fence follows the end of direct egress.
    ASSERT_TRUE(apply_request(manifest).has_value());
  }
}

}  // namespace
}  // namespace blocknat::controller
