#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <thread>

#include "attachment/open_interface.h"
#include "io/event_loop.h"

namespace blocknat::attachment {

/// Detects on the packet thread what has happened to a TAP since the last pass of the
/// InterfaceReconciler: a guest's has been closed, or the agent's has another bridge or guest port.
/// Linux queues the link notification before the call that makes such a change returns.
///
/// Its own thread makes every netlink call. The checks wait only until that has read the queued
/// notifications, and fail while it lists the links, which needs the RTNL lock.
class TapMonitor {
 public:
  TapMonitor() = default;
  ~TapMonitor();

  /// Blocks until the links have been listed, or for at most 1 s.
  void wait_for_links();
  /// Returns false if another process than that of `binding` may have the VM's TAP, or its
  /// device has lost its label.
  bool has_guest(const Binding& binding, bool is_own_tap);
  /// Returns false if the agent's TAP leads to another device than that of `binding`.
  bool has_guest_port(const Binding& binding);

 private:
  void run_thread();
  void read_notifications();
  void record_link(const Link& link);
  /// Returns whether the links cover every change until now.
  bool wait_for_notifications(std::unique_lock<std::mutex>& lock);

  EventLoop loop_;
  Timer retry_timer_{loop_, [this] { read_notifications(); }};
  FileDescriptor socket_;
  /// Shows another thread whether `socket_` has a notification.
  FileDescriptor epoll_;
  /// Guards the rest, and the reading of `socket_`.
  std::mutex mutex_;
  std::condition_variable has_read_;
  /// Keyed by interface index.
  std::map<unsigned, Link> taps_;
  std::map<unsigned, std::vector<std::string>> labels_;
  /// The index of each bridge with that of each of its ports.
  std::set<std::pair<unsigned, unsigned>> ports_;
  bool is_complete_ = false;
  std::jthread thread_{[this] { run_thread(); }};
};

}  // namespace blocknat::attachment
