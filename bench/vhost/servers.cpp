#include <linux/if_tun.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include <mutex>
#include <thread>

#include "base/default_ports.h"
#include "base/hash.h"
#include "bench/vhost/ring_load.h"
#include "fastpath/bpf/tunnel_headers.h"
#include "io/clock.h"
#include "io/device/interfaces.h"
#include "packet/checksum.h"

namespace blocknat::bench {
namespace {

using fastpath::TunnelHeaders;

constexpr std::uint64_t kSocketTag = 1;
/// The thread polls for this long after the last segment, and otherwise sleeps.
constexpr Duration kPollDuration = 10ms;
constexpr Duration kEventInterval = 1ms;

/// Returns the answer to `request`, which has no flags if there is none. It needs no state.
TcpPacketFields make_answer(const TcpPacketFields& request) {
  const std::uint8_t control_flags = request.flags & (kTcpSyn | kTcpFin);
  const std::uint32_t length = request.payload.size() + (control_flags != 0 ? 1 : 0);
  return {.source = request.destination,
          .destination = request.source,
          .sequence = control_flags == kTcpSyn ? request.sequence : request.acknowledgment,
          .acknowledgment = request.sequence + length,
          .flags = static_cast<std::uint8_t>(length != 0 ? control_flags | kTcpAck : 0),
          .window = 65535,
          .payload = request.payload};
}

/// What the answer to a segment needs of it. The payload of `segment` gives only its size.
struct Request {
  EthernetHeader ethernet;
  std::optional<TunnelHeaders> outer;
  TcpPacketFields segment;
  std::array<std::uint8_t, kPayloadSize> payload;
};

/// Returns false unless `frame` has a valid TCP segment of the load.
bool read_request(std::span<const std::uint8_t> frame, Request& request) {
  if (frame.size() < sizeof(EthernetHeader) + sizeof(Ipv4Header) + sizeof(TcpHeader)) {
    return false;
  }
  const auto& outer = view_header<TunnelHeaders>(&frame[sizeof(EthernetHeader)]);
  const bool is_tunneled = frame.size() >= sizeof(EthernetHeader) + sizeof outer &&
                           outer.ip.protocol == IpProtocol::Udp &&
                           outer.udp.destination_port.get() == kTunnelPort && outer.data.is_valid();
  const std::size_t header_size = sizeof(EthernetHeader) + (is_tunneled ? sizeof outer : 0);
  // The host's control sessions are TCP too, and have other ports.
  if (!read_segment(frame.subspan(header_size), request.segment) ||
      request.segment.destination.port != 443 || request.segment.payload.size() > kPayloadSize) {
    return false;
  }
  request.ethernet = view_header<EthernetHeader>(frame.data());
  request.outer = is_tunneled ? std::optional(outer) : std::nullopt;
  std::ranges::copy(request.segment.payload, request.payload.begin());
  return true;
}

void answer_request(const Request& request, sim::TransmitQueue& queue) {
  TcpPacketFields answer = make_answer(request.segment);
  if (answer.flags == 0) {
    return;
  }
  answer.payload = std::span(request.payload).first(answer.payload.size());
  const auto& [ethernet, outer, segment, payload] = request;
  const std::size_t header_size = sizeof ethernet + (outer ? sizeof *outer : 0);
  const std::size_t length = sizeof(Ipv4Header) + sizeof(TcpHeader) + answer.payload.size();
  sim::VirtioBuffer& buffer = queue.add_frame(header_size + length);
  buffer.offload = {};
  view_header<EthernetHeader>(buffer.frame.data()) = {ethernet.source, ethernet.destination,
                                                      ethernet.type};
  if (outer) {
    TunnelHeaders headers{.data = outer->data};
    headers.fill_outer_headers(length, outer->ip.destination,
                               {outer->ip.source, outer->udp.destination_port},
                               outer->udp.source_port.get());
    std::memcpy(&buffer.frame[sizeof(EthernetHeader)], &headers, sizeof headers);
  }
  build_tcp_packet(std::span(buffer.frame).subspan(header_size), answer);
}

void read_tap_frames(const FileDescriptor& tap, sim::TransmitQueue& queue) {
  sim::VirtioBuffer buffer;
  const std::array parts{iovec{&buffer.offload, sizeof buffer.offload},
                         iovec{buffer.frame.data(), buffer.frame.size()}};
  for (ssize_t size = 0; (size = readv(tap.get(), parts.data(), parts.size())) > 0;) {
    sim::VirtioBuffer& queued = queue.add_frame(size - sizeof buffer.offload);
    queued.offload = {};
    queued.frame = buffer.frame;
  }
}

/// Each thread reads one queue. As with a NIC's receive-side scaling, the answers reach the queue
/// that their flow's hash selects.
class Servers {
 public:
  Servers(sim::VirtioDevice& device, const FileDescriptor& tap)
      : device_(device), tap_(tap), transmit_mutexes_(device.get_queue_pairs().size()) {}

