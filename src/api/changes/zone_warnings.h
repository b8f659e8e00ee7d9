#pragma once

#include <string>
#include <vector>

#include "controller/interface/control_plane.h"

namespace blocknat::api {

/// Returns list_zone_risks after `change_set`, if that changes a border or a host.
std::vector<std::string> list_zone_warnings(const controller::ControlPlane& control_plane,
                                            const proto::ResourceChangeSet& change_set);

}  // namespace blocknat::api
