#pragma once

// In a gateway with too few blocks for its VMs, the VMs of one host share floor leases. A lease's
// owners never change, so a VM that is added later gets a new lease. That one also takes in the
// owners of sparse leases, which then drain. A raised floor adds leases with the same owners, which
// supersede none. See journal/decisions/vm-leases.md.

#include <vector>

#include "controller/allocation/pool.h"

namespace blocknat::controller {

struct SlicedLease {
  LeaseId lease_id;
  GatewayId gateway_id;
  LeaseOwners owners;
  /// The owners that are declared and have no newer slice. Without any, the lease drains.
  LeaseOwners current_owners;
};

/// Returns whether a source rule has `address`. A sliced lease on such an address drains.
bool is_address_reserved(const ClusterState& state, Ipv4Address address);

/// Returns the host's sliced leases on active, unreserved addresses, the newest first.
std::vector<SlicedLease> list_sliced_leases(const ClusterState& state, HostId host_id);

/// Returns the leases that have the current slices of `vm_id`. All have the same owners.
std::vector<SlicedLease> list_current_slices(const ClusterState& state, HostId host_id, VmId vm_id);

/// Returns the owners of a new floor lease for `vm_id`, which has no lease.
LeaseOwners select_slice_owners(const ClusterState& state, const Pool& pool, GatewayId gateway_id,
                                VmId vm_id);

}  // namespace blocknat::controller
