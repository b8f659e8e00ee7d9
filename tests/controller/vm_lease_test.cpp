#include <gtest/gtest.h>

#include <set>

#include "state/resources/flow_cuts.h"
#include "tests/controller/test_region.h"

namespace blocknat::controller {
namespace {

constexpr std::uint32_t kShopId = 1;

/// Drives host-0, whose VMs all belong to shop.
class VmLeaseTest : public testing::Test, protected TestRegion {
 protected:
  void add_vms(int vm_count) {
    proto::ApplyRequest request;
    for (int index = 0; index < vm_count; ++index) {
      proto::Vm& vm = *request.add_vms() = manifest.vms(0);
      ++added_vm_count_;
      vm.set_name(fmt::format("added-{}", added_vm_count_));
      vm.set_address(Ipv4Address(10, 9, 0, 5).get_value() + 256 * added_vm_count_);
      vm.set_interface(fmt::format("added{}", added_vm_count_));
    }
    const CommandOutcome outcome = apply_request(request);
    ASSERT_TRUE(outcome.has_value()) << outcome.error().message();
    run_for(50ms);
  }

  /// Replaces shop's block size, which is immutable, with a new gateway of 63 blocks.
  void use_small_pool() {
    proto::Gateway& gateway = *manifest.add_gateways() = manifest.gateways(0);
    gateway.set_name("small");
    gateway.set_addresses(0, Ipv4Address(203, 0, 113, 3).get_value());
    gateway.set_block_size(1024);
    gateway.set_min_ports_per_vm(1024);
    manifest.mutable_vms(0)->set_gateway("small");
    ASSERT_TRUE(apply_request(manifest).has_value());
    run_for(100ms);
  }

  const auto& get_vms() { return agents[0].view.get_config().vms(); }

  /// Sets the demand of every VM: `block_counts` for the first ones, and 1 for the others.
  void request_blocks(const std::vector<std::uint32_t>& block_counts = {}) {
    agents[0].report.clear_demands();
    for (int index = 0; index < get_vms().size(); ++index) {
      proto::BlockDemand& demand = *agents[0].report.add_demands();
      demand.set_gateway_id(get_vms()[index].gateway_uid());
      demand.set_vm_id(get_vms()[index].attachment_id());
      demand.set_required_blocks(index < std::ssize(block_counts) ? block_counts[index] : 1);
    }
    run_for(150ms);
  }

  std::vector<proto::Lease> list_active_leases(int vm_index) {
    std::vector<proto::Lease> leases;
    for (const auto& [lease_id, lease] : agents[0].view.get_leases()) {
      if (lease.state() == proto::Lease::ACTIVE &&
          std::ranges::count(lease.vm_ids(), get_vms()[vm_index].attachment_id()) != 0) {
        leases.push_back(lease);
      }
    }
    return leases;
  }

  /// Releases the draining leases, and those above a ShareLimit.
  void follow_recalls() {
    std::map<std::uint64_t, std::uint32_t> remaining_counts;
    for (const proto::ShareLimit& limit : agents[0].last_update.share_limits()) {
      if (limit.has_max_blocks()) {
        remaining_counts[limit.vm_id()] = limit.max_blocks();
      }
    }
    agents[0].report.clear_released_leases();
    for (const auto& [lease_id, lease] : agents[0].view.get_leases()) {
      const auto remaining = remaining_counts.find(lease.vm_ids_size() == 1 ? lease.vm_ids(0) : 0);
      const bool is_limited = remaining != remaining_counts.end();
      if (lease.state() == proto::Lease::DRAINING || (is_limited && remaining->second == 0)) {
        agents[0].report.add_released_leases()->set_lease_id(lease.lease_id());
      } else if (is_limited) {
        --remaining->second;
      }
    }
    run_for(150ms);
  }

  void reboot_host() {
    restart_agent(0, /*proves_predecessor_dead=*/true);
    run_for(150ms);
  }

