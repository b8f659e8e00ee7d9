#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/log.pb.h"
#include "state/lease_map.h"
#include "state/long_hold_ledger.h"
#include "state/resources/move_table.h"
#include "state/resources/resource_set.h"
#include "state/revision.h"

namespace blocknat {

/// Selects how much state a node keeps. Border omits the VMs and the owners of leases. A border has
/// that scope from a snapshot of an earlier release until it receives a full one.
enum class StateScope { Full, Border };

/// The agent process that a host's leases belong to (S0). Incarnations and lease IDs come from
/// one counter, so the leases of an incarnation are those with a greater ID.
struct Incarnation {
  std::uint64_t number = 0;
  std::uint64_t process_nonce = 0;
};

/// Whether an assigned address is still declared on the gateway that it is assigned to.
enum class AddressUse : std::uint8_t { Active, Draining, Withdrawn };

/// One block transition. For a freed block, `lease_id` and `host_id` name the lease that ended.
struct BlockChange {
  BlockKey key;
  LeaseId lease_id;
  HostId host_id;
  GatewayId gateway_id;
  std::uint16_t block_size = 0;
  BlockState previous_state = BlockState::Free;
  BlockState state = BlockState::Free;
  LeaseOwners owners;
};

/// `previous` is null for a creation, and `current` for a deletion.
struct VmChange {
  std::shared_ptr<const proto::Vm> previous;
  std::shared_ptr<const proto::Vm> current;
};

/// Accumulates what log records changed, for consumers that keep derived tables.
struct StateChanges {
  /// The state was replaced, or every block was revoked: the other fields are incomplete.
  bool reloaded = false;
  /// In log order.
  std::vector<BlockChange> blocks;
  /// Addresses that were assigned, reassigned or removed. None of their blocks was leased then.
  std::vector<Ipv4Address> addresses;
  /// Hosts whose declaration, VMs, moves or incarnation changed.
  std::vector<HostId> hosts;
  /// Hosts whose batch of long holds was committed.
  std::vector<HostId> long_hold_hosts;
  /// Gateways whose declaration or assigned addresses changed.
  std::vector<GatewayId> gateways;
  /// In log order. Empty on a border.
  std::vector<VmChange> vms;
  bool host_declarations_changed = false;
  /// The declared borders or the membership changed.
  bool borders_changed = false;
  bool settings_changed = false;
  bool features_changed = false;
};

/// The state that the log builds: declared resources, leases, incarnations and border membership.
/// Applying the same entries gives the same state on every node.
///
/// A copy shares the leases and the VMs with the original, and its cost grows only with the numbers
/// of hosts and addresses. Another thread may use it while the original changes.
class ClusterState {
 public:
  explicit ClusterState(StateScope scope = StateScope::Full) : scope_(scope) {}

  /// Fails if `encoded_snapshot` is malformed, inconsistent or of another format version.
  /// With StateScope::Border, Snapshot.has_full_state gives the full scope, but with opaque VMs:
  /// see ResourceSet::import_opaque_vms.
  static Result<ClusterState> decode_snapshot(std::string_view encoded_snapshot, StateScope scope,
                                              TaskRunner& runner = TaskRunner::get_inline_runner());
  /// See LeaseEncoding for `includes_release_order`.
  std::string encode_snapshot(StateScope scope, bool includes_release_order = false,
                              TaskRunner& runner = TaskRunner::get_inline_runner()) const;
  /// Encodes everything in this state's scope, in a form that every member border can read.
  std::string encode_border_snapshot(TaskRunner& runner = TaskRunner::get_inline_runner()) const;
  /// Returns roughly the size of encode_border_snapshot, in constant time.
  std::size_t estimate_snapshot_bytes() const;

  /// Applies the successor of the current revision. Any other entry fails and changes nothing.
  /// An entry with an invalid record, which no correct leader writes, fails and leaves the state
  /// partly updated: discard the state. `changes` may be null.
  Status apply_entry(const DecodedEntry& entry, StateChanges* changes);

  /// Applies one record without advancing the revision. The leader builds an entry with this and
  /// then calls advance_revision.
  Status apply_record(const proto::LogRecord& record, StateChanges* changes);
  void advance_revision(const Revision& revision);

