#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "fastpath/route_watcher.h"

namespace blocknat::border {

/// An Ethernet next hop of the default route.
struct RouterHop {
  unsigned interface_index = 0;
  std::array<std::uint8_t, 6> mac_address{};
  /// An address of this machine that the router routes back to it.
  Ipv4Address local_address;

  auto operator<=>(const RouterHop&) const = default;
};

/// Follows the default route and net.ipv4.ip_forward through netlink notifications. Thread-safe.
class KernelRouting {
 public:
  /// `on_change` runs on another thread.
  KernelRouting(std::string tun_name, std::function<void()> on_change)
      : tun_name_(std::move(tun_name)), on_change_(std::move(on_change)) {}

  /// Returns whether the kernel forwards, has a default route through a link with a carrier, and
  /// has the TUN device up.
  bool reaches_router() const { return reaches_router_; }
  /// Returns the hops in sorted order. While there is no default route, they are its last ones.
  std::vector<RouterHop> list_router_hops() const;

 private:
  void apply_changes(const fastpath::RouteChanges& changes);

  std::string tun_name_;
  std::function<void()> on_change_;
  std::atomic<bool> reaches_router_ = false;
  mutable std::mutex mutex_;
  std::vector<RouterHop> hops_;
  /// Only the watcher's thread uses it.
  std::set<fastpath::Neighbor> neighbors_;
  fastpath::RouteWatcher watcher_{std::bind_front(&KernelRouting::apply_changes, this)};
};

bool is_ip_forwarding_disabled();

/// Returns the number of packets for which the queues of the TUN device `name` had no room.
std::uint64_t read_tun_overflow_count(const std::string& name);

}  // namespace blocknat::border
