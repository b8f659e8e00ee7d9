#pragma once

#include "fastpath/bpf_object.h"
#include "io/daemon/metrics.h"

namespace blocknat::fastpath {

/// Writes the metrics that agents and borders share. `object` is null without a fast path.
/// `failure_count` is the number of attachments and map updates that are waiting for a retry.
void write_metrics(const BpfObject* object, MetricsWriter& writer, std::size_t failure_count = 0);
/// The part of write_metrics that needs `object`.
void write_traffic_metrics(const Counters& counters, MetricsWriter& writer);

}  // namespace blocknat::fastpath
