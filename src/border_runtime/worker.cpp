#include "border_runtime/worker.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <array>

#include "base/default_ports.h"
#include "border_runtime/border_clock.h"
#include "border_runtime/link_uplink.h"
#include "border_runtime/probe_steering.h"

namespace blocknat::border {
namespace {

/// Reading a backlog before the flush makes bundles grow with the load.
constexpr int kMaxReadsPerBundledBatch = 16;
/// Bounds the delay of the replies, hellos and timers that wait for the end of a batch.
constexpr Duration kMaxBatchDuration = 2ms;
/// Keeps the large batches of a congested TUN uplink from starving requests and probes.
constexpr std::uint64_t kInboundPacketsPerTunnelRead = 64;

/// Lets the calling thread preempt others with the default slice when it wakes up. It needs no
/// privilege, and has no effect before Linux 6.12.
void request_time_slice(Duration slice) {
  // The first version of struct sched_attr, whose header conflicts with <sched.h>.
  struct {
    std::uint32_t size, policy;
    std::uint64_t flags;
    std::int32_t nice;
    std::uint32_t priority;
    std::uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{.size = sizeof attributes,
               .policy = SCHED_OTHER,
               .nice = getpriority(PRIO_PROCESS, 0),
               .runtime_ns = static_cast<std::uint64_t>(slice.count())};
  if (sched_getscheduler(0) == SCHED_OTHER) {
    syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

Result<std::unique_ptr<DatagramSocket>> open_socket(const BorderOptions& options,
                                                    std::uint16_t port) {
  // On real networks each datagram is one standard Geneve frame, which a fast path can handle.
  return DatagramSocket::open(
      {.local = {options.underlay.address, port},
       .max_bundle_size = options.routers.empty() ? 0 : kMaxDatagramSize,
       .offloads_segmentation = options.routers.empty(),
       .counts_each_loss = true,
       .shares_port = options.worker_count > 1 || port == options.underlay.port});
}

Result<std::unique_ptr<Uplink>> open_uplink(const BorderOptions& options, bool is_primary,
                                            TunServices* tun_services, StallGuard& guard) {
  if (tun_services != nullptr) {
    return open_tun_uplink(options, is_primary, *tun_services, guard);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(socket, open_socket(options, kLinkPort));
  return make_link_uplink(std::move(socket), options.routers, guard);
}

}  // namespace

Result<std::unique_ptr<Worker>> Worker::start(const BorderOptions& options,
                                              std::size_t worker_index, SharedState& shared_state,
                                              TunServices* tun_services) {
  auto guard = std::make_unique<StallGuard>();
  std::unique_ptr<DatagramSocket> probe_socket;
  if (worker_index == 0) {
    BLOCKNAT_ASSIGN_OR_RETURN(socket, open_socket(options, options.underlay.port));
    BLOCKNAT_RETURN_IF_ERROR(steer_probes(*socket, options.worker_count));
    probe_socket = std::move(socket);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(tunnel_socket, open_socket(options, options.underlay.port));
  BLOCKNAT_ASSIGN_OR_RETURN(uplink, open_uplink(options, worker_index == 0, tun_services, *guard));
  std::unique_ptr<Worker> worker(new Worker(std::move(guard), std::move(tunnel_socket),
                                            std::move(uplink), shared_state,
                                            {worker_index, options.worker_count}));
  worker->probe_socket_ = std::move(probe_socket);
  const Duration batch_interval = options.routers.empty() ? 0s : options.batch_interval;
  worker->thread_ = std::jthread(std::bind_front(&Worker::run_loop, worker.get()),
                                 worker_index == 0, batch_interval);
  return worker;
}

Worker::Worker(std::unique_ptr<StallGuard> guard, std::unique_ptr<DatagramSocket> tunnel_socket,
               std::unique_ptr<Uplink> uplink, SharedState& shared_state,
               OverloadGuard::WorkerPosition position)
    : guard_(std::move(guard)),
      tunnel_socket_(std::move(tunnel_socket)),
      uplink_(std::move(uplink)),
      tunnel_sink_(*tunnel_socket_, *guard_),
      forwarder_(shared_state, tunnel_bundler_, *uplink_),
      overload_guard_(shared_state.get_flow_rate_limits(), forwarder_.get_counters(), position),
      state_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {}

void Worker::set_routing_state(link::HelloState state) {
  routing_state_ = state;
  eventfd_write(state_event_.get(), 1);
}

void Worker::run_loop(const std::stop_token& stop_token, bool is_primary, Duration batch_interval) {
  pthread_setname_np(pthread_self(), "border-worker");
  if (batch_interval > 0s) {
    request_time_slice(batch_interval);
  }
  MonotonicTime next_tick_time;
  MonotonicTime next_announcement_time = is_primary ? MonotonicTime() : kNoDeadline;
  link::HelloState announced_state = link::HelloState::Down;
  while (!stop_token.stop_requested()) {
    const bool has_backlog = forward_batch(std::min(next_tick_time, next_announcement_time),
                                           batch_interval > 0s ? kMaxReadsPerBundledBatch : 1);
    if (batch_time_ >= next_tick_time) {
      next_tick_time = batch_time_ + Forwarder::kTimeoutInterval;
      count_kernel_drops();
      overload_guard_.take_sample(batch_time_);
      if (is_primary) {
        forwarder_.handle_timeout(batch_time_);
      }
    }
    if (batch_time_ >= next_announcement_time || routing_state_ != announced_state) {
      if (batch_time_ >= next_announcement_time) {
        next_announcement_time = batch_time_ + uplink_->get_announcement_interval();
      }
      announced_state = routing_state_;
      uplink_->announce_state(announced_state);
    }
    finish_batch();
    // Like interrupt moderation: a wake-up and a datagram each cost as much as hundreds of bundled
    // packets. A packet that finds the worker idle is still forwarded at once.
    if (!has_backlog && batch_interval > 0s) {
      std::this_thread::sleep_for(batch_time_ + batch_interval - get_border_time());
    }
  }
}

bool Worker::forward_batch(MonotonicTime deadline, int max_read_count) {
  std::array<pollfd, 5> descriptors{
      {{.fd = tunnel_socket_->get_descriptor(), .events = POLLIN},
       {.fd = uplink_->get_descriptor(), .events = POLLIN},
       {.fd = uplink_->get_probe_descriptor(), .events = POLLIN},
       {.fd = state_event_.get(), .events = POLLIN},
       {.fd = probe_socket_ ? probe_socket_->get_descriptor() : -1, .events = POLLIN}}};
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - batch_time_);
  poll(descriptors.data(), descriptors.size(), static_cast<int>(timeout.count()));
  batch_time_ = get_border_time();
  if (guard_->record_progress(batch_time_)) {
    forwarder_.get_counters().count_drop(
        DropReason::Stall, guard_->take_discarded_count() + tunnel_socket_->discard_queued() +
                               uplink_->discard_queued() +
                               (probe_socket_ ? probe_socket_->discard_queued() : 0));
    return false;
  }
  if (descriptors[4].revents != 0) {
    receive_host_probes();
  }
  if (descriptors[2].revents != 0) [[unlikely]] {
    uplink_->receive_probes(forwarder_, batch_time_);
  }
  if (eventfd_t count = 0; descriptors[3].revents != 0) [[unlikely]] {
    eventfd_read(state_event_.get(), &count);
  }
  const SingleWriterCounter& inbound_packets = forwarder_.get_counters().inbound_packets;
  const std::uint64_t previous_inbound_count = inbound_packets.get_value();
  bool has_backlog = receive_packets(descriptors[0].revents != 0, descriptors[1].revents != 0);
  if (max_read_count == 1) {
    receive_tunnel_backlog((inbound_packets.get_value() - previous_inbound_count) /
                           kInboundPacketsPerTunnelRead);
  }
  for (int read_count = 1; has_backlog && read_count < max_read_count &&
                           get_border_time() < batch_time_ + kMaxBatchDuration;
       ++read_count) {
    has_backlog = receive_packets(/*reads_tunnel=*/true, /*reads_uplink=*/true);
  }
  return has_backlog;
}

void Worker::finish_batch() {
  tunnel_bundler_.flush();
  uplink_->flush();
  overload_guard_.record_read(
      cpu_wait_meter_.add_wait({batch_time_, get_border_time(),
                                tunnel_socket_->has_backlog() || uplink_->has_backlog()}),
      [this] { return tunnel_socket_->query_backlog_size() + uplink_->query_backlog_size(); });
}

void Worker::receive_host_probes() {
  do {
    for (const Datagram& datagram : probe_socket_->receive_datagrams()) {
      forwarder_.handle_tunnel_datagram(datagram, batch_time_);
    }
  } while (probe_socket_->has_backlog() && get_border_time() < batch_time_ + kMaxBatchDuration);
  tunnel_bundler_.flush();
}

void Worker::receive_tunnel_backlog(std::uint64_t max_read_count) {
  for (std::uint64_t count = 0; count < max_read_count && tunnel_socket_->has_backlog(); ++count) {
    receive_packets(/*reads_tunnel=*/true, /*reads_uplink=*/false);
  }
}

void Worker::count_kernel_drops() {
  KernelDrops drops = uplink_->query_kernel_drops();
  drops.overflow_count += tunnel_socket_->query_loss_count();
  drops.send_error_count += tunnel_socket_->get_counters().send_error_count;
  const KernelDrops previous = std::exchange(counted_drops_, drops);
  ForwarderCounters& counters = forwarder_.get_counters();
  // The kernel's counter has 32 bits.
  counters.count_drop(DropReason::QueueOverflow,
                      static_cast<std::uint32_t>(drops.overflow_count - previous.overflow_count));
  counters.count_drop(DropReason::SendError, drops.send_error_count - previous.send_error_count);
  counters.count_drop(DropReason::MalformedPacket,
                      drops.malformed_count - previous.malformed_count);
}

bool Worker::receive_packets(bool reads_tunnel, bool reads_uplink) {
  bool has_backlog = false;
  if (reads_tunnel) {
    offload_expander_.expand_datagrams(
        tunnel_socket_->receive_datagrams(), [this](std::span<const Datagram> datagrams) {
          for (const Datagram& datagram : datagrams) {
            forwarder_.handle_tunnel_datagram(overload_guard_.filter_datagram(datagram),
                                              batch_time_);
          }
        });
    has_backlog = tunnel_socket_->has_backlog();
  }
  if (reads_uplink) {
    has_backlog |= uplink_->receive_packets(forwarder_, batch_time_);
  }
  return has_backlog;
}

}  // namespace blocknat::border
