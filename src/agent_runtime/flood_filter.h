#pragma once

#include "agent/overload/flood_limiter.h"
#include "io/datagram/datagram_socket.h"
#include "io/event_loop.h"

namespace blocknat::agent {

/// Replaces the socket filter of `tunnel_socket` with one that enforces `limits` on each frame, for
/// which it disables GRO. The kernel counts what it drops in DatagramSocket::query_loss_count, so
/// those packets still keep holds from ending (S10).
Status set_flood_limits(const DatagramSocket& tunnel_socket, const FloodLimits& limits);

/// Keeps the filter of an unbundled tunnel socket equal to the limits of a FloodLimiter.
class FloodFilter {
 public:
  /// Replaces the filter that a previous process left on an inherited socket.
  FloodFilter(EventLoop& loop, const DatagramSocket& tunnel_socket, FloodLimiter& limiter);

  /// Called after each batch that leaves a backlog. An overflow leaves a long one.
  void check_overflow();
  /// Called after each read of the socket.
  void update_filter();

 private:
  void install_limits();

  const DatagramSocket& tunnel_socket_;
  FloodLimiter& limiter_;
  FloodLimits installed_limits_;
  MonotonicTime next_log_time_;
  Timer timer_;
};

}  // namespace blocknat::agent
