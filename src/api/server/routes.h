#pragma once

#include "api/api_context.h"
#include "api/router.h"
#include "api/server/history_queries.h"

/// Route groups, one per source file. docs/openapi.yaml specifies every route.
namespace blocknat::api {

void add_status_routes(Router& router, ApiContext& context);
void add_resource_routes(Router& router, ApiContext& context);
void add_lease_routes(Router& router, ApiContext& context);
void add_change_routes(Router& router, ApiContext& context);
void add_zone_routes(Router& router, ApiContext& context);
void add_patch_routes(Router& router, ApiContext& context);
void add_traffic_routes(Router& router, ApiContext& context);
void add_reload_routes(Router& router, ApiContext& context);
void add_history_routes(Router& router, ApiContext& context, HistoryQueries& queries);
void add_change_history_routes(Router& router, ApiContext& context, HistoryQueries& queries);

}  // namespace blocknat::api
