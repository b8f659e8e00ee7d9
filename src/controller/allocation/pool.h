#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <vector>

#include "controller/allocation/floor_plan.h"
#include "controller/allocation/sharing_policy.h"

namespace blocknat::controller {

struct VmShare {
  HostId host_id;
  /// False for a VM that only has blocks left.
  bool is_declared = false;
  /// The leases in which the VM has a slice.
  std::uint32_t slice_count = 0;
  Share blocks;
};

struct HostShare {
  /// Returns the sliced blocks that the VMs without a lease would fill.
  std::uint32_t count_missing_slice_blocks() const {
    return (vm_count - leased_vm_count + slice_count - 1) / slice_count;
  }

  std::uint32_t vm_count = 0;
  /// The part of `vm_count` that has a slice.
  std::uint32_t sliced_vm_count = 0;
  /// The part of `vm_count` that has a slice or a block of its own.
  std::uint32_t leased_vm_count = 0;
  /// The leased and revoked blocks on this host, whoever owns them.
  std::uint32_t held_block_count = 0;
  /// The slices of a floor lease on this host.
  std::uint32_t slice_count = 1;
  /// The sliced blocks. The floor includes the floor blocks
  /// that the host's VMs do not own, so that the latter count toward those.
  Share blocks;
};

/// The inputs of the sharing policy for the unreserved addresses of one gateway, or for the
/// addresses of one source rule.
class Pool {
 public:
  /// The attachment IDs of the gateway's VMs on each host.
  using VmPlacement = boost::unordered_flat_map<HostId, std::vector<VmId>>;

  Pool() = default;
  Pool(const proto::Gateway& gateway, const VmPlacement& placement, Ipv4Address rule_address = {});

  /// Adds `block_count` free blocks. Addresses must be added in increasing order.
  void add_address(Ipv4Address address, std::uint32_t block_count);
  /// Moves `delta` blocks from free to `state`, or back if it is negative.
  void count_blocks(HostId host_id, const LeaseOwners& owners, BlockState state, int delta);
  /// Makes `vm_ids` the gateway's VMs on one host, whose blocks must not be counted meanwhile.
  /// `other_vm_ids` includes those that have left. Returns false if that changes the floors of
  /// other hosts, and the pool must then be built again.
  bool replace_host_vms(const proto::Gateway& gateway, HostId host_id, std::span<const VmId> vm_ids,
                        std::span<const VmId> other_vm_ids);
  /// Sets Share::claimed_excess of a VM, if the pool has it.
  void set_claim(VmId vm_id, std::uint32_t claimed_excess);

  /// See BlockDemand.rule_address.
  Ipv4Address get_rule_address() const { return rule_address_; }
  /// The pool of a source rule has no floors, and uses no slices.
  bool is_reserved() const { return rule_address_ != Ipv4Address(); }
  const PoolStatus& get_status() const { return status_; }
  const VmDistribution& get_distribution() const { return distribution_; }
  std::uint32_t get_block_size() const { return block_size_; }
  /// Returns the addresses from which blocks may be granted.
  const std::vector<Ipv4Address>& get_addresses() const { return addresses_; }
  /// Returns the reserved blocks, without those for slices of VMs that have a lease.
  std::uint32_t count_missing_floor_blocks() const;
  /// Returns the free blocks that the pool reserves for the slices of `host`.
  std::uint32_t count_reserved_blocks(const HostShare& host) const {
    return host.blocks.get_reserved_blocks() + count_drained_slice_blocks(host);
  }
  bool contains_address(Ipv4Address address) const;
  const auto& get_vms() const { return vms_; }
  const auto& get_hosts() const { return hosts_; }

  /// Returns nothing unless the gateway has that VM on the host.
  std::optional<SharingContext> find_context(HostId host_id, VmId vm_id) const;

 private:
  FloorPlan make_plan(const proto::Gateway& gateway) const;
  void add_floors(HostId host_id, std::span<const VmId> vm_ids);
  std::uint32_t count_floor_blocks(const HostShare& host) const;
  /// Returns the blocks that the VMs of `host` need to leave a draining address, beyond its floor.
  /// A drain can make the slices smaller, and the existing ones then cover that floor alone.
  std::uint32_t count_drained_slice_blocks(const HostShare& host) const;
  void count_reservation(const HostShare& host, int delta);
  /// Adds `delta` to the VM counts of the host of `vm` that include it.
  void count_vm(const VmShare& vm, int delta);
  void count_excess(const Share& share, int delta);

  PoolStatus status_;
  VmDistribution distribution_;
  FloorPlan plan_;
  Ipv4Address rule_address_;
  std::uint32_t block_size_ = 0;
  bool has_draining_address_ = false;
  std::vector<Ipv4Address> addresses_;
  boost::unordered_flat_map<VmId, VmShare> vms_;
  boost::unordered_flat_map<HostId, HostShare> hosts_;
  ExcessHistogram excess_histogram_;
};

}  // namespace blocknat::controller
