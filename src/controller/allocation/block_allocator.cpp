#include "controller/allocation/block_allocator.h"

#include <algorithm>

#include "controller/allocation/block_selector.h"
#include "controller/allocation/former_blocks.h"
#include "controller/allocation/slice_planner.h"
#include "state/features.h"

namespace blocknat::controller {
namespace {

/// Only a holder can complete a probation. So that free blocks do not wait for one indefinitely, a
/// grant carries up to this many of them, as spare blocks, for each block that was requested.
constexpr std::uint32_t kProbationBlocksPerRequestedBlock = 4;

std::uint32_t get_requested_count(const proto::BlockDemand& demand) {
  return std::max(demand.desired_blocks(), demand.required_blocks());
}

std::uint32_t count_allowed_blocks(SharingContext context, const proto::BlockDemand& demand,
                                   std::uint32_t max_count) {
  std::uint32_t block_count = 0;
  while (block_count < max_count && should_grant_block(context, demand)) {
    context.add_leased_block();
    ++block_count;
  }
  return block_count;
}

/// Returns how many of `blocks` a grant may carry beyond the `block_count` that were requested.
std::uint32_t count_spare_probation_blocks(const SharingContext& context,
                                           const AddressBlocks& blocks, std::uint32_t block_count,
                                           std::uint32_t max_count) {
  if (blocks.probation_count == 0 || get_pool_pressure(context.pool) != PoolPressure::None) {
    return 0;
  }
  proto::BlockDemand demand;
  demand.set_desired_blocks(
      context.count_leases() + block_count +
      std::min(blocks.probation_count, kProbationBlocksPerRequestedBlock * block_count));
  return std::max(block_count, count_allowed_blocks(context, demand, max_count)) - block_count;
}

}  // namespace

BlockAllocator::BlockAllocator(const ClusterState& state, const Pool& pool, HostId host_id,
                               VmId vm_id)
    : state_(state), pool_(pool), host_id_(host_id), vm_id_(vm_id) {
  if (!state.get_history_loss() && has_feature(state.get_enabled_features(), Feature::VmLeases)) {
    context_ = pool.find_context(host_id, vm_id);
  }
  if (context_ && context_->slice_count != 0 && pool.get_vms().at(vm_id).slice_count > 1) {
    context_->slice_count =
        std::max<std::size_t>(list_current_slices(state, host_id, vm_id).size(), 1);
  }
}

bool BlockAllocator::can_grant_toward(const proto::BlockDemand& demand) const {
  if (!context_ || context_->count_leases() >= get_requested_count(demand)) {
    return false;
  }
  return (needs_slice() ? can_grant_slice() : should_grant_block(*context_, demand)) ||
         !list_reissuable_blocks().empty() || find_further_slice_owners();
}

bool BlockAllocator::can_grant_required_block() const {
  return context_ &&
         ((needs_slice() ? can_grant_slice() : controller::can_grant_required_block(*context_)) ||
          !list_reissuable_blocks().empty() || find_further_slice_owners());
}

std::optional<std::uint32_t> BlockAllocator::find_block_limit() const {
  const auto limit = context_ ? controller::find_block_limit(*context_) : std::nullopt;
  if (limit == 0 && context_->pool.floor_ports_per_vm != 0 && !can_exchange_blocks()) {
    return context_->count_leases() > 1 ? std::optional(1U) : std::nullopt;
  }
  return limit;
}

bool BlockAllocator::can_exchange_blocks() const {
  // All of the host's VMs may release their blocks at once. A reissued block does not become free.
  const HostShare& host = pool_.get_hosts().at(host_id_);
  return host.blocks.get_reserved_blocks() * host.slice_count >=
             host.vm_count - host.sliced_vm_count &&
         std::ranges::none_of(
             state_.get_leases().get_host_blocks(host_id_),
             [&](const HostBlock& block) { return block.is_reissued && block.vm_id == vm_id_; });
}

proto::BlockDemand BlockAllocator::limit_demand(proto::BlockDemand demand) const {
  if (const auto limit = context_ ? find_fair_limit(*context_) : std::nullopt) {
    // A revoked floor can be replaced, and a VM without a lease gets a slice.
    const std::uint32_t max_count =
        std::max({*limit, context_->share.floor_blocks,
                  find_further_slice_owners() ? context_->count_leases() + 1 : 1U});
    demand.set_desired_blocks(std::min(demand.desired_blocks(), max_count));
    demand.set_required_blocks(std::min(demand.required_blocks(), max_count));
  }
  return demand;
}

proto::Grant BlockAllocator::plan_grant(const proto::BlockDemand& demand, std::uint32_t max_count,
                                        Random& random) const {
  proto::Grant grant;
  if (max_count == 0 || !can_grant_toward(demand)) {
    return grant;
  }
  grant.set_host_id(host_id_.get_value());
  if (const auto blocks = list_reissuable_blocks(); !blocks.empty()) {
    grant.set_reissued(true);
    LeaseOwners owners = state_.get_leases().get_owners(*blocks.front());
    if (!is_own_block(*blocks.front())) {
      append_owners(owners, *grant.mutable_former_vm_ids());
      owners = find_successors(state_, pool_, host_id_, owners).value();
    }
    append_owners(owners, *grant.mutable_vm_ids());
    for (const HostBlock* block :
         std::span(blocks).first(std::min<std::size_t>(max_count, blocks.size()))) {
      grant.add_block_keys(block->key.to_integer());
    }
  } else if (needs_slice()) {
    append_owners(select_slice_owners(state_, pool_, GatewayId(demand.gateway_id()), vm_id_),
                  *grant.mutable_vm_ids());
    select_free_blocks({}, /*block_count=*/1, /*max_count=*/1, random, grant);
  } else if (const auto owners = find_further_slice_owners()) {
    append_owners(*owners, *grant.mutable_vm_ids());
    select_free_blocks({}, /*block_count=*/1, /*max_count=*/1, random, grant);
  } else {
    grant.add_vm_ids(vm_id_.get_value());
    select_free_blocks(demand, count_allowed_blocks(*context_, demand, max_count), max_count,
                       random, grant);
  }
  return grant;
}

bool BlockAllocator::needs_slice() const {
  return context_->count_leases() == 0 && pool_.get_hosts().at(host_id_).slice_count > 1;
}

bool BlockAllocator::can_grant_slice() const {
  // A VM without a lease is light, whatever its host holds.
  const PoolStatus& status = pool_.get_status();
  return status.free_blocks != 0 &&
         (pool_.count_reserved_blocks(pool_.get_hosts().at(host_id_)) != 0 ||
          compute_light_excess(status) != 0);
}

std::uint32_t BlockAllocator::count_leased_ports() const {
  std::uint32_t port_count = context_->share.leased_blocks * pool_.get_block_size();
  for (const SlicedLease& lease : list_current_slices(state_, host_id_, vm_id_)) {
    port_count += pool_.get_block_size() / lease.owners.size();
  }
  return port_count;
}

std::optional<LeaseOwners> BlockAllocator::find_further_slice_owners() const {
  const PoolStatus& status = pool_.get_status();
  if (context_->slice_count == 0 || status.free_blocks == 0 ||
      pool_.get_hosts().at(host_id_).blocks.get_reserved_blocks() == 0 ||
      pool_.get_hosts().at(host_id_).slice_count == 1 ||
      count_leased_ports() >= status.floor_ports_per_vm) {
    return std::nullopt;
  }
  // Vacant slices would take the block that the host needs for its next VM.
  const std::vector<SlicedLease> slices = list_current_slices(state_, host_id_, vm_id_);
  return !slices.empty() && slices.front().current_owners == slices.front().owners
             ? std::optional(slices.front().owners)
             : std::nullopt;
}

std::uint32_t BlockAllocator::compute_attainable_floor() const {
  const std::uint32_t floor_ports = pool_.get_status().floor_ports_per_vm;
  return !context_ || can_grant_required_block() ? floor_ports
                                                 : std::min(floor_ports, count_leased_ports());
}

bool BlockAllocator::is_own_block(const HostBlock& block) const {
  if (block.vm_id.is_valid()) {
    return block.vm_id == vm_id_ && pool_.contains_address(block.key.address);
  }
  return std::ranges::count(state_.get_leases().get_owners(block), vm_id_) != 0 &&
         pool_.contains_address(block.key.address);
}

std::vector<const HostBlock*> BlockAllocator::list_reissuable_blocks() const {
  std::vector<const HostBlock*> reissuable_blocks;
  const LeaseMap& leases = state_.get_leases();
  const std::uint32_t floor_count = std::max(context_->share.floor_blocks, 1U);
  // A fresh block is better while there are enough: no server has a stale connection on its ports.
  if (context_->count_leases() >= floor_count || context_->pool.revoked_blocks == 0 ||
      !has_feature(state_.get_enabled_features(), Feature::EarlyReclaim) ||
      (get_pool_pressure(context_->pool) == PoolPressure::None &&
       !has_only_probation_blocks(leases, pool_))) {
    return reissuable_blocks;
  }
  const std::span<const HostBlock> blocks = leases.get_host_blocks(host_id_);
  for (auto block = blocks.rbegin(); block != blocks.rend(); ++block) {
    if (block->state == BlockState::Quarantined && is_own_block(*block) &&
        !state_.awaits_long_holds(block->key)) {
      reissuable_blocks.push_back(&*block);
    }
  }
  if (reissuable_blocks.empty()) {
    reissuable_blocks = list_former_blocks(state_, pool_, host_id_, vm_id_);
  }
  const auto is_sliced = [](const HostBlock* block) { return !block->vm_id.is_valid(); };
  if (pool_.is_reserved()) {
    std::erase_if(reissuable_blocks, is_sliced);
  }
  // Blocks without a probation go first, and of those the newest.
  std::ranges::sort(reissuable_blocks, std::greater{}, [&](const HostBlock* block) {
    return std::pair(!leases.needs_probation(block->key, pool_.get_block_size()), block->lease_id);
  });
  // The blocks of one grant have the same owners.
  if (!reissuable_blocks.empty() && is_sliced(reissuable_blocks.front())) {
    return {reissuable_blocks.front()};
  }
  std::erase_if(reissuable_blocks, is_sliced);
  reissuable_blocks.resize(
      std::min<std::size_t>(reissuable_blocks.size(), floor_count - context_->count_leases()));
  return reissuable_blocks;
}

std::vector<const AddressBlocks*> BlockAllocator::rank_addresses() const {
  const LeaseMap& leases = state_.get_leases();
  std::vector<const AddressBlocks*> addresses;
  addresses.reserve(pool_.get_addresses().size());
  for (const Ipv4Address address : pool_.get_addresses()) {
    addresses.push_back(leases.find_address(address));
  }
  const std::span<const HostBlock> host_blocks = leases.get_host_blocks(host_id_);
  const auto latest = std::find_if(host_blocks.rbegin(), host_blocks.rend(),
                                   [this](const HostBlock& block) { return is_own_block(block); });
  const Ipv4Address preferred_address =
      latest != host_blocks.rend() ? latest->key.address : Ipv4Address();
  std::ranges::sort(addresses, std::greater{}, [&](const AddressBlocks* blocks) {
    return std::tuple(blocks->address == preferred_address, blocks->free_count, blocks->address);
  });
  return addresses;
}

void BlockAllocator::select_free_blocks(const proto::BlockDemand& demand, std::uint32_t block_count,
                                        std::uint32_t max_count, Random& random,
                                        proto::Grant& grant) const {
  const std::vector<const AddressBlocks*> addresses = rank_addresses();
  std::vector<BlockSelector> selectors;
  selectors.reserve(addresses.size());
  // Floors, UDP and ICMP need blocks that are ready for every protocol.
  const Share& share = context_->share;
  const std::uint32_t floor_count =
      share.floor_blocks - std::min(share.floor_blocks, share.leased_blocks);
  const std::uint32_t ready_count =
      demand.tcp_only() ? std::min(floor_count, block_count) : block_count;
  for (const AddressBlocks* blocks : addresses) {
    selectors.emplace_back(state_, *blocks, random);
  }
  // A VM without a lease has no public address to keep, and its first lease is its floor.
  const bool is_first_lease = context_->count_leases() == 0;
  const std::uint32_t unheld_count = std::min(
      std::max(floor_count, is_first_lease || grant.vm_ids_size() > 1 ? 1U : 0U), ready_count);
  if (is_first_lease && !state_.get_long_holds().get_holds().is_empty()) {
    // The first address with a block that has no long hold also gets the rest of the grant.
    const auto has_unheld_block = [&](BlockSelector& selector) {
      selector.add_floor_blocks(unheld_count, /*max_tuple_count=*/0, grant);
      return !grant.block_keys().empty();
    };
    if (const auto first = std::ranges::find_if(selectors, has_unheld_block);
        first != selectors.end()) {
      std::rotate(selectors.begin(), first, first + 1);
    }
  }
  for (BlockSelector& selector : selectors) {
    selector.add_floor_blocks(unheld_count, /*max_tuple_count=*/UINT32_MAX, grant);
    selector.add_ready_blocks(ready_count, grant);
  }
  if (ready_count == block_count) {
    const std::uint32_t spare_count = count_spare_probation_blocks(
        *context_, selectors.front().get_blocks(), block_count, max_count);
    selectors.front().add_probation_blocks(block_count + spare_count, grant);
  }
  for (BlockSelector& selector : selectors) {
    selector.add_probation_blocks(block_count, grant);
    selector.add_ready_blocks(block_count, grant);
  }
}

std::uint32_t compute_floor_in_force(const ClusterState& state, const Pool& pool) {
  const PoolStatus& status = pool.get_status();
  std::uint32_t floor_ports = status.floor_ports_per_vm;
  // Revoked blocks return by themselves.
  if (status.free_blocks > status.reserved_blocks || status.revoked_blocks != 0 ||
      status.is_oversubscribed) {
    return floor_ports;
  }
  for (const auto& [vm_id, vm] : pool.get_vms()) {
    if (vm.is_declared &&
        (vm.slice_count != 0 || pool.get_hosts().at(vm.host_id).slice_count > 1)) {
      floor_ports = std::min(
          floor_ports, BlockAllocator(state, pool, vm.host_id, vm_id).compute_attainable_floor());
    }
  }
  return floor_ports;
}

bool has_only_probation_blocks(const LeaseMap& leases, const Pool& pool) {
  return pool.get_status().free_blocks != 0 &&
         std::ranges::all_of(pool.get_addresses(), [&](Ipv4Address address) {
           const AddressBlocks& blocks = *leases.find_address(address);
           return blocks.free_count == blocks.probation_count;
         });
}

}  // namespace blocknat::controller
