#pragma once

#include "agent/control/host_components.h"
#include "base/time.h"
#include "protocol/diagnostics.pb.h"

namespace blocknat::agent {

/// Answers `request` about `host`, with at most 10,000 flows and 10,000 destinations.
proto::DiagnosticsResponse answer_query(const HostComponents& host,
                                        const proto::DiagnosticsRequest& request,
                                        MonotonicTime current_time);

/// Returns the approximate processing time of answer_query.
Duration estimate_query_cost(const HostComponents& host, const proto::DiagnosticsRequest& request);

}  // namespace blocknat::agent
