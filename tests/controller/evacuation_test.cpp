#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/controller/test_region.h"

namespace blocknat::controller {
namespace {

constexpr Duration kPermitWait = get_permit_wait(kPermitDuration);
constexpr Duration kEvacuationLimit = 60s;
constexpr std::size_t kFloorBlocks = 14;
constexpr int kFirstVm = 4;

/// Zone a has host-0 and two of five borders. Gateway `full` has 63 blocks and a long quarantine.
class EvacuationTest : public testing::Test, protected TestRegion {
 protected:
  EvacuationTest() : TestRegion(/*is_old_release=*/false, /*border_count=*/5) {}

  /// Declares `vm_count` VMs of `full` on host-0, and leases their floors.
  void fill_pool(int vm_count, std::uint32_t floor_ports) {
    for (int index = 0; index < manifest.borders_size(); ++index) {
      manifest.mutable_borders(index)->set_zone(std::string(1, "aabbc"[index]));
    }
    manifest.mutable_hosts(0)->set_zone("a");
    proto::Gateway& gateway = *manifest.add_gateways() = manifest.gateways(0);
    gateway.set_name("full");
    gateway.set_addresses(0, Ipv4Address(203, 0, 113, 3).get_value());
    gateway.set_block_size(1024);
    gateway.set_min_ports_per_vm(floor_ports);
    gateway.set_reuse_delay_ms(60'000);
    for (int index = 0; index < vm_count; ++index) {
      proto::Vm& vm = *manifest.add_vms() = manifest.vms(0);
      vm.set_name(fmt::format("full-{}", index));
      vm.set_gateway("full");
      vm.set_address(Ipv4Address(10, 9, 0, 5).get_value() + 256 * index);
      vm.set_interface(fmt::format("full{}", index));
    }
    floor_blocks_ = std::max(floor_ports / 1024, 1U);
    border_heard_hosts = {1, 2, 3, 4};
    apply_manifest();
    run_for(6s);
  }

  void fill_pool() { fill_pool(4, kFloorBlocks * 1024); }

  /// Afterwards every VM of `full` demands its floor.
  void apply_manifest() {
    const CommandOutcome outcome = apply_request(manifest);
    ASSERT_TRUE(outcome.has_value()) << outcome.error().message();
    run_for(100ms);
    for (TestAgent& agent : agents) {
      agent.report.clear_demands();
      for (const proto::Vm& vm : agent.view.get_config().vms()) {
        if (vm.gateway() == "full") {
          proto::BlockDemand& demand = *agent.report.add_demands();
          demand.set_gateway_id(vm.gateway_uid());
          demand.set_vm_id(vm.attachment_id());
          demand.set_required_blocks(floor_blocks_);
        }
      }
    }
  }

  void cut_off_zone() {
    borders[0].is_connected = borders[1].is_connected = agents[0].is_connected = false;
    border_heard_hosts = {2, 3, 4};
    run_for(kHostConnectionTimeout);
  }

  proto::Vm& get_vm(int index) { return *manifest.mutable_vms(kFirstVm + index); }

  void evacuate_vm(int index, const char* host_name) {
    get_vm(index).set_host(host_name);
    apply_manifest();
  }

  std::vector<proto::Lease> list_leases(int index) {
    const proto::Vm& vm =
        *get_leader().get_state().get_resources().get_vms().find_by_name(get_vm(index).name());
    std::vector<proto::Lease> leases;
    for (const auto& [lease_id, lease] : agents[vm.host_uid() - 1].view.get_leases()) {
      if (std::ranges::count(lease.vm_ids(), vm.attachment_id()) != 0) {
        leases.push_back(lease);
      }
    }
    return leases;
  }

  bool gets_floor(int index, Duration timeout) {
    return run_until([&] { return list_leases(index).size() == floor_blocks_; }, timeout);
  }

  std::size_t count_zone_leases() { return get_leases().list_leased_blocks(HostId(1)).size(); }

  /// Repeats the confirmation as the API does.
  CommandOutcome confirm_zone() {
    CommandOutcome outcome = confirm_zone_down("a");
    for (int attempt = 0;
         attempt < 50 && !outcome && outcome.error().code() == proto::ApplyError::UNAVAILABLE;
         ++attempt) {
      run_for(100ms);
      outcome = confirm_zone_down("a");
    }
    return outcome;
  }

 private:
  std::uint32_t floor_blocks_ = 0;
};

TEST_F(EvacuationTest, VmTakesOverItsFloorWithAProbationAndItsNeighborsKeepTheirs) {
  fill_pool();
  cut_off_zone();
  evacuate_vm(0, "host-1");
  EXPECT_FALSE(gets_floor(0, kPermitWait));
  ASSERT_TRUE(gets_floor(0, kEvacuationLimit - kPermitWait - kHostConnectionTimeout));

  const std::vector<proto::Lease> leases = list_leases(0);
  const auto takeover_count = std::ranges::count_if(leases, &proto::Lease::is_reissued);
  EXPECT_EQ(takeover_count, 7);
  EXPECT_EQ(std::ranges::count_if(leases, &proto::Lease::needs_probation), takeover_count);
  EXPECT_EQ(count_zone_leases(), 3 * kFloorBlocks);
  EXPECT_TRUE(has_alert("RevocationSuspended"));
  EXPECT_EQ(borders[2].follower.get_state().get_leases().get_digest(), get_leases().get_digest());
}

TEST_F(EvacuationTest, EachLaterVmWaitsOutThePermitsOnceAndNoLonger) {
  fill_pool();
  cut_off_zone();
  run_for(5s);
  std::vector<MonotonicTime> declaration_times;
  for (int index = 0; index < 4; ++index) {
    declaration_times.push_back(get_time());
    evacuate_vm(index, "host-1");
    run_for(index * 3s + 2s);
  }
  // The free blocks are fewer than one floor.
  for (int index = 0; index < 4; ++index) {
    ASSERT_TRUE(gets_floor(index, kEvacuationLimit));
    EXPECT_GE(get_time() - declaration_times[index], kPermitWait) << index;
    EXPECT_LE(get_time() - declaration_times[index], kPermitWait + 6s) << index;
  }
}

TEST_F(EvacuationTest, RestartOfABorderEndsEveryOverlappingWait) {
  fill_pool();
  cut_off_zone();
  for (int index = 0; index < 2; ++index) {
    evacuate_vm(index, "host-1");
    run_for(10s);
  }
  restart_border_empty(2);
  EXPECT_FALSE(gets_floor(0, kPermitWait - 1s));
  EXPECT_TRUE(gets_floor(0, 10s));
}

TEST_F(EvacuationTest, BlocksThatWereTakenOverAreRevokedByTheirRelease) {
  fill_pool();
  cut_off_zone();
  evacuate_vm(0, "host-1");
  ASSERT_TRUE(gets_floor(0, kEvacuationLimit));
  agents[1].release_all_leases();
  run_for(1s);
  EXPECT_EQ(get_leases().get_fencing_count(), 7U);
}

TEST_F(EvacuationTest, OnlyTheSameGuestWithTheSameAddressTakesOver) {
  fill_pool();
  get_vm(0).set_guest_id("kept");
  get_vm(1).set_guest_id("replaced");
  apply_manifest();
  cut_off_zone();
  get_vm(0).set_interface("other0");
  get_vm(1).set_guest_id("another");
  get_vm(2).set_interface("other2");
  get_vm(3).set_address(Ipv4Address(10, 8, 0, 5).get_value());
  for (int index = 0; index < 4; ++index) {
    get_vm(index).set_host("host-1");
  }
  apply_manifest();
  ASSERT_TRUE(gets_floor(0, kEvacuationLimit));
  run_for(1s);
  for (int index = 1; index < 4; ++index) {
    EXPECT_TRUE(std::ranges::none_of(list_leases(index), &proto::Lease::is_reissued)) << index;
  }
  EXPECT_TRUE(gets_floor(3, 60s));
}

TEST_F(EvacuationTest, VmThatMovesOnTakesOverFromItsFirstHostAfterARestartOfTheControllers) {
  fill_pool();
  cut_off_zone();
  evacuate_vm(0, "host-1");
  evacuate_vm(0, "host-2");
  for (std::size_t index = 0; index < 3; ++index) {
    start_controller(index);
  }
  run_for(3s);
  EXPECT_TRUE(gets_floor(0, kEvacuationLimit));
}

TEST_F(EvacuationTest, SlicedBlockIsFencedWhenItsLastOwnerLeavesAndTakenOverByAllTogether) {
  fill_pool(/*vm_count=*/448, /*floor_ports=*/128);
  ASSERT_EQ(count_zone_leases(), 56U);
  cut_off_zone();
  for (int index = 1; index < 448; ++index) {
    get_vm(index).set_host("host-1");
  }
  apply_manifest();
  run_for(kPermitWait + 10s);
  EXPECT_EQ(count_zone_leases(), 1U);
  int served_count = 0;
  for (int index = 1; index < 448; ++index) {
    served_count += list_leases(index).empty() ? 0 : 1;
  }
  EXPECT_GE(served_count, 448 - 8);

  evacuate_vm(0, "host-1");
  run_for(1s);
  EXPECT_EQ(count_zone_leases(), 0U);
}

// An expected failure: the open bug N484.
TEST_F(EvacuationTest, SliceOwnersOnDifferentHostsDoNotWaitForTheQuarantine) {
  constexpr int kVmCount = 448;
  fill_pool(kVmCount, /*floor_ports=*/128);
  cut_off_zone();
  for (int index = 0; index < kVmCount; ++index) {
    get_vm(index).set_host(index % 2 == 0 ? "host-1" : "host-2");
  }
  apply_manifest();
  run_for(kPermitWait + 10s);
  ASSERT_EQ(count_zone_leases(), 0U);

  int waiting_count = 0;
  for (int index = 0; index < kVmCount; ++index) {
    waiting_count += list_leases(index).empty() ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(waiting_count, 0), "waiting_count");
}

TEST_F(EvacuationTest, VmThatHasPartOfItsFloorDoesNotTakeOverASlicedBlock) {
  constexpr int kLastVm = 104;
  fill_pool(/*vm_count=*/kLastVm + 1, /*floor_ports=*/1024);
  const std::vector<proto::Lease> slices = list_leases(kLastVm);
  ASSERT_EQ(slices.size(), 1U);
  ASSERT_EQ(std::ranges::count(slices.front().vm_ids(), 0U), slices.front().vm_ids_size() - 1);
  cut_off_zone();
  evacuate_vm(kLastVm, "host-1");
  run_for(kPermitWait + 10s);
  ASSERT_EQ(list_leases(kLastVm).size(), 1U);
  ASSERT_EQ(get_leases().get_fencing_count(), 0U);

  // The new floors need all 315 blocks, so quarantined blocks are preferred.
  proto::Gateway& gateway = *manifest.mutable_gateways()->rbegin();
  gateway.set_min_ports_per_vm(3 * 1024);
  for (const std::uint8_t octet : {4, 5, 6, 7}) {
    gateway.add_addresses(Ipv4Address(203, 0, 113, octet).get_value());
  }
  apply_manifest();
  agents[1].report.mutable_demands(0)->set_required_blocks(2);
  ASSERT_TRUE(run_until([&] { return list_leases(kLastVm).size() == 2; }, 1s));
  EXPECT_TRUE(std::ranges::none_of(list_leases(kLastVm), &proto::Lease::is_reissued));
}

TEST_F(EvacuationTest, HostThatIsHeardReleasesTheBlocksItself) {
  fill_pool();
  agents[0].is_connected = false;
  run_for(kHostConnectionTimeout);
  evacuate_vm(0, "host-1");
  run_for(kPermitWait);
  EXPECT_EQ(count_zone_leases(), 4 * kFloorBlocks);
}

TEST_F(EvacuationTest, SourceOfAMoveKeepsItsLeasesUntilTheMoveEnds) {
  manifest.mutable_settings()->set_host_timeout_ms(30'000);
  fill_pool();
  get_vm(0).set_guest_id("guest");
  apply_manifest();
  evacuate_vm(0, "host-1");
  ASSERT_EQ(get_leader().get_state().get_moves().get_moves().size(), 1U);
  cut_off_zone();
  run_for(20s);
  EXPECT_EQ(count_zone_leases(), 4 * kFloorBlocks);
  run_for(10s);
  EXPECT_EQ(count_zone_leases(), 3 * kFloorBlocks);
}

TEST_F(EvacuationTest, SilentZoneKeepsItsLeasesHoweverSmallItIs) {
  fill_pool();
  manifest.mutable_hosts(0)->set_zone("c");
  apply_manifest();
  ASSERT_TRUE(lease_blocks(1, 1) && lease_blocks(2, 1));
  borders[4].is_connected = agents[0].is_connected = false;
  border_heard_hosts = {2, 3, 4};
  run_for(3 * kHostTimeout);
  EXPECT_EQ(count_zone_leases(), 4 * kFloorBlocks);

  borders[4].is_connected = true;
  run_for(kHostTimeout / 2);
  EXPECT_EQ(count_zone_leases(), 4 * kFloorBlocks);
  run_for(kHostTimeout);
  EXPECT_EQ(count_zone_leases(), 0U);
}

TEST_F(EvacuationTest, DeadHostOfAnotherZoneIsRevokedDuringTheOutage) {
  fill_pool();
  ASSERT_TRUE(lease_blocks(1, 1) && lease_blocks(2, 1) && lease_blocks(3, 1));
  cut_off_zone();
  run_for(2 * kHostTimeout);
  agents[1].is_connected = false;
  border_heard_hosts = {3, 4};
  run_for(kHostTimeout + 1s);
  EXPECT_TRUE(get_leases().list_leased_blocks(HostId(2)).empty());
  EXPECT_EQ(count_zone_leases(), 4 * kFloorBlocks);
}

TEST_F(EvacuationTest, ConfirmationServesVmsThatAreDeclaredBeforeAndAfterIt) {
  fill_pool();
  cut_off_zone();
  evacuate_vm(0, "host-1");
  run_for(5s);
  const MonotonicTime start_time = get_time();
  ASSERT_TRUE(confirm_zone().has_value());
  EXPECT_TRUE(gets_floor(0, start_time + 2s - get_time()));
  EXPECT_EQ(count_zone_leases(), 0U);
  evacuate_vm(1, "host-2");
  EXPECT_TRUE(gets_floor(1, 1s));
  EXPECT_TRUE(confirm_zone().has_value());
}

TEST_F(EvacuationTest, ConfirmationIsRefusedWhileANodeOfTheZoneIsHeard) {
  fill_pool();
  const auto expect_refusal = [&](const std::string& node) {
    run_for(5s);
    const CommandOutcome outcome = confirm_zone();
    ASSERT_FALSE(outcome.has_value());
    EXPECT_EQ(outcome.error().message(), "zone a is not down: " + node + " is still heard");
    EXPECT_EQ(count_zone_leases(), 4 * kFloorBlocks);
  };
  cut_off_zone();
  border_heard_hosts.push_back(1);
  expect_refusal("host host-0");
  border_heard_hosts.pop_back();
  forwarding_hosts = {1};
  expect_refusal("host host-0");
  forwarding_hosts.clear();
  borders[1].is_connected = true;
  expect_refusal("border border-1");
}

TEST_F(EvacuationTest, ConfirmationDoesNotCoverABorderOfAnotherZone) {
  fill_pool();
  borders[4].is_connected = false;
  cut_off_zone();
  const CommandOutcome outcome = confirm_zone();
  ASSERT_FALSE(outcome.has_value());
  EXPECT_NE(outcome.error().message().find("border-4"), std::string::npos);
  EXPECT_EQ(get_leases().get_fencing_count(), 4 * kFloorBlocks);
}

}  // namespace
}  // namespace blocknat::controller
