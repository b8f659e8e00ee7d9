#include "controller/allocation/retained_floors.h"

#include <algorithm>
#include <map>

#include "controller/allocation/slice_planner.h"

namespace blocknat::controller {
namespace {

/// Returns the ports of its floor that the pool has not leased to `vm_id`.
std::uint32_t count_missing_ports(const Pool& pool, HostId host_id, VmId vm_id) {
  const std::optional<SharingContext> context = pool.find_context(host_id, vm_id);
  if (!context || context->slice_count != 0) {
    return 0;
  }
  const std::uint32_t floor_ports = context->pool.floor_ports_per_vm;
  return floor_ports - std::min(floor_ports, context->share.leased_blocks * pool.get_block_size());
}

/// Returns the host's leases on draining, unreserved addresses: first those without a probation,
/// and of those the newest, whose slices supersede older ones.
std::vector<const HostBlock*> list_draining_blocks(const ClusterState& state, HostId host_id) {
  std::vector<const HostBlock*> blocks;
  const LeaseMap& leases = state.get_leases();
  for (const HostBlock& block : leases.get_host_blocks(host_id)) {
    if (block.state == BlockState::Leased &&
        state.get_address_use(block.key.address) == AddressUse::Draining &&
        !is_address_reserved(state, block.key.address)) {
      blocks.push_back(&block);
    }
  }
  std::ranges::sort(blocks, std::greater{}, [&](const HostBlock* block) {
    const AddressBlocks& address = *leases.find_address(block->key.address);
    return std::pair(!leases.needs_probation(block->key, address.block_size), block->lease_id);
  });
  return blocks;
}

}  // namespace

std::vector<LeaseId> list_retained_floors(const ClusterState& state, PoolIndex& pools,
                                          HostId host_id) {
  std::vector<LeaseId> lease_ids;
  if (state.get_inactive_addresses().empty()) {
    return lease_ids;
  }
  const LeaseMap& leases = state.get_leases();
  std::map<GatewayId, bool> shortages;
  std::map<std::pair<GatewayId, VmId>, std::uint32_t> retained_port_counts;
  for (const HostBlock* block : list_draining_blocks(state, host_id)) {
    const GatewayId gateway_id = leases.find_address(block->key.address)->gateway_id;
    const Pool& pool = pools.get_pool(gateway_id);
    const auto [shortage, is_new] = shortages.try_emplace(gateway_id);
    if (is_new) {
      const PoolStatus& status = pool.get_status();
      shortage->second = status.free_blocks < status.reserved_blocks &&
                         status.free_blocks < pool.count_missing_floor_blocks();
    }
    if (!shortage->second) {
      continue;
    }
    const LeaseOwners owners = leases.get_owners(*block);
    const auto lacks_floor = [&](VmId vm_id) {
      return retained_port_counts[{gateway_id, vm_id}] < count_missing_ports(pool, host_id, vm_id);
    };
    if (std::ranges::any_of(owners, lacks_floor)) {
      lease_ids.push_back(block->lease_id);
      for (const VmId vm_id : owners) {
        retained_port_counts[{gateway_id, vm_id}] += pool.get_block_size() / owners.size();
      }
    }
  }
  std::ranges::sort(lease_ids);
  return lease_ids;
}

}  // namespace blocknat::controller
