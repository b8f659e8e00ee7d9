#pragma once

#include <filesystem>
#include <optional>

#include "base/prefix.h"
#include "border_runtime/bird_route_file.h"
#include "io/worker_thread.h"
#include "protocol/border_health.pb.h"

namespace blocknat::border {

/// Polls BIRD's control socket on a thread of its own, so that a stalled BIRD delays nothing. It
/// also has BIRD load the routes of the address pools.
class BirdMonitor {
 public:
  /// Returns nothing while the pools are unknown.
  using PrefixSource = std::function<std::optional<std::vector<Ipv4Prefix>>()>;

  /// With an empty `socket_path` it does nothing. It creates `routes_path` for the first prefix.
  BirdMonitor(EventLoop& loop, std::filesystem::path socket_path, std::filesystem::path routes_path,
              PrefixSource get_pool_prefixes);

  /// Empty until the first poll has ended. A BIRD that is not running has no sessions.
  const std::optional<proto::RoutingStatus>& get_status() const { return status_; }

 private:
  void start_poll();

  std::filesystem::path socket_path_;
  PrefixSource get_pool_prefixes_;
  /// Only the worker uses it.
  std::shared_ptr<BirdRouteFile> route_file_;
  std::optional<proto::RoutingStatus> status_;
  Timer poll_timer_;
  std::unique_ptr<WorkerThread> worker_;
};

}  // namespace blocknat::border
