#pragma once

#include "api/api_context.h"
#include "io/daemon/metrics.h"

namespace blocknat::api {

/// Exports the region's state. Series are per gateway or border, never per host or VM.
void collect_cluster_metrics(ApiContext& context, MetricsWriter& writer);
/// Exports the series of each gateway in steps, and then calls `finish`. `writer` must live as
/// long.
void collect_gateway_metrics(ApiContext& context, MetricsWriter& writer,
                             std::function<void()> finish);

}  // namespace blocknat::api
