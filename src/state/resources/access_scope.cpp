#include "state/resources/access_scope.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "base/address.h"
#include "state/resources/defaults.h"
#include "state/resources/source_rules.h"
#include "state/resources/table_overlay.h"
#include "state/resources/tenant_limits.h"
#include "state/resources/vm_policy.h"
#include "state/resources/vm_prefixes.h"

namespace blocknat {
namespace {

using google::protobuf::util::MessageDifferencer;
using planning::PlanStatus;
using planning::reject_resource;
using proto::ApplyError;

/// Returns whether `request` has a field besides its metadata and those in `allowed_numbers`, so
/// that a new kind of change is forbidden by default.
bool has_other_changes(const proto::ApplyRequest& request, std::vector<int> allowed_numbers) {
  using Request = proto::ApplyRequest;
  allowed_numbers.insert(allowed_numbers.end(),
                         {Request::kActorFieldNumber, Request::kTimeUnixMsFieldNumber,
                          Request::kExpectedCutsDigestFieldNumber, Request::kScopeFieldNumber,
                          Request::kRequestIdFieldNumber});
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  Request::GetReflection()->ListFields(request, &fields);
  return std::ranges::any_of(fields, [&](const auto* field) {
    return std::ranges::count(allowed_numbers, field->number()) == 0;
  });
}

/// Returns `vm` without its gateway and without the fields that the planner owns.
proto::Vm extract_placement(proto::Vm vm) {
  vm.clear_gateway();
  vm.clear_gateway_uid();
  vm.clear_host_uid();
  vm.clear_uid();
  vm.clear_generation();
  vm.clear_attachment_id();
  vm.clear_suspended();
  vm.clear_has_late_guest_id();
  vm.clear_previous_attachment_id();
  vm.clear_announced_destination();
  vm.clear_allows_migration();
  vm.clear_former_attachments();
  set_additional_prefixes(vm, list_additional_prefixes(vm));
  vm.set_next_hop(vm.next_hop() == 0 ? kDefaultNextHop.get_value() : vm.next_hop());
  return vm;
}

bool has_source_address(const proto::Vm& vm, Ipv4Address address) {
  return vm.address() == address.get_value() ||
         std::ranges::any_of(list_additional_prefixes(vm),
                             [&](Ipv4Prefix prefix) { return prefix.contains(address); });
}

PlanStatus reject_suspended_vm(const proto::Vm& vm) {
  return reject_resource(ApplyError::FORBIDDEN, vm,
                         "is suspended, so only an orchestrator may change it");
}

/// A suspended VM keeps its interface, and its address in its gateway, so that its guest cannot be
/// declared again.
PlanStatus check_suspensions(const ResourceSet& resources, const proto::Vm& vm) {
  const proto::Vm* current = resources.get_vms().find_by_name(vm.name());
  if (current != nullptr && current->gateway() == vm.gateway() &&
      MessageDifferencer::Equals(extract_placement(vm), extract_placement(*current))) {
    return {};
  }
  if (current != nullptr && current->suspended()) {
    return reject_suspended_vm(vm);
  }
  const proto::Gateway* gateway = resources.get_gateways().find_by_name(vm.gateway());
  if (gateway == nullptr) {
    return {};
  }
  for (const std::uint64_t uid : resources.get_suspended_vm_uids(gateway->uid())) {
    const proto::Vm& other = *resources.get_vms().find_by_uid(uid);
    if (has_source_address(vm, Ipv4Address(other.address()))) {
      return reject_resource(ApplyError::FORBIDDEN, vm,
                             fmt::format("address: {} belongs to a suspended VM of gateway {:?}",
                                         to_string(Ipv4Address(other.address())), vm.gateway()));
    }
  }
  return {};
}

PlanStatus check_tenant_suspension(const ResourceSet& resources, const proto::Vm& vm) {
  const proto::Vm* current = resources.get_vms().find_by_name(vm.name());
  const proto::Gateway* gateway = resources.get_gateways().find_by_name(vm.gateway());
  if (current == nullptr || gateway == nullptr || !is_suspended(resources, *current) ||
      gateway->tenant() == resources.get_gateways().find_by_uid(current->gateway_uid())->tenant()) {
    return {};
  }
  return reject_suspended_vm(vm);
}

PlanStatus check_vm_host(const ResourceSet& resources, const std::string& vm_name,
                         const std::string& host) {
  const proto::Vm* current = resources.get_vms().find_by_name(vm_name);
  if (current == nullptr || current->host() == host) {
    return {};
  }
  return reject_resource(
      ApplyError::CONFLICT, *current,
      fmt::format("is declared on host {:?}; that host or an orchestrator must delete or move it",
                  current->host()));
}

/// A move needs the consent of both hosts. The source allows it. The destination names itself and
/// the guest that it has received: by its `guest_id`, or without one by its interface.
bool may_host_migrate(const proto::Vm& vm, const proto::VmMigration& migration,
                      const std::string& host) {
  const bool is_source = vm.host() == host;
  const std::string& announced_host = vm.announced_destination().host();
  const bool names_guest = vm.guest_id().empty() ? migration.interface() == vm.interface()
                                                 : migration.guest_id() == vm.guest_id();
  switch (migration.action()) {
    case proto::VmMigration::ALLOW:
      return is_source;
    case proto::VmMigration::CANCEL:
      return is_source || announced_host == host;
    case proto::VmMigration::ANNOUNCE:
    case proto::VmMigration::COMPLETE:
      return migration.host() == host &&
             (is_source || (vm.allows_migration() && names_guest &&
                            (announced_host.empty() || announced_host == host)));
    default:
      return false;
  }
}

PlanStatus check_host_migration(const ResourceSet& resources, const proto::VmMigration& migration,
                                const std::string& host) {
  const proto::Vm* vm = resources.get_vms().find_by_name(migration.name());
  if (vm == nullptr || !may_host_migrate(*vm, migration, host)) {
    return reject_request(
        ApplyError::FORBIDDEN,
        fmt::format("hypervisor {:?} may not migrate vm {:?}: the VM's host must allow that, and "
                    "the destination must name itself and the VM's guest_id, or else its interface",
                    host, migration.name()));
  }
  return vm->suspended() ? reject_suspended_vm(*vm) : PlanStatus();
}

PlanStatus check_host_request(const ResourceSet& resources, const proto::ApplyRequest& request) {
  const std::string& host = request.scope().host();
  const bool deletes_only_vms =
      std::all_of(request.deletions().begin(), request.deletions().end(),
                  [](const auto& deletion) { return deletion.kind() == proto::RESOURCE_KIND_VM; });
  if (!deletes_only_vms ||
      has_other_changes(request, {proto::ApplyRequest::kVmsFieldNumber,
                                  proto::ApplyRequest::kDeletionsFieldNumber,
                                  proto::ApplyRequest::kVmMigrationsFieldNumber})) {
    return reject_request(
        ApplyError::FORBIDDEN,
        fmt::format("hypervisor {:?} may only declare and delete the VMs on that host", host));
  }
  for (const proto::Vm& vm : request.vms()) {
    if (vm.host() != host) {
      return reject_resource(
          ApplyError::FORBIDDEN, vm,
          fmt::format("host: hypervisor {:?} may not declare a VM on {:?}", host, vm.host()));
    }
    BLOCKNAT_RETURN_IF_ERROR(check_vm_host(resources, vm.name(), host));
    BLOCKNAT_RETURN_IF_ERROR(check_suspensions(resources, vm));
    BLOCKNAT_RETURN_IF_ERROR(check_tenant_suspension(resources, vm));
  }
  for (const proto::ResourceReference& deletion : request.deletions()) {
    BLOCKNAT_RETURN_IF_ERROR(check_vm_host(resources, deletion.name(), host));
  }
  for (const proto::VmMigration& migration : request.vm_migrations()) {
    BLOCKNAT_RETURN_IF_ERROR(check_host_migration(resources, migration, host));
  }
  return {};
}

/// The errors do not tell another tenant's resource from one that does not exist.
class TenantRequestChecker {
 public:
  TenantRequestChecker(const ResourceSet& resources, const proto::AccessScope& scope)
      : resources_(resources), scope_(scope) {}

