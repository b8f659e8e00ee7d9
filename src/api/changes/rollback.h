#pragma once

#include <span>

#include "history/change_search.h"
#include "state/resources/resource_set.h"

namespace blocknat::api {

/// Returns the request that restores each resource of `changes` to its previous content. A resource
/// that already has that content is left out, so a rollback may be repeated. Throws ApiError if a
/// resource has changed again since.
proto::ApplyRequest plan_rollback(const ResourceSet& resources,
                                  std::span<const history::RecordedChange> changes);

}  // namespace blocknat::api
