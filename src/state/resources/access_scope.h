#pragma once

#include "state/resources/apply_error.h"
#include "state/resources/resource_set.h"

/// What a client with a limited proto::AccessScope may read and change.
namespace blocknat {

inline bool is_unlimited(const proto::AccessScope& scope) {
  return scope.owner_case() == proto::AccessScope::OWNER_NOT_SET;
}

/// Each overload returns whether a client with `scope` may read a resource of `resources`.
bool is_in_scope(const proto::AccessScope& scope, const ResourceSet& resources,
                 const proto::Border& border);
bool is_in_scope(const proto::AccessScope& scope, const ResourceSet& resources,
                 const proto::Host& host);
bool is_in_scope(const proto::AccessScope& scope, const ResourceSet& resources,
                 const proto::Gateway& gateway);
bool is_in_scope(const proto::AccessScope& scope, const ResourceSet& resources,
                 const proto::Vm& vm);
bool is_in_scope(const proto::AccessScope& scope, const ResourceSet& resources,
                 const proto::Tenant& tenant);
bool is_in_scope(const proto::AccessScope& scope, const ResourceSet& resources,
                 const proto::VmLimit& limit);
bool is_in_scope(const proto::AccessScope& scope, const ResourceSet& resources,
                 const proto::AddressPool& pool);

/// Rejects a request that changes more than `request.scope()` allows:
/// - A host may create, update and delete VMs that are on it both before and after the change. A VM
///   therefore moves only if its host deletes it, or allows a migration that the other host
///   completes.
/// - A tenant may update its gateways, drain its addresses, and move its addresses and VMs between
///   those gateways, as long as it loosens nothing that an operator has set: see tenant_limits.h.
/// - Neither may change a suspended VM, or give its address in its gateway to another VM.
/// - A suspended tenant may change nothing, and a host may not give its VMs to another tenant.
tl::expected<void, proto::ApplyError> check_request_scope(const ResourceSet& resources,
                                                          const proto::ApplyRequest& request);

}  // namespace blocknat
