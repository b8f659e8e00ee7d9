#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <unordered_map>
#include <vector>

#include "controller/allocation/sharing_policy.h"
#include "state/cluster_state.h"

namespace blocknat::controller {

/// The inputs of the sharing policy for one gateway.
struct Pool {
  PoolStatus status;
  std::uint32_t block_size = 0;
  /// The addresses from which blocks may be granted.
  std::vector<Ipv4Address> addresses;
  boost::unordered_flat_map<HostId, HostShare> shares;
  /// Caches compute_fair_excess, an empty result included, until `shares` changes.
  mutable std::optional<std::optional<std::uint32_t>> fair_excess;

  HostShare get_share(HostId host_id) const {
    const auto iterator = shares.find(host_id);
    return iterator == shares.end() ? HostShare{} : iterator->second;
  }
  SharingContext get_context(HostId host_id) const;
};

/// Adds `delta` blocks in `state` to the counts of a pool and of the host that holds them.
void count_blocks(PoolStatus& pool, HostShare& share, BlockState state, int delta);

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
  void add_floors(const proto::Gateway& gateway, Pool& pool) const;

  const ClusterState& state_;
  std::unordered_map<GatewayId, Pool> pools_;
  const Pool empty_pool_;
};

}  // namespace blocknat::controller
