#include "fastpath/border/border_fast_path.h"
#include "tests/border/test_region.h"
#include "tests/fastpath/program_fixture.h"

namespace blocknat::fastpath {
namespace {

using KernelLeaseTableTest = ProgramTest;

TEST_F(KernelLeaseTableTest, DigestRecoversAfterACorruptSlotWasOverwritten) {
  const auto fast_path =
      BorderFastPath::create({kLocalUnderlay, "nat0", /*block_capacity=*/8192}).value();
  border::TestLog log(/*border_count=*/1, /*host_count=*/1);
  log.grant_blocks(HostId(1), {border::kBlock});
  fast_path->mirror_changes(log.get_state(), {.reloaded = true});
  fast_path->set_forwarding(true);
  for (LeaseSlot& slot : fast_path->get_object().get_array<LeaseSlot>("lease_slots")) {
    slot.lease_id += slot.lease_id != 0 ? 1 : 0;
  }
  log.free_block(border::kBlock);
  fast_path->mirror_changes(log.get_state(), {.reloaded = true});
  const std::uint64_t expected_digest = log.get_state().get_leases().get_digest();
  ASSERT_NE(fast_path->get_leases().get_digest(), expected_digest);

  fast_path->handle_timeout(log.get_state());

  EXPECT_EQ(fast_path->get_leases().get_digest(), expected_digest);
}

TEST(BlockCapacityTest, FollowsTheSavedStateAndCoversALargeRegionWithoutOne) {
  constexpr std::uint32_t kBlocksPerAddress = 1008;
  LeaseMap leases;
  EXPECT_GE(select_block_capacity(leases), 16'000 * kBlocksPerAddress);
  ASSERT_TRUE(leases.assign_address(Ipv4Address(1), GatewayId(1), 64));
  EXPECT_EQ(select_block_capacity(leases), 1U << 22U);
  for (std::uint32_t address = 2; address <= 20'000; ++address) {
    ASSERT_TRUE(leases.assign_address(Ipv4Address(address), GatewayId(1), 64));
  }
  EXPECT_EQ(select_block_capacity(leases), 30'000 * kBlocksPerAddress);
}

}  // namespace
}  // namespace blocknat::fastpath
