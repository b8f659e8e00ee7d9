#pragma once

#include "io/daemon/metrics.h"
#include "vhost_path/guest_directory.h"
#include "vhost_path/uplink/uplinks.h"

namespace blocknat::vhost_path {

struct VhostOptions {
  std::filesystem::path socket_directory = "/run/blocknat-vhost";
  std::filesystem::path pin_directory;
  std::vector<UplinkOptions> uplinks;
  std::size_t thread_count = 1;
  /// Thread N runs on element N, modulo their number. Empty for any CPU.
  std::vector<unsigned> cpus;
  Endpoint metrics;
};

/// Connects the guests and the uplinks to the packet threads, and those to the agent's maps.
class VhostDaemon {
 public:
  static Result<std::unique_ptr<VhostDaemon>> start(EventLoop& loop, VhostOptions options);

 private:
  VhostDaemon(EventLoop& loop, VhostOptions options);
  Status start_threads();
  void poll_changes();
  void refresh_maps();
  Status check_ready() const;
  void write_metrics(MetricsWriter& metrics);

  VhostOptions options_;
  Uplinks uplinks_;
  ForwardingState state_;
  PacketThreads threads_;
  GuestDirectory guests_;
  /// Why `state_` has no maps.
  std::string map_error_;
  Timer poll_timer_;
  std::unique_ptr<HttpServer> monitoring_server_;
};

}  // namespace blocknat::vhost_path
