#include "controller/allocation/pool.h"

#include <bit>

namespace blocknat::controller {

Pool::Pool(const proto::Gateway& gateway, const VmPlacement& placement, Ipv4Address rule_address)
    : rule_address_(rule_address),
      block_size_(gateway.block_size()),
      has_draining_address_(!gateway.draining_addresses().empty()) {
  for (const auto& [host_id, vm_ids] : placement) {
    distribution_.update_host(0, vm_ids.size());
  }
  plan_ = make_plan(gateway);
  vms_.reserve(distribution_.get_vm_count());
  hosts_.reserve(distribution_.get_host_count());
  for (const auto& [host_id, vm_ids] : placement) {
    add_floors(host_id, vm_ids);
  }
  status_.floor_ports_per_vm = plan_.ports_per_vm;
  status_.host_count = distribution_.get_host_count();
  status_.is_oversubscribed = plan_.is_oversubscribed;
}

bool Pool::replace_host_vms(const proto::Gateway& gateway, HostId host_id,
                            std::span<const VmId> vm_ids, std::span<const VmId> other_vm_ids) {
  for (const std::span<const VmId> ids : {vm_ids, other_vm_ids}) {
    for (const VmId vm_id : ids) {
      const auto vm = vms_.find(vm_id);
      if (vm == vms_.end()) {
        continue;
      }
      // Its blocks are on another host.
      if (const VmShare& share = vm->second;
          share.host_id != host_id || share.slice_count != 0 || share.blocks.has_blocks()) {
        return false;
      }
      count_excess(vm->second.blocks, -1);
      vms_.erase(vm);
    }
  }
  const HostShare previous = hosts_[host_id];
  hosts_.erase(host_id);
  status_.floor_blocks -= count_floor_blocks(previous);
  status_.reserved_blocks -= previous.blocks.get_reserved_blocks();
  distribution_.update_host(previous.vm_count, vm_ids.size());
  status_.host_count = distribution_.get_host_count();
  if (!vm_ids.empty()) {
    add_floors(host_id, vm_ids);
  }
  return make_plan(gateway).has_same_floors(plan_);
}

FloorPlan Pool::make_plan(const proto::Gateway& gateway) const {
  return is_reserved() ? FloorPlan{} : plan_floors(gateway, distribution_);
}

void Pool::add_floors(HostId host_id, std::span<const VmId> vm_ids) {
  HostShare& host = hosts_[host_id];
  host.vm_count = vm_ids.size();
  host.slice_count = std::min(plan_.slice_count, std::bit_ceil(host.vm_count));
  host.blocks.floor_blocks = count_floor_blocks(host);
  status_.floor_blocks += host.blocks.floor_blocks;
  status_.reserved_blocks += host.blocks.floor_blocks;
  for (const VmId vm_id : vm_ids) {
    vms_[vm_id] = {.host_id = host_id,
                   .is_declared = true,
                   .blocks = {.floor_blocks = host.slice_count == 1 ? plan_.leases_per_vm : 0}};
  }
}

std::uint32_t Pool::count_floor_blocks(const HostShare& host) const {
  return (host.vm_count + host.slice_count - 1) / host.slice_count * plan_.leases_per_vm;
}

void Pool::add_address(Ipv4Address address, std::uint32_t block_count) {
  addresses_.push_back(address);
  status_.total_blocks += block_count;
  status_.free_blocks += block_count;
}

void Pool::count_blocks(HostId host_id, const LeaseOwners& owners, BlockState state, int delta) {
  if (state == BlockState::Free) {
    return;
  }
  const bool is_leased = state == BlockState::Leased;
  const auto count_member = is_leased ? &Share::leased_blocks : &Share::revoked_blocks;
  (is_leased ? status_.leased_blocks : status_.revoked_blocks) += delta;
  status_.free_blocks -= delta;
  HostShare& holder = hosts_[host_id];
  holder.held_block_count += delta;
  Share& host = holder.blocks;
  count_reservation(holder, -1);
  count_excess(host, -1);
  if (owners.size() == 1) {
    VmShare& owner = vms_.try_emplace(owners.front(), VmShare{host_id}).first->second;
    Share& vm = owner.blocks;
    host.floor_blocks -= vm.get_reserved_blocks();
    count_excess(vm, -1);
    count_vm(owner, -1);
    vm.*count_member += delta;
    count_vm(owner, 1);
    count_excess(vm, 1);
    host.floor_blocks += vm.get_reserved_blocks();
    if (!owner.is_declared && !vm.has_blocks()) {
      vms_.erase(owners.front());
    }
  } else {
    host.*count_member += delta;
    for (const VmId vm_id : owners) {
      if (const auto vm = vms_.find(vm_id);
          is_leased && vm != vms_.end() && vm->second.is_declared) {
        count_vm(vm->second, -1);
        vm->second.slice_count += delta;
        count_vm(vm->second, 1);
      }
    }
  }
  count_excess(host, 1);
  count_reservation(holder, 1);
  if (holder.vm_count == 0 && holder.held_block_count == 0) {
    hosts_.erase(host_id);
  }
}

std::uint32_t Pool::count_drained_slice_blocks(const HostShare& host) const {
  if (!has_draining_address_ || host.slice_count == 1 || plan_.is_oversubscribed) {
    return 0;
  }
  const std::uint32_t missing_count = host.count_missing_slice_blocks();
  return missing_count -
         std::min(missing_count, host.blocks.get_reserved_blocks() + host.blocks.revoked_blocks);
}

void Pool::count_reservation(const HostShare& host, int delta) {
  status_.reserved_blocks += delta * count_reserved_blocks(host);
  status_.floor_blocks += delta * count_drained_slice_blocks(host);
}

void Pool::count_vm(const VmShare& vm, int delta) {
  if (vm.is_declared && (vm.slice_count != 0 || vm.blocks.leased_blocks != 0)) {
    HostShare& host = hosts_.at(vm.host_id);
    host.leased_vm_count += delta;
    host.sliced_vm_count += vm.slice_count != 0 ? delta : 0;
  }
}

std::uint32_t Pool::count_missing_floor_blocks() const {
  std::uint32_t block_count = 0;
  for (const auto& [host_id, host] : hosts_) {
    const std::uint32_t reserved_count = count_reserved_blocks(host);
    block_count += host.slice_count > 1
                       ? std::min(reserved_count, host.count_missing_slice_blocks())
                       : reserved_count;
  }
  return block_count;
}

void Pool::set_claim(VmId vm_id, std::uint32_t claimed_excess) {
  if (const auto vm = vms_.find(vm_id); vm != vms_.end() && vm->second.is_declared) {
    count_excess(vm->second.blocks, -1);
    vm->second.blocks.claimed_excess = claimed_excess;
    count_excess(vm->second.blocks, 1);
  }
}

void Pool::count_excess(const Share& share, int delta) {
  const std::uint32_t excess_count = std::max(share.get_excess_blocks(), share.claimed_excess);
  if (excess_count == 0) {
    return;
  }
  status_.claimed_blocks += std::int64_t{delta} * (excess_count - share.get_excess_blocks());
  std::uint32_t& holder_count = excess_histogram_[excess_count];
  holder_count += delta;
  if (holder_count == 0) {
    excess_histogram_.erase(excess_count);
  }
}

bool Pool::contains_address(Ipv4Address address) const {
  return !addresses_.empty() && address >= addresses_.front() && address <= addresses_.back() &&
         std::ranges::binary_search(addresses_, address);
}

std::optional<SharingContext> Pool::find_context(HostId host_id, VmId vm_id) const {
  const auto vm = vms_.find(vm_id);
  if (vm == vms_.end() || !vm->second.is_declared || vm->second.host_id != host_id) {
    return std::nullopt;
  }
  SharingContext context{.pool = status_, .share = vm->second.blocks};
  // Only the newest slice is active: see SlicedLease.
  context.slice_count = is_reserved() ? 0 : std::min(vm->second.slice_count, 1U);
  context.fair_excess = compute_fair_excess(status_, excess_histogram_);
  return context;
}

}  // namespace blocknat::controller
