#include "state/resources/move_set.h"

namespace blocknat {

const proto::Move* MoveSet::find_move(VmId move_id) const {
  const auto entry = moves_.find(move_id);
  return entry != moves_.end() ? &entry->second : nullptr;
}

std::vector<const proto::Move*> MoveSet::list_host_moves(HostId host_id) const {
  return list_moves(host_index_, host_id.get_value());
}

std::vector<const proto::Move*> MoveSet::list_vm_moves(std::uint64_t vm_uid) const {
  return list_moves(vm_index_, vm_uid);
}

std::vector<const proto::Move*> MoveSet::list_moves(const Index& index, std::uint64_t uid) const {
  std::vector<const proto::Move*> moves;
  for (auto entry = index.lower_bound({uid, VmId()}); entry != index.end() && entry->first == uid;
       ++entry) {
    moves.push_back(&moves_.at(entry->second));
  }
  return moves;
}

void MoveSet::put_move(const proto::Move& move, std::vector<HostId>& changed_hosts) {
  const VmId move_id = get_move_id(move);
  erase_move(move_id, changed_hosts);
  moves_[move_id] = move;
  vm_index_.emplace(move.source().uid(), move_id);
  for (const std::uint32_t host_uid : {move.source().host_uid(), move.destination().host_uid()}) {
    host_index_.emplace(host_uid, move_id);
    changed_hosts.emplace_back(host_uid);
  }
}

void MoveSet::erase_move(VmId move_id, std::vector<HostId>& changed_hosts) {
  const auto node = moves_.extract(move_id);
  if (!node) {
    return;
  }
  const proto::Move& move = node.mapped();
  vm_index_.erase({move.source().uid(), move_id});
  for (const std::uint32_t host_uid : {move.source().host_uid(), move.destination().host_uid()}) {
    host_index_.erase({host_uid, move_id});
    changed_hosts.emplace_back(host_uid);
  }
}

}  // namespace blocknat
