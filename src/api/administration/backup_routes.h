#pragma once

#include "api/router.h"
#include "controller/interface/control_plane.h"
#include "store/etcd/store_service.h"

namespace blocknat::api {

/// Adds /v1/backup, /v1/backup/verify, /v1/restore and /v1/force-cold-start.
void add_backup_routes(EventLoop& loop, Router& router, controller::ControlPlane& control_plane,
                       store::StoreService& store);

}  // namespace blocknat::api
