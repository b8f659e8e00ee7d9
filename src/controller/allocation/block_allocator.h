#pragma once

#include <optional>

#include "base/random.h"
#include "controller/allocation/pool.h"

namespace blocknat::controller {

/// Decides on the demands of one VM. It is valid until the state changes.
class BlockAllocator {
 public:
  BlockAllocator(const ClusterState& state, const Pool& pool, HostId host_id, VmId vm_id);

  /// Returns whether plan_grant would select a block.
  bool can_grant_toward(const proto::BlockDemand& demand) const;
  /// Returns whether the VM would get one more block that it requires.
  bool can_grant_required_block() const;
  /// Returns the number of leases to which the VM must drain, if it has more. For a VM with a
  /// floor, 0 means that it gets a slice once it has released its whole blocks.
  std::optional<std::uint32_t> find_block_limit() const;
  /// Returns `demand`, lowered to the VM's fair share if the pool's budget is used up.
  proto::BlockDemand limit_demand(proto::BlockDemand demand) const;

  /// Selects at most `max_count` blocks toward `demand`. A grant of a slice or of reissued blocks
  /// has no others, so a further call may select more.
  proto::Grant plan_grant(const proto::BlockDemand& demand, std::uint32_t max_count,
                          Random& random) const;
  /// Returns the pool's floor, or the VM's ports if they are fewer and it can get no more.
  std::uint32_t compute_attainable_floor() const;

 private:
  std::uint32_t count_leased_ports() const;
  /// Returns the owners of the VM's slice if that is below the floor, and its host has a block
  /// reserved for slices.
  std::optional<LeaseOwners> find_further_slice_owners() const;
  /// Returns whether the VM's first lease is missing, and must be a slice.
  bool needs_slice() const;
  bool can_grant_slice() const;
  /// Returns whether the VM would be granted a slice if it released its whole blocks.
  bool can_exchange_blocks() const;
  /// Returns the VM's own quarantined blocks, on this host or a former one, that replace its floor
  /// if the pool is short of others.
  std::vector<const HostBlock*> list_reissuable_blocks() const;
  /// Orders the pool's addresses: that of the VM's latest lease, so that a VM keeps one public
  /// address, and then by decreasing free count.
  std::vector<const AddressBlocks*> rank_addresses() const;
  void select_free_blocks(const proto::BlockDemand& demand, std::uint32_t block_count,
                          std::uint32_t max_count, Random& random, proto::Grant& grant) const;
  bool is_own_block(const HostBlock& block) const;

  const ClusterState& state_;
  const Pool& pool_;
  HostId host_id_;
  VmId vm_id_;
  /// Empty if the VM may have no blocks of this pool.
  std::optional<SharingContext> context_;
};

/// Returns true if `pool` has free blocks, and all of them need probation (S11).
bool has_only_probation_blocks(const LeaseMap& leases, const Pool& pool);

/// Returns the pool's planned floor, or the fewest ports of a VM that slices keep below it.
std::uint32_t compute_floor_in_force(const ClusterState& state, const Pool& pool);

}  // namespace blocknat::controller
