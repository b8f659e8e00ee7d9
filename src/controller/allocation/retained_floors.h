#pragma once

#include <vector>

#include "controller/allocation/pool_index.h"

namespace blocknat::controller {

/// Returns the sorted IDs of the host's leases on draining addresses that must still take new
/// flows: they are floors, and the other addresses have too few free blocks to replace all floors.
std::vector<LeaseId> list_retained_floors(const ClusterState& state, PoolIndex& pools,
                                          HostId host_id);

}  // namespace blocknat::controller
