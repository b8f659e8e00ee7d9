#pragma once

#include <map>
#include <memory>
#include <vector>

#include "border/forwarding/forwarding_table.h"
#include "border/forwarding/revocation_index.h"
#include "state/cluster_state.h"

namespace blocknat::border {

struct InstalledLease {
  BlockKey key;
  std::uint32_t port_count = 0;
  LeaseId lease_id;
  HostId host_id;
};

/// The only writer of the forwarding table: keeps it equal to a ClusterState. Copies share the
/// slots, so only one of them may be changed.
class TableInstaller {
 public:
  /// Installs the parts of `state` that `changes` names.
  void install_changes(const ClusterState& state, const StateChanges& changes,
                       TaskRunner& runner = TaskRunner::get_inline_runner());

  /// Compares the next few addresses with `state`, repairs them, and returns the number of slots
  /// that differed. Repeated calls cycle through the table.
  std::size_t audit_addresses(const ClusterState& state);

  const std::shared_ptr<const ForwardingTable>& get_table() const { return table_; }
  const std::shared_ptr<const RevocationIndex>& get_revocations() const { return revocations_; }
  /// Computed from the slots. It equals LeaseMap::get_digest when the table is correct.
  std::uint64_t get_digest() const { return totals_.digest; }
  std::size_t get_lease_count() const { return totals_.lease_count; }
  /// Reads the slots, in the order of their keys.
  std::vector<InstalledLease> list_leases() const;

 private:
  /// Of the slots, or the difference that some changes have made to it.
  struct Totals {
    std::uint64_t digest = 0;
    std::size_t lease_count = 0;
  };

  void record_revocations(const ClusterState& state, const StateChanges& changes);
  void rebuild_index(const ClusterState& state);
  void install_all_addresses(const ClusterState& state, TaskRunner& runner);
  /// Makes the slots of `address`, which may have been removed, equal to `state`. Returns the
  /// number of slots that changed.
  std::size_t install_address(const ClusterState& state, Ipv4Address address);
  /// Removes the slots of `address` unless they fit `blocks`, which may be null.
  void remove_unfit_slots(Ipv4Address address, const AddressBlocks* blocks);
  /// Allocates `slots` if it is null. Returns the number of slots that changed.
  std::size_t install_slots(const AddressBlocks& blocks, std::shared_ptr<SlotArray>& slots,
                            Totals& totals) const;
  void install_block(const ClusterState& state, BlockKey key);
  /// Returns whether the slot changed.
  static bool install_route(BlockSlot& slot, BlockKey key, const BlockRoute& route, Totals& totals);
  void recompute_totals();

  std::map<Ipv4Address, std::shared_ptr<SlotArray>> slot_arrays_;
  std::shared_ptr<const ForwardingTable> table_ = std::make_shared<ForwardingTable>();
  std::shared_ptr<const RevocationIndex> revocations_ = std::make_shared<RevocationIndex>();
  Totals totals_;
  FlatIndex<HostId, Endpoint> host_underlays_;
  Ipv4Address last_audited_address_;
};

}  // namespace blocknat::border
