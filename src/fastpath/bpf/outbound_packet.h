#pragma once

// Translates a VM's packet, and sends it to a border or straight to the fabric.

#include "agent/flow/port_search.h"
#include "fastpath/bpf/bandwidth_limit.h"
#include "fastpath/bpf/border_failover.h"
#include "fastpath/bpf/guest_checksum.h"
#include "fastpath/bpf/packet_input.h"
#include "fastpath/bpf/packet_order.h"
#include "fastpath/bpf/port_access.h"
#include "fastpath/bpf/udp_segments.h"

// Keyed by public address, in host byte order.
BLOCKNAT_SHARED_MAP(direct_addresses, uint32_t, bool);

namespace blocknat::fastpath {

// NOLINTNEXTLINE(misc-definitions-in-headers): a BPF object has one translation unit.
BLOCKNAT_BPF_FUNCTION int track_outbound(flow::Context* context) {
  const flow::VmState* vm = context != nullptr ? flow::find_vm_state(*context) : nullptr;
  return static_cast<int>(vm != nullptr ? flow::track_packet<Direction::Outbound>(*context, *vm)
                                        : flow::Verdict::Contended);
}

// NOLINTNEXTLINE(misc-definitions-in-headers): a BPF object has one translation unit.
BLOCKNAT_BPF_FUNCTION int open_outbound(flow::Context* context) {
  const flow::VmState* vm = context != nullptr ? flow::find_vm_state(*context) : nullptr;
  return static_cast<int>(vm != nullptr ? flow::open_flow(*context, *vm)
                                        : flow::OpenResult::NeedsPort);
}

/// The flow::FlowAccessor of the program.
struct KernelFlows {
  __sk_buff& buffer;
  const AgentSettings& settings;
  PacketState& state;