  PlanStatus check_request(const proto::ApplyRequest& request) const {
    if (has_other_changes(request, {proto::ApplyRequest::kGatewaysFieldNumber,
                                    proto::ApplyRequest::kVmsFieldNumber,
                                    proto::ApplyRequest::kAddressDrainsFieldNumber,
                                    proto::ApplyRequest::kDrainTimeoutMsFieldNumber})) {
      return reject_request(
          ApplyError::FORBIDDEN,
          fmt::format("tenant {:?} may only update its gateways and VMs, and drain its addresses",
                      scope_.tenant()));
    }
    if (const proto::Tenant* tenant = resources_.get_tenants().find_by_name(scope_.tenant());
        tenant != nullptr && tenant->suspended()) {
      return reject_resource(ApplyError::FORBIDDEN, *tenant,
                             "is suspended, so it may change nothing");
    }
    for (const proto::Gateway& gateway : request.gateways()) {
      BLOCKNAT_RETURN_IF_ERROR(check_gateway(gateway));
    }
    for (const proto::Vm& vm : request.vms()) {
      BLOCKNAT_RETURN_IF_ERROR(check_vm(vm));
    }
    for (const proto::AddressDrain& drain : request.address_drains()) {
      BLOCKNAT_RETURN_IF_ERROR(check_drain(drain));
    }
    return {};
  }

