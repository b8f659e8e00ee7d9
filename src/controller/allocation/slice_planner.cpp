#include "controller/allocation/slice_planner.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "state/resources/source_rules.h"

namespace blocknat::controller {
namespace {

std::vector<VmId> list_host_vms(const ResourceSet& resources, HostId host_id) {
  std::vector<VmId> vm_ids;
  for (const std::uint64_t vm_uid : resources.get_host_vm_uids(host_id.get_value())) {
    vm_ids.emplace_back(resources.get_vms().find_by_uid(vm_uid)->attachment_id());
  }
  return vm_ids;
}

}  // namespace

bool is_address_reserved(const ClusterState& state, Ipv4Address address) {
  const proto::Gateway* gateway = state.get_resources().find_address_gateway(address.get_value());
  return gateway != nullptr && blocknat::is_address_reserved(*gateway, address);
}

std::vector<SlicedLease> list_sliced_leases(const ClusterState& state, HostId host_id) {
  const LeaseMap& leases = state.get_leases();
  std::vector<SlicedLease> sliced_leases;
  if (!leases.has_slices()) {
    return sliced_leases;
  }
  boost::unordered_flat_set<VmId> remaining_vm_ids;
  const std::span<const HostBlock> blocks = leases.get_host_blocks(host_id);
  for (auto block = blocks.rbegin(); block != blocks.rend(); ++block) {
    const LeaseOwners owners = leases.get_owners(*block);
    if (owners.size() < 2 || block->state != BlockState::Leased ||
        state.get_address_use(block->key.address) != AddressUse::Active ||
        is_address_reserved(state, block->key.address)) {
      continue;
    }
    if (sliced_leases.empty()) {
      const std::vector<VmId> vm_ids = list_host_vms(state.get_resources(), host_id);
      remaining_vm_ids.insert(vm_ids.begin(), vm_ids.end());
    }
    const auto newer_lease = std::ranges::find(sliced_leases, owners, &SlicedLease::owners);
    const LeaseOwners current_owners =
        newer_lease != sliced_leases.end() ? newer_lease->current_owners : LeaseOwners();
    sliced_leases.push_back({.lease_id = block->lease_id,
                             .gateway_id = leases.find_address(block->key.address)->gateway_id,
                             .owners = owners,
                             .current_owners = current_owners});
    for (const VmId vm_id : owners) {
      if (remaining_vm_ids.erase(vm_id) != 0) {
        sliced_leases.back().current_owners.push_back(vm_id);
      }
    }
  }
  return sliced_leases;
}

std::vector<SlicedLease> list_current_slices(const ClusterState& state, HostId host_id,
                                             VmId vm_id) {
  std::vector<SlicedLease> sliced_leases = list_sliced_leases(state, host_id);
  std::erase_if(sliced_leases, [&](const SlicedLease& lease) {
    return std::ranges::count(lease.current_owners, vm_id) == 0;
  });
  return sliced_leases;
}

LeaseOwners select_slice_owners(const ClusterState& state, const Pool& pool, GatewayId gateway_id,
                                VmId vm_id) {
  const HostId host_id = pool.get_vms().at(vm_id).host_id;
  // A group joins the lease as a whole or not at all. The lowest priority value goes first.
  constexpr std::size_t kBlockOwnerPriority = kMaxSliceCount + 1;
  std::vector<std::pair<std::size_t, LeaseOwners>> groups;
  for (const VmId other_id : list_host_vms(state.get_resources(), host_id)) {
    const auto other = pool.get_vms().find(other_id);
    if (other_id != vm_id && other != pool.get_vms().end() && other->second.slice_count == 0) {
      // With a slice, the owner of a whole block can return that to the pool.
      groups.emplace_back(other->second.blocks.leased_blocks == 0 ? 0 : kBlockOwnerPriority,
                          LeaseOwners{other_id});
    }
  }
  for (const SlicedLease& lease : list_sliced_leases(state, host_id)) {
    if (lease.gateway_id == gateway_id) {
      groups.emplace_back(lease.current_owners.size(), lease.current_owners);
    }
  }
  std::ranges::sort(groups);
  groups.erase(std::unique(groups.begin(), groups.end()), groups.end());
  const std::size_t slice_count = pool.get_hosts().at(host_id).slice_count;
  LeaseOwners owners{vm_id};
  for (const auto& [priority, group] : groups) {
    if (owners.size() + group.size() <= slice_count) {
      owners.insert(owners.end(), group.begin(), group.end());
    }
  }
  owners.resize(slice_count);
  return owners;
}

}  // namespace blocknat::controller
