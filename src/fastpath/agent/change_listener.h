#pragma once

#include <linux/futex.h>

#include <functional>
#include <list>
#include <memory>
#include <optional>

#include "fastpath/bpf/host_watch.h"
#include "fastpath/bpf_map.h"
#include "io/event_loop.h"

namespace blocknat::fastpath {

/// The pinned maps of the watches, which the agent shares with its guard.
struct WatchMaps {
  std::span<GuestWatch> get_watches() const { return guest_watches.get_elements<GuestWatch>(); }
  HostWatch& get_host() const { return host_watch.get_elements<HostWatch>().front(); }
  bool is_listening(Listener listener) const;
  /// Disarms every watch if the listeners have ended, because a change may have been missed.
  void disarm_unless_observed() const;

  BpfMap guest_watches;
  BpfMap host_watch;
  BpfMap settings;
};

/// Netlink sockets whose filters stop a VM's fast path at each change that may concern it, before
/// the system call that makes the change returns. They need no thread, and so work while the
/// process is paused. The fast path also stops when the last listener's thread ends.
///
/// | Change                                                | The filter              |
/// | ----------------------------------------------------- | ----------------------- |
/// | A new nftables chain or rule, qdisc or tc filter      | Adds to the RuleState   |
/// | The interface joins a bridge or a switch              | Adds to the RuleState   |
/// | A TAP is closed, or a veth's peer changes namespaces  | Disarms the GuestWatch  |
/// | A persistent TAP's replies may get a queue            | Disarms the GuestWatch  |
class ChangeListener {
 public:
  /// Replaces any other listener of `role`. Call it on the thread of `loop`, which must hold no
  /// robust mutex, and must end before the result is destroyed. `on_change` follows each effect of
  /// a filter.
  static Result<std::unique_ptr<ChangeListener>> start(EventLoop& loop, WatchMaps maps,
                                                       Listener role,
                                                       const std::function<void()>& on_change);

  bool is_replaced() const { return flow::load_shared(*word_) != thread_id_; }

 private:
  struct Subscription {
    FileDescriptor socket;
    std::optional<ReadWatcher> watcher;
  };

  ChangeListener() = default;
  Status register_thread(Listener role);

  WatchMaps maps_;
  std::list<Subscription> subscriptions_;
  std::uint32_t* word_ = nullptr;
  std::uint32_t thread_id_ = 0;
  robust_list_head robust_head_{};
  robust_list robust_entry_{};
};

}  // namespace blocknat::fastpath
