#include "controller/allocation/pool_index.h"

#include <gtest/gtest.h>

#include "controller/allocation/block_allocator.h"
#include "state/features.h"
#include "state/resources/defaults.h"

namespace blocknat::controller {
namespace {

constexpr GatewayId kGatewayId(1);
constexpr std::uint32_t kHostCount = 6;
constexpr Ipv4Address kAddress(203, 0, 113, 1);

/// Has every member of the pool.
auto describe_pool(const Pool& pool) {
  std::map<VmId, std::array<std::uint32_t, 7>> vms;
  for (const auto& [vm_id, vm] : pool.get_vms()) {
    const auto context = pool.find_context(vm.host_id, vm_id);
    vms[vm_id] = {vm.host_id.get_value(),
                  vm.is_declared ? 1U : 0U,
                  vm.slice_count,
                  vm.blocks.floor_blocks,
                  vm.blocks.leased_blocks,
                  vm.blocks.revoked_blocks,
                  context ? context->fair_excess.value_or(UINT32_MAX) : 0};
  }
  std::map<HostId, std::array<std::uint32_t, 8>> hosts;
  for (const auto& [host_id, host] : pool.get_hosts()) {
    hosts[host_id] = {host.vm_count,
                      host.sliced_vm_count,
                      host.leased_vm_count,
                      host.held_block_count,
                      host.slice_count,
                      host.blocks.floor_blocks,
                      host.blocks.leased_blocks,
                      host.blocks.revoked_blocks};
  }
  const PoolStatus& status = pool.get_status();
  return std::tuple(vms, hosts, status.free_blocks, status.leased_blocks, status.revoked_blocks,
                    status.floor_blocks, status.reserved_blocks, status.floor_ports_per_vm,
                    status.host_count, status.is_oversubscribed);
}

class PoolIndexTest : public testing::Test {
 protected:
  void declare_gateway(std::uint32_t block_size, std::uint32_t address_count = 1) {
    proto::LogRecord record;
    record.mutable_takeover()->set_enabled_features(make_node_version().features());
    apply_record(record);
    proto::Gateway& gateway = *record.mutable_resource_changes()->add_changes()->mutable_gateway() =
        make_default_gateway();
    gateway.set_name("shop");
    gateway.set_uid(kGatewayId.get_value());
    gateway.set_block_size(block_size);
    gateway.set_min_ports_per_vm(block_size);
    for (std::uint32_t index = 0; index < address_count; ++index) {
      gateway.add_addresses(kAddress.get_value() + index);
    }
    for (std::uint32_t uid = 1; uid <= kHostCount; ++uid) {
      proto::Host& host = *record.mutable_resource_changes()->add_changes()->mutable_host();
      host.set_name(fmt::format("host-{}", uid));
      host.set_uid(uid);
    }
    apply_record(record);
    for (std::uint32_t uid = 1; uid <= kHostCount; ++uid) {
      record.mutable_registration()->set_host_id(uid);
      apply_record(record);
    }
    for (std::uint32_t index = 0; index < address_count; ++index) {
      record.mutable_address_assignment()->set_address(kAddress.get_value() + index);
      record.mutable_address_assignment()->set_gateway_id(kGatewayId.get_value());
      record.mutable_address_assignment()->set_block_size(block_size);
      apply_record(record);
    }
  }

  void apply_record(const proto::LogRecord& record) {
    ASSERT_TRUE(state_.apply_record(record, &changes_));
    if (!is_batching_) {
      pools_.apply_changes(std::exchange(changes_, {}));
    }
  }

  /// Creates the VM, or gives it a new attachment.
  const proto::Vm& write_vm(std::uint64_t uid) {
    proto::LogRecord record;
    proto::Vm& vm = *record.mutable_resource_changes()->add_changes()->mutable_vm();
    vm.set_name(fmt::format("vm-{}", uid));
    vm.set_uid(uid);
    vm.set_attachment_id(++last_attachment_id_);
    vm.set_host_uid(1 + random_.draw_below(kHostCount));
    vm.set_gateway_uid(kGatewayId.get_value());
    apply_record(record);
    return *state_.get_resources().get_vms().find_by_uid(uid);
  }

  void delete_vm(std::uint64_t uid) {
    proto::LogRecord record;
    auto& deletion = *record.mutable_resource_changes()->add_changes()->mutable_deletion();
    deletion.set_kind(proto::RESOURCE_KIND_VM);
    deletion.set_name(fmt::format("vm-{}", uid));
    apply_record(record);
  }

