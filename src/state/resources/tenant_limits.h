#pragma once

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

}  // namespace blocknat
