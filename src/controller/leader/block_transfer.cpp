#include "controller/leader/block_transfer.h"

#include <set>

#include "state/resources/move_table.h"

namespace blocknat::controller {
namespace {

/// A move whose destination has all flows.
struct ReceivedMove {
  const proto::Move* move = nullptr;
  bool needs_shared_blocks = false;
  bool has_lost_block = false;
  /// Those that its source has sealed, and still holds.
  std::map<LeaseId, const HostBlock*> blocks;
};
/// By the attachment ID of the source.
using ReceivedMoves = std::map<VmId, ReceivedMove>;

ReceivedMove read_report(const ClusterState& state, const proto::MoveReport& report) {
  ReceivedMove received{.move = state.get_moves().find_move(VmId(report.move_id())),
                        .needs_shared_blocks = report.needs_shared_blocks()};
  const LeaseMap& leases = state.get_leases();
  const proto::Vm& source = received.move->source();
  for (const std::uint64_t lease_id : report.lease_ids()) {
    const HostBlock* block = leases.find_host_block(HostId(source.host_uid()), LeaseId(lease_id));
    if (block != nullptr && block->state == BlockState::Leased &&
        std::ranges::count(leases.get_owners(*block), VmId(source.attachment_id())) != 0) {
      received.blocks[block->lease_id] = block;
    } else {
      received.has_lost_block = true;
    }
  }
  return received;
}

/// Returns the owners of `block` that may have flows or long holds on it which `moves` do not
/// include.
LeaseOwners list_missing_owners(const ClusterState& state, const ReceivedMoves& moves,
                                HostId source_id, const HostBlock& block) {
  LeaseOwners missing_owners;
  for (const VmId owner : state.get_leases().get_owners(block)) {
    const auto entry = moves.find(owner);
    if ((entry == moves.end() || !entry->second.blocks.contains(block.lease_id)) &&
        (state.is_attached(source_id, owner) ||
         state.get_moves().awaits_long_holds(source_id, {&owner, 1}))) {
      missing_owners.push_back(owner);
    }
  }
  return missing_owners;
}

bool must_wait(const ClusterState& state, const ReceivedMoves& moves,
               const ReceivedMove& received) {
  const HostId source_id(received.move->source().host_uid());
  // A move in `moves` that omits the block will never have it.
  const auto is_on_its_way = [&](VmId owner) {
    return !moves.contains(owner) &&
           std::ranges::any_of(
               state.get_moves().list_host_moves(source_id), [&](const proto::Move* move) {
                 return VmId(move->source().attachment_id()) == owner && move->is_declared() &&
                        move->transfer_sequence() == 0 &&
                        move->destination().host_uid() == received.move->destination().host_uid();
               });
  };
  return std::ranges::any_of(received.blocks, [&](const auto& entry) {
    const LeaseOwners owners = list_missing_owners(state, moves, source_id, *entry.second);
    return !owners.empty() &&
           (received.needs_shared_blocks || std::ranges::all_of(owners, is_on_its_way));
  });
}

}  // namespace

TransferPlan plan_transfers(const ClusterState& state, HostId destination_id,
                            std::span<const proto::MoveReport* const> reports) {
  ReceivedMoves moves;
  for (const proto::MoveReport* report : reports) {
    ReceivedMove received = read_report(state, *report);
    const VmId source_vm_id(received.move->source().attachment_id());
    moves.try_emplace(source_vm_id, std::move(received));
  }
  // A move that waits keeps its other shared blocks too.
  for (auto entry = moves.begin(); entry != moves.end();) {
    if (must_wait(state, moves, entry->second)) {
      moves.erase(entry);
      entry = moves.begin();
    } else {
      ++entry;
    }
  }
  TransferPlan plan;
  std::map<LeaseOwners, std::set<BlockKey>> keys_by_owners;
  for (const auto& [source_vm_id, received] : moves) {
    plan.has_lost_block_by_move[get_move_id(*received.move)] = received.has_lost_block;
    const HostId source_id(received.move->source().host_uid());
    for (const auto& [lease_id, block] : received.blocks) {
      if (!list_missing_owners(state, moves, source_id, *block).empty()) {
        continue;
      }
      LeaseOwners owners = state.get_leases().get_owners(*block);
      for (VmId& owner : owners) {
        const auto entry = moves.find(owner);
        owner = entry != moves.end() ? get_move_id(*entry->second.move) : VmId();
      }
      keys_by_owners[owners].insert(block->key);
    }
  }
  for (const auto& [owners, keys] : keys_by_owners) {
    proto::Grant& grant = plan.grants.emplace_back();
    grant.set_host_id(destination_id.get_value());
    grant.set_transferred(true);
    append_owners(owners, *grant.mutable_vm_ids());
    for (const BlockKey key : keys) {
      grant.add_block_keys(key.to_integer());
    }
  }
  return plan;
}

}  // namespace blocknat::controller
