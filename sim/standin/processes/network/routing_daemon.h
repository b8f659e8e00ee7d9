#pragma once

#include <future>
#include <memory>

#include "border/bfd/bfd_responder.h"
#include "dev/network_namespace.h"
#include "protocol/link.h"

namespace blocknat::sim {

/// Stands in for BIRD on a border: it follows the daemon's BFD sessions, and has a default
/// route while the router is reachable.
class RoutingDaemon {
 public:
  static Result<std::unique_ptr<RoutingDaemon>> start(dev::NetworkNamespace border_namespace);

  /// Exchanges the BFD packets that are due, and returns what the border announces.
  link::HelloState poll_sessions(MonotonicTime current_time);

  /// Starts to add or delete the route, unless an earlier change is still in progress. It never
  /// blocks, because netlink may. Returns the error of an earlier change.
  [[nodiscard]] Status set_router_reachable(bool is_reachable);

 private:
  using Neighbor = border::BfdResponder::Neighbor;

  explicit RoutingDaemon(dev::NetworkNamespace border_namespace);
  Status open_socket();

  dev::NetworkNamespace namespace_;
  FileDescriptor socket_;
  border::BfdResponder::Neighbors neighbors_;
  bool has_default_route_ = true;
  std::future<Status> route_change_;
};

}  // namespace blocknat::sim
