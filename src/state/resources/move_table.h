#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "protocol/log.pb.h"
#include "state/resources/move_set.h"
#include "state/resources/resource_set.h"

namespace blocknat {

/// The moves in progress (S13), and those that have failed. `changed_hosts` is as in MoveSet.
class MoveTable : private MoveSet {
 public:
  using MoveSet::find_move;
  using MoveSet::get_moves;
  using MoveSet::list_host_moves;
  using MoveSet::list_vm_moves;

  Status import_snapshot(const proto::Snapshot& snapshot);
  void export_snapshot(proto::Snapshot& snapshot) const;

  /// Returns the move to the announced destination of `vm`, unless that has ended.
  const proto::Move* find_announced_move(const proto::Vm& vm) const {
    return find_move(VmId(vm.announced_destination().attachment_id()));
  }
  /// A failed move stays while it has `awaits_long_holds` or a `failure`. It loses the latter when
  /// its VM gets another attachment or announcement.
  const MoveSet& get_failed_moves() const { return failed_moves_; }
  /// Returns whether a destination may have long holds, which the log lacks, on the blocks that
  /// `owners` have on the host `host_id`. Those blocks must get no new lease.
  bool awaits_long_holds(HostId host_id, std::span<const VmId> owners) const;

  /// Returns the records that start and end the moves which `change_set` implies. They precede it
  /// in its entry, and `resources` is the state before it.
  std::vector<proto::LogRecord> plan_updates(const ResourceSet& resources,
                                             const proto::ResourceChangeSet& change_set) const;

  /// `sequence` is that of the entry with `update`.
  Status apply_update(const proto::MoveUpdate& update, std::uint64_t sequence,
                      std::vector<HostId>& changed_hosts);
  /// The host has a new incarnation, or is deleted.
  void end_host_moves(HostId host_id, std::vector<HostId>& changed_hosts);

 private:
  /// `vm` is empty if it is deleted.
  void apply_vm_change(const proto::Vm& previous, const proto::Vm& vm,
                       std::vector<HostId>& changed_hosts);
  void clear_outdated_failures(const proto::Vm& previous, const proto::Vm& vm,
                               std::vector<HostId>& changed_hosts);
  /// If a switched move has taken the flows of a declared move's source, they take both in turn.
  void chain_moves(std::uint64_t vm_uid, std::vector<HostId>& changed_hosts);
  /// Moves `move` to the failed ones.
  void fail_move(proto::Move move, std::string_view failure, std::vector<HostId>& changed_hosts);
  /// Erases `move` instead if nothing keeps it.
  void put_failed_move(const proto::Move& move, std::vector<HostId>& changed_hosts);
  void confirm_long_holds(proto::Move move, std::vector<HostId>& changed_hosts);

  MoveSet failed_moves_;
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

/// Returns the host of `move` that is not `host_id`.
inline HostId get_peer_id(const proto::Move& move, HostId host_id) {
  const HostId source_id(move.source().host_uid());
  return source_id == host_id ? HostId(move.destination().host_uid()) : source_id;
}

}  // namespace blocknat
