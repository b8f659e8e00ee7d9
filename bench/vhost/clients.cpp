#include <poll.h>
#include <sys/epoll.h>

#include <cmath>
#include <iostream>
#include <random>
#include <thread>

#include "bench/vhost/ring_load.h"
#include "io/clock.h"
#include "io/device/ethernet.h"

namespace blocknat::bench {
namespace {

/// In flight, over all guests, for each thread. No ring can overflow with it.
constexpr double kWindowSize = 1500;
constexpr std::uint32_t kMaxGuestWindowSize = 400;
constexpr std::uint16_t kFirstPort = 1024;
constexpr std::uint32_t kPortCount = 60'000;
constexpr std::size_t kDestinationCount = 1000;
constexpr Duration kTimeout = 2s;

struct alignas(64) Counts {
  std::uint64_t completed = 0;
  std::uint64_t refused = 0;
  std::uint64_t timed_out = 0;
  /// Packets that are not the answer to the last one of a connection of their guest.
  std::uint64_t wrong = 0;
};

/// Returns server addresses in a random order, each as often as Zipf's law says.
std::vector<Ipv4Address> draw_destinations() {
  std::vector<double> weights;
  for (std::size_t rank = 1; rank <= kDestinationCount; ++rank) {
    weights.push_back(1.0 / rank);
  }
  std::mt19937 generator(std::random_device{}());
  std::discrete_distribution<std::uint32_t> distribution(weights.begin(), weights.end());
  std::vector<Ipv4Address> destinations(1 << 17);
  for (Ipv4Address& address : destinations) {
    address = Ipv4Address(Ipv4Address(198, 19, 0, 1).get_value() + distribution(generator));
  }
  return destinations;
}

/// One guest. Each slot of its window has one connection at a time, and its own range of ports.
class alignas(64) Client {
 public:
  Client(std::uint32_t index, std::uint32_t window_size, std::unique_ptr<sim::VirtioDevice> device,
         std::span<const Ipv4Address> destinations, Counts& counts)
      : address_(get_guest_address(index)),
        header_{get_gateway_mac_address(address_),
                {0x52, 0x54, 0, 0, 0, static_cast<std::uint8_t>(index)}},
        device_(std::move(device)),
        slots_(window_size),
        destinations_(destinations),
        next_destination_(index * 7919),
        counts_(counts) {
    header_.type.set(kEtherTypeIpv4);
    get_queues().receive.disable_interrupt();
  }

  void handle_socket_event() { device_->handle_socket_event(); }

  /// Ends the connections that have not moved since the previous call, and fills the window.
  void check_slots(bool may_open) {
    for (Slot& slot : slots_) {
      if (slot.expected_flags != 0 && !std::exchange(slot.has_moved, false)) {
        ++counts_.timed_out;
        slot.expected_flags = 0;
      }
      if (slot.expected_flags == 0 && may_open) {
        open_connection(slot);
      }
    }
  }

  void poll_device(bool may_open) {
    get_queues().receive.receive_frames([&](const sim::VirtioBuffer& buffer, std::size_t size) {
      if (view_header<EthernetHeader>(buffer.frame.data()).type.get() == kEtherTypeIpv4) {
        handle_packet(std::span(buffer.frame).first(size).subspan(sizeof(EthernetHeader)),
                      may_open);
      }
    });
    if (sim::TransmitQueue& queue = get_queues().transmit; queue.flush_frames()) {
      queue.send_kick();
    }
  }

  bool is_idle() const {
    return std::ranges::all_of(slots_, [](const Slot& slot) { return slot.expected_flags == 0; });
  }

 private:
  struct Slot {
    Ipv4Address server;
    std::uint32_t connection_count = 0;
    std::uint32_t expected_acknowledgment = 0;
    std::uint16_t port = 0;
    /// 0 without a connection.
    std::uint8_t expected_flags = 0;
    bool has_moved = false;
  };

  sim::VirtioDevice::QueuePair& get_queues() { return device_->get_queue_pairs().front(); }

  /// The payload names its guest and its connection.
  std::array<std::uint32_t, kPayloadSize / 4> make_payload(const Slot& slot) const {
    return {address_.get_value(), slot.port, slot.connection_count};
  }

  void send_segment(Slot& slot, std::uint8_t flags, std::uint32_t acknowledgment,
                    bool has_payload) {
    const auto payload = make_payload(slot);
    const std::size_t size = has_payload ? kPayloadSize : 0;
    sim::VirtioBuffer& buffer = get_queues().transmit.add_frame(
        sizeof header_ + sizeof(Ipv4Header) + sizeof(TcpHeader) + size);
    buffer.offload = {};
    view_header<EthernetHeader>(buffer.frame.data()) = header_;
    build_tcp_packet(std::span(buffer.frame).subspan(sizeof header_),
                     {.source = {address_, slot.port},
                      .destination = {slot.server, 443},
                      .sequence = slot.expected_acknowledgment,
                      .acknowledgment = acknowledgment,
                      .flags = flags,
                      .window = 65535,
                      .payload = {reinterpret_cast<const std::uint8_t*>(payload.data()), size}});
    slot.expected_acknowledgment += has_payload ? kPayloadSize : 1;
    slot.expected_flags = flags | kTcpAck;
    slot.has_moved = true;
  }

  void open_connection(Slot& slot) {
    const std::size_t slot_index = &slot - slots_.data();
    slot.port = kFirstPort + slot_index +
                ++slot.connection_count % (kPortCount / slots_.size()) * slots_.size();
    slot.server = destinations_[next_destination_++ % destinations_.size()];
    slot.expected_acknowledgment = next_sequence_ += 1000;
    send_segment(slot, kTcpSyn, 0, false);
  }

