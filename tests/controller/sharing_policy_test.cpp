#include "controller/allocation/sharing_policy.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "controller/allocation/pool.h"

namespace blocknat::controller {
namespace {

proto::Gateway make_gateway(std::uint32_t address_count, std::uint32_t min_ports_per_vm) {
  proto::Gateway gateway;
  gateway.mutable_addresses()->Resize(static_cast<int>(address_count), 1);
  gateway.set_block_size(64);
  gateway.set_min_ports_per_vm(min_ports_per_vm);
  return gateway;
}

/// A pool whose VMs request and drain blocks without delay. They are all on one host.
class PoolModel {
 public:
  PoolModel(std::uint32_t total_blocks, std::uint32_t vm_count, std::uint32_t floor_blocks)
      : demands(vm_count, floor_blocks) {
    Pool::VmPlacement placement;
    for (std::uint32_t vm = 0; vm < vm_count; ++vm) {
      placement[kHostId].push_back(get_vm_id(vm));
    }
    pool_ = Pool(make_gateway(2, 64 * floor_blocks), placement);
    pool_.add_address(Ipv4Address(1), total_blocks);
  }

  /// Returns the number of blocks granted toward the VM's demand.
  std::uint32_t grant_blocks(std::uint32_t vm) {
    proto::BlockDemand demand;
    demand.set_required_blocks(demands[vm]);
    SharingContext context = get_context(vm);
    int block_count = 0;
    for (; should_grant_block(context, demand); ++block_count) {
      context.add_leased_block();
    }
    change_blocks(vm, block_count);
    return block_count;
  }

  /// Returns the number of blocks released because of a recall or a lower demand.
  std::uint32_t release_blocks(std::uint32_t vm) {
    const std::uint32_t limit = find_block_limit(get_context(vm)).value_or(get_leased(vm));
    const int block_count = get_leased(vm) - std::min(limit, demands[vm]);
    change_blocks(vm, -block_count);
    return block_count;
  }

  /// Returns false if blocks keep moving between VMs.
  bool run_until_stable() {
    for (int round = 0; round < 200; ++round) {
      std::uint32_t change_count = 0;
      for (std::uint32_t vm = 0; vm < demands.size(); ++vm) {
        change_count += release_blocks(vm);
        change_count += grant_blocks(vm);
      }
      if (change_count == 0) {
        return true;
      }
    }
    return false;
  }

  std::uint32_t get_leased(std::uint32_t vm) const { return get_context(vm).share.leased_blocks; }

  std::vector<std::uint32_t> demands;

 private:
  static constexpr HostId kHostId{1};

  static VmId get_vm_id(std::uint32_t vm) { return VmId(vm + 1); }
  SharingContext get_context(std::uint32_t vm) const {
    return pool_.find_context(kHostId, get_vm_id(vm)).value();
  }
  void change_blocks(std::uint32_t vm, int delta) {
    pool_.count_blocks(kHostId, {get_vm_id(vm)}, BlockState::Leased, delta);
  }

  Pool pool_;
};

TEST(SharingPolicyTest, LoneVmGetsSixSeventhsOfTheSharedBlocksAndLeavesTheFloors) {
  PoolModel model(2016, 20, 20);
  model.demands[0] = 5000;
  EXPECT_EQ(model.grant_blocks(0), 20U + 1386U);
  for (std::uint32_t vm = 1; vm < 20; ++vm) {
    EXPECT_EQ(model.grant_blocks(vm), 20U);
  }
}

TEST(SharingPolicyTest, LightVmGetsBlocksAfterTenHeavyVmsAndBeforeAnyRecall) {
  PoolModel model(2016, 20, 20);
  for (std::uint32_t vm = 0; vm < 10; ++vm) {
    model.demands[vm] = 5000;
    model.grant_blocks(vm);
  }
  model.demands[10] = 24;
  EXPECT_EQ(model.grant_blocks(10), 24U);
}

TEST(SharingPolicyTest, LateHeavyVmReachesAnEqualShare) {
  PoolModel model(2016, 20, 20);
  model.demands[0] = 5000;
  ASSERT_TRUE(model.run_until_stable());
  model.demands[1] = 5000;
  model.demands[2] = 220;
  ASSERT_TRUE(model.run_until_stable());
  EXPECT_EQ(model.get_leased(2), 220U);
  EXPECT_NEAR(model.get_leased(0), 613, 2);
  EXPECT_NEAR(model.get_leased(1), 613, 2);
}

TEST(SharingPolicyTest, RandomDemandsBecomeStableAndUseThePool) {
  Random random(1);
  for (int iteration = 0; iteration < 300; ++iteration) {
    SCOPED_TRACE(iteration);
    const std::uint32_t vm_count = 1 + random.draw_below(40);
    const std::uint32_t shared_count = random.draw_below(iteration % 2 ? 50 : 2000);
    PoolModel model(vm_count + shared_count, vm_count, 1);
    for (int change = 0; change < 10; ++change) {
      model.demands[random.draw_below(vm_count)] =
          1 + (random.draw_below(3000) >> random.draw_below(10));
      ASSERT_TRUE(model.run_until_stable());
      std::uint32_t demanded_count = 0;
      std::uint32_t leased_count = 0;
      for (std::uint32_t vm = 0; vm < vm_count; ++vm) {
        ASSERT_GE(model.get_leased(vm), 1U);
        demanded_count += model.demands[vm] - 1;
        leased_count += model.get_leased(vm) - 1;
      }
      ASSERT_GE(leased_count, std::min(demanded_count, shared_count * 6 / 7));
    }
  }
}

/// Returns the ports, leases and slice count of the floor in a gateway of 1,008 blocks.
std::array<std::uint32_t, 3> plan_floor(std::uint32_t min_ports_per_vm, std::uint32_t host_count,
                                        std::uint32_t vms_per_host) {
  VmDistribution vms;
  for (std::uint32_t host_index = 0; host_index < host_count; ++host_index) {
    vms.update_host(0, vms_per_host);
  }
  const FloorPlan plan = plan_floors(make_gateway(1, min_ports_per_vm), vms);
  return {plan.ports_per_vm, plan.leases_per_vm, plan.slice_count};
}

TEST(FloorPlanTest, KeepsAFloorThatFits) {
  using Floor = std::array<std::uint32_t, 3>;
  EXPECT_EQ(plan_floor(64, 100, 10), (Floor{64, 1, 1}));
  EXPECT_EQ(plan_floor(100, 100, 5), (Floor{100, 2, 1}));
  EXPECT_EQ(plan_floor(16, 100, 5), (Floor{16, 1, 1}));
  EXPECT_EQ(plan_floor(16, 100, 10), (Floor{16, 1, 2}));
  EXPECT_EQ(plan_floor(0, 100, 20), (Floor{0, 0, 4}));
}

TEST(FloorPlanTest, LowersAFloorThatDoesNotFit) {
  using Floor = std::array<std::uint32_t, 3>;
  EXPECT_EQ(plan_floor(1024, 100, 1), (Floor{320, 5, 1}));
  EXPECT_EQ(plan_floor(64, 100, 20), (Floor{16, 1, 4}));
  EXPECT_EQ(plan_floor(64, 100, 80), (Floor{8, 1, 8}));
  EXPECT_EQ(plan_floor(64, 100, 81), (Floor{0, 0, 8}));
  EXPECT_EQ(plan_floor(64, 1009, 1), (Floor{0, 0, 8}));
}

}  // namespace
}  // namespace blocknat::controller
