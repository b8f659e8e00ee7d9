// The addresses of a source rule are a pool of their own.

#include <gtest/gtest.h>

#include "state/resources/block_layout.h"
#include "tests/controller/test_region.h"

namespace blocknat::controller {
namespace {

constexpr Ipv4Address kReservedAddress(203, 0, 113, 9);
constexpr Ipv4Address kSpareAddress(203, 0, 113, 10);
constexpr GatewayId kShopId(1);
constexpr std::uint32_t kBlockCount = kLeasedPortsPerAddress / 64;

class SourceRuleTest : public testing::Test, protected TestRegion {
 protected:
  void SetUp() override {
    manifest.mutable_gateways(0)->add_addresses(kReservedAddress.get_value());
    reserve_addresses({kReservedAddress});
  }

  void commit_request(const proto::ApplyRequest& request) {
    const CommandOutcome outcome = apply_request(request);
    ASSERT_TRUE(outcome.has_value()) << outcome.error().message();
    run_for(500ms);
  }

  void reserve_addresses(const std::vector<Ipv4Address>& addresses) {
    manifest.mutable_gateways(0)->clear_source_rules();
    proto::SourceRule& rule = *manifest.mutable_gateways(0)->add_source_rules();
    for (const Ipv4Address address : addresses) {
      rule.add_addresses(address.get_value());
    }
    rule.add_destinations()->set_last_port(UINT16_MAX);
    commit_request(manifest);
  }

  void request_blocks(std::size_t host_index, std::uint32_t count, Ipv4Address rule_address) {
    agents[host_index].request_blocks(kShopId.get_value(), count);
    agents[host_index].report.mutable_demands(0)->set_rule_address(rule_address.get_value());
    run_for(2s);
  }

  std::size_t count_leases(std::size_t host_index, Ipv4Address address,
                           proto::Lease::State state = proto::Lease::ACTIVE) {
    return std::ranges::count_if(agents[host_index].view.get_leases(), [&](const auto& entry) {
      return entry.second.address() == address.get_value() && entry.second.state() == state;
    });
  }
};

TEST_F(SourceRuleTest, UnreservedDemandIsDeniedWhileTheRulesAddressIsFree) {
  request_blocks(0, 2 * kBlockCount, {});
  EXPECT_EQ(agents[0].last_update.denied_vm_ids_size(), 1);
  EXPECT_EQ(count_leases(0, kReservedAddress), 0U);
  EXPECT_EQ(get_leader().get_pool_status(kShopId).total_blocks, kBlockCount);

  request_blocks(0, 3, kReservedAddress);

  EXPECT_EQ(count_leases(0, kReservedAddress), 3U);
  EXPECT_TRUE(agents[0].last_update.rule_pools().empty());
  EXPECT_EQ(get_leader().get_rule_pool_status(kShopId, kReservedAddress).leased_blocks, 3U);
}

TEST_F(SourceRuleTest, VmsShareTheRulesPoolAndGetNoOtherAddressForIt) {
  request_blocks(0, 2 * kBlockCount, kReservedAddress);
  EXPECT_EQ(count_leases(0, kReservedAddress), kBlockCount - kBlockCount / 7);
  EXPECT_TRUE(agents[0].last_update.rule_pools().at(0).is_denied());

  request_blocks(1, 2 * kBlockCount, kReservedAddress);

  EXPECT_GT(count_leases(1, kReservedAddress), 0U);
  const proto::ShareLimit& limit = agents[0].last_update.rule_pools().at(0).limit();
  EXPECT_TRUE(limit.has_max_blocks());
  EXPECT_LT(limit.max_blocks(), kBlockCount * 3 / 4);
  EXPECT_TRUE(agents[0].last_update.denied_vm_ids().empty());
  EXPECT_EQ(count_leases(0, kShopAddress) + count_leases(1, kShopAddress), 0U);
}

TEST_F(SourceRuleTest, DemandForAnUnknownRuleOrOfAnotherGatewaysVmGetsNothing) {
  request_blocks(0, 1, kShopAddress);
  request_blocks(1, 1, kBankAddress);
  request_blocks(2, 1, kReservedAddress);

  for (const TestAgent& agent : agents) {
    EXPECT_EQ(agent.get_lease_count(), 0U);
  }
}

TEST_F(SourceRuleTest, LeasesOnANewlyReservedAddressStayAndAreReplaced) {
  request_blocks(0, 2, {});

  reserve_addresses({kShopAddress});

  EXPECT_EQ(count_leases(0, kShopAddress), 2U);
  EXPECT_EQ(count_leases(0, kReservedAddress), 2U);
}

TEST_F(SourceRuleTest, SliceOnANewlyReservedAddressDrainsAndCountsInNeitherPool) {
  manifest.mutable_gateways(0)->set_min_ports_per_vm(16);
  for (std::uint32_t index = 0; index < kBlockCount; ++index) {
    proto::Vm& vm = *manifest.add_vms() = manifest.vms(0);
    vm.set_name(fmt::format("extra-{}", index));
    vm.set_interface(fmt::format("extra{}", index));
  }
  commit_request(manifest);
  request_blocks(0, 1, {});
  ASSERT_GT(agents[0].view.get_leases().begin()->second.vm_ids_size(), 1);

  reserve_addresses({kShopAddress});
  request_blocks(0, 1, kShopAddress);

  EXPECT_EQ(count_leases(0, kShopAddress, proto::Lease::DRAINING), 1U);
  EXPECT_EQ(count_leases(0, kShopAddress), 1U);
  EXPECT_EQ(count_leases(0, kReservedAddress), 1U);
}

TEST_F(SourceRuleTest, DrainedAddressIsReplacedWithinItsRuleAndThenLeavesIt) {
  request_blocks(0, 1, kReservedAddress);
  manifest.mutable_gateways(0)->add_addresses(kSpareAddress.get_value());
  reserve_addresses({kReservedAddress, kSpareAddress});
  proto::ApplyRequest request;
  request.add_address_drains()->set_address(kReservedAddress.get_value());
  request.mutable_address_drains(0)->set_deadline_unix_ms(INT64_MAX / 2);

  commit_request(request);

  EXPECT_EQ(count_leases(0, kReservedAddress, proto::Lease::DRAINING), 1U);
  EXPECT_EQ(count_leases(0, kSpareAddress), 1U);
  agents[0].release_all_leases();
  run_for(1s);
  const proto::Gateway& gateway =
      *get_leader().get_state().get_resources().get_gateways().find_by_name("shop");
  ASSERT_EQ(gateway.source_rules(0).addresses_size(), 1);
  EXPECT_EQ(gateway.source_rules(0).addresses(0), kSpareAddress.get_value());
}

TEST_F(SourceRuleTest, AgentOfAnEarlierReleaseGetsNoVmWhoseRulesItWouldIgnore) {
  old_nodes = {"host-0", "host-2"};
  run_for(2s);

  EXPECT_EQ(agents[0].view.get_config().vms_size(), 0);
  EXPECT_EQ(agents[2].view.get_config().vms_size(), 1);
}

}  // namespace
}  // namespace blocknat::controller
