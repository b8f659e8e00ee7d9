#include "api/changes/policy_warnings.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "state/resources/vm_policy.h"

namespace blocknat::api {

std::vector<std::string> list_policy_warnings(const ResourceSet& resources,
                                              const proto::ResourceChangeSet& change_set) {
  std::vector<std::string> warnings;
  if (std::ranges::none_of(change_set.changes(), [](const proto::ResourceChange& change) {
        return change.has_tenant() || change.has_vm_limit();
      })) {
    return warnings;
  }
  std::set<std::string_view> written_tenants;
  std::set<std::string_view> written_vms;
  for (const proto::ResourceChange& change : change_set.changes()) {
    written_tenants.insert(change.gateway().tenant());
    written_vms.insert({change.vm().name(), change.vm().guest_id()});
  }
  for (const proto::ResourceChange& change : change_set.changes()) {
    if (const std::string& name = change.tenant().name();
        change.has_tenant() && !written_tenants.contains(name) &&
        resources.list_tenant_gateways(name).empty()) {
      warnings.push_back(fmt::format("tenant {} has no gateway yet", name));
    }
    if (const std::string& name = change.vm_limit().name();
        change.has_vm_limit() && !written_vms.contains(name) &&
        list_limited_vms(resources, name).empty()) {
      warnings.push_back(fmt::format("vm_limit {}: no VM has this name or guest_id yet", name));
    }
  }
  return warnings;
}

}  // namespace blocknat::api
