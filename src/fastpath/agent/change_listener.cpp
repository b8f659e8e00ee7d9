#include "fastpath/agent/change_listener.h"

#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include "fastpath/bpf_object.h"
#include "io/device/netlink.h"
#include "io/socket.h"

namespace blocknat::fastpath {
namespace {

static_assert(kThreadIdMask == FUTEX_TID_MASK);

alignas(8) constexpr std::uint8_t kObjectFile[] = {
#include "change_filter_program.o.inc"
};

struct Source {
  const char* program_name;
  int protocol;
  std::uint32_t groups;
  bool spans_namespaces = false;
};

constexpr std::array kSources{
    Source{"watch_interfaces", NETLINK_ROUTE, RTMGRP_LINK | RTMGRP_TC},
    Source{"watch_veth_peers", NETLINK_ROUTE, RTMGRP_LINK, /*spans_namespaces=*/true},
    Source{"watch_nftables", NETLINK_NETFILTER, 1U << (NFNLGRP_NFTABLES - 1U)}};

}  // namespace

bool WatchMaps::is_listening(Listener listener) const {
  const std::uint32_t& word = get_host().listeners.words[static_cast<std::size_t>(listener)];
  return (flow::load_shared(word) & kThreadIdMask) != 0;
}

void WatchMaps::disarm_unless_observed() const {
  // The words are 0 after release 0.2.0, whose watches need no listener.
  const ListenerWords listeners = flow::load_shared(get_host().listeners);
  if (!has_listener(listeners) && !flow::have_same_bits(listeners, ListenerWords{})) {
    for (GuestWatch& watch : get_watches()) {
      set_watch_state(watch, GuestWatch::kDisarmed);
    }
  }
}

Result<std::unique_ptr<ChangeListener>> ChangeListener::start(
    EventLoop& loop, WatchMaps maps, Listener role, const std::function<void()>& on_change) {
  BLOCKNAT_ASSIGN_OR_RETURN(programs,
                            BpfObject::load(kObjectFile, {},
                                            {{"guest_watches", maps.guest_watches.get_descriptor()},
                                             {"host_watch", maps.host_watch.get_descriptor()},
                                             {"settings_map", maps.settings.get_descriptor()}}));
  std::unique_ptr<ChangeListener> listener(new ChangeListener());
  listener->maps_ = std::move(maps);
  for (const Source& source : kSources) {
    Result<FileDescriptor> socket = open_routing_notifications(source.groups, source.protocol);
    if (!socket && source.protocol == NETLINK_NETFILTER && errno == EBADF) {
      continue;  // The kernel has no nftables.
    }
    BLOCKNAT_RETURN_IF_ERROR(socket);
    const int descriptor = socket->get();
    if (!set_socket_option(descriptor, SOL_SOCKET, SO_ATTACH_BPF,
                           programs.get_program_descriptor(source.program_name))) {
      return make_system_error("cannot attach the socket filter {}", source.program_name);
    }
    if (source.spans_namespaces &&
        !set_socket_option(descriptor, SOL_NETLINK, NETLINK_LISTEN_ALL_NSID, 1)) {
      spdlog::warn(
          "without CAP_NET_BROADCAST, replies can follow a veth's peer to another namespace");
    }
    Subscription& subscription = listener->subscriptions_.emplace_back();
    subscription.socket = std::move(*socket);
    subscription.watcher.emplace(loop, descriptor, [descriptor, on_change] {
      discard_routing_notifications(descriptor);
      on_change();
    });
  }
  BLOCKNAT_RETURN_IF_ERROR(listener->register_thread(role));
  return listener;
}

// Linux walks a thread's robust list when it exits or executes a program, before it closes the
// descriptors. A pthread mutex would not let a second guard take the word from the first.
Status ChangeListener::register_thread(Listener role) {
  word_ = &maps_.get_host().listeners.words[static_cast<std::size_t>(role)];
  thread_id_ = gettid();
  robust_entry_.next = &robust_head_.list;
  robust_head_.list.next = &robust_entry_;
  robust_head_.futex_offset =
      reinterpret_cast<std::intptr_t>(word_) - reinterpret_cast<std::intptr_t>(&robust_entry_);
  if (syscall(SYS_set_robust_list, &robust_head_, sizeof robust_head_) != 0) {
    return make_system_error("cannot set the thread's robust futex list");
  }
  maps_.disarm_unless_observed();
  flow::store_shared(*word_, thread_id_);
  return {};
}

}  // namespace blocknat::fastpath
