#include "api/changes/tenant_prune.h"

#include <set>

#include "state/resources/resource_kind.h"

namespace blocknat::api {
namespace {

/// A manifest of another tenant would delete all of this one's resources.
Status check_tenant(const ResourceSet& resources, const std::string& tenant,
                    const proto::ApplyRequest& request) {
  for (const proto::Gateway& gateway : request.gateways()) {
    if (gateway.tenant() != tenant) {
      return make_error("tenant: gateway {:?} belongs to {:?}, not to {:?}", gateway.name(),
                        gateway.tenant(), tenant);
    }
  }
  for (const proto::Vm& vm : request.vms()) {
    const proto::Gateway* gateway = resources.get_gateways().find_by_name(vm.gateway());
    if (gateway != nullptr && gateway->tenant() != tenant) {
      return make_error("tenant: vm {:?} belongs to {:?}, not to {:?}", vm.name(),
                        gateway->tenant(), tenant);
    }
  }
  return {};
}

}  // namespace

Result<proto::ApplyRequest> add_tenant_deletions(const ResourceSet& resources,
                                                 const std::string& tenant,
                                                 proto::ApplyRequest request) {
  BLOCKNAT_RETURN_IF_ERROR(check_tenant(resources, tenant, request));
  std::set<std::pair<proto::ResourceKind, std::string>> named_resources;
  for (const proto::Gateway& gateway : request.gateways()) {
    named_resources.emplace(proto::RESOURCE_KIND_GATEWAY, gateway.name());
  }
  for (const proto::Vm& vm : request.vms()) {
    named_resources.emplace(proto::RESOURCE_KIND_VM, vm.name());
  }
  for (const proto::ResourceReference& deletion : request.deletions()) {
    named_resources.emplace(deletion.kind(), deletion.name());
  }
  const auto delete_unless_named = [&](proto::ResourceReference reference) {
    if (!named_resources.contains({reference.kind(), reference.name()})) {
      *request.add_deletions() = std::move(reference);
    }
  };
  for (const proto::Gateway* gateway : resources.list_tenant_gateways(tenant)) {
    delete_unless_named(make_reference(*gateway));
    for (const proto::Vm* vm : resources.list_vms(resources.get_gateway_vm_uids(gateway->uid()))) {
      delete_unless_named(make_reference(*vm));
    }
  }
  return request;
}

}  // namespace blocknat::api