  /// `epoll` of queue 0 also has the device's socket and the TAP.
  void serve_queue(std::size_t queue_index, int epoll, const std::stop_token& stop_token) {
    sim::ReceiveQueue& receive = device_.get_queue_pairs()[queue_index].receive;
    receive.watch_interrupts(epoll, 0);
    std::vector<std::vector<Request>> requests(transmit_mutexes_.size());
    for (MonotonicTime segment_time, event_time; !stop_token.stop_requested();) {
      const MonotonicTime current_time = get_monotonic_time();
      receive.receive_frames([&](sim::VirtioBuffer& buffer, std::size_t size) {
        if (Request request; read_request(std::span(buffer.frame).first(size), request)) {
          requests[mix_bits(request.segment.source.port) % requests.size()].push_back(request);
          segment_time = current_time;
        } else {
          const std::array parts{iovec{&buffer.offload, sizeof buffer.offload},
                                 iovec{buffer.frame.data(), size}};
          std::ignore = writev(tap_.get(), parts.data(), parts.size());
        }
      });
      const bool is_idle = current_time > segment_time + kPollDuration;
      const bool reads_events = is_idle || current_time > event_time + kEventInterval;
      for (std::size_t index = 0; index < requests.size(); ++index) {
        if (!requests[index].empty() || reads_events) {
          send_answers(index, requests[index]);
        }
      }
      if (reads_events) {
        event_time = current_time;
        handle_event(epoll, is_idle && receive.enable_interrupt() ? 100 : 0);
        receive.disable_interrupt();
        if (queue_index == 0) {
          const std::scoped_lock lock(transmit_mutexes_.front());
          read_tap_frames(tap_, device_.get_queue_pairs().front().transmit);
        }
      }
    }
  }

 private:
  void send_answers(std::size_t queue_index, std::vector<Request>& requests) {
    const std::scoped_lock lock(transmit_mutexes_[queue_index]);
    sim::TransmitQueue& queue = device_.get_queue_pairs()[queue_index].transmit;
    for (const Request& request : requests) {
      answer_request(request, queue);
    }
    requests.clear();
    if (queue.flush_frames()) {
      queue.send_kick();
    }
  }

  void handle_event(int epoll, int timeout_ms) {
    if (epoll_event event{};
        epoll_wait(epoll, &event, 1, timeout_ms) == 1 && event.data.u64 == kSocketTag) {
      device_.handle_socket_event();
    }
  }

  sim::VirtioDevice& device_;
  const FileDescriptor& tap_;
  std::vector<std::mutex> transmit_mutexes_;
};

}  // namespace

bool read_segment(std::span<const std::uint8_t> bytes, TcpPacketFields& fields) {
  ParsedPacket parsed;
  if (!try_parse_plain_packet<IpProtocol::Tcp>(bytes, parsed) ||
      !has_valid_checksums(bytes.first(parsed.total_length))) {
    return false;
  }
  const auto& tcp = view_header<TcpHeader>(&bytes[sizeof(Ipv4Header)]);
  fields = {parsed.source, parsed.destination, tcp.sequence.get(), tcp.acknowledgment.get(),
            tcp.flags};
  fields.payload =
      bytes.first(parsed.total_length).subspan(sizeof(Ipv4Header) + tcp.get_header_length());
  return true;
}

Status run_servers(const Options& options, const std::stop_token& stop_token) {
  const FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  BLOCKNAT_ASSIGN_OR_RETURN(device,
                            sim::VirtioDevice::listen({.socket_path = options.directory / "nic",
                                                       .queue_pair_count = options.thread_count,
                                                       .queue_size = 4096,
                                                       .epoll_descriptor = epoll.get(),
                                                       .epoll_tag = kSocketTag}));
  FileDescriptor tap;
  if (!options.tap_name.empty()) {
    BLOCKNAT_ASSIGN_OR_RETURN(opened, open_tap_device(options.tap_name));
    tap = std::move(opened);
    ioctl(tap.get(), TUNSETOFFLOAD, 0);
    epoll_event event{.events = EPOLLIN};
    epoll_ctl(epoll.get(), EPOLL_CTL_ADD, tap.get(), &event);
  }
  Servers servers(*device, tap);
  std::vector<std::jthread> threads;
  for (std::size_t index = 1; index < options.thread_count; ++index) {
    threads.emplace_back([&, index] {
      servers.serve_queue(index, FileDescriptor(epoll_create1(EPOLL_CLOEXEC)).get(), stop_token);
    });
  }
  servers.serve_queue(0, epoll.get(), stop_token);
  return {};
}

}  // namespace blocknat::bench
