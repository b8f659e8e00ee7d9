#include <linux/if_tun.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include "base/default_ports.h"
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

/// Returns false unless `frame` has a valid TCP segment of the load.
bool answer_frame(std::span<const std::uint8_t> frame, sim::TransmitQueue& queue) {
  if (frame.size() < sizeof(EthernetHeader) + sizeof(Ipv4Header) + sizeof(TcpHeader)) {
    return false;
  }
  const auto& outer = view_header<TunnelHeaders>(&frame[sizeof(EthernetHeader)]);
  const bool is_tunneled = frame.size() >= sizeof(EthernetHeader) + sizeof outer &&
                           outer.ip.protocol == IpProtocol::Udp &&
                           outer.udp.destination_port.get() == kTunnelPort && outer.data.is_valid();
  const std::size_t header_size = sizeof(EthernetHeader) + (is_tunneled ? sizeof outer : 0);
  TcpPacketFields request;
  // The host's control sessions are TCP too, and have other ports.
  if (!read_segment(frame.subspan(header_size), request) || request.destination.port != 443) {
    return false;
  }
  const TcpPacketFields answer = make_answer(request);
  if (answer.flags == 0) {
    return true;
  }
  const std::size_t length = sizeof(Ipv4Header) + sizeof(TcpHeader) + answer.payload.size();
  sim::VirtioBuffer& buffer = queue.add_frame(header_size + length);
  buffer.offload = {};
  const auto& ethernet = view_header<EthernetHeader>(frame.data());
  view_header<EthernetHeader>(buffer.frame.data()) = {ethernet.source, ethernet.destination,
                                                      ethernet.type};
  if (is_tunneled) {
    TunnelHeaders headers{.data = outer.data};
    headers.fill_outer_headers(length, outer.ip.destination,
                               {outer.ip.source, outer.udp.destination_port},
                               outer.udp.source_port.get());
    std::memcpy(&buffer.frame[sizeof(EthernetHeader)], &headers, sizeof headers);
  }
  build_tcp_packet(std::span(buffer.frame).subspan(header_size), answer);
  return true;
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
                                                       .queue_size = 4096,
                                                       .epoll_descriptor = epoll.get(),
                                                       .epoll_tag = kSocketTag}));
  auto& [receive, transmit] = device->get_queue_pairs().front();
  receive.watch_interrupts(epoll.get(), 0);
  FileDescriptor tap;
  if (!options.tap_name.empty()) {
    BLOCKNAT_ASSIGN_OR_RETURN(opened, open_tap_device(options.tap_name));
    tap = std::move(opened);
    ioctl(tap.get(), TUNSETOFFLOAD, 0);
    epoll_event event{.events = EPOLLIN};
    epoll_ctl(epoll.get(), EPOLL_CTL_ADD, tap.get(), &event);
  }
  for (MonotonicTime segment_time, event_time; !stop_token.stop_requested();) {
    const MonotonicTime current_time = get_monotonic_time();
    receive.receive_frames([&](sim::VirtioBuffer& buffer, std::size_t size) {
      if (answer_frame(std::span(buffer.frame).first(size), transmit)) {
        segment_time = current_time;
      } else {
        const std::array parts{iovec{&buffer.offload, sizeof buffer.offload},
                               iovec{buffer.frame.data(), size}};
        std::ignore = writev(tap.get(), parts.data(), parts.size());
      }
    });
    if (transmit.flush_frames()) {
      transmit.send_kick();
    }
    const bool is_idle = current_time > segment_time + kPollDuration;
    if (is_idle || current_time > event_time + kEventInterval) {
      event_time = current_time;
      epoll_event event{};
      if (epoll_wait(epoll.get(), &event, 1, is_idle && receive.enable_interrupt() ? 100 : 0) ==
              1 &&
          event.data.u64 == kSocketTag) {
        device->handle_socket_event();
      }
      receive.disable_interrupt();
      read_tap_frames(tap, transmit);
    }
  }
  return {};
}

}  // namespace blocknat::bench
