#pragma once

// The quarantined blocks that a VM has left on a former host, and may take over (S7).

#include <optional>
#include <vector>

#include "controller/allocation/pool.h"

namespace blocknat::controller {

/// Returns those of the newest former attachment of `vm_id` that has any in `pool`. A sliced block
/// counts only if find_successors accepts its owners.
std::vector<const HostBlock*> list_former_blocks(const ClusterState& state, const Pool& pool,
                                                 HostId host_id, VmId vm_id);

/// Returns the current attachment of each of `former_owners`, or nothing unless all are on the
/// host. A slice stays vacant if its VM has a lease already, which the block would supersede.
std::optional<LeaseOwners> find_successors(const ClusterState& state, const Pool& pool,
                                           HostId host_id, const LeaseOwners& former_owners);

}  // namespace blocknat::controller
