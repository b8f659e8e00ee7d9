#pragma once

#include <string>
#include <vector>

#include "state/resources/resource_set.h"

namespace blocknat::api {

/// Names the written tenants and VM limits that restrict nothing, as a mistyped one would.
/// `resources` may or may not include `change_set`.
std::vector<std::string> list_policy_warnings(const ResourceSet& resources,
                                              const proto::ResourceChangeSet& change_set);

}  // namespace blocknat::api
