#pragma once

#include <memory>

#include "api/router.h"
#include "base/wall_time.h"
#include "controller/interface/control_plane.h"
#include "history/history_writer.h"
#include "io/daemon/metrics.h"

namespace blocknat::api {

/// The HTTPS API of one controller. docs/openapi.yaml specifies it.
class ApiServer {
 public:
  /// The server observes `control_plane`, which must not process input after the server is
  /// destroyed.
  static Result<std::unique_ptr<ApiServer>> create(EventLoop& loop, const TlsContext& tls,
                                                   Endpoint endpoint,
                                                   const history::HistoryOptions& history_options,
                                                   controller::ControlPlane& control_plane,
                                                   std::function<WallTime()> get_wall_time);
  virtual ~ApiServer() = default;

  /// For routes that other components serve.
  virtual Router& get_router() = 0;
  virtual void collect_metrics(MetricsWriter& writer) = 0;
  /// See MonitoringHandlers::collect_slow_metrics.
  virtual void collect_slow_metrics(MetricsWriter& writer, std::function<void()> finish) = 0;
};

}  // namespace blocknat::api