  void handle_packet(std::span<const std::uint8_t> bytes, bool may_open) {
    TcpPacketFields reply;
    if (!read_segment(bytes, reply) || reply.destination.port < kFirstPort) {
      ++counts_.wrong;
      return;
    }
    Slot& slot = slots_[(reply.destination.port - kFirstPort) % slots_.size()];
    const auto payload = make_payload(slot);
    if (reply.destination != Endpoint{address_, slot.port} || reply.source.address != slot.server ||
        reply.acknowledgment != slot.expected_acknowledgment ||
        (reply.flags != slot.expected_flags && (reply.flags & kTcpRst) == 0) ||
        (reply.flags == kTcpAck &&
         !std::ranges::equal(std::as_bytes(reply.payload), std::as_bytes(std::span(payload))))) {
      ++counts_.wrong;
    } else if ((reply.flags & kTcpRst) != 0) {
      ++counts_.refused;
      slot.expected_flags = 0;
    } else if (reply.flags == (kTcpSyn | kTcpAck)) {
      send_segment(slot, kTcpAck, reply.sequence + 1, true);
    } else if (reply.flags == kTcpAck) {
      send_segment(slot, kTcpFin | kTcpAck, reply.sequence + kPayloadSize, false);
    } else {
      send_segment(slot, kTcpAck, reply.sequence + 1, false);
      ++counts_.completed;
      slot.expected_flags = 0;
      if (may_open) {
        open_connection(slot);
      }
    }
  }

  Ipv4Address address_;
  EthernetHeader header_;
  std::unique_ptr<sim::VirtioDevice> device_;
  std::vector<Slot> slots_;
  std::span<const Ipv4Address> destinations_;
  std::size_t next_destination_;
  std::uint32_t next_sequence_ = 0;
  Counts& counts_;
};

/// Returns once every connection has ended.
void poll_clients(std::span<Client> clients, Duration duration) {
  const MonotonicTime end_time = get_monotonic_time() + duration;
  for (MonotonicTime check_time;;) {
    const MonotonicTime current_time = get_monotonic_time();
    const bool may_open = current_time < end_time;
    const bool is_checked = current_time >= check_time;
    check_time = is_checked ? current_time + kTimeout : check_time;
    for (Client& client : clients) {
      if (is_checked) {
        client.check_slots(may_open);
      }
      client.poll_device(may_open);
    }
    if (!may_open && std::ranges::all_of(clients, &Client::is_idle)) {
      return;
    }
  }
}

/// The guests of one thread.
struct ClientGroup {
  Counts counts;
  std::vector<Client> clients;
};

Counts run_slice(std::span<ClientGroup> groups, Duration duration) {
  std::vector<std::thread> threads;
  for (ClientGroup& group : groups) {
    threads.emplace_back(poll_clients, std::span(group.clients), duration);
  }
  std::ranges::for_each(threads, &std::thread::join);
  Counts total;
  for (ClientGroup& group : groups) {
    const Counts counts = std::exchange(group.counts, {});
    total.completed += counts.completed;
    total.refused += counts.refused;
    total.timed_out += counts.timed_out;
    total.wrong += counts.wrong;
  }
  return total;
}

}  // namespace

Status run_clients(const Options& options) {
  const FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  const std::vector<Ipv4Address> destinations = draw_destinations();
  double total_weight = 0;
  for (std::uint32_t index = 0; index < options.guest_count; ++index) {
    total_weight += 1 / std::sqrt(index + 1);
  }
  std::vector<ClientGroup> groups(options.thread_count);
  for (std::uint32_t index = 0; index < options.guest_count; ++index) {
    BLOCKNAT_ASSIGN_OR_RETURN(
        device, sim::VirtioDevice::listen({.socket_path = get_guest_socket(options, index),
                                           .queue_size = 1024,
                                           .epoll_descriptor = epoll.get(),
                                           .epoll_tag = index}));
    const auto window_size = static_cast<std::uint32_t>(
        std::ceil(groups.size() * kWindowSize / std::sqrt(index + 1) / total_weight));
    ClientGroup& group = groups[index % groups.size()];
    group.clients.emplace_back(index, std::min(window_size, kMaxGuestWindowSize), std::move(device),
                               destinations, group.counts);
  }
  while (true) {
    std::array<pollfd, 2> requests{{{STDIN_FILENO, POLLIN}, {epoll.get(), POLLIN}}};
    poll(requests.data(), requests.size(), -1);
    if (epoll_event event{}; epoll_wait(epoll.get(), &event, 1, 0) == 1) {
      const std::size_t index = event.data.u64;
      groups[index % groups.size()].clients[index / groups.size()].handle_socket_event();
      continue;
    }
    double seconds = 0;
    if (requests[0].revents == 0) {
      continue;
    }
    if (!(std::cin >> seconds)) {
      return {};
    }
    const MonotonicTime start_time = get_monotonic_time();
    const auto [completed, refused, timed_out, wrong] =
        run_slice(groups, std::chrono::duration_cast<Duration>(seconds * 1s));
    std::cout
        << fmt::format(
               R"({{"completed": {}, "refused": {}, "timed_out": {}, "wrong": {}, "seconds": {}}})",
               completed, refused, timed_out, wrong, to_seconds(get_monotonic_time() - start_time))
        << '\n'
        << std::flush;
  }
}

}  // namespace blocknat::bench
