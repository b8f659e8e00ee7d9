#include "bench/nftables/frame_socket.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "base/check.h"
#include "io/device/interfaces.h"
#include "packet/checksum.h"
#include "packet/headers.h"

namespace blocknat::bench {
namespace {

constexpr std::size_t kVxlanEncapsulationSize = 50;
/// 198.18.0.0/16.
constexpr std::uint32_t kServerPrefix = 0xc612;
/// PACKET_FANOUT_FLAG_IGNORE_OUTGOING, which headers before Linux 6.2 lack.
constexpr int kFanoutIgnoreOutgoing = 0x4000;

template <typename Value>
void set_option(const FileDescriptor& descriptor, int level, int option, const Value& value) {
  BLOCKNAT_CHECK(setsockopt(descriptor.get(), level, option, &value, sizeof value) == 0,
                 "option={} errno={}", option, errno);
}

/// Accepts the packets from or to 198.18.0.0/16, and none of the daemons' own.
void accept_only_server_traffic(const FileDescriptor& descriptor, std::uint32_t packet_offset) {
  auto program = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, packet_offset + 12),
      BPF_JUMP(BPF_JMP | BPF_JEQ, kServerPrefix, 2, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, packet_offset + 16),
      BPF_JUMP(BPF_JMP | BPF_JEQ, kServerPrefix, 0, 1),
      BPF_STMT(BPF_RET, UINT32_MAX),
      BPF_STMT(BPF_RET, 0),
  });
  set_option(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{program.size(), program.data()});
}

void steer_by_dscp(const FileDescriptor& descriptor, int group_id, std::uint32_t packet_offset) {
  set_option(descriptor, SOL_PACKET, PACKET_FANOUT,
             (PACKET_FANOUT_CBPF | kFanoutIgnoreOutgoing) << 16 | group_id);
  auto program = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, packet_offset + 1),
      BPF_STMT(BPF_ALU | BPF_RSH, 2),
      BPF_STMT(BPF_RET | BPF_A, 0),
  });
  set_option(descriptor, SOL_PACKET, PACKET_FANOUT_DATA,
             sock_fprog{program.size(), program.data()});
}

FileDescriptor open_fanout_socket(const PathEnd& end) {
  FileDescriptor descriptor(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK, 0));
  set_option(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20);
  set_option(descriptor, SOL_SOCKET, SO_SNDBUFFORCE, 8 << 20);
  set_option(descriptor, SOL_PACKET, PACKET_QDISC_BYPASS, 1);
  accept_only_server_traffic(descriptor, SKF_NET_OFF + end.encapsulation_size);
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = convert_byte_order(kEtherTypeAll),
                            .sll_ifindex = static_cast<int>(if_nametoindex(end.device.c_str()))};
  BLOCKNAT_CHECK(
      bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
  steer_by_dscp(descriptor, address.sll_ifindex, SKF_NET_OFF + end.encapsulation_size);
  return descriptor;
}

FileDescriptor attach_to_tap_device(const std::string& name) {
  FileDescriptor descriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK));
  ifreq request{};
  name.copy(request.ifr_name, sizeof request.ifr_name - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI;
  BLOCKNAT_CHECK(ioctl(descriptor.get(), TUNSETIFF, &request) == 0, "name={} errno={}", name,
                 errno);
  return descriptor;
}

bool is_from_server(std::span<const std::uint8_t> frame) {
  return view_header<EthernetHeader>(frame.data()).type.get() == kEtherTypeIpv4 &&
         view_header<Ipv4Header>(&frame[sizeof(EthernetHeader)]).source.get() >> 16U ==
             kServerPrefix;
}

}  // namespace

FrameSocket::Batch::Batch() {
  for (std::size_t index = 0; index < kBatchSize; ++index) {
    buffers[index] = {frames[index].data(), frames[index].size()};
    messages[index].msg_hdr = {.msg_iov = &buffers[index], .msg_iovlen = 1};
  }
}

