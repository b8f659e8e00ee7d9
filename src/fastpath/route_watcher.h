#pragma once

#include <linux/netlink.h>

#include <functional>
#include <memory>
#include <set>
#include <thread>
#include <vector>

#include "fastpath/routes.h"
#include "io/event_loop.h"
#include "io/file_descriptor.h"

namespace blocknat::fastpath {

/// The part of the kernel's routing state that has changed.
class RouteChanges {
 public:
  void add_notification(const nlmsghdr* message);
  void add_everything() { affects_all_ = true; }
  /// Adds all of `other` but its neighbors.
  void add_routes(const RouteChanges& other);

  /// Returns false if only neighbors have changed.
  bool affects_routes() const { return affects_all_ || !prefixes_.empty(); }
  /// Returns whether the route to `destination`, which last led to `neighbor`, may have changed.
  bool affects_route(Ipv4Address destination, const Neighbor& neighbor) const;

 private:
  struct Prefix {
    std::uint32_t network;
    std::uint32_t mask;
  };

  void add_prefix(Prefix prefix);

  bool affects_all_ = false;
  std::vector<Prefix> prefixes_;
  std::set<Neighbor> neighbors_;
};

/// Calls a function on its own thread, which may block in netlink, when links, addresses, routes,
/// rules, neighbors or IPv4 settings change. The first call reports that everything has changed.
class RouteWatcher {
 public:
  using Callback = std::function<void(const RouteChanges&)>;

  explicit RouteWatcher(Callback callback);
  RouteWatcher(const RouteWatcher&) = delete;
  RouteWatcher& operator=(const RouteWatcher&) = delete;
  ~RouteWatcher();

  /// Causes a call without changes. Thread-safe.
  void request_call();

 private:
  void read_notifications();
  void refresh_all();

  Callback callback_;
  EventLoop loop_;
  FileDescriptor socket_;
  std::optional<ReadWatcher> socket_watcher_;
  RouteChanges repeated_changes_;
  Timer repeat_timer_{loop_, [this] { callback_(std::exchange(repeated_changes_, {})); }};
  Timer refresh_timer_{loop_, [this] { refresh_all(); }};
  std::thread thread_;
};

}  // namespace blocknat::fastpath
