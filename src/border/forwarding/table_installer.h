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

/// The only writer of the forwarding table: keeps it equal to a ClusterState.
class TableInstaller {
 public:
  /// Installs the parts of `state` that `changes` names.
  void install_changes(const ClusterState& state, const StateChanges& changes);

  /// Compares the next few addresses with `state`, repairs them, and returns the number of slots
  /// that differed. Repeated calls cycle through the table.
  std::size_t audit_addresses(const ClusterState& state);

  const std::shared_ptr<const ForwardingTable>& get_table() const { return table_; }
  const std::shared_ptr<const RevocationIndex>& get_revocations() const { return revocations_; }
  /// Computed from the slots. It equals LeaseMap::get_digest when the table is correct.
  std::uint64_t get_digest() const { return digest_; }
  std::size_t get_lease_count() const { return lease_count_; }
  /// Reads the slots, in the order of their keys.
  std::vector<InstalledLease> list_leases() const;

 private:
  void record_revocations(const ClusterState& state, const StateChanges& changes);
  void rebuild_index(const ClusterState& state);
  /// Makes the slots of `address`, which may have been removed, equal to `state`. Returns the
  /// number of slots that changed.
  std::size_t install_address(const ClusterState& state, Ipv4Address address);
  void install_block(const ClusterState& state, BlockKey key);
  /// Returns whether the slot changed.
  bool install_route(BlockSlot& slot, BlockKey key, const BlockRoute& route);
  void recompute_totals();

  std::map<Ipv4Address, std::shared_ptr<SlotArray>> slot_arrays_;
  std::shared_ptr<const ForwardingTable> table_ = std::make_shared<ForwardingTable>();
  std::shared_ptr<const RevocationIndex> revocations_ = std::make_shared<RevocationIndex>();
  std::uint64_t digest_ = 0;
  std::size_t lease_count_ = 0;
  FlatIndex<HostId, Endpoint> host_underlays_;
  Ipv4Address last_audited_address_;
};

}  // namespace blocknat::border
