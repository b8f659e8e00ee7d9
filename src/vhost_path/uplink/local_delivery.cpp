#include "vhost_path/uplink/local_delivery.h"

#include "io/device/ethernet.h"
#include "io/socket.h"
#include "packet/checksum_update.h"
#include "packet/headers.h"

namespace blocknat::vhost_path {

Result<std::unique_ptr<LocalDelivery>> LocalDelivery::open(const ForwardingState& state) {
  FileDescriptor raw_socket(socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_RAW));
  if (!raw_socket.is_valid()) {
    return make_system_error("cannot create a raw socket");
  }
  // Each packet counts against it until the agent has read it.
  set_socket_buffer_size(raw_socket.get(), SocketBuffer::Send, 4 << 20);
  return std::make_unique<LocalDelivery>(std::move(raw_socket), state);
}

std::size_t LocalDelivery::send_frames(std::size_t /*queue_hint*/, std::span<const Frame> frames) {
  return std::ranges::count_if(frames, [this](const Frame& frame) {
    if (frame.size < sizeof(EthernetHeader) + sizeof(Ipv4Header) + sizeof(UdpHeader)) {
      return true;
    }
    const std::span bytes = frame.get_bytes().subspan(sizeof(EthernetHeader));
    const auto& ip = view_header<Ipv4Header>(bytes.data());
    // No program runs on loopback, where another overlay's socket may have the tunnel's port.
    if (const auto port = state_.maps ? state_.maps->external_state.socket_port.raw : 0;
        port != 0) {
      auto& udp = view_header<UdpHeader>(&bytes[sizeof ip]);
      udp.checksum = apply_udp_checksum_delta(udp.checksum,
                                              get_checksum_delta(udp.destination_port.raw, port));
      udp.destination_port.raw = port;
    }
    const sockaddr_in address = to_socket_address({Ipv4Address(ip.destination.get()), 0});
    return ip.total_length.get() > bytes.size() ||
           sendto(socket_.get(), bytes.data(), ip.total_length.get(), 0,
                  reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0;
  });
}

}  // namespace blocknat::vhost_path
