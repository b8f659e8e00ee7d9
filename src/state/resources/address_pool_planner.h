#pragma once

#include "state/resources/address_pools.h"
#include "state/resources/table_overlay.h"

namespace blocknat::planning {

/// The part of plan_apply for address pools.
class AddressPoolPlanner {
 public:
  /// The overlays have their staged changes by the time of stage_changes.
  AddressPoolPlanner(const ResourceSet& resources, const TableOverlay<proto::Border>& borders,
                     const TableOverlay<proto::Host>& hosts, TableOverlay<proto::Gateway>& gateways)
      : resources_(resources), borders_(borders), hosts_(hosts), gateways_(gateways) {}

  /// Also gives addresses to the gateways that request more. `rate_address` may be empty.
  PlanStatus stage_changes(const proto::ApplyRequest& request, UidCounters& last_uids,
                           const AddressRater& rate_address);
  void append_changes(proto::ResourceChangeSet& change_set);

 private:
  using PoolsByPrefix = std::multimap<Ipv4Prefix, const proto::AddressPool*>;

  PlanStatus check_prefixes(const PoolsByPrefix& pools) const;
  PlanStatus check_underlays(const PoolsByPrefix& pools, const auto& nodes) const;
  PlanStatus check_remaining_users(const PoolsByPrefix& pools) const;
  PlanStatus allocate_addresses(const proto::AddressPool& pool,
                                std::vector<proto::Gateway> gateways,
                                const AddressRater& rate_address);
  bool has_pool_changes() const {
    return !pools_.get_writes().empty() || !pools_.get_deletions().empty();
  }

  const ResourceSet& resources_;
  const TableOverlay<proto::Border>& borders_;
  const TableOverlay<proto::Host>& hosts_;
  TableOverlay<proto::Gateway>& gateways_;
  TableOverlay<proto::AddressPool> pools_{resources_};
};

/// A declaration with `address_pool` keeps the addresses of `current`, which may be null, because
/// its author cannot know those that the leader has added.
PlanStatus keep_pool_addresses(proto::Gateway& gateway, const proto::Gateway* current);

}  // namespace blocknat::planning
