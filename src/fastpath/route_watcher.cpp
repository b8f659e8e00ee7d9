#include "fastpath/route_watcher.h"

#include <linux/rtnetlink.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/device/netlink.h"
#include "io/device/routing_request.h"

namespace blocknat::fastpath {
namespace {

constexpr std::uint32_t kGroups = RTMGRP_LINK | RTMGRP_NEIGH | RTMGRP_IPV4_IFADDR |
                                  RTMGRP_IPV4_ROUTE | RTMGRP_IPV4_RULE |
                                  1U << (RTNLGRP_IPV4_NETCONF - 1) | 1U << (RTNLGRP_NEXTHOP - 1);
/// Linux may announce the removal of a route or a link before lookups reflect it, so changes are
/// reported a second time.
constexpr Duration kRepeatDelay = 100ms;
/// Path MTUs and most sysctls change without a notification.
constexpr Duration kRefreshInterval = 30s;
constexpr Duration kUnsubscribedRefreshInterval = 200ms;
constexpr std::size_t kMaxPrefixCount = 256;
constexpr int kMaxReadCount = 4096;

}  // namespace

void RouteChanges::add_notification(const nlmsghdr* message) {
  if (message->nlmsg_type == RTM_NEWNEIGH || message->nlmsg_type == RTM_DELNEIGH ||
      message->nlmsg_type == RTM_GETNEIGH) {
    if (const nlattr* address = find_attribute<ndmsg>(message, NDA_DST)) {
      const auto* bytes = static_cast<const std::uint8_t*>(mnl_attr_get_payload(address));
      neighbors_.insert({static_cast<unsigned>(get_body<ndmsg>(message).ndm_ifindex),
                         {bytes, bytes + mnl_attr_get_payload_len(address)}});
    }
    return;
  }
  const bool is_route = message->nlmsg_type == RTM_NEWROUTE || message->nlmsg_type == RTM_DELROUTE;
  const nlattr* network = is_route ? find_attribute<rtmsg>(message, RTA_DST) : nullptr;
  if (network == nullptr) {
    affects_all_ = true;
    return;
  }
  add_prefix(
      {convert_byte_order(mnl_attr_get_u32(network)),
       static_cast<std::uint32_t>(UINT64_MAX << (32U - get_body<rtmsg>(message).rtm_dst_len))});
}

void RouteChanges::add_routes(const RouteChanges& other) {
  affects_all_ |= other.affects_all_;
  for (const Prefix prefix : other.prefixes_) {
    add_prefix(prefix);
  }
}

void RouteChanges::add_prefix(Prefix prefix) {
  affects_all_ |= prefixes_.size() == kMaxPrefixCount;
  if (!affects_all_) {
    prefixes_.push_back(prefix);
  }
}

bool RouteChanges::affects_route(Ipv4Address destination, const Neighbor& neighbor) const {
  return affects_all_ || neighbors_.contains(neighbor) ||
         std::ranges::any_of(prefixes_, [=](Prefix prefix) {
           return (destination.get_value() & prefix.mask) == prefix.network;
         });
}

RouteWatcher::RouteWatcher(Callback callback) : callback_(std::move(callback)) {
  refresh_timer_.set_timeout(0s);
  thread_ = std::thread([this] { loop_.run(); });
}

RouteWatcher::~RouteWatcher() {
  loop_.post([this] { loop_.stop(); });
  thread_.join();
}

void RouteWatcher::request_call() {
  loop_.post([this] { callback_({}); });
}

void RouteWatcher::read_notifications() {
  RouteChanges changes;
  const auto add_notification = [](const nlmsghdr* message, void* context) {
    static_cast<RouteChanges*>(context)->add_notification(message);
    return MNL_CB_OK;
  };
  std::vector<char> buffer(RoutingRequest::kBufferSize);
  for (int read_count = 0; read_count < kMaxReadCount; ++read_count) {
    const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno != ENOBUFS) {
      break;
    }
    if (size < 0 || mnl_cb_run(buffer.data(), size, 0, 0, add_notification, &changes) < 0) {
      changes.add_everything();
    }
  }
  if (changes.affects_routes()) {
    repeated_changes_.add_routes(changes);
    repeat_timer_.set_timeout(kRepeatDelay);
  }
  callback_(changes);
}

void RouteWatcher::refresh_all() {
  if (!socket_watcher_) {
    if (Result<FileDescriptor> socket = open_routing_notifications(kGroups)) {
      socket_ = std::move(*socket);
      socket_watcher_.emplace(loop_, socket_.get(), [this] { read_notifications(); });
    } else {
      spdlog::debug("polling the routes: {}", socket.error().message);
    }
  }
  refresh_timer_.set_timeout(socket_watcher_ ? kRefreshInterval : kUnsubscribedRefreshInterval);
  RouteChanges changes;
  changes.add_everything();
  callback_(changes);
}

}  // namespace blocknat::fastpath
