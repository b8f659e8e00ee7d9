#pragma once

// Reads a packet's headers for the flow code, and counts the packet once it is translated.

#include "fastpath/bpf/flow_counting.h"
#include "fastpath/bpf/flow_preload.h"
#include "fastpath/bpf/packet_rewrite.h"

namespace blocknat::fastpath {

/// Fills in the inputs of the flow code, apart from the time and the TCP options. Returns false
/// unless find_transport_packet accepts the packet.
template <Direction PacketDirection>
bool read_packet(__sk_buff& buffer, PacketState& state) {
  constexpr uint32_t kOffset = kPacketOffset<PacketDirection>;
  const PacketHeaders* packet =
      find_transport_packet(buffer, kOffset, /*allows_udp_segments=*/true);
  if (packet == nullptr) {
    return false;
  }
  const Ipv4Header& ip = packet->ip;
  const UdpHeader& ports = packet->udp;
  flow::Context& context = state.context;
  context.key = PacketDirection == Direction::Outbound
                    ? flow::Key{ip.source.get(), ip.destination.get(), ports.source_port.get(),
                                ports.destination_port.get(), ip.protocol}
                    : flow::Key{ip.destination.get(), ip.source.get(), ports.destination_port.get(),
                                ports.source_port.get(), ip.protocol};
  context.segment = {};
  context.options = {};
  state.length = ip.total_length.get();
  state.ttl = ip.ttl;
  state.has_dont_fragment = ip.has_dont_fragment();
  state.transport_header_length = sizeof(UdpHeader);
  state.has_tcp_header = false;
  state.announced_segment_size = 0;
  context.query_id = 0;
  if (context.key.is_dns() && state.length >= kMinPacketSize + sizeof context.query_id) {
    return call_helper<BPF_FUNC_skb_load_bytes>(&buffer, kOffset + kMinPacketSize,
                                                &context.query_id, sizeof context.query_id) == 0;
  }
  packet = ip.protocol == IpProtocol::Tcp ? find_header<PacketHeaders>(buffer, kOffset) : nullptr;
  if (packet == nullptr) {
    return true;
  }
  context.segment = read_tcp_segment(packet->tcp, state.length - sizeof(Ipv4Header));
  state.transport_header_length = packet->tcp.get_header_length();
  return true;
}

/// Completes read_packet for the VM in `state`. Returns false on failure.
template <Direction PacketDirection>
bool prepare_tracking(__sk_buff& buffer, PacketState& state) {
  (PacketDirection == Direction::Outbound ? preload_outbound_flow
                                          : preload_inbound_flow)(&state.context);
  constexpr uint32_t kOffset = kPacketOffset<PacketDirection> + sizeof(Ipv4Header);
  return !flow::needs_tcp_options(state.context.segment.flags) ||
         read_usual_tcp_options(buffer, kOffset, state) || load_tcp_header(&buffer, kOffset) != 0;
}

/// Returns false if the daemon must split a UDP packet with segmentation offload, on any route.
template <Direction PacketDirection>
bool can_translate_udp_segments(const __sk_buff& buffer, const PacketState& state) {
  // Each DNS query and answer must be counted.
  return !state.context.key.is_dns() &&
         has_pseudo_header_sum(buffer, kPacketOffset<PacketDirection>);
}

/// Its own stack frame keeps its variables out of the callers', which are near the limit of Linux
/// 6.1.
// NOLINTNEXTLINE(misc-definitions-in-headers): a BPF object has one translation unit.
BLOCKNAT_BPF_FUNCTION int count_logged_packet(__sk_buff* buffer, uint32_t is_inbound) {
  const PacketState* const state = find_element(packet_state, 0);
  const flow::VmState* const vm = state != nullptr ? flow::find_vm_state(state->context) : nullptr;
  if (vm == nullptr) {
    return 0;
  }
  const uint32_t packet_count = count_wire_packets({*buffer, *state});
  const uint32_t byte_count = count_wire_bytes({*buffer, *state}, packet_count);
  add_flow_counts({flow::make_count_key(vm->vm_id, state->context.flow),
                   is_inbound != 0
                       ? flow::make_counts(Direction::Inbound, packet_count, byte_count)
                       : flow::make_counts(Direction::Outbound, packet_count, byte_count)});
  return 0;
}

template <Direction PacketDirection>
void count_forwarded_packet(__sk_buff& buffer, const PacketState& state, flow::VmState& vm) {
  if (vm.has_flow_log) [[unlikely]] {
    count_logged_packet(&buffer, PacketDirection == Direction::Inbound);
  }
  count_packet(PacketDirection == Direction::Outbound ? &Counters::outbound : &Counters::inbound,
               state.length);
  const uint32_t packet_count = count_wire_packets({buffer, state});
  flow::count_traffic(vm, PacketDirection, call_helper<BPF_FUNC_get_smp_processor_id, uint32_t>(),
                      packet_count, count_wire_bytes({buffer, state}, packet_count));
}

}  // namespace blocknat::fastpath
