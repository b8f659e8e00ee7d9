#include "apps/border/probe_answer_sink.h"

#include "base/hash.h"
#include "fastpath/bpf/common_maps.h"
#include "io/socket.h"
#include "protocol/tunnel.h"

namespace blocknat::border {

void ProbeAnswerSink::send_datagrams(std::span<const Datagram> datagrams) {
  std::size_t first_unsent_index = 0;
  for (std::size_t index = 0; is_enabled_ && index < datagrams.size(); ++index) {
    if (send_answer(datagrams[index])) [[unlikely]] {
      socket_.send_datagrams(datagrams.subspan(first_unsent_index, index - first_unsent_index));
      first_unsent_index = index + 1;
    }
  }
  socket_.send_datagrams(datagrams.subspan(first_unsent_index));
}

bool ProbeAnswerSink::send_answer(const Datagram& datagram) const {
  const tunnel::Frame frame(datagram.bytes);
  if (frame.get_kind() != tunnel::FrameKind::AddressProbe || !frame.get_address_probe().is_padded) {
    return false;
  }
  // A probe's repetition must take the same path.
  const std::uint64_t path_bits = frame.get_address_probe().token & tunnel::AddressProbe::kPathMask;
  const sockaddr_in source = to_socket_address(
      {socket_.get_local_endpoint().address,
       static_cast<std::uint16_t>(mix_bits(path_bits) | fastpath::kFirstEntropyPort)});
  const sockaddr_in destination = to_socket_address(datagram.peer);
  const FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // Linux ignores "fragmentation needed" for a closed socket, so the datagram has no DF flag.
  return descriptor.is_valid() &&
         set_socket_option(descriptor.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT) &&
         bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&source), sizeof source) == 0 &&
         sendto(descriptor.get(), datagram.bytes.data(), datagram.bytes.size(), 0,
                reinterpret_cast<const sockaddr*>(&destination), sizeof destination) >= 0;
}

}  // namespace blocknat::border
