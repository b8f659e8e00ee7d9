#pragma once

#include "base/identity.h"
#include "state/resources/apply_error.h"

namespace blocknat::api {

/// Rejects a request for operator policy or address pools that `role` may not make, or that a node
/// of an earlier release would ignore. check_request_scope further limits tenants and hypervisors.
tl::expected<void, proto::ApplyError> check_policy_requirements(const proto::ApplyRequest& request,
                                                                Role role,
                                                                std::uint64_t enabled_features);

}  // namespace blocknat::api