FrameSocket::FrameSocket(const PathEnd& end, unsigned thread_index)
    : is_tap_device_(end.is_tap_device),
      thread_index_(thread_index),
      packet_offset_(sizeof(EthernetHeader) + end.encapsulation_size) {
  const FileDescriptor network_namespace(open(end.namespace_path.c_str(), O_RDONLY));
  BLOCKNAT_CHECK(setns(network_namespace.get(), CLONE_NEWNET) == 0, "namespace_path={}",
                 end.namespace_path);
  descriptor_ = is_tap_device_ ? attach_to_tap_device(end.device) : open_fanout_socket(end);
}

std::span<std::uint8_t> FrameSocket::start_frame(std::span<const std::uint8_t> outer_headers) {
  const std::span frame(queued_.frames[queued_count_]);
  std::ranges::copy(outer_headers, frame.begin());
  return frame.subspan(packet_offset_);
}

std::span<std::uint8_t> FrameSocket::start_reply() {
  std::uint8_t* frame = queued_.frames[queued_count_].data();
  std::memcpy(frame, received_.frames[received_index_].data(), packet_offset_);
  const auto swap_fields = [](std::uint8_t* first, std::size_t size) {
    std::swap_ranges(first, first + size, first + size);
  };
  swap_fields(frame, sizeof(MacAddress));
  if (packet_offset_ != sizeof(EthernetHeader)) {
    swap_fields(frame + sizeof(EthernetHeader) + offsetof(Ipv4Header, source),
                sizeof(std::uint32_t));
  }
  if (packet_offset_ == sizeof(EthernetHeader) + kVxlanEncapsulationSize) {
    swap_fields(frame + kVxlanEncapsulationSize, sizeof(MacAddress));
  }
  return std::span(queued_.frames[queued_count_]).subspan(packet_offset_);
}

void FrameSocket::queue_packet(std::span<std::uint8_t> packet) {
  view_header<Ipv4Header>(packet.data()).type_of_service = thread_index_ << 2U;
  fill_ipv4_checksum(packet.data());
  const std::size_t frame_size = packet_offset_ + packet.size();
  if (packet_offset_ != sizeof(EthernetHeader)) {
    std::uint8_t* outer = &queued_.frames[queued_count_][sizeof(EthernetHeader)];
    view_header<Ipv4Header>(outer).total_length.set(frame_size - sizeof(EthernetHeader));
    fill_ipv4_checksum(outer);
    auto& udp = view_header<UdpHeader>(outer + sizeof(Ipv4Header));
    udp.length.set(frame_size - sizeof(EthernetHeader) - sizeof(Ipv4Header));
    udp.checksum = 0;
  }
  queued_.buffers[queued_count_].iov_len = frame_size;
  if (++queued_count_ == kBatchSize) {
    flush_packets();
  }
}

void FrameSocket::flush_packets() {
  // A packet that the kernel refuses shows as a lost exchange.
  const unsigned count = std::exchange(queued_count_, 0);
  if (is_tap_device_) {
    for (const iovec& buffer : std::span(queued_.buffers).first(count)) {
      std::ignore = write(descriptor_.get(), buffer.iov_base, buffer.iov_len);
    }
  } else if (count != 0) {
    sendmmsg(descriptor_.get(), queued_.messages.data(), count, 0);
  }
}

int FrameSocket::receive_frames() {
  if (!is_tap_device_) {
    return recvmmsg(descriptor_.get(), received_.messages.data(), kBatchSize, 0, nullptr);
  }
  int count = 0;
  while (count < std::ssize(received_.frames)) {
    const std::span frame(received_.frames[count]);
    const ssize_t size = read(descriptor_.get(), frame.data(), frame.size());
    if (size <= 0) {
      break;
    }
    received_.messages[count].msg_len = size;
    count += is_from_server(frame) ? 1 : 0;
  }
  return count;
}

bool FrameSocket::receive_packets(
    const std::function<void(std::span<const std::uint8_t>)>& handler) {
  const int count = receive_frames();
  for (received_index_ = 0; received_index_ < count; ++received_index_) {
    const std::span frame(received_.frames[received_index_]);
    handler(frame.first(received_.messages[received_index_].msg_len).subspan(packet_offset_));
  }
  return count > 0;
}

}  // namespace blocknat::bench
