#pragma once

#include <optional>
#include <string>

#include "controller/allocation/entry_builder.h"
#include "controller/fencing/fence_barrier.h"
#include "controller/fencing/silence_monitor.h"

namespace blocknat::controller {

/// Executes one attempt of ControlPlane::confirm_zone_down. It keeps no state: each attempt takes
/// the operator's word only for the moment at which it runs (S8).
struct ZoneConfirmation {
  /// Returns nothing once the fences of the zone's hosts are complete.
  std::optional<proto::ApplyError> confirm_zone_down(const std::string& zone,
                                                     MonotonicTime current_time) const;

  ClusterView view;
  const ControllerOptions& options;
  const SilenceMonitor& silence_monitor;
  EntryBuilder& builder;
  FenceBarrier& barrier;
};

}  // namespace blocknat::controller
