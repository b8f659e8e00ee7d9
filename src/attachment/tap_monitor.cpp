#include "attachment/tap_monitor.h"

#include <linux/rtnetlink.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include "io/device/guest_label.h"
#include "io/device/netlink.h"
#include "io/device/routing_request.h"

namespace blocknat::attachment {

namespace {

constexpr Duration kMaxReadDelay = 100ms;
constexpr Duration kMaxListDelay = 1s;
constexpr Duration kRetryInterval = 50ms;

}  // namespace

TapMonitor::~TapMonitor() {
  loop_.post([this] { loop_.stop(); });
}

void TapMonitor::run_thread() {
  socket_ = open_routing_notifications(RTMGRP_LINK).value_or(FileDescriptor());
  epoll_.reset(epoll_create1(EPOLL_CLOEXEC));
  std::optional<ReadWatcher> watcher;
  if (epoll_event event{.events = EPOLLIN};
      epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket_.get(), &event) == 0) {
    watcher.emplace(loop_, socket_.get(), [this] { read_notifications(); });
    read_notifications();
  } else {
    spdlog::error("cannot watch the links, so TAP devices may get no replies: errno={}", errno);
  }
  loop_.run();
}

void TapMonitor::wait_for_links() {
  std::unique_lock lock(mutex_);
  has_read_.wait_for(lock, kMaxListDelay, [this] { return is_complete_; });
}

bool TapMonitor::wait_for_notifications(std::unique_lock<std::mutex>& lock) {
  const auto has_finished = [this] {
    epoll_event event{};
    return !is_complete_ || epoll_wait(epoll_.get(), &event, 1, /*timeout=*/0) == 0;
  };
  return has_read_.wait_for(lock, kMaxReadDelay, has_finished) && is_complete_;
}

void TapMonitor::read_notifications() {
  std::unique_lock lock(mutex_);
  is_complete_ &= read_routing_notifications(socket_.get(), [this](const nlmsghdr* message) {
    // A bridge announces its ports with the family AF_BRIDGE.
    if (const auto& body = get_body<ifinfomsg>(message); body.ifi_family == AF_UNSPEC) {
      taps_.erase(body.ifi_index);
      labels_.erase(body.ifi_index);
      std::erase_if(ports_,
                    [&](const auto& port) { return std::cmp_equal(port.second, body.ifi_index); });
      if (message->nlmsg_type == RTM_NEWLINK) {
        record_link(parse_link(message));
      }
    }
  });
  has_read_.notify_all();
  if (is_complete_) {
    return;
  }
  lock.unlock();
  const Result<LinkTable> links = LinkTable::query();
  lock.lock();
  if (links) {
    taps_.clear();
    labels_.clear();
    ports_.clear();
    for (const auto& [index, link] : links->get_links()) {
      record_link(link);
    }
    is_complete_ = true;
    has_read_.notify_all();
  } else {
    retry_timer_.set_timeout(kRetryInterval);
  }
}

bool TapMonitor::has_guest(const Binding& binding, bool is_own_tap) {
  std::unique_lock lock(mutex_);
  const bool is_current = wait_for_notifications(lock);
  const auto has_label = [&](unsigned index) {
    const auto labels = labels_.find(index);
    return labels != labels_.end() && std::ranges::count(labels->second, binding.label) != 0;
  };
  if (!binding.label.empty() && !(is_current && (has_label(binding.interface_index) ||
                                                 has_label(binding.guest_link_index)))) {
    return false;
  }
  const auto tap = taps_.find(binding.interface_index);
  if (tap == taps_.end()) {
    return !binding.is_guest_tap;  // The links may not have been listed yet.
  }
  const unsigned bridge_index = is_own_tap ? 0 : tap->second.master_index;
  return is_current &&
         compute_interface_id(tap->second, bridge_index, !is_own_tap) == binding.interface_id;
}

bool TapMonitor::has_guest_port(const Binding& binding) {
  std::unique_lock lock(mutex_);
  const bool is_current = wait_for_notifications(lock);
  const auto tap = taps_.find(binding.interface_index);
  const auto is_known_port = [&](const auto& port) {
    return port.second == binding.interface_index || port.second == binding.guest_link_index;
  };
  return is_current && tap != taps_.end() && tap->second.master_index == binding.master_index &&
         std::all_of(ports_.lower_bound({binding.master_index, 0}),
                     ports_.lower_bound({binding.master_index + 1, 0}), is_known_port);
}

void TapMonitor::record_link(const Link& link) {
  if (link.master_kind == "bridge") {
    ports_.emplace(link.master_index, link.index);
  }
  if (std::vector<std::string> labels = list_guest_labels(link); !labels.empty()) {
    labels_[link.index] = std::move(labels);
  }
  if (link.kind == "tun") {
    taps_[link.index] = link;
  }
}

}  // namespace blocknat::attachment
