#pragma once

#include <map>
#include <unordered_map>

#include "controller/allocation/pool.h"
#include "state/cluster_state.h"

namespace blocknat::controller {

/// One step of a controller builds about this many pools at most, which takes some milliseconds.
inline constexpr std::uint64_t kMaxPoolBuildsPerStep = 64;

/// Derives each gateway's Pool from a ClusterState on first use, and keeps it current.
///
/// It also keeps the claims, which are not in the log. A VM that is denied a block cannot tell how
/// many it lacks, so it claims a multiple of those that it has. The fair shares count the claim,
/// which recalls that many blocks from larger holders in one round of draining.
class PoolIndex {
 public:
  explicit PoolIndex(const ClusterState& state) : state_(state) {}

  /// Returns an empty pool for an undeclared gateway. Valid until the next apply_changes.
  const Pool& get_pool(GatewayId gateway_id);
  /// Returns how many pools get_pool has built. Each takes time that grows with its gateway.
  std::uint64_t get_build_count() const { return build_count_; }
  /// Must follow each change of the state. A changed VM costs time that grows only with its host,
  /// unless it changes the floor in force.
  void apply_changes(const StateChanges& changes);

  /// Starts or renews the claim of a VM whose `demand` is unsatisfied.
  void record_demand(HostId host_id, const proto::BlockDemand& demand, MonotonicTime current_time);
  /// Returns the gateways of the claims that ended.
  std::vector<GatewayId> expire_claims(MonotonicTime current_time);

 private:
  struct Claim {
    std::uint32_t claimed_excess = 0;
    /// The VM's excess blocks at the last renewal.
    std::uint32_t held_excess = 0;
    MonotonicTime end_time;
  };

  void set_claim(GatewayId gateway_id, VmId vm_id, std::uint32_t claimed_excess);
  void apply_vm_changes(std::span<const VmChange> changes);
  /// Returns false if the pool must be built again.
  bool update_host(Pool& pool, GatewayId gateway_id, HostId host_id,
                   std::span<const VmId> changed_vm_ids) const;
  Pool build_pool(const proto::Gateway& gateway) const;

  const ClusterState& state_;
  std::unordered_map<GatewayId, Pool> pools_;
  std::map<std::pair<GatewayId, VmId>, Claim> claims_;
  std::uint64_t build_count_ = 0;
  const Pool empty_pool_;
};

}  // namespace blocknat::controller