 private:
  bool owns_resource(const auto* resource) const {
    return resource != nullptr && is_in_scope(scope_, resources_, *resource);
  }

  std::string describe_foreign(std::string_view subject) const {
    return fmt::format("{} does not belong to tenant {:?}", subject, scope_.tenant());
  }

  PlanStatus check_gateway(const proto::Gateway& gateway) const {
    const proto::Gateway* current = resources_.get_gateways().find_by_name(gateway.name());
    if (!owns_resource(current)) {
      return reject_resource(ApplyError::FORBIDDEN, gateway, describe_foreign("it"));
    }
    for (const std::uint32_t address : gateway.addresses()) {
      const proto::Gateway* owner = resources_.find_address_gateway(address);
      if (!owns_resource(owner)) {
        return reject_resource(ApplyError::FORBIDDEN, gateway,
                               describe_foreign("addresses: " + to_string(Ipv4Address(address))));
      }
      if (owner != current && find_operator_drain(*owner, address) != nullptr) {
        return reject_resource(
            ApplyError::FORBIDDEN, gateway,
            fmt::format("addresses: an operator is draining {}, so it cannot move",
                        to_string(Ipv4Address(address))));
      }
    }
    if (const Status status = check_tenant_gateway(gateway, *current); !status) {
      return reject_resource(ApplyError::FORBIDDEN, gateway, status.error().message);
    }
    // The next tenant of an address would get the replies that are still inside the NAT.
    if (gateway.reuse_delay_ms() * 1ms <= kMaxTransitTime &&
        (gateway.reuse_delay_ms() < current->reuse_delay_ms() ||
         gateway.udp_timeout_ms() < current->udp_timeout_ms() ||
         gateway.icmp_timeout_ms() < current->icmp_timeout_ms())) {
      return reject_resource(
          ApplyError::FORBIDDEN, gateway,
          fmt::format("a tenant may lower reuse_delay, udp_timeout or icmp_timeout only with a "
                      "reuse_delay above {}, and it is {}",
                      format_duration(kMaxTransitTime),
                      format_duration(gateway.reuse_delay_ms() * 1ms)));
    }
    return {};
  }

