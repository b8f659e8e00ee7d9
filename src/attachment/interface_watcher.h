#pragma once

#include <functional>
#include <list>
#include <optional>
#include <thread>

#include "attachment/interface_reconciler.h"
#include "io/event_loop.h"

namespace blocknat::attachment {

struct ReconcilerOptions {
  std::filesystem::path data_directory;
  Ipv4Address underlay_address;
  /// For the TAPs that the agent creates.
  unsigned vm_mtu = 1500;
  /// Null without BPF maps.
  std::shared_ptr<fastpath::GuestWatcher> guest_watcher;
};

/// Runs an InterfaceReconciler on a thread of its own, after each change of the VMs, the interfaces
/// or the host's rules. Netlink requests wait for the kernel's RTNL lock, which any other change of
/// an interface holds for tens of milliseconds.
class InterfaceWatcher {
 public:
  /// `on_result` runs on the new thread.
  InterfaceWatcher(const ReconcilerOptions& options,
                   std::function<void(ReconcileResult)> on_result);
  ~InterfaceWatcher();

  /// Replaces the declared VMs. The other thread calls `on_pass` after the result of the next
  /// pass, and passes `on_saved` to GuestStore::save_records.
  void set_requests(VmRequests requests, std::function<void()> on_pass,
                    std::function<void(bool)> on_saved);

 private:
  struct Subscription {
    FileDescriptor socket;
    std::optional<ReadWatcher> watcher;
  };

  /// `needs_pass` reads the notifications from its argument. If it is empty, each starts a pass.
  void subscribe(std::uint32_t groups, int protocol,
                 const std::function<bool(int)>& needs_pass = {});
  void schedule_pass();
  void supervise_guard();
  void run_pass();

  std::function<void(ReconcileResult)> on_result_;
  std::shared_ptr<fastpath::GuestWatcher> guest_watcher_;
  MonotonicTime guard_retry_time_;
  EventLoop loop_;
  std::optional<GuestStore> guests_;
  std::optional<InterfaceReconciler> reconciler_;
  bool has_requests_ = false;
  std::vector<std::function<void()>> pass_callbacks_;
  std::list<Subscription> subscriptions_;
  MonotonicTime earliest_pass_time_;
  Timer pass_timer_{loop_, [this] { run_pass(); }};
  std::jthread thread_;
};

}  // namespace blocknat::attachment
