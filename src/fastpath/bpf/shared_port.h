#pragma once

// Lets the agent use a tunnel port that another socket has bound, such as OVN's Geneve socket.

#include "fastpath/bpf/agent_access.h"
#include "fastpath/bpf/control_frames.h"

namespace blocknat::fastpath {

/// Returns the verdict for a packet from the underlay that is left to the stack. A datagram of
/// blocknat's tunnel goes to the daemon's socket, whatever that socket's port. It stays unchanged,
/// so the host's firewall sees the tunnel's port.
// NOLINTNEXTLINE(misc-definitions-in-headers): a BPF object has one translation unit.
BLOCKNAT_BPF_FUNCTION int assign_daemon_socket(__sk_buff* buffer) {
  const ProgramSettings* program = find_element(program_settings, 0);
  const AgentSettings* settings = find_element(settings_map, 0);
  // A data frame starts with the same fields as a control frame.
  const auto* frame = find_header<ControlDatagram>(*buffer, kEthernetHeaderSize);
  if (program == nullptr || program->socket_port.raw == 0 || settings == nullptr ||
      frame == nullptr || !is_plain_header(frame->ip) || frame->ip.protocol != IpProtocol::Udp ||
      frame->ip.destination.raw != settings->underlay_address.raw ||
      frame->udp.destination_port.raw != settings->underlay_port.raw ||
      frame->control.option_class != convert_byte_order(tunnel::kOptionClass) ||
      (frame->control.geneve != tunnel::DataHeader::kGeneve &&
       frame->control.geneve != tunnel::ControlHeader::kGeneve)) {
    return kContinue;
  }
  bpf_sock_tuple tuple{.ipv4 = {frame->ip.source.raw, frame->ip.destination.raw,
                                frame->udp.source_port.raw, program->socket_port.raw}};
  auto* socket = call_helper<BPF_FUNC_sk_lookup_udp, bpf_sock*>(
      buffer, &tuple, sizeof tuple.ipv4, int64_t{BPF_F_CURRENT_NETNS}, uint64_t{0});
  if (socket == nullptr) {
    return kDrop;  // The daemon is dead, and the overlay must not get its packets.
  }
  const bool is_assigned = call_helper<BPF_FUNC_sk_assign>(buffer, socket, uint64_t{0}) == 0;
  call_helper<BPF_FUNC_sk_release>(socket);
  return is_assigned ? kContinue : drop_packet();
}

}  // namespace blocknat::fastpath
