#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/ids.h"
#include "protocol/log.pb.h"

namespace blocknat {

inline VmId get_move_id(const proto::Move& move) {
  return VmId(move.destination().attachment_id());
}

/// Moves by the attachment ID of their destination. Each method that changes a move appends its two
/// hosts to `changed_hosts`.
class MoveSet {
 public:
  const std::map<VmId, proto::Move>& get_moves() const { return moves_; }
  const proto::Move* find_move(VmId move_id) const;
  /// Both return the moves in the order of their IDs.
  std::vector<const proto::Move*> list_host_moves(HostId host_id) const;
  std::vector<const proto::Move*> list_vm_moves(std::uint64_t vm_uid) const;

  void put_move(const proto::Move& move, std::vector<HostId>& changed_hosts);
  void erase_move(VmId move_id, std::vector<HostId>& changed_hosts);

 private:
  /// Pairs of a host or VM UID and a move ID.
  using Index = std::set<std::pair<std::uint64_t, VmId>>;

  std::vector<const proto::Move*> list_moves(const Index& index, std::uint64_t uid) const;

  std::map<VmId, proto::Move> moves_;
  Index host_index_;
  Index vm_index_;
};

}  // namespace blocknat
