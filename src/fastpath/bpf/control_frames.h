#pragma once

// The tunnel control frames that the agent's program reads, whether or not the daemon runs.

#include "fastpath/bpf/agent_maps.h"
#include "fastpath/bpf/frame.h"

namespace blocknat::fastpath {

struct BLOCKNAT_WIRE_LAYOUT ControlDatagram {
  Ipv4Header ip;
  UdpHeader udp;
  tunnel::ControlHeader control;
};

/// Returns the datagram if it starts with a control frame for this host. The caller checks its
/// sender.
inline ControlDatagram* find_control_datagram(const __sk_buff& buffer,
                                              const AgentSettings& settings) {
  auto* datagram = find_header<ControlDatagram>(buffer, kEthernetHeaderSize);
  const bool is_for_host = datagram != nullptr && datagram->ip.protocol == IpProtocol::Udp &&
                           datagram->udp.destination_port.raw == settings.underlay_port.raw &&
                           datagram->ip.destination.raw == settings.underlay_address.raw &&
                           is_plain_header(datagram->ip) && datagram->control.is_valid() &&
                           convert_byte_order(datagram->control.host_id) == settings.host_id;
  return is_for_host ? datagram : nullptr;
}

/// Returns true for a tunnel::Echo with `is_for_kernel` that no other frame follows. A border would
/// take a returned data frame for one that this host has sent.
inline bool is_kernel_echo(const ControlDatagram& datagram) {
  return datagram.control.kind == tunnel::FrameKind::Echo &&
         convert_byte_order(datagram.control.argument) ==
             tunnel::ControlHeader::kKernelEchoArgument &&
         datagram.ip.total_length.get() == kMinPacketSize + tunnel::kControlFrameSize;
}

/// Exchanges the source and the destination of `datagram`, which changes no checksum, and sends it
/// to the neighbor that it came from.
inline int return_to_sender(__sk_buff& buffer, ControlDatagram& datagram) {
  const uint32_t source_address = datagram.ip.source.raw;
  datagram.ip.source.raw = datagram.ip.destination.raw;
  datagram.ip.destination.raw = source_address;
  const uint16_t source_port = datagram.udp.source_port.raw;
  datagram.udp.source_port.raw = datagram.udp.destination_port.raw;
  datagram.udp.destination_port.raw = source_port;
  auto* ethernet = find_header<EthernetAddresses>(buffer, 0);
  if (ethernet == nullptr) {
    return kDrop;
  }
  const EthernetAddresses received = *ethernet;
  __builtin_memcpy(&ethernet->destination, &received.source, sizeof(MacWords));
  __builtin_memcpy(&ethernet->source, &received.destination, sizeof(MacWords));
  return redirect_packet(buffer.ifindex);
}

}  // namespace blocknat::fastpath
