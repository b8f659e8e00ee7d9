#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "protocol/log.pb.h"
#include "state/resources/resource_set.h"

namespace blocknat {

/// The moves in progress (S13), by the attachment ID of their destination. Each method that changes
/// a move appends its two hosts to `changed_hosts`.
class MoveTable {
 public:
  Status import_snapshot(const proto::Snapshot& snapshot);
  void export_snapshot(proto::Snapshot& snapshot) const;

  const std::map<VmId, proto::Move>& get_moves() const { return moves_; }
  const proto::Move* find_move(VmId move_id) const;
  /// Returns the move to the announced destination of `vm`, unless that has ended.
  const proto::Move* find_announced_move(const proto::Vm& vm) const {
    return find_move(VmId(vm.announced_destination().attachment_id()));
  }
  /// Both return the moves in the order of their IDs.
  std::vector<const proto::Move*> list_host_moves(HostId host_id) const;
  std::vector<const proto::Move*> list_vm_moves(std::uint64_t vm_uid) const;

  /// Returns the records that start and end the moves which `change_set` implies. They precede it
  /// in its entry, and `resources` is the state before it.
  std::vector<proto::LogRecord> plan_updates(const ResourceSet& resources,
                                             const proto::ResourceChangeSet& change_set) const;

  /// `sequence` is that of the entry with `update`.
  Status apply_update(const proto::MoveUpdate& update, std::uint64_t sequence,
                      std::vector<HostId>& changed_hosts);
  void end_host_moves(HostId host_id, std::vector<HostId>& changed_hosts);

 private:
  /// Pairs of a host or VM UID and a move ID.
  using Index = std::set<std::pair<std::uint64_t, VmId>>;

  std::vector<const proto::Move*> list_moves(const Index& index, std::uint64_t uid) const;
  /// `vm` is empty if it is deleted.
  void apply_vm_change(const proto::Vm& previous, const proto::Vm& vm,
                       std::vector<HostId>& changed_hosts);
  /// If a switched move has taken the flows of a declared move's source, they take both in turn.
  void chain_moves(std::uint64_t vm_uid, std::vector<HostId>& changed_hosts);
  void put_move(const proto::Move& move, std::vector<HostId>& changed_hosts);
  void erase_move(VmId move_id, std::vector<HostId>& changed_hosts);

  std::map<VmId, proto::Move> moves_;
  Index host_index_;
  Index vm_index_;
};

/// What is known of a host's agent.
struct HostMoveSupport {
  /// Its last report has Feature::Migration.
  bool has_feature = false;
  bool is_connected = false;
};

/// What decides whether a VM's flows can follow it to another host. By default none can.
struct MoveConditions {
  /// Null while the log lacks Feature::Migration.
  const MoveTable* moves = nullptr;
  std::function<HostMoveSupport(HostId)> get_host_support;
};

/// Returns the declaration that `vm` has at its announced destination.
proto::Vm make_announced_vm(const proto::Vm& vm);

inline VmId get_move_id(const proto::Move& move) {
  return VmId(move.destination().attachment_id());
}

/// Returns the host of `move` that is not `host_id`.
inline HostId get_peer_id(const proto::Move& move, HostId host_id) {
  const HostId source_id(move.source().host_uid());
  return source_id == host_id ? HostId(move.destination().host_uid()) : source_id;
}

}  // namespace blocknat
