#pragma once

#include <map>
#include <set>

#include "agent/nat/config.h"
#include "controller/interface/control_plane.h"
#include "sim/deterministic/node.h"
#include "store/log_store.h"

namespace blocknat::deterministic {

class HostNode;

/// Checks P3 and the fence against everything that any controller has ever revealed.
class LeaseChecker final : public controller::StateObserver {
 public:
  explicit LeaseChecker(World& world) : world_(world) {}

  /// No forwarding border has a lease whose fence has passed the two rounds (S7, S9).
  void check_borders();
  /// Agents hold only revealed leases, and no two hold unfenced leases on the same port (P2).
  void check_holders();
  /// The blocks that `host` has sealed must be transferred or revoked (S13).
  void record_seals(const HostNode& host);
  /// No packet leaves a border under a lease whose fence has passed the two rounds (S5).
  void check_outbound_packet(std::span<const std::uint8_t> bytes);
  /// An operator's override may lose the commits after `sequence`. It revokes every block (S4).
  void accept_loss_after(std::uint64_t sequence);
  /// A log that ends at `head` is installed in `epoch`, and begins another history.
  void accept_restore(std::uint64_t epoch, const store::LogHead& head);
  /// Records the fences in an entry that a leader has just decided to append.
  void record_proposal(std::string_view encoded_entry);
  /// Returns whether a fault of its holder explains the fence of `lease_id`. Any time may pass
  /// between the decision and its effect.
  bool is_revocation_justified(LeaseId lease_id) const;
  /// Returns the host's latest lease that covers `endpoint`, or an invalid ID.
  LeaseId find_lease(const std::string& host_name, Endpoint endpoint);

 private:
  using HostBlockKey = std::pair<std::string, BlockKey>;

  /// The number of preceding restores, and a sequence.
  using HistoryPosition = std::pair<std::size_t, std::uint64_t>;

  struct LeaseOrigin {
    HostBlockKey block;
    std::uint64_t sequence = 0;
  };

  /// A cold start can load a border's snapshot with entries that no controller has revealed yet.
  /// They are checked like any revealed entry.
  void handle_state_reloaded(const ClusterState& state) override;
  void handle_entry_revealed(const DecodedEntry& entry, const StateChanges& changes,
                             const ClusterState& state) override;
  /// Returns whether the revision of `state` is revealed for the first time.
  bool record_revision(const ClusterState& state);
  /// Every controller has the same probations at one revision.
  void check_probations(const ClusterState& state);
  void record_grant(const BlockChange& change, const LeaseMap& leases, bool is_transfer);
  void record_interfaces(const ClusterState& state);
  /// Each owner of a block that is taken over has the interface, and so the guest, of its
  /// predecessor (S7).
  void check_same_guests(const BlockChange& grant, const LeaseOwners& previous_owners);
  /// The source of a transferred lease has stopped translating on it (S13).
  void check_seal(const HostNode& host, const nat::LeaseConfig& lease);

  World& world_;
  /// By the revision's hash.
  std::map<std::uint64_t, DecodedEntry> proposed_entries_;
  /// The state at the last revision that was revealed for the first time.
  ClusterState checked_state_;
  std::set<std::uint64_t> restore_epochs_;
  std::set<std::uint64_t> restored_hashes_;
  std::map<HistoryPosition, Revision> revealed_revisions_;
  /// By the revision's hash: the sum over all addresses.
  std::map<std::uint64_t, Duration> probation_durations_;
  /// Revealed revisions that an override may lose, or may recover from the borders.
  std::map<HistoryPosition, Revision> losable_revisions_;
  std::map<LeaseId, HostId> lease_holders_;
  std::map<VmId, std::string> vm_interfaces_;
  std::map<BlockKey, BlockChange> last_grants_;
  /// By host name, in log order.
  std::map<std::string, std::vector<BlockChange>> host_grants_;
  std::set<LeaseId> fenced_leases_;
  std::set<LeaseId> transferred_leases_;
  std::set<LeaseId> sealed_leases_;
  std::map<LeaseId, LeaseOrigin> lease_origins_;
  /// The sequence of the last fence that was decided while the host could have been silent.
  std::map<HostBlockKey, std::uint64_t> justified_fences_;
  /// By node index: the digest of the table that has passed the check of `fenced_leases_`.
  std::map<std::size_t, std::uint64_t> checked_digests_;
};

}  // namespace blocknat::deterministic
