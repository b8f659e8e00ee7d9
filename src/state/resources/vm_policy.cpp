#include "state/resources/vm_policy.h"

#include <algorithm>

#include "base/hash.h"
#include "base/lower_limit.h"
#include "state/resources/destination_policy.h"
#include "state/resources/traffic_limits.h"

namespace blocknat {
namespace {

const proto::Gateway& get_gateway(const ResourceSet& resources, const proto::Vm& vm) {
  // A caller's copy of a VM may have outlived its gateway.
  const proto::Gateway* gateway = resources.get_gateways().find_by_uid(vm.gateway_uid());
  return gateway != nullptr ? *gateway : proto::Gateway::default_instance();
}

void lower_limits(proto::TrafficLimits& limits, const proto::TrafficLimits& other) {
  for (const TrafficLimitField& field : kTrafficLimitFields) {
    (limits.*
     field.set_value)(select_lower_limit((limits.*field.get_value)(), (other.*field.get_value)()));
  }
}

std::uint64_t hash_version(std::uint64_t digest, const auto& resource) {
  return combine_hashes(combine_hashes(digest, resource.uid()), resource.generation());
}

}  // namespace

const proto::Tenant* find_tenant(const ResourceSet& resources, const proto::Gateway& gateway) {
  return resources.get_tenants().empty() ? nullptr
                                         : resources.get_tenants().find_by_name(gateway.tenant());
}

bool is_suspended(const ResourceSet& resources, const proto::Vm& vm) {
  if (vm.suspended() || resources.get_tenants().empty()) {
    return vm.suspended();
  }
  const proto::Tenant* tenant = find_tenant(resources, get_gateway(resources, vm));
  return tenant != nullptr && tenant->suspended();
}

std::vector<const proto::VmLimit*> list_vm_limits(const ResourceSet& resources,
                                                  const proto::Vm& vm) {
  std::vector<const proto::VmLimit*> limits;
  if (resources.get_vm_limits().empty()) {
    return limits;
  }
  for (const std::string* name : {&vm.name(), &vm.guest_id()}) {
    if (const proto::VmLimit* limit = resources.get_vm_limits().find_by_name(*name)) {
      limits.push_back(limit);
    }
  }
  return limits;
}

std::vector<const proto::Vm*> list_limited_vms(const ResourceSet& resources,
                                               const std::string& limit_name) {
  std::vector<const proto::Vm*> vms = resources.list_guest_vms(limit_name);
  if (const proto::Vm* vm = resources.get_vms().find_by_name(limit_name);
      vm != nullptr && vm->guest_id() != limit_name) {
    vms.push_back(vm);
  }
  return vms;
}

proto::Gateway resolve_gateway(const ResourceSet& resources, proto::Gateway gateway) {
  if (const proto::Tenant* tenant = find_tenant(resources, gateway)) {
    for (const TrafficLimitField& field : kTrafficLimitFields) {
      (gateway.*field.set_gateway_value)(select_lower_limit(
          (gateway.*field.get_gateway_value)(), (tenant->vm_ceilings().*field.get_value)()));
    }
  }
  return gateway;
}

proto::Vm resolve_vm(const ResourceSet& resources, proto::Vm vm) {
  vm.set_suspended(is_suspended(resources, vm));
  for (const proto::VmLimit* limit : list_vm_limits(resources, vm)) {
    lower_limits(*vm.mutable_limits(), limit->limits());
  }
  return vm;
}

proto::TrafficLimits resolve_limits(const ResourceSet& resources, const proto::Vm& vm) {
  const proto::Gateway& gateway = get_gateway(resources, vm);
  proto::TrafficLimits limits;
  for (const TrafficLimitField& field : kTrafficLimitFields) {
    (limits.*field.set_value)((gateway.*field.get_gateway_value)());
  }
  if (const proto::Tenant* tenant = find_tenant(resources, gateway)) {
    lower_limits(limits, tenant->vm_ceilings());
  }
  for (const proto::VmLimit* limit : list_vm_limits(resources, vm)) {
    lower_limits(limits, limit->limits());
  }
  return limits;
}

std::uint64_t hash_policy(std::uint64_t digest, const ResourceSet& resources,
                          const proto::Gateway& gateway) {
  const proto::Tenant* tenant = find_tenant(resources, gateway);
  return tenant != nullptr ? hash_version(digest, *tenant) : digest;
}

std::uint64_t hash_policy(std::uint64_t digest, const ResourceSet& resources, const proto::Vm& vm) {
  for (const proto::VmLimit* limit : list_vm_limits(resources, vm)) {
    digest = hash_version(digest, *limit);
  }
  return digest;
}

void PolicyTargets::add_resource(proto::ResourceKind kind, const std::string& name) {
  if (kind == proto::RESOURCE_KIND_TENANT) {
    tenant_names_.insert(name);
  } else if (kind == proto::RESOURCE_KIND_VM_LIMIT) {
    limit_names_.insert(name);
  }
}

std::vector<const proto::Gateway*> PolicyTargets::list_gateways(
    const ResourceSet& resources) const {
  std::vector<const proto::Gateway*> gateways;
  for (const std::string& name : tenant_names_) {
    std::ranges::copy(resources.list_tenant_gateways(name), std::back_inserter(gateways));
  }
  return gateways;
}

std::vector<const proto::Vm*> PolicyTargets::list_vms(const ResourceSet& resources) const {
  std::vector<const proto::Vm*> vms;
  for (const std::string& name : limit_names_) {
    std::ranges::copy(list_limited_vms(resources, name), std::back_inserter(vms));
  }
  return vms;
}

bool is_restricted(const ResourceSet& resources, const proto::Vm& vm) {
  return !vm.guest_id().empty() || !resources.get_settings().denied_destinations().empty() ||
         count_tenant_rules(get_gateway(resources, vm)) != 0 ||
         !get_gateway(resources, vm).source_rules().empty() ||
         !list_vm_limits(resources, vm).empty() ||
         resolve_limits(resources, vm).max_kbit_per_second() != 0;
}

bool has_restricted_vm(const ResourceSet& resources, const proto::Host& host) {
  return std::ranges::any_of(resources.get_host_vm_uids(host.uid()), [&](std::uint64_t vm_uid) {
    return is_restricted(resources, *resources.get_vms().find_by_uid(vm_uid));
  });
}

}  // namespace blocknat
