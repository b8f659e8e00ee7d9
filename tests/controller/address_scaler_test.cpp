#include <gtest/gtest.h>

#include "state/resources/block_layout.h"
#include "state/resources/flow_cuts.h"
#include "tests/controller/test_region.h"

namespace blocknat::controller {
namespace {

constexpr Ipv4Address kPoolAddress(198, 18, 0, 0);
constexpr Duration kSurplusDuration = 10 * kReuseDelay;

/// Both gateways have the range 1-3, and their pool has `kPoolAddress`/30.
class AddressScalerTest : public testing::Test, protected TestRegion {
 protected:
  void SetUp() override {
    proto::AddressPool& pool = *manifest.add_address_pools();
    pool.set_name("public");
    pool.add_prefixes()->set_address(kPoolAddress.get_value());
    pool.mutable_prefixes(0)->set_length(30);
    for (proto::Gateway& gateway : *manifest.mutable_gateways()) {
      gateway.set_address_pool("public");
      gateway.set_min_address_count(1);
      gateway.set_max_address_count(3);
    }
    commit_request(manifest);
    blocks_per_address = kLeasedPortsPerAddress / get_gateway().block_size();
  }

  void commit_request(const proto::ApplyRequest& request) {
    const CommandOutcome outcome = apply_request(request);
    ASSERT_TRUE(outcome.has_value()) << outcome.error().message();
    run_for(500ms);
  }

  const proto::Gateway& get_gateway(std::uint32_t uid = 1) {
    return *get_leader().get_state().get_resources().get_gateways().find_by_uid(uid);
  }

  void release_blocks(std::size_t host_index) {
    agents[host_index].report.clear_demands();
    agents[host_index].release_all_leases();
    run_for(500ms);
  }

  std::uint32_t blocks_per_address = 0;
};

TEST_F(AddressScalerTest, GrowsBeforeAHostIsDeniedABlockAndStopsAtItsMaximum) {
  ASSERT_TRUE(lease_blocks(0, blocks_per_address / 2));
  EXPECT_EQ(get_gateway().addresses_size(), 1);

  agents[0].request_blocks(1, 2 * blocks_per_address);
  EXPECT_TRUE(run_until(
      [&] {
        EXPECT_TRUE(agents[0].last_update.denied_vm_ids().empty());
        return agents[0].get_lease_count() == std::size_t{2} * blocks_per_address;
      },
      2s));

  EXPECT_FALSE(lease_blocks(0, 3 * blocks_per_address));
  EXPECT_EQ(get_gateway().addresses_size(), 3);
  EXPECT_EQ(get_gateway(2).addresses_size(), 1);
}

TEST_F(AddressScalerTest, ReturnsGrownAddressesAfterALastingSurplus) {
  ASSERT_TRUE(lease_blocks(0, 2 * blocks_per_address, 2s));
  release_blocks(0);
  run_for(kSurplusDuration - 2s);
  EXPECT_EQ(get_gateway().addresses_size(), 3);

  ASSERT_TRUE(run_until([&] { return get_gateway().addresses_size() == 1; }, 2 * kSurplusDuration));

  EXPECT_EQ(get_gateway().addresses(0), kShopAddress.get_value());
  ASSERT_TRUE(lease_blocks(2, blocks_per_address, 2s));
  EXPECT_EQ(get_gateway(2).addresses(0), kPoolAddress.get_value());
}

TEST_F(AddressScalerTest, LoweredRangeDrainsWithoutWithdrawingALeaseAndGrowthCancelsThat) {
  ASSERT_TRUE(lease_blocks(0, blocks_per_address + 1, 2s));
  manifest.mutable_gateways(0)->set_max_address_count(1);
  commit_request(manifest);
  run_for(kSurplusDuration);
  ASSERT_EQ(get_gateway().draining_addresses_size(), 1);
  for (const auto& [lease_id, lease] : agents[0].view.get_leases()) {
    ASSERT_NE(lease.state(), proto::Lease::WITHDRAWN);
  }

  manifest.mutable_gateways(0)->set_max_address_count(2);
  commit_request(manifest);

  EXPECT_EQ(get_gateway().addresses_size(), 2);
  EXPECT_EQ(get_gateway().draining_addresses_size(), 0);
}

TEST_F(AddressScalerTest, LoweredCountKeepsTheOldestAddressAlthoughItIsTheHighest) {
  ASSERT_GT(kShopAddress, kPoolAddress);
  for (const std::uint32_t count : {3, 1}) {
    manifest.mutable_gateways(0)->set_min_address_count(count);
    manifest.mutable_gateways(0)->set_max_address_count(count);
    commit_request(manifest);
    ASSERT_EQ(get_gateway().addresses_size(), count);
  }
  EXPECT_EQ(get_gateway().addresses(0), kShopAddress.get_value());
}

TEST_F(AddressScalerTest, ReplacesAnAddressThatAnOperatorDrains) {
  proto::ApplyRequest drain;
  drain.add_address_drains()->set_address(kShopAddress.get_value());
  drain.mutable_address_drains(0)->set_deadline_unix_ms(kNoDrainDeadline);
  commit_request(drain);

  ASSERT_EQ(get_gateway().addresses_size(), 1);
  EXPECT_EQ(get_gateway().addresses(0), kPoolAddress.get_value());
}

TEST_F(AddressScalerTest, GatewaysThatGrowAtOnceShareThePoolAndObeyTheirQuotas) {
  manifest.add_tenants()->set_name(manifest.gateways(0).tenant());
  manifest.mutable_tenants(0)->set_max_addresses(2);
  for (proto::Gateway& gateway : *manifest.mutable_gateways()) {
    gateway.set_max_address_count(8);
    gateway.set_min_ports_per_vm(kLeasedPortsPerAddress);
  }
  manifest.mutable_address_pools(0)->mutable_prefixes(0)->set_length(31);
  commit_request(manifest);
  run_for(2s);

  ASSERT_EQ(get_gateway(1).addresses_size() + get_gateway(2).addresses_size(), 4);
  manifest.mutable_address_pools(0)->mutable_prefixes(0)->set_length(29);
  commit_request(manifest);
  run_for(2s);

  EXPECT_EQ(get_gateway(1).addresses_size(), 2);
  EXPECT_EQ(get_gateway(2).addresses_size(), 3);
  EXPECT_EQ(get_leases().get_addresses().size(), 5);
}

TEST_F(AddressScalerTest, RestoreDoesNotLookLikeDemand) {
  restore_backup(get_leader().get_state());
  run_for(kSurplusDuration);
  EXPECT_EQ(get_gateway().addresses_size(), 1);
}

}  // namespace
}  // namespace blocknat::controller
