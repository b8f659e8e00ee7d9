#include "api/status/policy_status.h"

#include "config/destination_rules.h"
#include "config/policy_fields.h"
#include "state/resources/address_pools.h"
#include "state/resources/tenant_usage.h"
#include "state/resources/vm_policy.h"

namespace blocknat::api {

namespace json = boost::json;

json::object encode_status(ApiContext& context, const proto::Tenant& tenant) {
  const TenantUsage usage = count_tenant_usage(context.get_resources(), tenant.name());
  return {{"suspended", tenant.suspended()},
          {"gateways", usage.gateway_count},
          {"addresses", usage.address_count},
          {"vms", usage.vm_count}};
}

json::object encode_status(ApiContext& context, const proto::VmLimit& limit) {
  json::object status;
  json::array& names = status["vms"].emplace_array();
  for (const proto::Vm* vm : list_limited_vms(context.get_resources(), limit.name())) {
    names.emplace_back(vm->name());
  }
  return status;
}

json::object encode_status(ApiContext& context, const proto::AddressPool& pool) {
  const AddressPoolUsage usage = count_pool_usage(context.get_resources(), pool);
  return {{"addresses", usage.address_count}, {"free_addresses", usage.free_count}};
}

void add_policy_status(const ResourceSet& resources, const proto::Gateway& gateway,
                       json::object& status) {
  config::encode_destination_rules(resources.get_settings().denied_destinations(),
                                   "region_denied_destinations", status);
  if (const proto::Tenant* tenant = find_tenant(resources, gateway);
      tenant != nullptr && tenant->suspended()) {
    status["suspended"] = true;
  }
}

void add_policy_status(const ResourceSet& resources, const proto::Vm& vm, json::object& status) {
  status["suspended"] = is_suspended(resources, vm);
  json::object limits;
  config::encode_fields(resolve_limits(resources, vm), limits);
  if (!limits.empty()) {
    status["limits"] = std::move(limits);
  }
}

}  // namespace blocknat::api
