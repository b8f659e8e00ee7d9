#include <gtest/gtest.h>

#include "state/features.h"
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

}  // namespace
}  // namespace blocknat::controller
