#include "controller/allocation/pool_index.h"

namespace blocknat::controller {

SharingContext Pool::get_context(HostId host_id) const {
  if (!fair_excess && is_budget_used(status)) {
    std::vector<std::uint32_t> excess_counts;
    for (const auto& [other_host_id, share] : shares) {
      if (share.get_excess_blocks() != 0) {
        excess_counts.push_back(share.get_excess_blocks());
      }
    }
    fair_excess.emplace(compute_fair_excess(status, std::move(excess_counts)));
  }
  return {status, get_share(host_id), fair_excess.value_or(std::nullopt)};
}

void count_blocks(PoolStatus& pool, HostShare& share, BlockState state, int delta) {
  if (state == BlockState::Free) {
    return;
  }
  const bool is_leased = state == BlockState::Leased;
  pool.reserved_blocks -= share.get_reserved_blocks();
  (is_leased ? share.leased_blocks : share.revoked_blocks) += delta;
  (is_leased ? pool.leased_blocks : pool.revoked_blocks) += delta;
  pool.free_blocks -= delta;
  pool.reserved_blocks += share.get_reserved_blocks();
}

const Pool& PoolIndex::get_pool(GatewayId gateway_id) {
  if (const auto iterator = pools_.find(gateway_id); iterator != pools_.end()) {
    return iterator->second;
  }
  const auto* gateway = state_.get_resources().get_gateways().find_by_uid(gateway_id.get_value());
  return gateway != nullptr ? pools_.emplace(gateway_id, build_pool(*gateway)).first->second
                            : empty_pool_;
}

void PoolIndex::apply_changes(const StateChanges& changes) {
  if (changes.reloaded) {
    pools_.clear();
  }
  for (const auto* gateway_ids : {&changes.gateways, &changes.vm_gateways}) {
    for (const GatewayId gateway_id : *gateway_ids) {
      pools_.erase(gateway_id);
    }
  }
  for (const BlockChange& change : changes.blocks) {
    const auto iterator = pools_.find(change.gateway_id);
    if (iterator != pools_.end() &&
        state_.get_address_use(change.key.address) == AddressUse::Active) {
      Pool& pool = iterator->second;
      HostShare& share = pool.shares[change.host_id];
      count_blocks(pool.status, share, change.previous_state, -1);
      count_blocks(pool.status, share, change.state, 1);
      pool.fair_excess.reset();
    }
  }
}

Pool PoolIndex::build_pool(const proto::Gateway& gateway) const {
  Pool pool;
  pool.block_size = gateway.block_size();
  add_floors(gateway, pool);
  for (const std::uint32_t address : gateway.addresses()) {
    const AddressBlocks* blocks = state_.get_leases().find_address(Ipv4Address(address));
    if (blocks == nullptr || state_.get_address_use(blocks->address) != AddressUse::Active) {
      continue;
    }
    pool.addresses.push_back(blocks->address);
    pool.status.total_blocks += blocks->blocks.size();
    pool.status.free_blocks += blocks->blocks.size();
    for (const Block& block : blocks->blocks.get_unordered_blocks()) {
      if (block.state != BlockState::Free) {
        count_blocks(pool.status, pool.shares[block.host_id], block.state, 1);
      }
    }
  }
  return pool;
}

void PoolIndex::add_floors(const proto::Gateway& gateway, Pool& pool) const {
  const ResourceSet& resources = state_.get_resources();
  for (const std::uint64_t vm_uid : resources.get_gateway_vm_uids(gateway.uid())) {
    ++pool.shares[HostId(resources.get_vms().find_by_uid(vm_uid)->host_uid())].vm_count;
  }
  std::vector<std::uint32_t> vm_counts;
  for (const auto& [host_id, share] : pool.shares) {
    vm_counts.push_back(share.vm_count);
  }
  PoolStatus& status = pool.status;
  status.host_count = vm_counts.size();
  status.is_oversubscribed = status.host_count > count_declared_blocks(gateway);
  status.floor_ports_per_vm = compute_floor_ports(gateway, vm_counts);
  for (auto& [host_id, share] : pool.shares) {
    share.floor_blocks =
        count_floor_blocks(share.vm_count, status.floor_ports_per_vm, gateway.block_size());
    status.floor_blocks += share.floor_blocks;
  }
  status.reserved_blocks = status.floor_blocks;
}

}  // namespace blocknat::controller
