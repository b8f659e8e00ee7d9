#include "state/resources/policy_planner.h"

#include "state/resources/destination_policy.h"
#include "state/resources/tenant_usage.h"

namespace blocknat::planning {
namespace {

/// Calls `count(resource, -1)` for each version that `overlay` replaces or deletes, and
/// `count(resource, 1)` for each that it writes.
template <typename Resource>
void count_changes(const ResourceSet& resources, const TableOverlay<Resource>& overlay,
                   const auto& count) {
  for (const auto& [name, resource] : overlay.get_deletions()) {
    count(*resource, -1);
  }
  for (const auto& [name, resource] : overlay.get_writes()) {
    if (const Resource* current =
            ResourceTraits<Resource>::get_table(resources).find_by_name(name)) {
      count(*current, -1);
    }
    count(resource, 1);
  }
}

/// A tenant that is above a lowered quota keeps what it has.
PlanStatus check_quota(const proto::Tenant& tenant, std::string_view key, std::uint32_t quota,
                       std::int64_t count, std::int64_t added_count) {
  if (quota == 0 || added_count <= 0 || count + added_count <= quota) {
    return {};
  }
  return reject_resource(ApplyError::CONFLICT, tenant,
                         fmt::format("{}: the change needs {}, which exceeds the limit of {}", key,
                                     count + added_count, quota));
}

}  // namespace

PlanStatus PolicyPlanner::stage_changes(const proto::ApplyRequest& request,
                                        UidCounters& last_uids) {
  BLOCKNAT_RETURN_IF_ERROR(
      tenants_.stage_declared(request.tenants(), last_uids.gateway,
                              [](proto::Tenant& tenant, const proto::Tenant* current) {
                                tenant.set_suspended(current != nullptr && current->suspended());
                                return PlanStatus();
                              }));
  BLOCKNAT_RETURN_IF_ERROR(tenants_.stage_deletions(request));
  // A manifest cannot state a suspension, so its prune must not end one.
  if (request.prune()) {
    tenants_.cancel_deletions([](const proto::Tenant& tenant) { return tenant.suspended(); });
  }
  for (const proto::TenantSuspension& suspension : request.tenant_suspensions()) {
    BLOCKNAT_RETURN_IF_ERROR(stage_suspension(suspension, last_uids));
  }
  BLOCKNAT_RETURN_IF_ERROR(vm_limits_.stage_declared(request.vm_limits(), last_uids.vm,
                                                     [](auto&&...) { return PlanStatus(); }));
  BLOCKNAT_RETURN_IF_ERROR(vm_limits_.stage_deletions(request));
  BLOCKNAT_RETURN_IF_ERROR(check_rule_counts(request));
  return check_quotas();
}

void PolicyPlanner::append_changes(proto::ResourceChangeSet& change_set) {
  tenants_.append_writes(change_set);
  vm_limits_.append_writes(change_set);
  tenants_.append_deletions(change_set);
  vm_limits_.append_deletions(change_set);
}

PlanStatus PolicyPlanner::stage_suspension(const proto::TenantSuspension& suspension,
                                           UidCounters& last_uids) {
  proto::Tenant tenant;
  if (const proto::Tenant* current = tenants_.find(suspension.name())) {
    tenant = *current;
  } else if (tenants_.is_modified(suspension.name()) ||
             resources_.list_tenant_gateways(suspension.name()).empty()) {
    return reject_request(ApplyError::NOT_FOUND,
                          fmt::format("tenant {:?} not found", suspension.name()));
  } else if (suspension.suspended()) {
    tenant.set_name(suspension.name());
    tenant.set_uid(++last_uids.gateway);
  } else {
    return {};
  }
  tenant.set_suspended(suspension.suspended());
  tenants_.stage_write(std::move(tenant));
  return {};
}

PlanStatus PolicyPlanner::check_rule_counts(const proto::ApplyRequest& request) const {
  const int region_rule_count =
      (request.has_settings() ? request.settings() : resources_.get_settings())
          .denied_destinations_size();
  const auto check_gateway = [&](const proto::Gateway& gateway) -> PlanStatus {
    if (const Status status = check_rule_count(gateway, region_rule_count); !status) {
      return reject_resource(ApplyError::CONFLICT, gateway, status.error().message);
    }
    return {};
  };
  if (request.has_settings()) {
    for (const proto::Gateway* gateway : gateways_.list_resources()) {
      BLOCKNAT_RETURN_IF_ERROR(check_gateway(*gateway));
    }
  }
  for (const auto& [name, gateway] : gateways_.get_writes()) {
    BLOCKNAT_RETURN_IF_ERROR(check_gateway(gateway));
  }
  return {};
}

PlanStatus PolicyPlanner::check_quotas() const {
  if (resources_.get_tenants().empty() && tenants_.get_writes().empty()) {
    return {};
  }
  std::map<std::string, TenantUsage> additions;
  count_changes(resources_, gateways_, [&](const proto::Gateway& gateway, std::int64_t delta) {
    TenantUsage& addition = additions[gateway.tenant()];
    addition.gateway_count += delta;
    addition.address_count += delta * count_active_addresses(gateway);
  });
  count_changes(resources_, vms_, [&](const proto::Vm& vm, std::int64_t delta) {
    const proto::Gateway* gateway = delta < 0 ? resources_.get_gateways().find_by_name(vm.gateway())
                                              : gateways_.find(vm.gateway());
    // A suspension or a migration may name a VM whose gateway the request deletes.
    if (gateway != nullptr) {
      additions[gateway->tenant()].vm_count += delta;
    }
  });
  for (const auto& [name, addition] : additions) {
    if (const proto::Tenant* tenant = tenants_.find(name)) {
      const TenantUsage usage = count_tenant_usage(resources_, name);
      BLOCKNAT_RETURN_IF_ERROR(check_quota(*tenant, "max_gateways", tenant->max_gateways(),
                                           usage.gateway_count, addition.gateway_count));
      BLOCKNAT_RETURN_IF_ERROR(check_quota(*tenant, "max_addresses", tenant->max_addresses(),
                                           usage.address_count, addition.address_count));
      BLOCKNAT_RETURN_IF_ERROR(
          check_quota(*tenant, "max_vms", tenant->max_vms(), usage.vm_count, addition.vm_count));
    }
  }
  return {};
}

void complete_tenant_rules(proto::Gateway& gateway, const proto::Gateway* current) {
  if (!gateway.has_tenant_rules() && current != nullptr) {
    *gateway.mutable_tenant_rules() = current->tenant_rules();
  }
  if (count_tenant_rules(gateway) == 0) {
    gateway.clear_tenant_rules();
  }
}

}  // namespace blocknat::planning
