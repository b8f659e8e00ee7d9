#include "border_runtime/router_socket.h"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/in.h>

#include <algorithm>

#include "io/socket.h"
#include "packet/headers.h"

namespace blocknat::border {

Result<RouterSocket> RouterSocket::open(std::optional<std::uint16_t> destination_port) {
  RouterSocket opened;
  opened.descriptor_ =
      FileDescriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!opened.descriptor_.is_valid()) {
    return make_system_error("cannot open a packet socket, which needs CAP_NET_RAW");
  }
  set_socket_buffer_size(opened.get_descriptor(), SocketBuffer::Send, kBufferSize);
  if (!destination_port) {
    return opened;
  }
  set_socket_buffer_size(opened.get_descriptor(), SocketBuffer::Receive, kBufferSize);
  auto instructions = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS,
               sizeof(Ipv4Header) + offsetof(UdpHeader, destination_port)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, *destination_port, 0, 5),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(Ipv4Header, protocol)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_UDP, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_PKTTYPE)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PACKET_HOST, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, kMaxPacketSize),
      BPF_STMT(BPF_RET | BPF_K, 0),
  });
  const sock_fprog filter{.len = instructions.size(), .filter = instructions.data()};
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_IP)};
  if (setsockopt(opened.get_descriptor(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) !=
          0 ||
      bind(opened.get_descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof address) !=
          0) {
    return make_system_error("cannot bind a packet socket to port={}", *destination_port);
  }
  return opened;
}

bool RouterSocket::send_packet(const RouterHop& hop, std::span<const std::uint8_t> packet) const {
  sockaddr_ll address{.sll_family = AF_PACKET,
                      .sll_protocol = htons(ETH_P_IP),
                      .sll_ifindex = static_cast<int>(hop.interface_index),
                      .sll_halen = ETH_ALEN};
  std::ranges::copy(hop.mac_address, address.sll_addr);
  return sendto(get_descriptor(), packet.data(), packet.size(), 0,
                reinterpret_cast<const sockaddr*>(&address), sizeof address) >= 0;
}

std::span<const std::span<std::uint8_t>> RouterSocket::receive_packets() {
  packets_.clear();
  for (auto& buffer : buffers_) {
    const ssize_t size = recv(get_descriptor(), buffer.data(), buffer.size(), 0);
    if (size < 0) {
      break;
    }
    // Ethernet pads a short frame.
    const std::size_t total_length = view_header<Ipv4Header>(buffer.data()).total_length.get();
    if (std::cmp_less_equal(total_length, size)) {
      packets_.emplace_back(buffer.data(), total_length);
    }
  }
  return packets_;
}

}  // namespace blocknat::border
