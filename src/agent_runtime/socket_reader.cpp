#include "agent_runtime/socket_reader.h"

#include <thread>

#include "io/clock.h"

namespace blocknat::agent {
namespace {

/// Below AgentCore::kMinStallDuration, because timers wait meanwhile.
constexpr Duration kMaxTunnelReadDuration = 20ms;
/// One read can return 20,000 bundled packets. The SYN filter decides anew after this many bytes.
constexpr std::size_t kLinkSliceSize = 128 << 10;

/// Removes at least one datagram, and about kLinkSliceSize bytes, from the start of `datagrams`.
std::span<const Datagram> take_slice(std::span<const Datagram>& datagrams) {
  std::size_t count = 0;
  for (std::size_t size = 0; count < datagrams.size() && size < kLinkSliceSize; ++count) {
    size += datagrams[count].bytes.size();
  }
  return std::exchange(datagrams, datagrams.subspan(count)).first(count);
}

}  // namespace

SocketReader::SocketReader(EventLoop& loop, AgentCore& core, Sockets sockets,
                           Duration batch_interval, std::function<void()> on_core_input)
    : core_(core),
      tunnel_socket_(sockets.tunnel),
      link_socket_(sockets.link),
      on_core_input_(std::move(on_core_input)),
      link_pacer_(batch_interval),
      tunnel_watcher_(loop, tunnel_socket_.get_descriptor(),
                      [this] { receive_batch(&SocketReader::receive_tunnel_datagrams); }) {
  if (link_socket_ != nullptr) {
    link_watcher_.emplace(loop, link_socket_->get_descriptor(),
                          [this] { receive_batch(&SocketReader::receive_link_datagrams); });
  } else {
    flood_filter_.emplace(loop, tunnel_socket_, core.get_flood_limiter());
  }
}

void SocketReader::receive_batch(void (SocketReader::*receive_readable)()) {
  if (link_socket_ == nullptr) {
    (this->*receive_readable)();
    return;
  }
  if (link_pacer_.is_busy() && !has_backlog()) {
    wait_for_batch_time();
  }
  link_pacer_.record_batch(
      link_socket_->get_counters().received_count + tunnel_socket_.get_counters().received_count,
      get_monotonic_time());
  if (link_pacer_.is_busy()) {
    receive_tunnel_datagrams();
    receive_link_datagrams();
  } else {
    (this->*receive_readable)();
  }
}

void SocketReader::receive_due_batch() {
  if (link_pacer_.is_busy() && !has_backlog() &&
      get_monotonic_time() >= link_pacer_.get_next_batch_time()) {
    receive_batch(&SocketReader::receive_link_datagrams);
  }
}

void SocketReader::wait_for_batch_time() {
  const MonotonicTime batch_time = link_pacer_.get_next_batch_time();
  for (MonotonicTime current_time = get_monotonic_time(); current_time < batch_time;
       current_time = get_monotonic_time()) {
    if (core_.get_next_deadline() > current_time) {
      std::this_thread::sleep_until(batch_time);
      return;
    }
    core_.handle_timeout(current_time);
    on_core_input_();
  }
}

void SocketReader::receive_tunnel_datagrams() {
  // All replies share this socket, while requests have a queue per VM. Replies therefore get more
  // time than all other work together, and overload builds up in the queues of its senders.
  const MonotonicTime start_time = get_monotonic_time();
  const MonotonicTime deadline =
      start_time + std::min(2 * (start_time - last_tunnel_read_time_), kMaxTunnelReadDuration);
  do {
    offload_expander_.expand_datagrams(
        tunnel_socket_.receive_datagrams(), [this](std::span<const Datagram> expanded) {
          core_.handle_tunnel_datagrams(expanded, get_monotonic_time());
          on_core_input_();
        });
    if (flood_filter_ && tunnel_socket_.has_backlog()) {
      flood_filter_->check_overflow();
    }
    last_tunnel_read_time_ = get_monotonic_time();
  } while (tunnel_socket_.has_backlog() && last_tunnel_read_time_ < deadline);
  if (flood_filter_) {
    flood_filter_->update_filter();
  }
  report_backlog(start_time);
}

void SocketReader::receive_link_datagrams() {
  const MonotonicTime read_time = get_monotonic_time();
  const MonotonicTime arrival_time = read_time - link_socket_->get_queue_delay(read_time);
  std::span<const Datagram> datagrams = link_socket_->receive_datagrams();
  while (!datagrams.empty()) {
    handle_link_slice(take_slice(datagrams), arrival_time);
  }
  on_core_input_();
  report_backlog(read_time);
}

void SocketReader::handle_link_slice(std::span<const Datagram> datagrams,
                                     MonotonicTime arrival_time) {
  const MonotonicTime current_time = get_monotonic_time();
  // A limit makes the SYNs cheap, and dropped ones return together, possibly after it has ended.
  const bool refuses_in_time = core_.get_admission().get_host_limit() &&
                               link_socket_->get_queue_delay(current_time) <= SynFilter::kMaxDelay;
  const Duration delay = refuses_in_time ? 0s : current_time - arrival_time;
  if (delay <= SynFilter::kMaxDelay && !core_.get_admission().is_overloaded()) [[likely]] {
    core_.handle_link_datagrams(datagrams, current_time);
    return;
  }
  std::vector<Datagram> filtered_datagrams(datagrams.begin(), datagrams.end());
  for (Datagram& datagram : filtered_datagrams) {
    if (const std::size_t count = syn_filter_.remove_syns(datagram, delay, current_time)) {
      dropped_syn_count_ += count;
      core_.get_admission().record_shared_drop(count, current_time);
      for (const auto& [port_number, heavy_count] : syn_filter_.get_heavy_drop_counts()) {
        core_.attribute_dropped_syns(datagram.peer, port_number, heavy_count);
      }
    }
  }
  core_.handle_link_datagrams(filtered_datagrams, current_time);
}

std::uint64_t SocketReader::query_link_drop_count() const {
  return link_socket_ != nullptr ? link_socket_->query_loss_count() + dropped_syn_count_ : 0;
}

void SocketReader::report_backlog(MonotonicTime start_time) {
  const MonotonicTime current_time = get_monotonic_time();
  const std::uint64_t expired_count =
      tunnel_socket_.get_counters().expired_count +
      (link_socket_ != nullptr ? link_socket_->get_counters().expired_count : 0);
  if (std::exchange(reported_expired_count_, expired_count) != expired_count) {
    core_.get_admission().record_shared_discard(current_time);
  }
  core_.get_admission().record_shared_read(
      cpu_wait_meter_.add_wait({start_time, current_time, has_backlog()}), [this] {
        return tunnel_socket_.query_backlog_size() +
               (link_socket_ != nullptr ? link_socket_->query_backlog_size() : 0);
      });
}

bool SocketReader::has_backlog() const {
  return tunnel_socket_.has_backlog() || (link_socket_ != nullptr && link_socket_->has_backlog());
}

}  // namespace blocknat::agent
