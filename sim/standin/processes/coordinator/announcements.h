#pragma once

#include "sim/standin/processes/run_context.h"

namespace blocknat::sim {

/// Announces each migration of `fault` in a request of its own, as hypervisors do. Blocks until all
/// are committed.
Status announce_migrations(const RunContext& context, const PlannedFault& fault);

}  // namespace blocknat::sim
