#include "controller/fencing/abandoned_leases.h"

#include <algorithm>

namespace blocknat::controller {

void AbandonedLeaseFinder::record_changes(const std::vector<HostId>& host_ids) {
  for (const HostId host_id : host_ids) {
    checked_hosts_.erase(host_id);
  }
}

proto::BlockList AbandonedLeaseFinder::find_blocks(std::size_t max_count,
                                                   MonotonicTime current_time) {
  proto::BlockList blocks;
  for (const proto::Host& host : view_.get_state().get_resources().get_hosts()) {
    const HostId host_id(host.uid());
    if (checked_hosts_.contains(host_id) ||
        silence_monitor_.may_release_blocks(host_id, current_time)) {
      continue;
    }
    if (!append_host_blocks(host_id, max_count, blocks)) {
      break;
    }
    checked_hosts_.insert(host_id);
  }
  return blocks;
}

bool AbandonedLeaseFinder::append_host_blocks(HostId host_id, std::size_t max_count,
                                              proto::BlockList& blocks) const {
  const ClusterState& state = view_.get_state();
  const ResourceSet& resources = state.get_resources();
  boost::unordered_flat_set<VmId> vm_ids;
  for (const proto::Vm* vm : resources.list_vms(resources.get_host_vm_uids(host_id.get_value()))) {
    vm_ids.emplace(vm->attachment_id());
  }
  // The destination of a move may have the flows of a source that has died (S13).
  for (const proto::Move* move : state.get_moves().list_host_moves(host_id)) {
    vm_ids.emplace(move->source().attachment_id());
    vm_ids.emplace(move->destination().attachment_id());
  }
  const auto is_present = [&](VmId vm_id) { return vm_ids.contains(vm_id); };
  const LeaseMap& leases = state.get_leases();
  for (const HostBlock& block : leases.get_host_blocks(host_id)) {
    if (block.state != BlockState::Leased ||
        std::ranges::any_of(leases.get_owners(block), is_present)) {
      continue;
    }
    if (std::cmp_greater_equal(blocks.block_keys_size(), max_count)) {
      return false;
    }
    blocks.add_block_keys(block.key.to_integer());
  }
  return true;
}

}  // namespace blocknat::controller
