#pragma once

#include <boost/json/array.hpp>

#include "controller/interface/control_plane.h"

namespace blocknat::api {

/// Returns the capacity problems, unsafe timeouts and unannounced addresses that the gateways
/// touched by `change_set` have after it. The change need not be committed yet.
boost::json::array list_gateway_warnings(controller::ControlPlane& control_plane,
                                         const proto::ResourceChangeSet& change_set);

}  // namespace blocknat::api
