#include "controller/allocation/former_blocks.h"

#include <algorithm>

#include "state/features.h"

namespace blocknat::controller {
namespace {

const proto::Vm* find_host_vm(const ResourceSet& resources, HostId host_id, const auto& is_match) {
  for (const std::uint64_t vm_uid : resources.get_host_vm_uids(host_id.get_value())) {
    if (const proto::Vm* vm = resources.get_vms().find_by_uid(vm_uid); is_match(*vm)) {
      return vm;
    }
  }
  return nullptr;
}

}  // namespace

std::vector<const HostBlock*> list_former_blocks(const ClusterState& state, const Pool& pool,
                                                 HostId host_id, VmId vm_id) {
  std::vector<const HostBlock*> blocks;
  const proto::Vm* vm = find_host_vm(state.get_resources(), host_id, [&](const proto::Vm& other) {
    return VmId(other.attachment_id()) == vm_id;
  });
  if (vm == nullptr || !has_feature(state.get_enabled_features(), Feature::Zones)) {
    return blocks;
  }
  // The slice of a VM that has a lease would stay vacant, and a grant needs an owner.
  const auto would_get_slice = [&](const LeaseOwners& owners) {
    const std::optional<LeaseOwners> successors = find_successors(state, pool, host_id, owners);
    return successors && std::ranges::count(*successors, vm_id) != 0;
  };
  const LeaseMap& leases = state.get_leases();
  for (const proto::FormerAttachment& former : vm->former_attachments()) {
    for (const HostBlock& block : leases.get_host_blocks(HostId(former.host_uid()))) {
      if (block.state != BlockState::Quarantined || !pool.contains_address(block.key.address)) {
        continue;
      }
      const LeaseOwners owners = leases.get_owners(block);
      if (std::ranges::count(owners, VmId(former.attachment_id())) != 0 &&
          !state.awaits_long_holds(block.key) && (owners.size() == 1 || would_get_slice(owners))) {
        blocks.push_back(&block);
      }
    }
    if (!blocks.empty()) {
      break;
    }
  }
  return blocks;
}

std::optional<LeaseOwners> find_successors(const ClusterState& state, const Pool& pool,
                                           HostId host_id, const LeaseOwners& former_owners) {
  LeaseOwners successors(former_owners.size());
  for (std::size_t index = 0; index < former_owners.size(); ++index) {
    if (!former_owners[index].is_valid()) {
      continue;
    }
    const proto::Vm* vm = find_host_vm(state.get_resources(), host_id, [&](const proto::Vm& other) {
      return std::ranges::count(other.former_attachments(), former_owners[index].get_value(),
                                &proto::FormerAttachment::attachment_id) != 0;
    });
    const std::optional<SharingContext> context =
        vm != nullptr ? pool.find_context(host_id, VmId(vm->attachment_id())) : std::nullopt;
    if (!context) {
      return std::nullopt;
    }
    if (former_owners.size() == 1 || context->count_leases() == 0) {
      successors[index] = VmId(vm->attachment_id());
    }
  }
  return successors;
}

}  // namespace blocknat::controller
