#include "state/resources/resource_kind.h"

namespace blocknat {

std::string_view get_kind_name(proto::ResourceKind kind) {
  switch (kind) {
    case proto::RESOURCE_KIND_SETTINGS:
      return "settings";
    case proto::RESOURCE_KIND_BORDER:
      return "border";
    case proto::RESOURCE_KIND_HOST:
      return "host";
    case proto::RESOURCE_KIND_GATEWAY:
      return "gateway";
    case proto::RESOURCE_KIND_VM:
      return "vm";
    case proto::RESOURCE_KIND_TENANT:
      return "tenant";
    case proto::RESOURCE_KIND_VM_LIMIT:
      return "vm_limit";
    case proto::RESOURCE_KIND_ADDRESS_POOL:
      return "address_pool";
    default:
      return "resource";
  }
}

proto::ResourceReference make_reference(proto::ResourceKind kind, const std::string& name) {
  proto::ResourceReference reference;
  reference.set_kind(kind);
  reference.set_name(name);
  return reference;
}

proto::ResourceReference get_change_target(const proto::ResourceChange& change) {
  switch (change.change_case()) {
    case proto::ResourceChange::kBorder:
      return make_reference(change.border());
    case proto::ResourceChange::kHost:
      return make_reference(change.host());
    case proto::ResourceChange::kGateway:
      return make_reference(change.gateway());
    case proto::ResourceChange::kVm:
      return make_reference(change.vm());
    case proto::ResourceChange::kTenant:
      return make_reference(change.tenant());
    case proto::ResourceChange::kVmLimit:
      return make_reference(change.vm_limit());
    case proto::ResourceChange::kAddressPool:
      return make_reference(change.address_pool());
    case proto::ResourceChange::kSettings: {
      auto reference = make_reference(proto::RESOURCE_KIND_SETTINGS, "");
      reference.set_generation(change.settings().generation());
      return reference;
    }
    default:
      return change.deletion();
  }
}

}  // namespace blocknat
