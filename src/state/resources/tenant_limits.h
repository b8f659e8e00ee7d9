#pragma once

#include <functional>

#include "base/result.h"
#include "protocol/resources.pb.h"

/// A tenant may tighten what an operator has set on its gateways, and return to the operator's
/// values, but never exceed them. Each check returns the first violation.
namespace blocknat {

/// Checks a tenant's declaration of the existing gateway `current`. A field that this file does not
/// list is reserved for operators.
Status check_tenant_gateway(const proto::Gateway& declared, const proto::Gateway& current);

/// Checks that `destination` has all that an operator has imposed on the VMs of `source`.
Status check_restrictions_kept(const proto::Gateway& source, const proto::Gateway& destination);

/// Returns the drain of `address` if an operator has started it, or null.
const proto::AddressDrain* find_operator_drain(const proto::Gateway& gateway,
                                               std::uint32_t address);

/// Sets `gateway.operator_limits` for an update of `current` by its tenant.
void keep_operator_limits(const proto::Gateway& current, proto::Gateway& gateway);

/// Sets `gateway.operator_limits` for an operator's patch of `current`. Only the limits for whose
/// key `is_patched` returns true become the operator's.
void patch_operator_limits(const proto::Gateway& current,
                           const std::function<bool(std::string_view)>& is_patched,
                           proto::Gateway& gateway);

/// Keeps the `operator_limits` of an operator's declaration, which a patch or a rollback sets, only
/// if the values of `gateway` are stricter.
void normalize_operator_limits(proto::Gateway& gateway);

}  // namespace blocknat