 private:
  std::uint32_t added_vm_count_ = 0;
};

TEST_F(VmLeaseTest, EachVmOwnsItsLeasesAlsoAfterARestartOfAllControllers) {
  add_vms(1);
  request_blocks({3, 2});
  for (int entry = 0; entry < 20; ++entry) {
    ASSERT_TRUE(lease_blocks(2, entry + 1));
  }
  ASSERT_TRUE(log.checkpoint.has_value());
  for (std::size_t index = 0; index < 3; ++index) {
    start_controller(index);
  }
  agents[0].view = {};
  run_for(3s);
  EXPECT_EQ(agents[0].get_lease_count(), 5);
  EXPECT_EQ(list_active_leases(0).size(), 3);
  EXPECT_EQ(list_active_leases(1).size(), 2);
}

TEST_F(VmLeaseTest, IgnoresDemandForAVmOfAnotherHost) {
  agents[0].request_blocks(kShopId, 1);
  agents[0].report.mutable_demands(0)->set_vm_id(
      agents[1].view.get_config().vms(0).attachment_id());
  run_for(300ms);
  EXPECT_EQ(get_leases().get_leased_count(), 0);
}

TEST_F(VmLeaseTest, TwoHeavyVmsOfOneHostGetEqualSharesAndALightOneIsServed) {
  add_vms(2);
  request_blocks({5000});
  EXPECT_GT(list_active_leases(0).size(), 800);
  request_blocks({5000, 5000});
  for (int round = 0; round < 30; ++round) {
    follow_recalls();
  }
  EXPECT_NEAR(list_active_leases(0).size(), 431, 2);
  EXPECT_NEAR(list_active_leases(1).size(), 431, 2);
  EXPECT_EQ(agents[0].last_update.denied_vm_ids_size(), 2);
  request_blocks({5000, 5000, 5});
  EXPECT_EQ(list_active_leases(2).size(), 5);
}

TEST_F(VmLeaseTest, DeniedVmOfAnotherControllerRecallsItsFairShareInTwoRoundsAndThenYieldsIt) {
  request_blocks({5000});
  agents[1].request_blocks(kShopId, 5000);
  for (int round = 0; round < 2; ++round) {
    run_for(1500ms);
    follow_recalls();
  }
  run_for(500ms);
  EXPECT_NEAR(agents[0].get_lease_count(), 432, 2);
  EXPECT_NEAR(agents[1].get_lease_count(), 432, 2);
  agents[1].release_all_leases();
  run_for(6s);
  EXPECT_GT(agents[0].get_lease_count(), 860);
}

TEST_F(VmLeaseTest, GrantsTheLongestIdleBlockFirst) {
  std::vector<std::uint32_t> first_ports;
  for (int round = 0; round < 3; ++round) {
    request_blocks({504});
    std::set<std::uint32_t> ports;
    for (const proto::Lease& lease : list_active_leases(0)) {
      ports.insert(lease.first_port());
    }
    first_ports.insert(first_ports.end(), ports.begin(), ports.end());
    agents[0].release_all_leases();
    run_for(150ms);
  }
  ASSERT_EQ(first_ports.size(), 3 * 504);
  EXPECT_EQ(std::set(first_ports.begin(), first_ports.begin() + 1008).size(), 1008);
  EXPECT_TRUE(std::equal(first_ports.begin() + 1008, first_ports.end(), first_ports.begin()));
}

TEST_F(VmLeaseTest, VmGetsItsOwnFloorBlockBackAfterARebootOnAFullPool) {
  use_small_pool();
  add_vms(62);
  request_blocks();
  const proto::Lease previous_lease = list_active_leases(7).at(0);
  reboot_host();
  EXPECT_TRUE(agents[0].last_update.denied_vm_ids().empty());
  request_blocks();
  EXPECT_EQ(agents[0].get_lease_count(), 63);
  const proto::Lease lease = list_active_leases(7).at(0);
  EXPECT_EQ(lease.first_port(), previous_lease.first_port());
  EXPECT_GT(lease.lease_id(), previous_lease.lease_id());
  EXPECT_FALSE(lease.needs_probation());
  run_for(kQuarantine);
  EXPECT_EQ(get_leases().get_leased_count(), 63);
  EXPECT_EQ(borders[0].follower.get_state().get_leases().get_digest(), get_leases().get_digest());
}

TEST_F(VmLeaseTest, ReissuedBlockIsQuarantinedBeforeAnotherVmGetsIt) {
  use_small_pool();
  add_vms(62);
  request_blocks();
  reboot_host();
  request_blocks();
  agents[0].release_all_leases();
  run_for(kReuseDelay - 100ms);
  EXPECT_EQ(get_leases().get_revoked_count(), 63);
  run_for(500ms);
  request_blocks();
  EXPECT_EQ(agents[0].count_probations(), 63);
}

TEST_F(VmLeaseTest, BlockIsNotReissuedBeforeItsFenceIsComplete) {
  use_small_pool();
  add_vms(62);
  request_blocks();
  borders[0].answers_second_round = borders[1].answers_second_round = false;
  restart_agent(0, /*proves_predecessor_dead=*/false);
  run_for(150ms);
  request_blocks();
  EXPECT_EQ(agents[0].get_lease_count(), 0);
  borders[0].answers_second_round = borders[1].answers_second_round = true;
  run_for(500ms);
  EXPECT_EQ(agents[0].get_lease_count(), 63);
}

TEST_F(VmLeaseTest, MoreVmsThanBlocksGetOneSliceEachAlsoAfterAReboot) {
  use_small_pool();
  add_vms(499);
  for (int boot = 0; boot < 2; ++boot) {
    request_blocks();
    EXPECT_EQ(agents[0].view.get_config().gateways(0).floor_ports_per_vm(), 128);
    EXPECT_EQ(agents[0].get_lease_count(), 63);
    for (int vm_index = 0; vm_index < 500; ++vm_index) {
      ASSERT_EQ(list_active_leases(vm_index).size(), 1);
    }
    reboot_host();
  }
}

class FullWholeBlockPoolTest : public VmLeaseTest {
 protected:
  FullWholeBlockPoolTest() {
    use_small_pool();
    add_vms(62);
    request_blocks();
  }

