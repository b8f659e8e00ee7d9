#pragma once

#include "base/result.h"
#include "state/resources/resource_set.h"

namespace blocknat::api {

/// Adds the deletions of the gateways and VMs of `tenant` that `request` does not name. Each fails
/// if its resource has changed since `resources`, as by a move to another tenant. Fails if
/// `request` declares another tenant's gateway or VM.
Result<proto::ApplyRequest> add_tenant_deletions(const ResourceSet& resources,
                                                 const std::string& tenant,
                                                 proto::ApplyRequest request);

}  // namespace blocknat::api
