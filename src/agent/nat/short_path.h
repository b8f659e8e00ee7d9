#pragma once

// Translates a TCP or UDP packet whose record or port the prefetch stages have found, if it needs
// nothing but a rewrite. The checks and the state changes are those of the general path. A function
// that returns false leaves the packet to that.

#include "agent/nat/flow_prefetch.h"
#include "agent/nat/packet_rewrite.h"

namespace blocknat::nat {

/// Returns true if `vm` takes packets, and `packet` needs no ICMP error, reassembly, fragmentation
/// or IP identification.
template <flow::Direction PacketDirection>
[[gnu::always_inline]] inline bool is_plain_packet(const HostServices& host, const Vm& vm,
                                                   const Packet& packet,
                                                   const ParsedPacket& parsed) {
  const LinearPacket view(packet);
  const flow::VmState& state = vm.get_tables().get_state();
  if (parsed.is_fragment || !vm.has_guest() || !state.is_attached) {
    return false;
  }
  if constexpr (PacketDirection == flow::Direction::Inbound) {
    return flow::check_router_limits(view, host.options.vm_mtu) == flow::PacketCheck::Passed;
  }
  return parsed.source.address.get_value() == state.address &&
         flow::check_router_limits(view, host.options.tunnel_mtu) == flow::PacketCheck::Passed &&
         flow::count_identifications(view) == 0;
}

template <flow::Direction PacketDirection>
[[gnu::always_inline]] inline void forward_packet(HostServices& host, const Vm& vm,
                                                  const flow::Flow& flow, Packet& packet,
                                                  const ParsedPacket& parsed) {
  vm.admit_packet<PacketDirection>(host, flow, packet);
  rewrite_packet<PacketDirection>(flow, packet, parsed, host.options.tunnel_mtu);
}

/// Requires is_plain_packet.
template <flow::Direction PacketDirection, IpProtocol Protocol>
bool translate_known_packet(HostServices& host, const Vm& vm, flow::Flow& record, Packet& packet,
                            const ParsedPacket& parsed_packet);

/// Translates an outbound packet that opens a flow in the VM's only table.
bool try_short_open(HostServices& host, const Vm& vm, const PortHint& hint, Packet& packet,
                    const ParsedPacket& parsed);

/// Translates a packet of the flow in `record`.
template <flow::Direction PacketDirection>
[[gnu::always_inline]] inline bool try_short_path(HostServices& host, const Vm& vm,
                                                  flow::Flow& record, Packet& packet,
                                                  const ParsedPacket& parsed_packet) {
  const flow::TableView& view = vm.get_tables().get_view();
  if (!is_plain_packet<PacketDirection>(host, vm, packet, parsed_packet)) [[unlikely]] {
    return false;
  }
  if (parsed_packet.kind != PacketKind::Tcp) {
    return parsed_packet.kind == PacketKind::Udp &&
           translate_known_packet<PacketDirection, IpProtocol::Udp>(host, vm, record, packet,
                                                                    parsed_packet);
  }
  ParsedPacket parsed = parsed_packet;
  parsed.protocol = IpProtocol::Tcp;
  const auto& tcp = view_header<TcpHeader>(packet.data + parsed.ip_header_length);
  if (!view.is_shared && !flow::needs_tcp_options(tcp.flags) &&
      record.control.state == FlowState::Established &&
      flow::is_flow_of_packet<PacketDirection>(
          record, *view.state, make_key(PacketDirection, parsed), packet.lease_id.get_value()) &&
      flow::track_established_segment<PacketDirection>(
          record, read_tcp_segment(tcp, parsed.total_length - parsed.ip_header_length),
          flow::to_time_ms(host.get_time_ns()))) {
    forward_packet<PacketDirection>(host, vm, record, packet, parsed);
    return true;
  }
  return translate_known_packet<PacketDirection, IpProtocol::Tcp>(host, vm, record, packet,
                                                                  parsed_packet);
}

}  // namespace blocknat::nat
