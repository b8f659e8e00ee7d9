#pragma once

#include "state/resources/resource_set.h"

namespace blocknat {

/// What a tenant's quotas limit.
struct TenantUsage {
  std::int64_t gateway_count = 0;
  std::int64_t address_count = 0;
  std::int64_t vm_count = 0;
};

/// Omits the draining addresses, so that each can be replaced before it leaves.
inline std::uint32_t count_active_addresses(const proto::Gateway& gateway) {
  return gateway.addresses_size() - gateway.draining_addresses_size();
}

inline TenantUsage count_tenant_usage(const ResourceSet& resources, const std::string& tenant) {
  TenantUsage usage;
  for (const proto::Gateway* gateway : resources.list_tenant_gateways(tenant)) {
    ++usage.gateway_count;
    usage.address_count += count_active_addresses(*gateway);
    usage.vm_count += std::ssize(resources.get_gateway_vm_uids(gateway->uid()));
  }
  return usage;
}

}  // namespace blocknat