  [[gnu::nodebug]] flow::Verdict track_packet() const {
    return static_cast<flow::Verdict>(track_outbound(&state.context));
  }
  [[gnu::nodebug]] flow::OpenResult open_flow() const {
    flow::Context& context = state.context;
    if (flow::has_quic_port(context.key) &&
        state.length >= kMinPacketSize + sizeof context.query_id) {
      call_helper<BPF_FUNC_skb_load_bytes>(&buffer, kEthernetHeaderSize + kMinPacketSize,
                                           &context.query_id, sizeof context.query_id);
    }
    return static_cast<flow::OpenResult>(open_outbound(&context));
  }
  [[gnu::nodebug]] bool can_defer_packet() const { return !is_daemon_dead(settings, state); }
};

/// Handles an outbound packet whose `decision` is neither Forward nor Opened.
inline int handle_missing_flow(__sk_buff& buffer, const AgentSettings& settings,
                               const PacketState& state, flow::FlowDecision decision) {
  using enum flow::FlowDecision;
  if (decision == Refused || (decision == StraySegment && is_daemon_dead(settings, state))) {
    return refuse_packet(buffer, state);
  }
  if (decision == StraySegment || decision == StrayPacket) {
    return pass_to_daemon(SlowPathReason::NoFlow);
  }
  if (decision == NeedsPort) {
    return pass_to_daemon(SlowPathReason::NeedsPort);
  }
  return decision == NeedsSpace ? pass_to_daemon(SlowPathReason::NeedsSpace)
                                : pass_to_daemon(SlowPathReason::FlowMismatch);
}

inline bool is_direct_address(uint32_t address) {
  return find_cached_value(&LookupCaches::direct_addresses, address) != 0 ||
         find_element(direct_addresses, address) != nullptr;
}

/// Returns null unless the translated packet may go straight to the fabric (S12).
inline const NextHop* find_direct_route(const __sk_buff& buffer, const AgentSettings& settings,
                                        const PacketState& state, uint32_t flow_hash) {
  const uint64_t deadline_ns = flow::load_shared(settings.egress_deadline_ns);
  if (deadline_ns == 0) {
    return nullptr;
  }
  const NextHop& next_hop = settings.fabric_routes[make_opaque(flow_hash) % kFabricRouteCount];
  const bool is_direct = flow::get_wire_size(BufferPacket{buffer, state}) <= next_hop.mtu &&
                         is_direct_address(state.context.flow.public_address) &&
                         call_helper<BPF_FUNC_ktime_get_boot_ns, uint64_t>() < deadline_ns;
  return is_direct ? &next_hop : nullptr;
}

/// `direct_route` is a result of find_direct_route.
inline bool can_route_udp_segments(__sk_buff& buffer, const PacketState& state,
                                   const NextHop* direct_route) {
  // The segments of a guest's own tunnel have further headers, and only its MTU bounds them.
  return direct_route != nullptr ? direct_route->mtu >= state.interface.max_packet_size
                                 : can_encapsulate_udp_segments(buffer);
}

/// Returns false if only the daemon can make the packet safe to fragment.
inline bool prepare_for_fragmentation(__sk_buff& buffer, const AgentSettings& settings,
                                      PacketState& state, const flow::VmState& vm) {
  using enum flow::IdentificationPlan;
  const flow::IdentificationPlan plan = flow::plan_identification(
      BufferPacket{buffer, state}, vm, /*can_split_segments=*/!is_daemon_dead(settings, state));
  if (plan == ReplaceWithChecksum) {
    return add_missing_udp_checksum(&buffer, state.length) != 0;
  }
  return plan == SetDontFragment ? set_dont_fragment(buffer, state) : plan != SplitSegments;
}

/// Leaves an outbound packet to the daemon, and diverts its flow if it has segmentation offload.
inline int divert_to_daemon(const __sk_buff& buffer, const PacketState& state) {
  const auto* packet = find_header<PacketHeaders>(buffer, kEthernetHeaderSize, kMinPacketSize);
  if (packet != nullptr && get_segment_size(buffer) != 0) {
    divert_flow(compute_diversion_key(*packet, state.context.vm_index), state.context.time_ns);
  }
  return pass_to_daemon(SlowPathReason::PacketType);
}

/// Returns true if the packet could overtake one that divert_to_daemon has left to a live daemon.
inline bool must_follow_diverted_packet(const __sk_buff& buffer, const AgentSettings& settings,
                                        const PacketState& state) {
  const flow::Context& context = state.context;
  const auto* packet = find_header<PacketHeaders>(buffer, kEthernetHeaderSize, kMinPacketSize);
  // TCP with DF is never diverted, and saves the lookup.
  return packet != nullptr && (!packet->is_tcp() || !packet->ip.has_dont_fragment()) &&
         !is_daemon_dead(settings, state) &&
         is_flow_diverted(compute_diversion_key(*packet, context.vm_index), context.time_ns) != 0;
}

/// For the record that record_first_packet takes next.
inline void preload_first_packet(const AgentSettings& settings) {
  if (const FirstPacketRecord* record =
          find_element(first_packets, (flow::load_shared(settings.first_packet_count) + 1) %
                                          kFirstPacketCapacity)) {
    preload_word(record->version);
    preload_word(record->packet[64]);
  }
}

/// Handles an IPv4 frame from the port's guest to its gateway. Only UDP segments and the packets of
/// a changed port, which may be tracked twice, are left to the daemon after a change of their flow.
inline int handle_vm_packet(__sk_buff& buffer, AgentSettings& settings, const VmPort& port,
                            PacketState& state) {
  flow::Context& context = state.context;
  const PacketHeaders* packet =
      find_header<PacketHeaders>(buffer, kEthernetHeaderSize, kMinPacketSize);
  if (packet == nullptr) {
    return pass_to_daemon(SlowPathReason::PacketType);
  }
  const uint32_t flow_hash = hash_packet(packet->ip, packet->udp);
  if (!read_packet<Direction::Outbound>(buffer, state)) {
    return pass_to_daemon(SlowPathReason::PacketType);
  }
  if (flow::is_initial_syn(context.segment.flags)) {
    preload_first_packet(settings);
  }
  if (!prepare_tracking<Direction::Outbound>(buffer, state)) {
    return pass_to_daemon(SlowPathReason::PacketType);
  }
  const bool has_udp_segments = flow::has_udp_segments(BufferPacket{buffer, state});
  if (has_udp_segments && !can_translate_udp_segments<Direction::Outbound>(buffer, state)) {
    return divert_to_daemon(buffer, state);
  }
  flow::VmState* vm = find_attached_vm(port, state);
  if (vm == nullptr) {
    return pass_to_daemon(SlowPathReason::UnknownSender);
  }
  const TunnelRoute& route = select_border_route(settings, flow_hash, context.time_ns);
  if (route.next_hop.mtu <= sizeof(TunnelHeaders)) {
    return pass_to_daemon(SlowPathReason::NoRoute);
  }
  if (const flow::PacketCheck check = flow::check_outbound_packet(
          BufferPacket{buffer, state}, context, *vm, route.next_hop.mtu - sizeof(TunnelHeaders));
      check != flow::PacketCheck::Passed) {
    return handle_failed_check(check);
  }
  if (state.length > kMaxIpv4PacketLength - sizeof(TunnelHeaders)) {
    return pass_to_daemon(SlowPathReason::PacketSize);
  }
  const GuestChecksum checksum = secure_guest_checksum(buffer, context.key.protocol, state.length);
  if (checksum != GuestChecksum::Safe) {
    return checksum == GuestChecksum::Unknown ? pass_to_daemon(SlowPathReason::ChecksumOffload)
                                              : drop_packet();
  }
  if (!prepare_for_fragmentation(buffer, settings, state, *vm)) {
    return divert_to_daemon(buffer, state);
  }
  // UDP segments must reach the check of their route, which may renew the diversion.
  if (!has_udp_segments && must_follow_diverted_packet(buffer, settings, state)) {
    return pass_to_daemon(SlowPathReason::PacketType);
  }
  if (context.key.protocol != IpProtocol::Tcp || (context.segment.flags & kTcpSyn) != 0) {
    context.random_bits = call_helper<BPF_FUNC_get_prandom_u32, uint32_t>();
  }
  const flow::FlowDecision decision =
      flow::resolve_outbound_flow(KernelFlows{buffer, settings, state}, context, *vm);
  if (decision == flow::FlowDecision::Opened) {
    increment_counter(&ProgramCounters::opened_flows);
  } else if (decision != flow::FlowDecision::Forward) {
    return handle_missing_flow(buffer, settings, state, decision);
  }
  const NextHop* next_hop = find_direct_route(buffer, settings, state, flow_hash);
  if (has_udp_segments && !can_route_udp_segments(buffer, state, next_hop)) {
    return divert_to_daemon(buffer, state);
  }
  if (!is_port_unchanged(port, state)) {
    return pass_to_daemon(SlowPathReason::FlowMismatch);
  }
  if (exceeds_bandwidth<Direction::Outbound>(buffer, state)) {
    return kDrop;
  }
  if (!rewrite_packet<Direction::Outbound>(buffer, state, settings.max_segment_size)) {
    return drop_packet();
  }
  if (agent::is_repeatable_packet(context.key.protocol, state.length, context.key.remote_port,
                                  context.segment.flags, state.transport_header_length)) {
    record_first_packet(buffer, settings, kEthernetHeaderSize, state.length, context.flow.lease_id,
                        context.time_ns);
  }
  if (next_hop != nullptr) {
    increment_counter(&ProgramCounters::direct_packets);
  } else if (!encapsulate(buffer, state.length, settings.underlay_address, route, flow_hash,
                          tunnel::make_data_header(settings.host_id, context.flow.lease_id))) {
    return drop_packet();
  }
  count_forwarded_packet<Direction::Outbound>(buffer, state, *vm);
  return send_to_next_hop(buffer, next_hop != nullptr ? *next_hop : route.next_hop);
}

}  // namespace blocknat::fastpath
