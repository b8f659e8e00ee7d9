#pragma once

// Translates a border's tunnel packet, and sends it to the VM that has its flow.

#include "fastpath/bpf/bandwidth_limit.h"
#include "fastpath/bpf/control_frames.h"
#include "fastpath/bpf/packet_input.h"
#include "fastpath/bpf/reply_merging.h"
#include "fastpath/bpf/stale_peer.h"
#include "fastpath/bpf/udp_segments.h"

BLOCKNAT_SHARED_MAP(lease_owners, uint64_t, blocknat::fastpath::LeaseOwners);

namespace blocknat::fastpath {

// NOLINTNEXTLINE(misc-definitions-in-headers): a BPF object has one translation unit.
BLOCKNAT_BPF_FUNCTION int track_inbound(flow::Context* context) {
  const flow::VmState* vm = context != nullptr ? flow::find_vm_state(*context) : nullptr;
  return static_cast<int>(vm != nullptr ? flow::track_packet<Direction::Inbound>(*context, *vm)
                                        : flow::Verdict::Contended);
}

/// The daemon need not probe a border whose replies arrive.
inline void record_heard_border(BigEndian<uint32_t> address) {
  if (ProgramSettings* settings = find_element(program_settings, 0)) {
    uint32_t& entry = settings->heard_borders[get_border_cache_index(address)].raw;
    if (flow::load_shared(entry) != address.raw) {
      flow::store_shared(entry, address.raw);
    }
  }
}

/// Returns false if the packet's lease has no owner.
inline bool load_lease_owners(PacketState& state) {
  state.owners = {{find_cached_value(&LookupCaches::lease_owners, state.context.lease_id)}};
  if (state.owners.vm_indexes[0] == 0) {
    if (const LeaseOwners* owners = find_element(lease_owners, state.context.lease_id)) {
      state.owners = *owners;
    }
  }
  return state.owners.vm_indexes[0] != 0;
}

/// Returns false if only the daemon can handle the packet in a tunnel data frame.
inline bool read_reply(__sk_buff& buffer, PacketState& state) {
  state.context.vm_index = state.owners.vm_indexes[0];
  return read_packet<Direction::Inbound>(buffer, state) &&
         prepare_tracking<Direction::Inbound>(buffer, state) &&
         (!flow::has_udp_segments(BufferPacket{buffer, state}) ||
          (can_translate_udp_segments<Direction::Inbound>(buffer, state) &&
           can_decapsulate_udp_segments(buffer)));
}

/// The result of handle_reply if the VM has no flow for the packet. It is no verdict of a tc
/// program.
inline constexpr int kNoFlow = -3;

/// Handles a tunnel data frame for one owner of its lease.
inline int handle_reply(__sk_buff& buffer, const AgentSettings& settings, uint32_t vm_index,
                        PacketState& state) {
  const VmPort* port = load_port(vm_index, state);
  flow::VmState* vm = port != nullptr ? find_attached_vm(*port, state) : nullptr;
  if (vm == nullptr) {
    return kNoFlow;
  }
  if (const uint64_t deadline_ns = flow::load_shared(port->reply_deadline_ns);
      deadline_ns != 0 && state.context.time_ns >= deadline_ns) {
    return kNoFlow;
  }
  if (const flow::PacketCheck check =
          flow::check_router_limits(BufferPacket{buffer, state}, state.interface.max_packet_size);
      check != flow::PacketCheck::Passed) {
    return handle_failed_check(check);
  }
  if (const auto verdict = static_cast<flow::Verdict>(track_inbound(&state.context));
      verdict != flow::Verdict::Forward) {
    if (verdict == flow::Verdict::NoFlow) {
      return kNoFlow;
    }
    const auto action = verdict == flow::Verdict::StaleConnection && is_daemon_dead(settings, state)
                            ? static_cast<StalePeerAction>(choose_stale_peer_action(&state.context))
                            : StalePeerAction::Pass;
    if (action != StalePeerAction::Deliver) {
      return action == StalePeerAction::Reset ? reset_stale_peer(&buffer)
                                              : pass_to_daemon(SlowPathReason::FlowMismatch);
    }
  }
  if (!is_port_unchanged(*port, state)) {
    return pass_to_daemon(SlowPathReason::FlowMismatch);
  }
  if (exceeds_bandwidth<Direction::Inbound>(buffer, state)) {
    return kDrop;
  }
  if (!rewrite_packet<Direction::Inbound>(buffer, state, settings.max_segment_size) ||
      !decapsulate(buffer)) {
    return drop_packet();
  }
  count_forwarded_packet<Direction::Inbound>(buffer, state, *vm);
  return send_reply(buffer, state);
}

/// Handles a packet from the underlay that is no single data frame.
inline int handle_control_datagram(__sk_buff& buffer, AgentSettings& settings) {
  ControlDatagram* datagram = find_control_datagram(buffer, settings);
  if (datagram == nullptr || !is_border(settings, datagram->ip.source)) {
    return kContinue;
  }
  if (datagram->control.kind == tunnel::FrameKind::BorderNotice) {
    apply_border_notice(settings, datagram->control, read_clock());
    return kContinue;
  }
  return is_kernel_echo(*datagram) ? return_to_sender(buffer, *datagram) : kContinue;
}

/// Handles an IPv4 frame from the underlay.
inline int handle_underlay_packet(__sk_buff& buffer, AgentSettings& settings) {
  const TunnelHeaders* outer =
      find_tunnel_headers(buffer, settings.underlay_address, settings.underlay_port);
  PacketState* state = outer != nullptr ? find_element(packet_state, 0) : nullptr;
  if (state == nullptr) {
    return handle_control_datagram(buffer, settings);
  }
  state->context.time_ns = read_clock();
  state->context.lease_id = outer->data.get_lease_id();
  if (!load_lease_owners(*state) || outer->data.get_host_id() != settings.host_id ||
      !is_border(settings, outer->ip.source)) {
    return pass_to_daemon(SlowPathReason::UnknownSender);
  }
  record_heard_border(outer->ip.source);
  if (!read_reply(buffer, *state)) {
    return pass_to_daemon(SlowPathReason::PacketType);
  }
#pragma nounroll
  for (const uint16_t& vm_index : state->owners.vm_indexes) {
    if (vm_index == 0) {
      break;
    }
    if (const int verdict = handle_reply(buffer, settings, vm_index, *state); verdict != kNoFlow) {
      return verdict;
    }
  }
  return pass_to_daemon(SlowPathReason::NoFlow);
}

}  // namespace blocknat::fastpath
