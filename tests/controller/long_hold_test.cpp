// Long holds stay with their ports, whatever happens to the block, until the hold clock ends them.

#include <gtest/gtest.h>

#include "state/features.h"
#include "tests/controller/test_region.h"

namespace blocknat::controller {
namespace {

constexpr std::uint32_t kAddressBlockCount = 1008;
constexpr Endpoint kServer{{198, 51, 100, 1}, 4000};

class LongHoldLogTest : public testing::Test, protected TestRegion {
 protected:
  explicit LongHoldLogTest(bool is_old_release = false) : TestRegion(is_old_release) {
    old_node_features = make_node_version().features() & ~to_mask(Feature::LongHolds);
    EXPECT_TRUE(lease_blocks(0, 1));
    agents[0].report.clear_demands();
    first_port = agents[0].view.get_leases().begin()->second.first_port();
  }

  /// Reports a hold on the ports 0 and 20 of host-0's first block.
  void report_hold(TestAgent& agent, Duration duration) {
    agent.report.clear_long_holds();
    append_long_hold({{kShopAddress, first_port}, 1U << 20 | 1, 17, kServer, 0, duration}, 0s,
                     *agent.report.mutable_long_holds());
    agent.report.set_long_hold_batch_id(agent.report.long_hold_batch_id() + 1);
    run_for(200ms);
  }

  const LongHoldSet& get_holds() { return get_leader().get_state().get_long_holds().get_holds(); }

  /// Makes host-1 lease and release blocks until it has had the held one, and returns that lease.
  proto::Lease lease_held_block() {
    for (std::uint32_t count = 0; count < 3 * kAddressBlockCount; count += 500) {
      EXPECT_TRUE(lease_blocks(1, 500));
      const auto leases = agents[1].view.get_leases();
      agents[1].release_all_leases();
      run_for(200ms);
      agents[1].report.clear_released_leases();
      for (const auto& [lease_id, lease] : leases) {
        if (lease.first_port() == first_port) {
          return lease;
        }
        EXPECT_TRUE(lease.long_holds().empty());
      }
    }
    return {};
  }

