#pragma once

#include <set>

#include "state/resources/resource_set.h"

/// The policy in force on a VM, from the settings, its tenant, its gateway and its VmLimits.
namespace blocknat {

const proto::Tenant* find_tenant(const ResourceSet& resources, const proto::Gateway& gateway);

/// Returns whether `vm` or its tenant is suspended.
bool is_suspended(const ResourceSet& resources, const proto::Vm& vm);

/// Returns the limits that have the name or the `guest_id` of `vm`.
std::vector<const proto::VmLimit*> list_vm_limits(const ResourceSet& resources,
                                                  const proto::Vm& vm);
/// Returns the VMs to which a limit called `limit_name` applies.
std::vector<const proto::Vm*> list_limited_vms(const ResourceSet& resources,
                                               const std::string& limit_name);

/// Returns `gateway` with its tenant's ceilings applied.
proto::Gateway resolve_gateway(const ResourceSet& resources, proto::Gateway gateway);
/// Returns `vm` with its tenant's suspension, and with `limits`.
proto::Vm resolve_vm(const ResourceSet& resources, proto::Vm vm);
/// Returns the lowest limits of `vm`, its gateway and its tenant.
proto::TrafficLimits resolve_limits(const ResourceSet& resources, const proto::Vm& vm);

/// Each returns `digest` combined with the versions of the other resources that resolve_gateway or
/// resolve_vm reads. A VM's tenant counts only with its gateway.
std::uint64_t hash_policy(std::uint64_t digest, const ResourceSet& resources,
                          const proto::Gateway& gateway);
std::uint64_t hash_policy(std::uint64_t digest, const ResourceSet& resources, const proto::Vm& vm);

/// The gateways and VMs whose policy depends on some tenants and VM limits.
class PolicyTargets {
 public:
  /// Ignores a reference to another kind of resource.
  void add_resource(proto::ResourceKind kind, const std::string& name);

  std::vector<const proto::Gateway*> list_gateways(const ResourceSet& resources) const;
  /// A VM may appear twice.
  std::vector<const proto::Vm*> list_vms(const ResourceSet& resources) const;

 private:
  std::set<std::string> tenant_names_;
  std::set<std::string> limit_names_;
};

/// Returns whether an agent of release 0.2.0 could attach `vm` to another guest, or would ignore
/// one of its rules or limits.
bool is_restricted(const ResourceSet& resources, const proto::Vm& vm);
bool has_restricted_vm(const ResourceSet& resources, const proto::Host& host);

}  // namespace blocknat
