#include "controller/allocation/pool_index.h"

namespace blocknat::controller {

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
    if (iterator != pools_.end() && iterator->second.contains_address(change.key.address)) {
      iterator->second.count_blocks(change.host_id, change.owners, change.previous_state, -1);
      iterator->second.count_blocks(change.host_id, change.owners, change.state, 1);
    }
  }
}

Pool PoolIndex::build_pool(const proto::Gateway& gateway) const {
  const ResourceSet& resources = state_.get_resources();
  const LeaseMap& leases = state_.get_leases();
  Pool::VmPlacement placement;
  for (const std::uint64_t vm_uid : resources.get_gateway_vm_uids(gateway.uid())) {
    const proto::Vm& vm = *resources.get_vms().find_by_uid(vm_uid);
    placement[HostId(vm.host_uid())].emplace_back(vm.attachment_id());
  }
  Pool pool(gateway, placement);
  for (const std::uint32_t address : gateway.addresses()) {
    const AddressBlocks* blocks = leases.find_address(Ipv4Address(address));
    if (blocks == nullptr || state_.get_address_use(blocks->address) != AddressUse::Active) {
      continue;
    }
    pool.add_address(blocks->address, blocks->blocks.size());
    for (const Block& block : blocks->blocks) {
      if (block.state != BlockState::Free) {
        pool.count_blocks(block.host_id, leases.get_owners(block), block.state, 1);
      }
    }
  }
  return pool;
}

}  // namespace blocknat::controller
