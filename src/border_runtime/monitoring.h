#pragma once

#include <span>

#include "border/bfd/bfd_responder.h"
#include "border/border_core.h"
#include "border/paths/path_monitor.h"
#include "border_runtime/bird_monitor.h"
#include "border_runtime/worker.h"
#include "io/daemon/metrics.h"

namespace blocknat::border {

/// Everything that it refers to must outlive the handlers.
struct MonitoringSources {
  const BorderCore& core;
  std::span<const std::unique_ptr<Worker>> workers;
  /// May be null.
  const fastpath::BorderFastPath* fast_path;
  const PathReport& path_report;
  /// Empty with stand-in routers.
  std::string tun_name;
  /// Null without `--bird-socket`.
  const BirdMonitor* bird_monitor;
  /// Null with stand-in routers.
  const BfdResponder* bfd_responder;
};

/// Returns the handlers of /metrics, /readyz, /status and /leases.
MonitoringHandlers make_monitoring_handlers(const MonitoringSources& sources);

}  // namespace blocknat::border
