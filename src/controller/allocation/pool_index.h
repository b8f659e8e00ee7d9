#pragma once

#include <unordered_map>

#include "controller/allocation/pool.h"
#include "state/cluster_state.h"

namespace blocknat::controller {

/// Derives each gateway's Pool from a ClusterState on first use, and keeps it current.
class PoolIndex {
 public:
  explicit PoolIndex(const ClusterState& state) : state_(state) {}

  /// Returns an empty pool for an undeclared gateway. Valid until the next apply_changes.
  const Pool& get_pool(GatewayId gateway_id);
  /// Must follow each change of the state.
  void apply_changes(const StateChanges& changes);

 private:
  Pool build_pool(const proto::Gateway& gateway) const;

  const ClusterState& state_;
  std::unordered_map<GatewayId, Pool> pools_;
  const Pool empty_pool_;
};

}  // namespace blocknat::controller
