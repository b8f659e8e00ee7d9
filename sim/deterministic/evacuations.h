#pragma once

#include "sim/deterministic/world.h"

namespace blocknat::deterministic {

/// Kills or cuts off the first zone of a world with zones, and declares its VMs on other hosts
/// while their pool is full. Afterwards every node runs again.
void evacuate_zone(World& world);

}  // namespace blocknat::deterministic
