#pragma once

#include <string>
#include <vector>

#include "state/cluster_state.h"

namespace blocknat::api {

/// Returns a warning for each zone whose loss would stop reclamation after `change_set`, if that
/// changes a border. The change need not be committed yet.
std::vector<std::string> list_zone_warnings(const ResourceSet& resources,
                                            const proto::ResourceChangeSet& change_set);

}  // namespace blocknat::api
