#include <gtest/gtest.h>

#include "controller/fencing/witness_spread.h"
#include "state/features.h"
#include "tests/controller/test_region.h"

namespace blocknat::controller {
namespace {

constexpr Duration kPermitWait = get_permit_wait(kPermitDuration);

class ZoneTest : public testing::Test, protected TestRegion {
 protected:
  ZoneTest() : TestRegion(/*is_old_release=*/false, /*border_count=*/5) {}

  void SetUp() override {
    ASSERT_TRUE(lease_blocks(0, 2));
    agents[0].report.clear_demands();
    border_heard_hosts = {1, 2, 3, 4};
    ASSERT_TRUE(
        run_until([&] { return get_leader().get_state().get_witness_marker().settled(); }, 5s));
    run_for(1s);
  }

  /// Each character of `zones` is the zone of one border.
  void declare_zones(std::string_view zones) {
    for (int index = 0; index < manifest.borders_size(); ++index) {
      manifest.mutable_borders(index)->set_zone(std::string(1, zones[index]));
    }
    ASSERT_TRUE(apply_request(manifest).has_value());
    run_for(2s);
  }

  bool completes_fence_without(std::size_t border_count) {
    for (std::size_t index = 0; index < border_count; ++index) {
      borders[index].is_connected = false;
    }
    restart_agent(0, /*proves_predecessor_dead=*/false);
    run_for(kPermitWait - 1s);
    EXPECT_NE(get_leases().get_fencing_count(), 0U);
    return run_until([&] { return get_leases().get_fencing_count() == 0; }, 2 * kPermitWait);
  }
};

TEST_F(ZoneTest, FenceSkipsAZoneWithMoreThanAThirdOfTheBorders) {
  declare_zones("aabbc");
  EXPECT_TRUE(completes_fence_without(2));
}

TEST_F(ZoneTest, FenceSkipsOnlyAThirdWithoutZones) {
  EXPECT_FALSE(completes_fence_without(2));
}

TEST_F(ZoneTest, FenceNeverSkipsHalfOfTheBorders) {
  declare_zones("aaabb");
  EXPECT_FALSE(completes_fence_without(3));
}

TEST_F(ZoneTest, SmallerZonesLowerTheSkippableCountAgain) {
  declare_zones("aabbc");
  declare_zones("abcde");
  EXPECT_FALSE(completes_fence_without(2));
}

TEST_F(ZoneTest, ZoneThatIsDeclaredWhileItIsCutOffIsNotSkipped) {
  // Its two borders still renew each other's permits.
  borders[0].is_connected = borders[1].is_connected = false;
  declare_zones("aabbc");
  EXPECT_FALSE(completes_fence_without(2));
}

TEST_F(ZoneTest, SkippableCountStaysWhileTheSilentBordersNeedIt) {
  declare_zones("aabbc");
  borders[0].is_connected = borders[1].is_connected = false;
  run_for(3s);
  declare_zones("abcde");
  run_for(kPermitWait + 5s);
  EXPECT_TRUE(completes_fence_without(2));

  borders[0].is_connected = borders[1].is_connected = true;
  run_for(3s);
  EXPECT_EQ(get_leader().get_state().get_border_membership().skippable_count(), 0U);
}

TEST_F(ZoneTest, ZoneWithADowngradedBorderIsNotSkipped) {
  declare_zones("aabbc");
  old_node_features = make_node_version().features() & ~to_mask(Feature::Zones);
  old_nodes.insert(borders[1].name);
  run_for(1s);
  EXPECT_FALSE(completes_fence_without(2));
}

TEST_F(ZoneTest, OperatorConfirmsAWholeZoneDown) {
  declare_zones("aabbc");
  borders[0].is_connected = borders[1].is_connected = false;
  restart_agent(0, /*proves_predecessor_dead=*/false);
  run_for(5s);
  ASSERT_TRUE(confirm_down({borders[0].name, borders[1].name}).has_value());
  EXPECT_TRUE(run_until([&] { return get_leases().get_fencing_count() == 0; }, 1s));
}

/// Each character of `zones` is the zone of one candidate, or a space for none.
class Candidates {
 public:
  explicit Candidates(std::string_view zones) : hosts_(zones.size()) {
    for (std::size_t index = 0; index < zones.size(); ++index) {
      hosts_[index].set_zone(zones[index] == ' ' ? "" : std::string(1, zones[index]));
      pointers.push_back(&hosts_[index]);
    }
  }

  std::string list_witness_zones() const {
    std::string zones;
    for (const proto::Host* host : spread_witnesses(pointers)) {
      zones += host->zone().empty() ? " " : host->zone();
    }
    return zones;
  }

  std::vector<const proto::Host*> pointers;

 private:
  std::vector<proto::Host> hosts_;
};

TEST(WitnessSpreadTest, NoZoneHasMoreWitnessesThanAFenceMayLack) {
  EXPECT_EQ(Candidates("aaaaaaaaaaaaaaaabbbbbbbccccccc").list_witness_zones(), "aaaaabbbbbccccc");
  EXPECT_EQ(Candidates("aaaaaabbbbbbcc").list_witness_zones(), "aabbcc");
  EXPECT_EQ(Candidates("aabc").list_witness_zones(), "abc");
  EXPECT_EQ(Candidates("aaaaaabbbbbbcccd").list_witness_zones(), "aaaabbbbcccd");
}

TEST(WitnessSpreadTest, FewerThanThreeZonesKeepTheFullCount) {
  EXPECT_EQ(Candidates(std::string(20, ' ')).list_witness_zones(), std::string(15, ' '));
  EXPECT_EQ(Candidates("aaaaaaaaaaaaaaaabb").list_witness_zones(), "aaaaaaaaaaaaabb");
}

TEST(WitnessSpreadTest, ReturningZoneGetsItsShareBack) {
  EXPECT_TRUE(can_improve_witnesses(Candidates("aaaaaaaabbbbbbb").pointers));
  EXPECT_FALSE(can_improve_witnesses(Candidates("aaaaabbbbbccccc").pointers));
  EXPECT_FALSE(can_improve_witnesses(Candidates(std::string(15, ' ')).pointers));
}

}  // namespace
}  // namespace blocknat::controller