  std::uint32_t get_floor_in_force() {
    return get_leader().get_pool_status(GatewayId(get_vms()[0].gateway_uid())).floor_ports_per_vm;
  }
};

TEST_F(FullWholeBlockPoolTest, FloorInForceIsZeroUntilABlockIsExchangedForSlices) {
  add_vms(1);
  request_blocks();
  EXPECT_EQ(get_floor_in_force(), 0);
  follow_recalls();
  EXPECT_EQ(get_floor_in_force(), 256);
  for (int vm_index = 0; vm_index < 64; ++vm_index) {
    ASSERT_EQ(list_active_leases(vm_index).size(), 1);
  }
}

TEST_F(FullWholeBlockPoolTest, VmThatReleasesItsBlockGetsASliceBeforeNewVms) {
  add_vms(10);
  request_blocks();
  agents[0].report.add_released_leases()->set_lease_id(list_active_leases(7).at(0).lease_id());
  std::ranges::reverse(*agents[0].report.mutable_demands());
  run_for(150ms);
  ASSERT_EQ(list_active_leases(7).size(), 1);
  EXPECT_EQ(list_active_leases(7).front().vm_ids_size(), 4);
}

TEST_F(FullWholeBlockPoolTest, VmThatReleasesItsBlockGetsASliceBeforeOlderVms) {
  proto::ApplyRequest request;
  proto::Gateway& gateway = *request.add_gateways() = *manifest.gateways().rbegin();
  gateway.add_addresses(Ipv4Address(203, 0, 113, 4).get_value());
  ASSERT_TRUE(apply_request(request).has_value());
  add_vms(63);
  request_blocks();
  // The 63 older VMs lose their blocks.
  gateway.mutable_addresses()->erase(gateway.addresses().begin());
  ASSERT_TRUE(apply_request(request).has_value());
  request_blocks();
  ASSERT_TRUE(list_active_leases(0).empty());

  agents[0].report.add_released_leases()->set_lease_id(list_active_leases(100).at(0).lease_id());
  run_for(150ms);
  ASSERT_EQ(list_active_leases(100).size(), 1);
  EXPECT_EQ(list_active_leases(100).front().vm_ids_size(), 8);
}

TEST_F(FullWholeBlockPoolTest, ReissuedFloorBlockIsNotRecalled) {
  reboot_host();
  request_blocks();
  add_vms(1);
  request_blocks();
  ASSERT_FALSE(agents[0].last_update.share_limits().empty());
  for (const proto::ShareLimit& limit : agents[0].last_update.share_limits()) {
    EXPECT_FALSE(limit.has_max_blocks());
  }
}

class DrainedFloorTest : public VmLeaseTest {
 protected:
  DrainedFloorTest() {
    use_small_pool();
    add_vms(7);
    request_blocks(std::vector<std::uint32_t>(8, 2));
    proto::ApplyRequest request;
    (*request.add_gateways() = *manifest.gateways().rbegin())
        .add_addresses(kOtherAddress.get_value());
    EXPECT_TRUE(apply_request(request).has_value());
    add_vms(1);
  }