  std::uint16_t first_port = 0;
};

TEST_F(LongHoldLogTest, EachLaterHolderGetsTheHold) {
  report_hold(agents[0], 1h);
  EXPECT_EQ(agents[0].last_update.long_hold_batch_id(), 1U);
  agents[0].release_all_leases();
  run_for(1s);

  for (int index = 0; index < 2; ++index) {
    const proto::Lease lease = lease_held_block();
    ASSERT_EQ(lease.long_holds_size(), 1);
    EXPECT_FALSE(lease.needs_probation());
    const LongHold hold = decode_long_hold(lease.long_holds(0)).value();
    EXPECT_EQ(hold.remote, kServer);
    EXPECT_EQ(hold.port_bits, 1U << 20 | 1);
    EXPECT_GT(hold.end_time, 59min);
  }
}

TEST_F(LongHoldLogTest, HoldOutlastsItsHost) {
  report_hold(agents[0], 1h);
  restart_agent(0, /*proves_predecessor_dead=*/true);
  run_for(kQuarantine + 1s);
  EXPECT_EQ(get_leases().get_revoked_count(), 0U);
  EXPECT_EQ(get_holds().get_hold_count(), 1U);
}

TEST_F(LongHoldLogTest, AgentWithoutTheFeatureGetsAProbationInstead) {
  report_hold(agents[0], 1h);
  agents[0].release_all_leases();
  old_nodes.insert("host-1");
  run_for(1s);
  const proto::Lease lease = lease_held_block();
  EXPECT_TRUE(lease.needs_probation());
  EXPECT_GT(lease.probation_ms() * 1ms, 59min);
}

TEST_F(LongHoldLogTest, HoldSurvivesTheRemovalOfItsAddressAndASnapshot) {
  report_hold(agents[0], 1h);
  agents[0].release_all_leases();
  manifest.mutable_gateways(0)->set_addresses(0, Ipv4Address(203, 0, 113, 9).get_value());
  ASSERT_TRUE(apply_request(manifest).has_value());
  run_for(1s);
  ASSERT_EQ(get_leases().find_address(kShopAddress), nullptr);

  const ClusterState& state = get_leader().get_state();
  for (const std::string& snapshot :
       {state.encode_snapshot(StateScope::Full), state.encode_border_snapshot()}) {
    const auto copy = ClusterState::decode_snapshot(snapshot, StateScope::Full);
    ASSERT_TRUE(copy.has_value());
    EXPECT_EQ(copy->get_long_holds().get_holds().list_holds(), get_holds().list_holds());
    EXPECT_EQ(copy->get_long_holds().get_batch_id(HostId(1)), 1U);
  }
  // A block of 16 ports gets its part.
  std::vector<std::uint64_t> port_bits;
  get_holds().visit_holds({kShopAddress, static_cast<std::uint16_t>(first_port + 16)}, 16,
                          [&](const LongHold& hold) { port_bits.push_back(hold.port_bits); });
  EXPECT_EQ(port_bits, std::vector<std::uint64_t>{1U << 20});
}

TEST_F(LongHoldLogTest, LateHoldOnARemovedAddressIsKeptOnlyForARevokedBlock) {
  agents[0].is_connected = false;
  manifest.mutable_gateways(0)->set_addresses(0, Ipv4Address(203, 0, 113, 9).get_value());
  ASSERT_TRUE(apply_request(manifest).has_value());
  ASSERT_TRUE(run_until([&] { return get_leases().find_address(kShopAddress) == nullptr; }, 10min));
  agents[0].is_connected = true;

  report_hold(agents[0], 1h);
  ASSERT_TRUE(run_until([&] { return agents[0].last_update.long_hold_batch_id() == 1; }, 10s));
  EXPECT_EQ(get_holds().get_hold_count(), 1U);

  first_port = first_port < 32768 ? 49152 : 16384;
  report_hold(agents[0], 1h);
  EXPECT_EQ(agents[0].last_update.long_hold_batch_id(), 2U);
  EXPECT_EQ(get_holds().get_hold_count(), 1U);
}

TEST_F(LongHoldLogTest, NeitherAWrongWallClockNorANewLeaderEndsAHoldEarly) {
  const MonotonicTime start_time = get_time();
  report_hold(agents[0], 8s);
  run_for(3s);
  wall_clock_error.unix_ms = to_milliseconds(48h);
  kill_controller(get_leader_index());
  run_for(4s);
  EXPECT_FALSE(get_holds().is_empty());
  EXPECT_TRUE(run_until([&] { return get_holds().is_empty(); }, 10s));
  EXPECT_GE(get_time() - start_time, 8s);
}

TEST_F(LongHoldLogTest, HostCannotHoldTheBlockOfAnotherHost) {
  report_hold(agents[2], 1h);
  EXPECT_EQ(agents[2].last_update.long_hold_batch_id(), 1U);
  EXPECT_TRUE(get_holds().is_empty());
}

TEST_F(LongHoldLogTest, InvalidHoldIsIgnored) {
  report_hold(agents[0], 1h);
  agents[0].report.mutable_long_holds(0)->set_protocol(6);
  agents[0].report.set_long_hold_batch_id(2);
  run_for(200ms);
  EXPECT_EQ(agents[0].last_update.long_hold_batch_id(), 2U);
  EXPECT_EQ(get_holds().get_hold_count(), 1U);
}

class LongHoldRolloutTest : public LongHoldLogTest {
 protected:
  LongHoldRolloutTest() : LongHoldLogTest(/*is_old_release=*/true) {}
};

TEST_F(LongHoldRolloutTest, LogGetsNoHoldWhileABorderCouldNotApplyIt) {
  old_nodes = {borders[0].name};
  report_hold(agents[0], 1h);
  run_for(2s);
  EXPECT_TRUE(get_holds().is_empty());
  old_nodes.clear();
  run_for(2s);
  EXPECT_EQ(get_holds().get_hold_count(), 1U);
}

}  // namespace
}  // namespace blocknat::controller
