#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

/// A VM whose floor moves from a whole block to a slice.
class RecalledFloorTest : public TranslatorTest {
 protected:
  RecalledFloorTest() {
    gateway.min_ports_per_vm = 16;
    reset_translator();
    grant_blocks(1);
    advance_time(1s);
  }

  void set_block_limit(std::uint32_t block_limit) {
    set_pool_status(
        {.block_limit = block_limit, .is_grant_denied = true, .is_under_pressure = true});
  }
};

TEST_F(RecalledFloorTest, VmWithoutFlowsReleasesItsBlockAndRequestsItsFloor) {
  set_block_limit(1);
  advance_time(10s);
  EXPECT_TRUE(translator->take_released_leases().empty());

  set_block_limit(0);
  advance_time(10s);
  EXPECT_EQ(translator->take_released_leases().size(), 1U);
  const VmDemand demand = get_demand();
  EXPECT_EQ(demand.required_block_count, 1U);
  EXPECT_EQ(demand.leased_block_count, 0U);
}

TEST_F(RecalledFloorTest, VmWithFlowsKeepsItsFloorUntilTheirHoldsEnd) {
  ASSERT_EQ(open_udp_flows(vm, 1).size(), 1U);
  set_block_limit(0);
  advance_time(10s);
  EXPECT_EQ(open_udp_flows(vm, 15).size(), 15U);
  advance_time(gateway.udp_timeout + gateway.reuse_delay - 1s);
  EXPECT_TRUE(translator->take_released_leases().empty());
  advance_time(5 * kSweepDelay);
  EXPECT_EQ(translator->take_released_leases().size(), 1U);
}

TEST_F(RecalledFloorTest, FlowBeforeTheReleaseReopensTheBlock) {
  set_block_limit(0);
  EXPECT_EQ(open_udp_flows(vm, 16).size(), 16U);
  advance_time(10s);
  EXPECT_TRUE(translator->take_released_leases().empty());
  EXPECT_EQ(get_counters().refusals.get_total(), 0U);
}

}  // namespace
}  // namespace blocknat::nat
