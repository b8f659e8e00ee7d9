#pragma once

#include "state/resources/table_overlay.h"

namespace blocknat::planning {

/// The part of plan_apply for tenants, VM limits and destination rules.
class PolicyPlanner {
 public:
  /// `gateways` and `vms` have their staged changes by the time of stage_changes.
  PolicyPlanner(const ResourceSet& resources, const TableOverlay<proto::Gateway>& gateways,
                const TableOverlay<proto::Vm>& vms)
      : resources_(resources), gateways_(gateways), vms_(vms) {}

  PlanStatus stage_changes(const proto::ApplyRequest& request, UidCounters& last_uids);
  void append_changes(proto::ResourceChangeSet& change_set);

 private:
  PlanStatus stage_suspension(const proto::TenantSuspension& suspension, UidCounters& last_uids);
  PlanStatus check_rule_counts(const proto::ApplyRequest& request) const;
  PlanStatus check_quotas() const;

  const ResourceSet& resources_;
  const TableOverlay<proto::Gateway>& gateways_;
  const TableOverlay<proto::Vm>& vms_;
  TableOverlay<proto::Tenant> tenants_{resources_};
  TableOverlay<proto::VmLimit> vm_limits_{resources_};
};

/// A declaration without `tenant_rules` keeps those of `current`, which may be null. An operator's
/// manifest would otherwise erase an allowlist that it knows nothing about.
void complete_tenant_rules(proto::Gateway& gateway, const proto::Gateway* current);

}  // namespace blocknat::planning