  void start_drain() {
    agents[0].report.clear_demands();
    proto::ApplyRequest request;
    proto::AddressDrain& drain = *request.add_address_drains();
    drain.set_address(manifest.gateways().rbegin()->addresses(0));
    drain.set_deadline_unix_ms(kNoDrainDeadline);
    ASSERT_TRUE(apply_request(request).has_value());
    run_for(150ms);
  }

  static constexpr Ipv4Address kOtherAddress{203, 0, 113, 4};
};

TEST_F(DrainedFloorTest, FloorStaysActiveUntilTheOtherAddressHasRoom) {
  request_blocks({2, 2, 2, 2, 2, 2, 2, 2, 63});
  start_drain();
  for (int vm_index = 0; vm_index < 8; ++vm_index) {
    ASSERT_EQ(list_active_leases(vm_index).size(), 1);
  }
  follow_recalls();
  request_blocks();
  for (int vm_index = 0; vm_index < 8; ++vm_index) {
    ASSERT_EQ(list_active_leases(vm_index).size(), 1);
    EXPECT_EQ(list_active_leases(vm_index).front().address(), kOtherAddress.get_value());
  }
}

TEST_F(VmLeaseTest, DrainRecallsACrawlerForSlicesThatTheOtherAddressMustReplace) {
  constexpr Ipv4Address kDrainedAddress(203, 0, 113, 4);
  use_small_pool();
  proto::ApplyRequest request;
  proto::Gateway& gateway = *request.add_gateways() = *manifest.gateways().rbegin();
  gateway.set_min_ports_per_vm(256);
  ASSERT_TRUE(apply_request(request).has_value());
  add_vms(99);
  request_blocks();
  request_blocks({100});
  gateway.add_addresses(kDrainedAddress.get_value());
  ASSERT_TRUE(apply_request(request).has_value());
  add_vms(100);
  request_blocks();
  const auto count_drained_vms = [&] {
    int vm_count = 0;
    for (int vm_index = 0; vm_index < 200; ++vm_index) {
      const std::vector<proto::Lease> leases = list_active_leases(vm_index);
      EXPECT_FALSE(leases.empty()) << vm_index;
      vm_count += !leases.empty() && leases.back().address() == kDrainedAddress.get_value();
    }
    return vm_count;
  };
  ASSERT_GE(count_drained_vms(), 100);

  agents[0].report.clear_demands();
  request.Clear();
  request.add_address_drains()->set_address(kDrainedAddress.get_value());
  request.mutable_address_drains(0)->set_deadline_unix_ms(kNoDrainDeadline);
  ASSERT_TRUE(apply_request(request).has_value());
  run_for(150ms);
  EXPECT_GE(count_drained_vms(), 100);

  for (int round = 0; round < 3; ++round) {
    follow_recalls();
  }
  request_blocks();
  EXPECT_EQ(count_drained_vms(), 0);
}

TEST_F(DrainedFloorTest, FloorDrainsAtOnceIfTheOtherAddressHasRoom) {
  start_drain();
  EXPECT_TRUE(list_active_leases(0).empty());
}

TEST_F(DrainedFloorTest, DrainDoesNotWaitForSlicesOfVmsThatHaveWholeBlocks) {
  add_vms(83);
  request_blocks();
  const auto count_active_leases = [&] {
    return std::ranges::count_if(agents[0].view.get_leases(), [](const auto& entry) {
      return entry.second.state() == proto::Lease::ACTIVE &&
             entry.second.address() != kOtherAddress.get_value();
    });
  };
  // The plan reserves 23 blocks for 92 quarters, but only the drained VMs need a new lease.
  start_drain();
  const PoolStatus pool = get_leader().get_pool_status(GatewayId(get_vms()[0].gateway_uid()));
  ASSERT_LT(pool.free_blocks, pool.reserved_blocks);
  EXPECT_EQ(count_active_leases(), 0);
}

class FullSlicedPoolTest : public VmLeaseTest {
 protected:
  /// 248 VMs have eighths of 31 blocks. Their raised floors need 62, and another host has the last.
  FullSlicedPoolTest() {
    use_small_pool();
    gateway_ = manifest.gateways(manifest.gateways_size() - 1);
    set_floor(128);
    add_vms(247);
    request_blocks();
    proto::ApplyRequest request;
    (*request.add_vms() = manifest.vms(1)).set_gateway("small");
    EXPECT_TRUE(apply_request(request).has_value());
    set_floor(256);
  }

