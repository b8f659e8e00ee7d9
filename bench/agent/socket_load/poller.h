#pragma once

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <span>

#include "io/file_descriptor.h"

namespace blocknat::bench {

/// A level-triggered epoll set. Closing a descriptor removes it.
class Poller {
 public:
  void watch_descriptor(int descriptor, std::uint32_t events, int operation = EPOLL_CTL_ADD) {
    epoll_event event{.events = events, .data = {.fd = descriptor}};
    epoll_ctl(epoll_.get(), operation, descriptor, &event);
  }

  std::span<const epoll_event> wait_for_events(int timeout_ms) {
    const int count = epoll_wait(epoll_.get(), events_.data(), kMaxEventCount, timeout_ms);
    return {events_.data(), static_cast<std::size_t>(std::max(count, 0))};
  }

 private:
  static constexpr int kMaxEventCount = 256;

  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::array<epoll_event, kMaxEventCount> events_{};
};

}  // namespace blocknat::bench
