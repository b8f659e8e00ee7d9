#include "attachment/interface_watcher.h"

#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>
#include <spdlog/spdlog.h>

#include "attachment/guard.h"
#include "io/background_cpus.h"
#include "io/clock.h"
#include "io/device/netlink.h"
#include "io/device/routing_request.h"

namespace blocknat::attachment {
namespace {

/// For what the kernel does not announce: drop counters, tcx programs, and the legacy iptables
/// and ebtables.
constexpr Duration kPollInterval = 5s;
constexpr Duration kRetryInterval = 50ms;
constexpr Duration kGuardRetryInterval = 1min;
/// Limits the passes, and their use of the RTNL lock, under a stream of notifications.
constexpr Duration kMinPassGap = 5ms;
constexpr std::uint32_t kIpv4SettingsGroup = 1U << (RTNLGRP_IPV4_NETCONF - 1U);

/// Reads the neighbor notifications. Returns true if a bridge may have lost an entry that keeps it
/// from flooding a VM's frames. Unlike the entries that age, those are local or static.
bool read_bridge_entry_loss(int descriptor) {
  bool has_loss = false;
  const bool is_complete = read_routing_notifications(descriptor, [&](const nlmsghdr* message) {
    const auto& entry = get_body<ndmsg>(message);
    has_loss |= message->nlmsg_type == RTM_DELNEIGH && entry.ndm_family == AF_BRIDGE &&
                (entry.ndm_state & (NUD_PERMANENT | NUD_NOARP)) != 0;
  });
  return has_loss || !is_complete;
}

}  // namespace

InterfaceWatcher::InterfaceWatcher(const ReconcilerOptions& options,
                                   std::function<void(ReconcileResult)> on_result)
    : on_result_(std::move(on_result)),
      guest_watcher_(options.guest_watcher),
      thread_([this, options] {
        move_to_background_cpus();
        reconciler_.emplace(guests_.emplace(loop_, options.data_directory / "guests"),
                            options.underlay_address, options.vm_mtu, options.guest_watcher);
        subscribe(RTMGRP_LINK | RTMGRP_TC | RTMGRP_IPV4_RULE | kIpv4SettingsGroup, NETLINK_ROUTE);
        subscribe(RTMGRP_NEIGH, NETLINK_ROUTE, [this](int descriptor) {
          return read_bridge_entry_loss(descriptor) || reconciler_.value().has_disarmed_watch();
        });
        subscribe(1U << (NFNLGRP_NFTABLES - 1U), NETLINK_NETFILTER);
        if (guest_watcher_) {
          guest_watcher_->start_listener(loop_, [this] { schedule_pass(); });
        }
        loop_.run();
      }) {}

InterfaceWatcher::~InterfaceWatcher() {
  loop_.post([this] { loop_.stop(); });
  thread_.join();
  if (guest_watcher_) {
    guest_watcher_->reset_listener();
  }
}

void InterfaceWatcher::set_requests(VmRequests requests, std::function<void()> on_pass,
                                    std::function<void(bool)> on_saved) {
  loop_.post([this, requests = std::move(requests), on_pass = std::move(on_pass),
              on_saved = std::move(on_saved)] {
    reconciler_.value().apply_requests(requests);
    guests_.value().save_records(on_saved);  // The pass can wait long for the RTNL lock.
    has_requests_ = true;
    pass_callbacks_.push_back(on_pass);
    schedule_pass();
  });
}

void InterfaceWatcher::subscribe(std::uint32_t groups, int protocol,
                                 const std::function<bool(int)>& needs_pass) {
  Result<FileDescriptor> socket = open_routing_notifications(groups, protocol);
  if (!socket) {
    spdlog::warn("{}; changes are found by polling", socket.error().message);
    return;
  }
  const int descriptor = socket->get();
  Subscription& subscription = subscriptions_.emplace_back();
  subscription.socket = std::move(*socket);
  subscription.watcher.emplace(loop_, descriptor, [this, descriptor, needs_pass] {
    if (!needs_pass) {
      discard_routing_notifications(descriptor);
    }
    if (!needs_pass || needs_pass(descriptor)) {
      schedule_pass();
    }
  });
}

void InterfaceWatcher::schedule_pass() {
  // A pass without the declared VMs would delete a predecessor's gateway ports.
  if (has_requests_) {
    pass_timer_.set_deadline(earliest_pass_time_);
  }
}

void InterfaceWatcher::supervise_guard() {
  if (!guest_watcher_ || get_monotonic_time() < guard_retry_time_) {
    return;
  }
  if (const Status status = ensure_guard(*guest_watcher_); !status) {
    spdlog::warn("the fast path will stop when the agent exits: {}", status.error().message);
    guard_retry_time_ = get_monotonic_time() + kGuardRetryInterval;
  }
}

void InterfaceWatcher::run_pass() {
  supervise_guard();
  ReconcileResult result = reconciler_.value().reconcile_interfaces();
  const Duration delay = result.needs_retry ? kRetryInterval : kPollInterval;
  const bool is_complete = result.is_complete;
  on_result_(std::move(result));
  if (is_complete) {
    for (const std::function<void()>& callback : std::exchange(pass_callbacks_, {})) {
      callback();
    }
  }
  guests_.value().save_records([](bool /*is_durable*/) {});
  earliest_pass_time_ = get_monotonic_time() + kMinPassGap;
  pass_timer_.set_timeout(delay);
}

}  // namespace blocknat::attachment