  void set_floor(std::uint32_t port_count) {
    proto::ApplyRequest request;
    (*request.add_gateways() = gateway_).set_min_ports_per_vm(port_count);
    EXPECT_TRUE(apply_request(request).has_value());
    run_for(100ms);
  }

  std::uint32_t get_floor_in_force() {
    return get_leader().get_pool_status(GatewayId(get_vms()[0].gateway_uid())).floor_ports_per_vm;
  }

 private:
  proto::Gateway gateway_;
};

TEST_F(FullSlicedPoolTest, RaisedFloorGivesEachVmASecondSlice) {
  for (int round = 0; round < 2; ++round) {
    request_blocks(std::vector<std::uint32_t>(248, 3));
    follow_recalls();
    EXPECT_EQ(agents[0].get_lease_count(), 62);
    for (int vm_index = 0; vm_index < 248; ++vm_index) {
      ASSERT_EQ(list_active_leases(vm_index).size(), 2);
    }
  }
  EXPECT_EQ(get_floor_in_force(), 256);
}

TEST_F(FullSlicedPoolTest, FloorInForceIsZeroWhileAVmCanGetNoSlice) {
  request_blocks(std::vector<std::uint32_t>(248, 2));
  proto::ApplyRequest request;
  proto::ResourceReference& deletion = *request.add_deletions();
  deletion.set_kind(proto::RESOURCE_KIND_VM);
  deletion.set_name("added-1");
  ASSERT_TRUE(apply_request(request).has_value());
  add_vms(1);
  EXPECT_EQ(get_floor_in_force(), 0);
}

TEST_F(VmLeaseTest, RaisedFloorIsLeasedInSlicesAlsoWhileWholeBlocksAreFree) {
  use_small_pool();
  add_vms(239);
  request_blocks();
  proto::ApplyRequest request;
  (*request.add_gateways() = *manifest.gateways().rbegin())
      .add_addresses(Ipv4Address(203, 0, 113, 4).get_value());
  ASSERT_TRUE(apply_request(request).has_value());
  run_for(100ms);
  request_blocks(std::vector<std::uint32_t>(240, 2));
  EXPECT_EQ(agents[0].view.get_config().gateways(0).floor_ports_per_vm(), 256);
  EXPECT_EQ(agents[0].get_lease_count(), 60);
}

TEST_F(VmLeaseTest, VmsAddedOneAtATimeFillTheSlices) {
  use_small_pool();
  add_vms(239);
  request_blocks();
  for (int vm_count = 241; vm_count <= 280; ++vm_count) {
    add_vms(1);
    request_blocks();
    follow_recalls();
    ASSERT_EQ(agents[0].get_lease_count(), (vm_count + 7) / 8);
    ASSERT_EQ(list_active_leases(vm_count - 1).size(), 1);
  }
  request_blocks({3});
  const std::vector<proto::Lease> leases = list_active_leases(0);
  ASSERT_EQ(leases.size(), 3);
  EXPECT_EQ(leases.back().vm_ids_size(), 1);
}

TEST_F(VmLeaseTest, FencedBlockServesTcpAfterReuseDelayAndUdpAfterAWholeProbation) {
  request_blocks({10});
  reboot_host();
  run_for(kReuseDelay - 300ms);
  EXPECT_EQ(get_leases().get_revoked_count(), 10);
  run_for(500ms);
  EXPECT_EQ(get_leases().get_revoked_count(), 0);
  const auto request_probation = [&](std::uint32_t block_count) {
    request_blocks({block_count});
    return agents[0].view.get_leases().rbegin()->second.probation_ms() * 1ms;
  };
  EXPECT_EQ(request_probation(1), kQuarantine);
  // Nobody listens to a free block, so that time does not shorten its probation.
  run_for(kQuarantine);
  EXPECT_EQ(request_probation(6), kQuarantine);
}

TEST_F(VmLeaseTest, MovedAddressServesItsNewGatewayExceptForTheQuarantinedPorts) {
  request_blocks({3});
  std::set<std::uint32_t> expected_ports;
  for (const proto::Lease& lease : list_active_leases(0)) {
    expected_ports.insert(lease.first_port() / 128 * 128);
  }
  reboot_host();
  proto::Gateway& gateway = *manifest.add_gateways() = manifest.gateways(0);
  gateway.set_name("mail");
  gateway.set_block_size(128);
  gateway.set_reuse_delay_ms(100);
  gateway.set_udp_timeout_ms(1000);
  gateway.set_icmp_timeout_ms(1000);
  manifest.mutable_gateways(0)->set_addresses(0, Ipv4Address(203, 0, 113, 9).get_value());
  ASSERT_TRUE(apply_request(manifest).has_value());
  run_for(300ms);
  const GatewayId mail_id(3);
  EXPECT_EQ(get_leader().get_pool_status(mail_id).free_blocks, 504 - expected_ports.size());
  EXPECT_EQ(get_leader().get_pool_status(GatewayId(kShopId)).free_blocks, 1008);

  const auto state = ClusterState::decode_snapshot(
      get_leader().get_state().encode_snapshot(StateScope::Border), StateScope::Border);
  std::set<std::uint32_t> quarantined_ports;
  for (const BlockKey key : state->get_leases().list_revoked_blocks()) {
    quarantined_ports.insert(key.first_port);
  }
  EXPECT_EQ(quarantined_ports, expected_ports);
  EXPECT_EQ(state->get_leases().get_unowned_count(), 0);

  run_for(kQuarantine - 1s);
  EXPECT_EQ(get_leases().get_revoked_count(), expected_ports.size());
  run_for(1s);
  EXPECT_EQ(get_leases().find_address(kShopAddress)->probation_count, expected_ports.size());
}

}  // namespace
}  // namespace blocknat::controller
