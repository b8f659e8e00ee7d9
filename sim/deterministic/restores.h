#pragma once

#include "sim/deterministic/world.h"

namespace blocknat::deterministic {

/// Saves a backup, adds borders and raises the timeouts, and restores the backup once or twice
/// while nodes are down, cut off or without their disks. Afterwards every node runs again.
void restore_backup(World& world);

/// Runs `blocknat border confirm-down --unlisted` as soon as the borders have had the time to
/// report, if a leader waits for it. Requires that every border runs and is reachable.
void confirm_unlisted_borders(World& world);

}  // namespace blocknat::deterministic
