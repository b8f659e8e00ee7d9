#include "border_runtime/probe_steering.h"

#include <linux/filter.h>

#include <array>

#include "io/socket.h"
#include "packet/headers.h"
#include "protocol/tunnel_header.h"

namespace blocknat::border {

Status steer_probes(const DatagramSocket& probe_socket, std::size_t worker_count) {
  using tunnel::FrameKind;
  constexpr auto kIpOffset = static_cast<std::uint32_t>(SKF_NET_OFF);
  constexpr std::uint32_t kHashMultiplier = 0x9e3779b1;
  // The program reads from the start of the UDP payload, and returns the index of a socket.
  auto program = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, tunnel::kControlFrameSize, 0, 5),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(tunnel::ControlHeader, kind)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<std::uint8_t>(FrameKind::Probe), 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<std::uint8_t>(FrameKind::Echo), 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<std::uint8_t>(FrameKind::FlowRateReport), 0,
               1),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, kIpOffset + sizeof(Ipv4Header)),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kIpOffset + offsetof(Ipv4Header, source)),
      BPF_STMT(BPF_ALU | BPF_XOR | BPF_X, 0),
      BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, kHashMultiplier),
      BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 16),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, static_cast<std::uint32_t>(worker_count)),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_K, 1),
      BPF_STMT(BPF_RET | BPF_A, 0),
  });
  const sock_fprog filter{program.size(), program.data()};
  if (!set_socket_option(probe_socket.get_descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
                         filter)) {
    return make_system_error("cannot steer the probes on {}",
                             to_string(probe_socket.get_local_endpoint()));
  }
  return {};
}

}  // namespace blocknat::border
