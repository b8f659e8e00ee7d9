#pragma once

// Applies the bandwidth limits of agent/flow/vm_limits.h in the agent's programs.

#include "fastpath/bpf/buffer_packet.h"

/// Returns 0 if the current packet must be dropped. The verifier checks it once.
// NOLINTNEXTLINE(misc-definitions-in-headers): a BPF object has one translation unit.
BLOCKNAT_BPF_FUNCTION int admit_limited_packet(__sk_buff* buffer, int is_outbound) {
  using namespace blocknat;
  const fastpath::PacketState* const state = fastpath::find_element(packet_state, 0);
  flow::VmLimits* const limits = state != nullptr ? flow::find_vm_limits(state->context) : nullptr;
  if (limits == nullptr) {
    return 1;
  }
  const fastpath::BufferPacket packet{*buffer, *state};
  const uint32_t segment_count = fastpath::count_wire_packets(packet);
  const flow::Transfer transfer{
      is_outbound != 0 ? flow::Direction::Outbound : flow::Direction::Inbound,
      state->context.time_ns, segment_count, fastpath::count_wire_bytes(packet, segment_count)};
  return flow::admit_transfer(*limits, transfer) ? 1 : 0;
}

namespace blocknat::fastpath {

/// Returns true, and counts a drop, if the tracked packet in `state` exceeds a bandwidth limit.
template <flow::Direction PacketDirection>
bool exceeds_bandwidth(__sk_buff& buffer, const PacketState& state) {
  const flow::VmLimits* const limits = flow::find_vm_limits(state.context);
  return limits != nullptr && limits->has_bandwidth_limit &&
         admit_limited_packet(&buffer, PacketDirection == flow::Direction::Outbound ? 1 : 0) == 0;
}

}  // namespace blocknat::fastpath
