#pragma once

// What the program does for a dead daemon if a peer still has an earlier connection on a tuple.

#include "fastpath/bpf/border_failover.h"
#include "fastpath/bpf/port_access.h"

namespace blocknat::fastpath {

enum class StalePeerAction : uint8_t { Pass, Deliver, Reset };

/// Stands in for a dead daemon after track_inbound has returned StaleConnection, and returns a
/// StalePeerAction. The peer's connection is reset once, if it cannot be a live one of the VM.
/// Otherwise the flow is marked; after a failure, the answer to the VM's next SYN tries again.
// NOLINTNEXTLINE(misc-definitions-in-headers): a BPF object has one translation unit.
BLOCKNAT_BPF_FUNCTION int choose_stale_peer_action(flow::Context* context) {
  const flow::VmState* vm = context != nullptr ? flow::find_vm_state(*context) : nullptr;
  flow::Flow* record = vm != nullptr ? flow::find_record(*context, context->slot) : nullptr;
  if (record == nullptr || context->flow.control.state != flow::FlowState::Opening) {
    return static_cast<int>(StalePeerAction::Pass);
  }
  flow::Control control = context->flow.control;
  const bool may_be_live = flow::load_shared(vm->may_share_ports);
  if (!may_be_live && flow::may_see_stale_segment(control)) {
    return static_cast<int>(StalePeerAction::Deliver);
  }
  const bool sends_reset = !may_be_live && (control.flags & flow::kHasResetStalePeer) == 0;
  control.flags |= sends_reset ? flow::kHasResetStalePeer : flow::kHasUnansweredStalePeer;
  return static_cast<int>(flow::commit_control(*context, *record, control) && sends_reset
                              ? StalePeerAction::Reset
                              : StalePeerAction::Pass);
}

/// Answers the TCP segment in a tunnel data frame with a reset. Returns the verdict.
// NOLINTNEXTLINE(misc-definitions-in-headers): a BPF object has one translation unit.
BLOCKNAT_BPF_FUNCTION int reset_stale_peer(__sk_buff* buffer) {
  const AgentSettings* settings = find_element(settings_map, 0);
  const PacketState* state = find_element(packet_state, 0);
  if (settings == nullptr || state == nullptr) {
    return drop_packet();
  }
  const flow::Context& context = state->context;
  const uint32_t flow_hash = context.segment.acknowledgment;
  const TunnelRoute& route = select_border_route(*settings, flow_hash, context.time_ns);
  // A change of the length discards the NIC's sum of the frame, which the reset would invalidate.
  return route.next_hop.mtu != 0 && decapsulate(*buffer) &&
                 call_helper<BPF_FUNC_skb_change_tail>(
                     buffer, kEthernetHeaderSize + sizeof(ResetPacket) + 1, uint64_t{0}) == 0 &&
                 replace_with_refusal(buffer, 1) != 0 &&
                 encapsulate(*buffer, sizeof(ResetPacket), settings->underlay_address, route,
                             flow_hash,
                             tunnel::make_data_header(settings->host_id, context.lease_id))
             ? send_to_next_hop(*buffer, route.next_hop)
             : drop_packet();
}

}  // namespace blocknat::fastpath
