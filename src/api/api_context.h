#pragma once

#include "api/request.h"
#include "api/step_scheduler.h"
#include "api/usage_cache.h"
#include "api/vm_departures.h"
#include "base/wall_time.h"
#include "config/config_node.h"
#include "controller/interface/control_plane.h"
#include "io/worker_thread.h"
#include "state/resources/access_scope.h"
#include "state/resources/resource_kind.h"

namespace blocknat::api {

/// What the route handlers share. It is used on the loop's thread only.
struct ApiContext {
  EventLoop& loop;
  controller::ControlPlane& control_plane;
  std::function<WallTime()> get_wall_time;
  UsageCache usage_cache{control_plane};
  VmDepartures vm_departures{control_plane};
  StepScheduler steps{loop, control_plane};
  /// Decodes and plans large manifests.
  WorkerThread planning_worker{loop};
  /// This controller has caught up with the cluster since it started.
  bool has_caught_up = false;

  const ResourceSet& get_resources() const { return control_plane.get_state().get_resources(); }
  const LeaseMap& get_leases() const { return control_plane.get_state().get_leases(); }

  /// Throws ApiError while the state may come from an old or empty disk.
  void require_caught_up() const {
    if (!has_caught_up) {
      throw ApiError(ErrorCode::Unavailable,
                     "controller {} has not caught up with the cluster; see `blocknat status`",
                     control_plane.get_cluster_status().name);
    }
  }

  /// Returns the resource called `name`, or throws ApiError. One outside `scope` is not found.
  template <typename Resource>
  const Resource& require_resource(const std::string& name,
                                   const proto::AccessScope& scope = {}) const {
    require_caught_up();
    const Resource* resource =
        ResourceTraits<Resource>::get_table(get_resources()).find_by_name(name);
    if (resource == nullptr || !is_in_scope(scope, get_resources(), *resource)) {
      throw ApiError(ErrorCode::NotFound, "{} {} not found",
                     get_kind_name(ResourceTraits<Resource>::kKind), config::quote_input(name));
    }
    return *resource;
  }

  /// Returns the resource selected by the query parameter named after its kind, or nullptr if the
  /// parameter is absent.
  template <typename Resource>
  const Resource* find_filter(const Request& request) const {
    const std::string_view parameter = get_kind_name(ResourceTraits<Resource>::kKind);
    return request.parameters.contains(parameter)
               ? &require_resource<Resource>(request.get_text(parameter), request.scope)
               : nullptr;
  }
};

}  // namespace blocknat::api
