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

/// A VM with a quarter of a block, whose floor then rises.
class RaisedFloorTest : public TranslatorTest {
 protected:
  RaisedFloorTest() {
    gateway.min_ports_per_vm = 16;
    reset_translator();
    add_slice(kSliceId, 4096);
    advance_time(1s);
  }

  void add_slice(LeaseId lease_id, std::uint16_t first_port) {
    add_lease({.id = lease_id,
               .gateway_id = kGatewayId,
               .address = kPublicAddress,
               .first_port = first_port,
               .vm_ids = {vm_ids[vm], VmId(), VmId(), VmId()}});
  }

  void set_floor(std::uint32_t port_count) {
    gateway.min_ports_per_vm = port_count;
    translator->set_gateway(gateway, current_time);
    advance_time(1s);
  }

  static constexpr LeaseId kSliceId{1000};
};

TEST_F(RaisedFloorTest, IdleVmRequestsAndKeepsASecondSlice) {
  EXPECT_EQ(get_demand().desired_block_count, 1U);
  set_floor(32);
  EXPECT_EQ(get_demand().required_block_count, 2U);

  add_slice(LeaseId(1001), 8192);
  advance_time(60s);
  EXPECT_EQ(get_demand().desired_block_count, 2U);
  EXPECT_TRUE(translator->take_released_leases().empty());

  set_floor(16);
  advance_time(60s);
  EXPECT_EQ(translator->take_released_leases().size(), 1U);
}

TEST_F(RaisedFloorTest, WholeBlocksReplaceTheSlice) {
  set_floor(128);
  EXPECT_EQ(get_demand().required_block_count, 3U);
  grant_blocks(1);
  advance_time(60s);
  EXPECT_EQ(get_demand().required_block_count, 3U);
  EXPECT_TRUE(translator->take_released_leases().empty());

  grant_blocks(1);
  advance_time(60s);
  const std::vector<ReleasedLease> released_leases = translator->take_released_leases();
  ASSERT_EQ(released_leases.size(), 1U);
  EXPECT_EQ(released_leases.front().id, kSliceId);
  EXPECT_EQ(open_udp_flows(vm, 128).size(), 128U);
}

TEST_F(RaisedFloorTest, SliceCarriesUdpWhileItsReplacementIsInProbation) {
  set_floor(64);
  add_lease({.id = LeaseId(1001),
             .gateway_id = kGatewayId,
             .address = kPublicAddress,
             .first_port = 8192,
             .vm_ids = {vm_ids[vm]},
             .needs_probation = true});
  advance_time(gateway.reuse_delay / 2);
  EXPECT_EQ(open_udp_flows(vm, 16).size(), 16U);
}

}  // namespace
}  // namespace blocknat::nat
