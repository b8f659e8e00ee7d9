#pragma once

#include "api/router.h"
#include "api/server/placeholder_recorder.h"
#include "io/daemon/metrics.h"

namespace blocknat::api {

/// Serves /v1/usage and the gateways' counters from a UsageService, and gives that service the
/// time. The loop must not run after this object is destroyed.
class UsageApi {
 public:
  UsageApi(EventLoop& loop, Router& router, const controller::ControlPlane& control_plane,
           usage::UsageService& service, std::function<WallTime()> get_wall_time);

  void collect_metrics(MetricsWriter& writer) const;

 private:
  void list_usage(const Request& request, const Responder& respond);
  void handle_timeout();

  EventLoop& loop_;
  const controller::ControlPlane& control_plane_;
  usage::UsageService& service_;
  std::function<WallTime()> get_wall_time_;
  PlaceholderRecorder placeholders_;
  std::size_t query_count_ = 0;
  /// The service has yet to take the last wall time.
  bool is_time_queued_ = false;
  Timer timer_;
};

}  // namespace blocknat::api