  PlanStatus check_drain(const proto::AddressDrain& drain) const {
    const std::string address = to_string(Ipv4Address(drain.address()));
    const proto::Gateway* gateway = resources_.find_address_gateway(drain.address());
    if (!owns_resource(gateway)) {
      return reject_request(ApplyError::FORBIDDEN, describe_foreign(address));
    }
    // Each drained address would be replaced, so a tenant could send from the whole pool in turn.
    if (!gateway->address_pool().empty()) {
      return reject_resource(ApplyError::FORBIDDEN, *gateway,
                             "has an address_pool, so only an operator may drain its addresses");
    }
    if (is_address_reserved(*gateway, Ipv4Address(drain.address()))) {
      return reject_resource(
          ApplyError::FORBIDDEN, *gateway,
          fmt::format("source_rules reserve {}, so only an operator may drain it", address));
    }
    const proto::AddressDrain* current = find_operator_drain(*gateway, drain.address());
    if (current != nullptr &&
        (drain.deadline_unix_ms() == 0 || drain.deadline_unix_ms() > current->deadline_unix_ms())) {
      return reject_request(
          ApplyError::FORBIDDEN,
          fmt::format("an operator is draining {}, so a tenant may only set an earlier deadline",
                      address));
    }
    return {};
  }

  PlanStatus check_vm(const proto::Vm& vm) const {
    const proto::Vm* current = resources_.get_vms().find_by_name(vm.name());
    if (!owns_resource(current)) {
      return reject_resource(ApplyError::FORBIDDEN, vm, describe_foreign("it"));
    }
    const proto::Gateway* gateway = resources_.get_gateways().find_by_name(vm.gateway());
    if (!owns_resource(gateway)) {
      return reject_resource(ApplyError::FORBIDDEN, vm,
                             describe_foreign(fmt::format("gateway: {:?}", vm.gateway())));
    }
    if (!MessageDifferencer::Equals(extract_placement(vm), extract_placement(*current))) {
      return reject_resource(ApplyError::FORBIDDEN, vm, "a tenant may change only its gateway");
    }
    if (const Status status = check_restrictions_kept(
            *resources_.get_gateways().find_by_uid(current->gateway_uid()), *gateway);
        !status) {
      return reject_resource(ApplyError::FORBIDDEN, vm,
                             fmt::format("gateway: {:?} is less restricted than {:?}: {}",
                                         vm.gateway(), current->gateway(), status.error().message));
    }
    return check_suspensions(resources_, vm);
  }

  const ResourceSet& resources_;
  const proto::AccessScope& scope_;
};

}  // namespace

bool is_in_scope(const proto::AccessScope& scope, const ResourceSet& /*resources*/,
                 const proto::Border& /*border*/) {
  return is_unlimited(scope);
}

bool is_in_scope(const proto::AccessScope& scope, const ResourceSet& /*resources*/,
                 const proto::Host& host) {
  return is_unlimited(scope) || host.name() == scope.host();
}

bool is_in_scope(const proto::AccessScope& scope, const ResourceSet& /*resources*/,
                 const proto::Gateway& gateway) {
  return is_unlimited(scope) || gateway.tenant() == scope.tenant();
}

bool is_in_scope(const proto::AccessScope& scope, const ResourceSet& resources,
                 const proto::Vm& vm) {
  return is_unlimited(scope) || vm.host() == scope.host() ||
         is_in_scope(scope, resources, *resources.get_gateways().find_by_uid(vm.gateway_uid()));
}

bool is_in_scope(const proto::AccessScope& scope, const ResourceSet& /*resources*/,
                 const proto::Tenant& tenant) {
  return is_unlimited(scope) || tenant.name() == scope.tenant();
}

bool is_in_scope(const proto::AccessScope& scope, const ResourceSet& /*resources*/,
                 const proto::VmLimit& /*limit*/) {
  return is_unlimited(scope);
}

bool is_in_scope(const proto::AccessScope& scope, const ResourceSet& /*resources*/,
                 const proto::AddressPool& /*pool*/) {
  return is_unlimited(scope);
}

PlanStatus check_request_scope(const ResourceSet& resources, const proto::ApplyRequest& request) {
  switch (request.scope().owner_case()) {
    case proto::AccessScope::kHost:
      return check_host_request(resources, request);
    case proto::AccessScope::kTenant:
      return TenantRequestChecker(resources, request.scope()).check_request(request);
    case proto::AccessScope::OWNER_NOT_SET:
      break;
  }
  return {};
}

}  // namespace blocknat