  bool has_full_scope() const { return scope_ == StateScope::Full; }
  const Revision& get_revision() const { return revision_; }
  const ResourceSet& get_resources() const { return resources_; }
  const LeaseMap& get_leases() const { return leases_; }
  const LongHoldLedger& get_long_holds() const { return long_holds_; }
  /// Empty in StateScope::Border.
  const MoveTable& get_moves() const { return moves_; }
  /// Returns whether `vm_id` is a VM of the host, or an end of one of its moves.
  bool is_attached(HostId host_id, VmId vm_id) const;
  /// See MoveTable::awaits_long_holds. The block `key` exists.
  bool awaits_long_holds(BlockKey key) const;
  /// Members carry their current declaration. A member that is no longer declared is drained.
  const proto::BorderMembership& get_border_membership() const { return border_membership_; }
  const proto::Border* find_member_border(std::string_view name) const;
  /// Has no position until the leader has chosen witnesses.
  const proto::WitnessMarker& get_witness_marker() const { return witness_marker_; }
  /// Returns the default value for a host that has not registered.
  Incarnation get_incarnation(HostId host_id) const;
  AddressUse get_address_use(Ipv4Address address) const;
  /// Returns the assigned addresses that are not AddressUse::Active.
  const std::map<Ipv4Address, AddressUse>& get_inactive_addresses() const {
    return inactive_addresses_;
  }
  /// Returns whether `blocks` can move to another gateway, or leave the map if `is_removal`.
  bool can_reassign_address(const AddressBlocks& blocks, bool is_removal) const;
  /// Returns how long the block at `key`, which must exist, stays quarantined (S7).
  Duration get_quarantine_duration(BlockKey key) const;
  const proto::Takeover& get_leader() const { return leader_; }
  /// Returns a mask for has_feature in state/features.h.
  std::uint64_t get_enabled_features() const { return leader_.enabled_features(); }
  const std::vector<proto::EpochFork>& get_epoch_forks() const { return epoch_forks_; }
  const std::optional<std::string>& get_history_loss() const { return history_loss_; }
  /// Returns the epoch of the last RevokeAll, or 0.
  std::uint64_t get_revoke_all_epoch() const { return revoke_all_epoch_; }
  /// Returns whether one of the last 4,096 change sets with a request ID has `request_id`.
  bool has_request_id(std::uint64_t request_id) const {
    return std::ranges::find(recent_request_ids_, request_id) != recent_request_ids_.end();
  }

 private:
  void apply_resource_changes(const proto::ResourceChangeSet& change_set, StateChanges& changes);
  void apply_vm_change(const proto::ResourceChange& change, StateChanges& changes);
  void apply_deletion(const proto::ResourceReference& deletion, StateChanges& changes);
  Status apply_registration(const proto::Registration& registration, StateChanges& changes);
  Status apply_assignment(const proto::AddressAssignment& assignment, StateChanges& changes);
  Status apply_grant(const proto::Grant& grant, StateChanges* changes);
  Status apply_transitions(const proto::BlockList& blocks, BlockState state, StateChanges* changes);
  void apply_revoke_all(const proto::RevokeAll& revoke_all, StateChanges& changes);
  Status apply_inheritance(const proto::Inheritance& inheritance);
  Status change_block_state(BlockKey key, BlockState state, StateChanges* changes,
                            bool needs_probation = false);
  /// Adds the block's transition to `changes`, which may be null. The default `previous_state` is
  /// the current one.
  void record_block_change(BlockKey key, std::optional<BlockState> previous_state, BlockState state,
                           StateChanges* changes) const;
  std::vector<BlockKey> free_quarantined_blocks(const AddressBlocks& blocks, StateChanges& changes);
  void revoke_host_leases(HostId host_id, bool skip_rounds, StateChanges& changes);
  void refresh_address(const AddressBlocks& blocks);
  void refresh_addresses();
  void refresh_border_members();

  StateScope scope_;
  Revision revision_;
  ResourceSet resources_;
  LeaseMap leases_;
  LongHoldLedger long_holds_;
  MoveTable moves_;
  boost::unordered_flat_map<HostId, Incarnation> incarnations_;
  std::map<Ipv4Address, AddressUse> inactive_addresses_;
  std::uint64_t next_lease_id_ = 1;
  proto::BorderMembership border_membership_;
  proto::WitnessMarker witness_marker_;
  proto::Takeover leader_;
  std::vector<proto::EpochFork> epoch_forks_;
  std::optional<std::string> history_loss_;
  std::uint64_t revoke_all_epoch_ = 0;
  std::deque<std::uint64_t> recent_request_ids_;
};

}  // namespace blocknat
