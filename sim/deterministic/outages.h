#pragma once

#include "sim/deterministic/world.h"

namespace blocknat::deterministic {

/// Adds or removes a partition between `host` and every controller, by the sign of `change`.
void isolate_from_controllers(World& world, const Node& host, int change);

/// Takes nodes of a healthy region down, and checks that the others do their work or wait as the
/// rules require. Afterwards every node runs again.
void run_outage(World& world);

/// Leaves a commit only in the snapshots of the borders, and requires a cold start that has it.
void erase_commit_from_controllers(World& world);

/// Replaces busy VMs in a full pool, so that their successors use each block as soon as it is free.
void replace_vms_in_full_pool(World& world);

}  // namespace blocknat::deterministic
