#pragma once

#include "base/wall_time.h"
#include "controller/interface/control_plane.h"
#include "usage/usage_service.h"

namespace blocknat::api {

/// Records a placeholder for each host that has leases and has reported no usage period for the
/// current hour, which makes that hour incomplete for the gateways of its VMs.
class PlaceholderRecorder {
 public:
  PlaceholderRecorder(EventLoop& loop, const controller::ControlPlane& control_plane,
                      usage::UsageService& service);

  /// Call it about once a second.
  void handle_timeout(WallTime wall_time, MonotonicTime current_time);

 private:
  using HostKeys = std::unordered_set<std::uint64_t>;

  void record_placeholders(std::int64_t hour, const HostKeys& reporting_hosts);

  EventLoop& loop_;
  const controller::ControlPlane& control_plane_;
  usage::UsageService& service_;
  MonotonicTime check_time_;
  /// The first hour that this controller may not have checked.
  std::optional<std::int64_t> unchecked_hour_;
  /// A check of many silent hosts continues after this one.
  std::string last_host_name_;
};

}  // namespace blocknat::api
