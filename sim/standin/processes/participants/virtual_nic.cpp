#include "sim/standin/processes/participants/virtual_nic.h"

#include <linux/if_tun.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/uio.h>

#include "io/clock.h"
#include "io/detached_mount.h"
#include "io/device/interfaces.h"
#include "packet/headers.h"

namespace blocknat::sim {
namespace {

constexpr std::uint16_t kQueueSize = 4096;
constexpr std::size_t kMaxReadCount = 1024;
/// Bounds the wait for a stop request.
constexpr int kIdleTimeoutMilliseconds = 100;
constexpr std::uint64_t kSocketTag = 1;
/// Of the source port in a tunnel frame, which stands for the flow.
constexpr std::size_t kSourcePortOffset = sizeof(EthernetHeader) + sizeof(Ipv4Header);

}  // namespace

Result<std::unique_ptr<VirtualNic>> VirtualNic::start(const RunSettings& settings,
                                                      const std::string& tap_name,
                                                      const std::filesystem::path& socket_path) {
  auto nic = std::make_unique<VirtualNic>();
  nic->epoll_.reset(epoll_create1(EPOLL_CLOEXEC));
  BLOCKNAT_ASSIGN_OR_RETURN(tap, open_tap_device(tap_name));
  BLOCKNAT_ASSIGN_OR_RETURN(device,
                            VirtioDevice::listen({.socket_path = socket_path,
                                                  .queue_pair_count = settings.vhost_thread_count,
                                                  .queue_size = kQueueSize,
                                                  .epoll_descriptor = nic->epoll_.get(),
                                                  .epoll_tag = kSocketTag}));
  epoll_event event{.events = EPOLLIN};
  if (ioctl(tap.get(), TUNSETOFFLOAD, 0) != 0 ||
      epoll_ctl(nic->epoll_.get(), EPOLL_CTL_ADD, tap.get(), &event) != 0 ||
      !std::ranges::all_of(device->get_queue_pairs(), [&](const VirtioDevice::QueuePair& pair) {
        return pair.receive.watch_interrupts(nic->epoll_.get(), 0);
      })) {
    return make_system_error("cannot configure the virtual NIC of {}", tap_name);
  }
  nic->tap_ = std::move(tap);
  nic->device_ = std::move(device);
  // The whole path may be too long for a socket's address.
  nic->directory_.reset(open(socket_path.parent_path().c_str(), O_PATH | O_CLOEXEC));
  nic->device_arguments_ =
      fmt::format("net_vhost0,client=1,queues={},iface={}", settings.vhost_thread_count,
                  (get_descriptor_path(nic->directory_.get()) / socket_path.filename()).string());
  nic->thread_ = std::jthread([self = nic.get(), interval = settings.interrupt_interval_us * 1us](
                                  const std::stop_token& token) { self->run(token, interval); });
  return nic;
}

void VirtualNic::run(const std::stop_token& stop_token, Duration interval) {
  prctl(PR_SET_TIMERSLACK, 1000);
  while (!stop_token.stop_requested()) {
    const MonotonicTime start_time = get_monotonic_time();
    const bool has_sent = relay_to_fabric();
    const bool is_busy = relay_to_host() || has_sent;
    if (is_busy) {
      std::this_thread::sleep_until(start_time + interval);
    }
    wait_for_events(!is_busy);
  }
}

bool VirtualNic::relay_to_host() {
  const std::span queue_pairs = device_->get_queue_pairs();
  bool is_busy = false;
  VirtioBuffer received;
  for (std::size_t count = 0; count < kMaxReadCount; ++count) {
    const std::array parts{iovec{&received.offload, sizeof received.offload},
                           iovec{received.frame.data(), received.frame.size()}};
    const ssize_t size = readv(tap_.get(), parts.data(), parts.size()) - sizeof received.offload;
    if (size < 0) {
      break;
    }
    is_busy = true;
    const std::size_t queue_index = received.frame[kSourcePortOffset + 1] % queue_pairs.size();
    const std::size_t frame_size = std::min<std::size_t>(size, received.frame.size());
    VirtioBuffer& buffer = queue_pairs[queue_index].transmit.add_frame(frame_size);
    buffer.offload = {};
    std::copy_n(received.frame.begin(), frame_size, buffer.frame.begin());
  }
  for (auto& [receive, transmit] : queue_pairs) {
    if (transmit.flush_frames()) {
      transmit.send_kick();
    }
    is_busy |= transmit.has_backlog();
  }
  return is_busy;
}

bool VirtualNic::relay_to_fabric() {
  std::size_t count = 0;
  for (auto& [receive, transmit] : device_->get_queue_pairs()) {
    count += receive.receive_frames([this](VirtioBuffer& buffer, std::size_t size) {
      const std::array parts{iovec{&buffer.offload, sizeof buffer.offload},
                             iovec{buffer.frame.data(), size}};
      std::ignore = writev(tap_.get(), parts.data(), parts.size());
    });
    receive.disable_interrupt();
  }
  return count != 0;
}

void VirtualNic::wait_for_events(bool may_sleep) {
  may_sleep =
      may_sleep && std::ranges::all_of(device_->get_queue_pairs(), &ReceiveQueue::enable_interrupt,
                                       &VirtioDevice::QueuePair::receive);
  std::array<epoll_event, 32> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(),
                               may_sleep ? kIdleTimeoutMilliseconds : 0);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    if (event.data.u64 == kSocketTag) {
      device_->handle_socket_event();
    }
  }
}

}  // namespace blocknat::sim
