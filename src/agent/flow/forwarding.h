#pragma once

// The forwarding decision of every packet path. A path parses, rewrites and sends packets in its
// own way, and decides nothing. For a VM's packet it calls check_outbound_packet,
// plan_identification and resolve_outbound_flow. For a reply it calls check_router_limits and
// track_packet. A path that cannot act on a result leaves the packet to the agent.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/identification.h"

namespace blocknat::flow {

/// A view of one valid IPv4 packet in a path's buffer.
template <typename Accessor>
concept PacketAccessor = requires(const Accessor packet) {
  IpProtocol{packet.get_protocol()};
  uint8_t{packet.get_ttl()};
  bool{packet.has_dont_fragment()};
  /// The IPv4 total length.
  uint32_t{packet.get_length()};
  /// The payload of each segment into which a device splits the packet, or 0 without offload.
  uint32_t{packet.get_segment_size()};
  /// The IP and transport headers that each segment repeats. Needed only with offload.
  uint32_t{packet.get_header_length()};
};

/// A path's way to run track_packet and open_flow on the outbound packet's Context.
template <typename Accessor>
concept FlowAccessor = requires(Accessor flows) {
  Verdict{flows.track_packet()};
  OpenResult{flows.open_flow()};
  /// False if nobody could find a port or enlarge the table for a packet that waits.
  bool{flows.can_defer_packet()};
};

/// Returns the size on the wire of `packet`, or of its largest segment.
constexpr uint32_t get_wire_size(const PacketAccessor auto& packet) {
  const uint32_t segment_size = packet.get_segment_size();
  return segment_size == 0 ? packet.get_length() : packet.get_header_length() + segment_size;
}

enum class PacketCheck : uint8_t {
  Passed,
  /// The packet exceeds the MTU, and may be sent in fragments.
  NeedsFragmentation,
  /// These two are answered with an ICMP error.
  TtlExpired,
  MtuExceeded,
  /// The packet is dropped without an answer.
  SpoofedSource,
};

/// Applies a router's checks, for a next link with `mtu`.
constexpr PacketCheck check_router_limits(const PacketAccessor auto& packet, uint32_t mtu) {
  if (packet.get_ttl() <= 1) [[unlikely]] {
    return PacketCheck::TtlExpired;
  }
  if (get_wire_size(packet) > mtu) [[unlikely]] {
    return packet.has_dont_fragment() ? PacketCheck::MtuExceeded : PacketCheck::NeedsFragmentation;
  }
  return PacketCheck::Passed;
}

// NOLINTNEXTLINE(misc-definitions-in-headers): a BPF object has one translation unit.
BLOCKNAT_FLOW_STEP int owns_source_address(Context* context) {
  const VmState* const vm = context != nullptr ? find_vm_state(*context) : nullptr;
  return vm != nullptr && owns_address(*vm, context->key.local_address) ? 1 : 0;
}

/// `context.key` is that of `packet`, and `mtu` is the largest packet that fits the tunnel.
PacketCheck check_outbound_packet(const PacketAccessor auto& packet, Context& context,
                                  const VmState& vm, uint32_t mtu) {
  if (context.key.local_address != vm.address && owns_source_address(&context) == 0) [[unlikely]] {
    return PacketCheck::SpoofedSource;
  }
  return check_router_limits(packet, mtu);
}

constexpr bool has_udp_segments(const PacketAccessor auto& packet) {
  return packet.get_protocol() == IpProtocol::Udp && packet.get_segment_size() != 0;
}

/// Returns the `segment_count` of choose_identification, or 0 if the packet keeps its own value.
constexpr uint32_t count_identifications(const PacketAccessor auto& packet) {
  // A guest can ask for fragments instead of segments, and Linux then ignores the DF bit.
  if (!needs_identification(packet.has_dont_fragment(), packet.get_length())) [[likely]] {
    return has_udp_segments(packet) ? 1 : 0;
  }
  // A guest's own count of the segments is not trusted.
  const uint32_t segment_size = packet.get_segment_size();
  return segment_size == 0
             ? 1
             : (packet.get_length() - packet.get_header_length() + segment_size - 1) / segment_size;
}

/// What makes an outbound packet safe to fragment.
enum class IdentificationPlan : uint8_t {
  Keep,
  /// Use choose_identification.
  Replace,
  /// Also add the UDP checksum if it is omitted. The VM has fewer identifications than it assumes,
  /// so the receiver must detect a splice.
  ReplaceWithChecksum,
  /// The VM has too few ports for a device to number the segments. Split the packet first.
  SplitSegments,
  /// The same without a way to split. Segments with DF need no identifications. If they exceed the
  /// path's MTU, the VM retransmits them one by one, without DF.
  SetDontFragment,
};

IdentificationPlan plan_identification(const PacketAccessor auto& packet, const VmState& vm,
                                       bool can_split_segments) {
  const uint32_t count = count_identifications(packet);
  if (count == 0) [[likely]] {
    return IdentificationPlan::Keep;
  }
  // A VM gets no further ports for UDP, whose checksum detects a splice.
  if (count > 1 && !has_identification_run(vm, count, /*allows_few_ports=*/!can_split_segments ||
                                                          has_udp_segments(packet))) {
    return can_split_segments ? IdentificationPlan::SplitSegments
                              : IdentificationPlan::SetDontFragment;
  }
  // The device computes the checksums of segments.
  return packet.get_protocol() == IpProtocol::Udp && !has_udp_segments(packet)
             ? IdentificationPlan::ReplaceWithChecksum
             : IdentificationPlan::Replace;
}

enum class FlowDecision : uint8_t {
  /// These two have the translation in `context.flow`.
  Forward,
  Opened,
  /// Answer as a closed port would. The refusal is counted.
  Refused,
  /// The packet has no flow and cannot open one. The first kind is answered with a reset.
  StraySegment,
  StrayPacket,
  /// The packet waits for the agent.
  NeedsPort,
  NeedsSpace,
  /// Another CPU is opening a flow for the same socket: try again.
  Contended,
  /// The packet's flow cannot forward it now.
  Mismatch,
};

inline FlowDecision refuse_flow(const Context& context, VmState& vm, RefusalReason reason) {
  count_refusal(context, vm, reason);
  return FlowDecision::Refused;
}

/// Finds, opens or refuses the flow of the TCP, UDP or echo request packet in `context`.
FlowDecision resolve_outbound_flow(FlowAccessor auto flows, Context& context, VmState& vm) {
  const Verdict verdict = flows.track_packet();
  if (verdict == Verdict::Forward) [[likely]] {
    if (!is_initial_syn(context.segment.flags) || context.flow.control.state != FlowState::Opening)
        [[likely]] {
      return FlowDecision::Forward;
    }
    // Only the agent can clear a peer's earlier connection.
    if ((context.flow.control.flags & kHasUnansweredStalePeer) != 0 && !flows.can_defer_packet()) {
      return refuse_flow(context, vm, RefusalReason::AgentDown);
    }
    if (is_host_isolated(context)) {
      return refuse_flow(context, vm, RefusalReason::NoBorder);
    }
    // The SYNs that an overload has dropped return together, and would renew it.
    return admit_during_overload(context) ? FlowDecision::Forward
                                          : refuse_flow(context, vm, RefusalReason::Overloaded);
  }
  if (verdict != Verdict::NoFlow) {
    return FlowDecision::Mismatch;
  }
  if (!can_open_flow(context) || !is_answerable(context.key.remote_address)) {
    return is_public_unicast(context.key.remote_address) ? FlowDecision::StraySegment
                                                         : FlowDecision::StrayPacket;
  }
  const OpenResult result = flows.open_flow();
  if (result == OpenResult::Opened) {
    return FlowDecision::Opened;
  }
  if (result == OpenResult::Contended) {
    return FlowDecision::Contended;
  }
  if (result != OpenResult::Refused && flows.can_defer_packet()) {
    return result == OpenResult::NeedsPort ? FlowDecision::NeedsPort : FlowDecision::NeedsSpace;
  }
  return refuse_flow(
      context, vm,
      result == OpenResult::Refused ? context.refusal_reason : RefusalReason::AgentDown);
}

}  // namespace blocknat::flow