  proto::Grant grant_blocks(const proto::Vm& vm, std::uint32_t block_count) {
    proto::BlockDemand demand;
    demand.set_gateway_id(kGatewayId.get_value());
    demand.set_required_blocks(block_count);
    PoolIndex current_pools(state_);
    proto::LogRecord record;
    *record.mutable_grant() = BlockAllocator(state_, current_pools.get_pool(kGatewayId),
                                             HostId(vm.host_uid()), VmId(vm.attachment_id()))
                                  .plan_grant(demand, block_count, random_);
    if (!record.grant().block_keys().empty()) {
      apply_record(record);
    }
    return record.grant();
  }

  void advance_random_block() {
    const AddressBlocks& blocks = *state_.get_leases().find_address(kAddress);
    const std::size_t index = random_.draw_below(blocks.blocks.size());
    if (const BlockState state = blocks.blocks[index].state; state != BlockState::Free) {
      proto::LogRecord record;
      (state == BlockState::Leased && random_.draw_bool(0.3) ? record.mutable_fence()
                                                             : record.mutable_free())
          ->add_block_keys(blocks.get_key(index).to_integer());
      apply_record(record);
    }
  }

  /// Holds `port_count` ports of each block of the address toward one server.
  void hold_ports(Ipv4Address address, const std::function<int(std::uint32_t)>& get_port_count) {
    proto::LogRecord record;
    record.mutable_long_holds()->mutable_batch()->set_host_id(1);
    for (std::uint32_t port = kFirstLeasedPort; port <= UINT16_MAX; port += 64) {
      if (const int port_count = get_port_count(port); port_count != 0) {
        append_long_hold({{address, static_cast<std::uint16_t>(port)},
                          UINT64_MAX >> (64 - port_count),
                          17,
                          {{198, 51, 100, 1}, 4000},
                          0,
                          1h},
                         0s, *record.mutable_long_holds()->mutable_holds());
      }
    }
    apply_record(record);
  }

  Random random_{1};
  ClusterState state_;
  StateChanges changes_;
  bool is_batching_ = false;
  PoolIndex pools_{state_};
  std::uint64_t last_attachment_id_ = 0;
};

TEST_F(PoolIndexTest, UpdatedPoolEqualsARebuiltOneThroughSlicesAndOversubscription) {
  declare_gateway(/*block_size=*/1024);
  std::set<std::uint32_t> seen_floors;
  for (const std::uint64_t max_vm_count : {20, 90, 200, 900}) {
    for (int step = 0; step < 3000; ++step) {
      is_batching_ = random_.draw_bool(0.3);
      const std::uint64_t uid = 1 + random_.draw_below(max_vm_count);
      const proto::Vm* vm = state_.get_resources().get_vms().find_by_uid(uid);
      if (const std::uint64_t action = random_.draw_below(8); action == 0) {
        delete_vm(uid);
      } else if (action < 4) {
        write_vm(uid);
      } else if (action < 6 && vm != nullptr) {
        grant_blocks(*vm, 1 + random_.draw_below(4));
      } else {
        advance_random_block();
      }
      if (!is_batching_) {
        pools_.apply_changes(std::exchange(changes_, {}));
        const Pool& pool = pools_.get_pool(kGatewayId);
        ASSERT_EQ(describe_pool(pool), describe_pool(PoolIndex(state_).get_pool(kGatewayId)));
        seen_floors.insert(pool.get_status().floor_ports_per_vm);
      }
    }
  }

  EXPECT_EQ(seen_floors, (std::set<std::uint32_t>{0, 128, 256, 1024}));
}

TEST_F(PoolIndexTest, ReplacingVmsBuildsNoPool) {
  declare_gateway(/*block_size=*/64);
  for (std::uint64_t uid = 1; uid <= 300; ++uid) {
    grant_blocks(write_vm(uid), 1);
  }
  pools_.get_pool(kGatewayId);

  for (std::uint64_t uid = 1; uid <= 300; ++uid) {
    delete_vm(uid);
    grant_blocks(write_vm(1000 + uid), 1);
    ASSERT_EQ(pools_.get_pool(kGatewayId).get_status().floor_blocks, 300);
  }

  EXPECT_EQ(pools_.get_build_count(), 1);
}

TEST_F(PoolIndexTest, FloorGetsTheBlockWithTheFewestLongHolds) {
  declare_gateway(/*block_size=*/64, /*address_count=*/2);
  const Ipv4Address other_address(kAddress.get_value() + 1);
  hold_ports(kAddress, [](std::uint32_t port) { return port == 6400 ? 0 : 64; });
  hold_ports(other_address, [](std::uint32_t port) { return port == 12800 ? 3 : 64; });

  EXPECT_EQ(grant_blocks(write_vm(1), 1).block_keys(0), (BlockKey{kAddress, 6400}).to_integer());
  EXPECT_EQ(grant_blocks(write_vm(2), 1).block_keys(0),
            (BlockKey{other_address, 12800}).to_integer());
}

}  // namespace
}  // namespace blocknat::controller
