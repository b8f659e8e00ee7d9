#pragma once

#include "sim/standin/scenario/plan.h"

namespace blocknat::sim {

/// Draws the destination of each VmMigration of `plan`, and fills in `migrating_vms`. Fails if a
/// VM has no destination.
Status plan_migrations(Plan& plan);

}  // namespace blocknat::sim
