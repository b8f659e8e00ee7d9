#pragma once

#include <filesystem>
#include <optional>

#include "io/worker_thread.h"
#include "protocol/border_health.pb.h"

namespace blocknat::border {

/// Polls BIRD's control socket on a thread of its own, so that a stalled BIRD delays nothing.
class BirdMonitor {
 public:
  /// With an empty `socket_path` it does nothing.
  BirdMonitor(EventLoop& loop, std::filesystem::path socket_path);

  /// Empty until the first poll has ended. A BIRD that is not running has no sessions.
  const std::optional<proto::RoutingStatus>& get_status() const { return status_; }

 private:
  void start_poll();

  std::filesystem::path socket_path_;
  std::optional<proto::RoutingStatus> status_;
  Timer poll_timer_;
  std::unique_ptr<WorkerThread> worker_;
};

}  // namespace blocknat::border
