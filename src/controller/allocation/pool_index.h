#pragma once

#include <map>
#include <unordered_map>

#include "controller/allocation/pool.h"
#include "state/cluster_state.h"

namespace blocknat::controller {

/// One step of a controller builds about this many pools at most, which takes some milliseconds.
inline constexpr std::uint64_t kMaxPoolBuildsPerStep = 64;

/// Derives each gateway's pools from a ClusterState on first use, and keeps them current.
///
/// It also keeps the claims, which are not in the log. A VM that is denied a block cannot tell how
/// many it lacks, so it claims a multiple of those that it has. The fair shares count the claim,
/// which recalls that many blocks from larger holders in one round of draining.
class PoolIndex {
 public:
  explicit PoolIndex(const ClusterState& state) : state_(state) {}

  /// Returns an empty pool for an undeclared gateway or rule. Valid until the next apply_changes.
  const Pool& get_pool(GatewayId gateway_id, Ipv4Address rule_address = {});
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

  struct ClaimKey {
    GatewayId gateway_id;
    Ipv4Address rule_address;
    VmId vm_id;

    auto operator<=>(const ClaimKey&) const = default;
  };

  void set_claim(const ClaimKey& key, std::uint32_t claimed_excess);
  void apply_vm_changes(std::span<const VmChange> changes);
  /// Returns false if the pool must be built again.
  bool update_host(Pool& pool, GatewayId gateway_id, HostId host_id,
                   std::span<const VmId> changed_vm_ids) const;
  Pool build_pool(const proto::Gateway& gateway, Ipv4Address rule_address) const;

  const ClusterState& state_;
  /// The pool of the unreserved addresses, and then that of each source rule.
  std::unordered_map<GatewayId, std::vector<Pool>> pools_;
  std::map<ClaimKey, Claim> claims_;
  std::uint64_t build_count_ = 0;
  const Pool empty_pool_;
};

}  // namespace blocknat::controller
