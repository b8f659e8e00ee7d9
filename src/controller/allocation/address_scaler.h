#pragma once

#include <map>
#include <set>

#include "base/wall_time.h"
#include "controller/allocation/entry_builder.h"
#include "state/resources/address_pools.h"

namespace blocknat::controller {

/// Rates an address that no gateway declares.
AddressReadiness rate_free_address(const LeaseMap& leases, Ipv4Address address);

/// Keeps the addresses of each gateway with an `address_pool` within its range, and follows its
/// demand. See docs/address-pools.md.
class AddressScaler {
 public:
  explicit AddressScaler(EntryBuilder& builder) : builder_(builder) {}

  void record_demand(GatewayId gateway_id);
  /// Scales the gateways of the recorded demands. In the entry of their grants, no host learns of a
  /// shortage that another address ends. `has_backlog` keeps the demands for the next call.
  /// Returns whether a gateway has changed.
  bool scale_busy_gateways(bool has_backlog, WallTime wall_time, MonotonicTime current_time);
  /// Scales the next few of all gateways.
  void scale_next_gateways(WallTime wall_time, MonotonicTime current_time);

 private:
  /// Returns false without an effect if this step has built too many pools.
  bool scale_gateway(const proto::Gateway& gateway, MonotonicTime current_time);
  void grow_gateway(proto::Gateway gateway, std::uint32_t target_count, MonotonicTime current_time);
  /// Returns whether the gateway has needed less than its addresses for long enough to return one.
  bool observe_surplus(const proto::Gateway& gateway, bool has_surplus, MonotonicTime current_time);
  void stage_changes(WallTime wall_time);

  EntryBuilder& builder_;
  std::set<GatewayId> busy_gateway_ids_;
  /// The name of the last gateway that scale_next_gateways has visited.
  std::string cursor_;
  std::map<GatewayId, MonotonicTime> surplus_start_times_;
  /// By the name of a pool that has lacked an address.
  std::map<std::string, MonotonicTime> retry_times_;

  /// Of the current step.
  std::uint64_t build_limit_ = 0;
  std::vector<proto::Gateway> changed_gateways_;
  std::set<std::uint32_t> added_addresses_;
  std::map<std::string, std::int64_t> added_counts_by_tenant_;
};

}  // namespace blocknat::controller
