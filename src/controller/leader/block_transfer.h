#pragma once

#include <map>
#include <span>
#include <vector>

#include "protocol/control.pb.h"
#include "state/cluster_state.h"

namespace blocknat::controller {

/// What one entry transfers to the destination of some moves (S13).
struct TransferPlan {
  std::vector<proto::Grant> grants;
  /// The moves that `grants` complete. True for one with a block that the source has lost.
  std::map<VmId, bool> has_lost_block_by_move;
};

/// `reports` are the due RECEIVED reports of one destination. A shared block is transferred once
/// all of its remaining owners are among them. Until then a move waits if it has flows on that
/// block, or if those owners are on their way.
TransferPlan plan_transfers(const ClusterState& state, HostId destination_id,
                            std::span<const proto::MoveReport* const> reports);

}  // namespace blocknat::controller
