#pragma once

// Matches a packet to its flow, and records it there.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/admission.h"
#include "agent/flow/dns_queries.h"
#include "agent/flow/echo_requests.h"
#include "agent/flow/stream_evidence.h"
#include "agent/flow/table.h"
#include "agent/flow/tcp_state_machine.h"
#include "agent/flow/tracked_words.h"

namespace blocknat::flow {

// NOLINTBEGIN(misc-definitions-in-headers): a BPF object has one translation unit.

enum class Verdict : uint8_t {
  /// Translate the packet as `context.flow` says.
  Forward,
  /// An outbound packet may open a flow, if can_open_flow says so.
  NoFlow,
  /// The packet belongs to an ended flow, and has restarted its hold (S10).
  Held,
  LeaseMismatch,
  OutOfWindow,
  /// See TcpVerdict.
  StaleConnection,
  /// Only in the kernel: the flow has timed out, unless the agent knows of an outage.
  Expired,
  /// The flow changed during every attempt to update it.
  Contended,
};

/// Returns true if the VM may send from `address`.
inline bool owns_address(const VmState& vm, uint32_t address) {
  if (address == vm.address) [[likely]] {
    return true;
  }
  for (uint32_t index = 0; index < kMaxAdditionalPrefixes && index < vm.prefix_count; ++index) {
    if (vm.prefixes[index].contains_address(address)) {
      return true;
    }
  }
  return false;
}

/// `lane` is the caller's CPU.
inline void count_traffic(VmState& vm, Direction direction, uint32_t lane, uint32_t packet_count,
                          uint32_t byte_count) {
  TrafficCounters& counters = vm.traffic[lane % kTrafficLaneCount];
  add_shared(counters.packets[static_cast<uint32_t>(direction)], packet_count);
  add_shared(counters.bytes[static_cast<uint32_t>(direction)], byte_count);
}

constexpr TcpShift get_tcp_shift(const Flow& flow) {
  return {flow.sequence_shift, flow.timestamp_shift};
}

/// Returns `segment` with the sequence numbers that the peer of `flow` sees.
template <Direction PacketDirection>
constexpr TcpSegment shift_segment(TcpSegment segment, const Flow& flow) {
  if constexpr (PacketDirection == Direction::Outbound) {
    segment.sequence += uint32_t{flow.sequence_shift} << 16;
    segment.end += uint32_t{flow.sequence_shift} << 16;
  }
  return segment;
}

/// Another CPU may have recorded a later time.
constexpr Control refresh_control(Control control, uint32_t time_ms) {
  control.time_ms = control.get_age_ms(time_ms) > 0 ? time_ms : control.time_ms;
  return control;
}

/// Records the SYN in `context` as the start of the connection in `context.flow`.
BLOCKNAT_FLOW_INLINE inline void record_first_syn(Context& context, Control& control) {
  Flow& flow = context.flow;
  const TcpSegment syn = shift_segment<Direction::Outbound>(context.segment, flow);
  pack_connection(start_connection(syn, context.options.window_scale), flow, control);
  flow.vm_timestamp =
      static_cast<uint16_t>((context.options.timestamp >> 16) + flow.timestamp_shift);
}

/// Shifts the SYN in `context` past a connection that ended at `old_end` and `old_timestamp`, so
/// that a peer in TIME_WAIT accepts it. The distance exceeds the old connection's window.
BLOCKNAT_FLOW_INLINE inline void choose_tcp_shift(Context& context, uint32_t old_end,
                                                  uint16_t old_timestamp) {
  const uint32_t distance = 0x100 + (context.random_bits >> 20);
  context.flow.sequence_shift =
      static_cast<uint16_t>((old_end >> 16) + distance - (context.segment.sequence >> 16));
  context.flow.timestamp_shift =
      static_cast<uint16_t>(old_timestamp + 3 - (context.options.timestamp >> 16));
}

template <Direction PacketDirection>
BLOCKNAT_FLOW_INLINE inline TcpVerdict track_segment(Context& context, VmState& vm,
                                                     Control& control) {
  Flow& flow = context.flow;
  const TcpSegment segment = shift_segment<PacketDirection>(context.segment, flow);
  TcpConnection connection = unpack_connection(flow);
  const TcpVerdict verdict = advance_tcp_state<PacketDirection>(
      connection, segment, context.options.window_scale, flow.control.get_age_ms(control.time_ms));
  if (verdict != TcpVerdict::Forward) {
    return verdict == TcpVerdict::OutOfWindow &&
                   passes_out_of_window(connection, PacketDirection, segment)
               ? TcpVerdict::ForwardOnly
               : verdict;
  }
  // A SYN that may start another connection on this flow counts toward the VM's limits.
  if (PacketDirection == Direction::Outbound && is_initial_syn(segment.flags) &&
      (connection.flags & kHasNewSyn)) {
    if (static_cast<Admission>(admit_flow(&context)) != Admission::Admitted) {
      return TcpVerdict::NewConnection;
    }
    consume_rate_token(vm, context.time_ns);
  }
  pack_connection(connection, flow, control);
  if (PacketDirection == Direction::Outbound && needs_tcp_options(segment.flags)) {
    if (connection.state == FlowState::Opening && (connection.flags & kHasStalePeer)) {
      choose_tcp_shift(context, flow.remote_end, flow.vm_timestamp);
      record_first_syn(context, control);
    } else if (context.options.has_timestamp) {
      flow.vm_timestamp =
          static_cast<uint16_t>((context.options.timestamp >> 16) + flow.timestamp_shift);
    }
  }
  return verdict;
}

template <Direction PacketDirection>
void track_echo([[maybe_unused]] Context& context, [[maybe_unused]] Control& control) {
#ifndef __bpf__
  if (context.key.protocol != IpProtocol::Icmp) {
    return;
  }
  if constexpr (PacketDirection == Direction::Outbound) {
    record_echo_request(context.flow, context.echo_digest);
  } else if (!has_echo_request(context.flow, context.echo_digest)) {
    control.flags = add_unmatched_echo_evidence(control.flags);
  }
#endif
}

template <Direction PacketDirection>
void track_datagram(Context& context, Control& control) {
  control.flags =
      add_stream_evidence<PacketDirection>(context.key, context.flow.control, control.time_ms);
  track_echo<PacketDirection>(context, control);
  const bool is_dns = context.key.is_dns();
  if constexpr (PacketDirection == Direction::Inbound) {
    control.state = is_dns && record_dns_answer(context.flow, control, context.query_id)
                        ? FlowState::Answered
                        : FlowState::Established;
  } else if (is_dns) {
    record_dns_query(context.flow, control, context.query_id);
    control.state = control.state == FlowState::Answered ? FlowState::Established : control.state;
  }
}

/// Returns true if the peer of the ended `context.flow` has sent the inbound packet.
BLOCKNAT_FLOW_INLINE inline bool is_from_former_peer(const Context& context) {
  const TcpConnection connection = unpack_connection(context.flow);
  return context.key.protocol != IpProtocol::Tcp ||
         (has_heard_peer(connection)
              ? is_sequence_in_window(connection.remote, connection.vm, context.segment.sequence)
              : acknowledges_syn(connection, context.segment));
}

/// Makes the hold of an ended UDP or ICMP flow start one idle timeout from now, because its peer
/// may pause for that long (S10).
BLOCKNAT_FLOW_INLINE inline void restart_datagram_hold(const Context& context, const VmState& vm,
                                                       Control& control) {
  if (const IpProtocol protocol = context.flow.protocol; protocol != IpProtocol::Tcp) {
    const uint32_t start_ms =
        context.get_time_ms() + vm.timeouts.get_idle_timeout_ms(protocol, control.state);
    control.time_ms = control.get_age_ms(start_ms) > 0 ? start_ms : control.time_ms;
  }
}

/// Returns Forward if an inbound packet belongs to `context.flow`, and that passes packets.
/// Otherwise a packet from its peer restarts the hold, with `control`.
BLOCKNAT_FLOW_INLINE inline Verdict admit_inbound_packet(Context& context, const VmState& vm,
                                                         Flow& record, Control control) {
  const Flow& flow = context.flow;
  if (control.state == FlowState::Claimed || control.state == FlowState::Free) {
    return Verdict::Contended;
  }
  if (flow.lease_id != context.lease_id) {
    return Verdict::LeaseMismatch;
  }
  if (!is_forwarding(control.state) || control.guest_epoch != vm.guest_epoch) {
    if (!is_from_former_peer(context)) {
      return Verdict::OutOfWindow;
    }
    if (!is_forwarding(control.state)) {
      restart_datagram_hold(context, vm, control);
    }
    control.flags |= flow.protocol != IpProtocol::Tcp ? kHasStream : 0;
    return commit_control(context, record, control) ? Verdict::Held : Verdict::Contended;
  }
  if (may_lack_agent(context) &&
      flow.control.get_age_ms(control.time_ms) >
          vm.timeouts.get_idle_timeout_ms(flow.protocol, control.state)) {
    return Verdict::Expired;
  }
  return Verdict::Forward;
}

/// Returns the verdict on a segment that changes nothing, if `context.flow` is a consistent copy.
BLOCKNAT_FLOW_INLINE inline Verdict confirm_unrecorded_verdict(const Context& context,
                                                               const Flow& record,
                                                               TcpVerdict verdict) {
  if (!have_same_bits(load_shared(record.control), context.flow.control)) {
    return Verdict::Contended;
  }
  if (verdict == TcpVerdict::ForwardOnly) {
    return Verdict::Forward;
  }
  return verdict == TcpVerdict::OutOfWindow ? Verdict::OutOfWindow : Verdict::StaleConnection;
}

/// Writes the words of `context.flow` that differ from `context.old_words` to `record`, and then
/// `control`. Fails if the record has changed since the copy.
template <Direction PacketDirection>
BLOCKNAT_FLOW_INLINE inline bool commit_flow(Context& context, Flow& record, Control control) {
  const TrackedWords& old_words = context.old_words;
  Flow& flow = context.flow;
  // Unlike a reset, which its receiver may have discarded, FINs fix the connection's end.
  const bool keeps_words = flow.control.state == FlowState::Closed &&
                           control.state == FlowState::Closed && !was_reset(control.flags);
  if (!has_other_writers(context)) {
    if (!keeps_words) {
      view_tracked_words(record) = view_tracked_words(flow);
    }
    return commit_control(context, record, control);
  }
  if ((keeps_words || replace_tracked_words(record, old_words, view_tracked_words(flow))) &&
      commit_control(context, record, control)) {
    return true;
  }
  if (PacketDirection == Direction::Outbound && flow.protocol == IpProtocol::Tcp &&
      is_initial_syn(context.segment.flags)) {
    // With its own digest in the record, a new SYN would count as repeated in the next attempt.
    replace_tracked_words(record, view_tracked_words(flow), old_words);
  }
  return false;
}

/// Applies the packet to `context.flow`, and commits the result to its `record`. A constant
/// `is_tcp` lets the compiler keep the context in registers.
template <Direction PacketDirection>
BLOCKNAT_FLOW_INLINE inline Verdict update_record(Context& context, VmState& vm, Flow& record,
                                                  bool is_tcp) {
  Flow& flow = context.flow;
  const FlowState old_state = flow.control.state;
  Control control = refresh_control(flow.control, context.get_time_ms());
  Verdict verdict = PacketDirection == Direction::Inbound
                        ? admit_inbound_packet(context, vm, record, control)
                        : Verdict::Forward;
  if (verdict != Verdict::Forward) {
    return verdict;
  }
  __builtin_memcpy(&context.old_words, &view_tracked_words(flow), sizeof context.old_words);
  if (!is_tcp) {
    track_datagram<PacketDirection>(context, control);
  } else {
    const TcpVerdict tcp_verdict = track_segment<PacketDirection>(context, vm, control);
    if (tcp_verdict == TcpVerdict::NewConnection) {
      control.state = FlowState::Held;
      verdict = Verdict::NoFlow;
    } else if (tcp_verdict != TcpVerdict::Forward) {
      return confirm_unrecorded_verdict(context, record, tcp_verdict);
    }
  }
  if (!commit_flow<PacketDirection>(context, record, control)) {
    return Verdict::Contended;
  }
  context.has_reset_predecessor = verdict == Verdict::NoFlow && was_reset(control.flags);
  if (control.state != old_state) {
    const bool is_reset = verdict == Verdict::NoFlow || (context.segment.flags & kTcpRst) != 0;
    record_transition(context, vm, old_state, is_reset ? FlowEvent::Reset : FlowEvent::Closed);
  }
  return verdict;
}

template <Direction PacketDirection>
Verdict update_flow(Context& context) {
  VmState* const vm = find_vm_state(context);
  Flow* const record = find_record(context, context.slot);
  return vm == nullptr || record == nullptr
             ? Verdict::Contended
             : update_record<PacketDirection>(context, *vm, *record,
                                              context.flow.protocol == IpProtocol::Tcp);
}

BLOCKNAT_FLOW_STEP int update_outbound_flow(Context* context) {
  return static_cast<int>(context != nullptr ? update_flow<Direction::Outbound>(*context)
                                             : Verdict::Contended);
}

BLOCKNAT_FLOW_STEP int update_inbound_flow(Context* context) {
  return static_cast<int>(context != nullptr ? update_flow<Direction::Inbound>(*context)
                                             : Verdict::Contended);
}

/// Finds the flow of a TCP, UDP or ICMP echo packet, validates the packet and records it. The
/// caller has checked `vm.is_attached` and owns_address for an outbound packet.
template <Direction PacketDirection>
Verdict track_packet(Context& context, const VmState& vm) {
  constexpr uint32_t kMaxAttempts = 8;
  context.has_reset_predecessor = false;
#pragma nounroll
  for (uint32_t attempt = 0; attempt < kMaxAttempts; ++attempt) {
    if (find_flow<PacketDirection>(context, vm)) {
      const auto verdict = static_cast<Verdict>(PacketDirection == Direction::Outbound
                                                    ? update_outbound_flow(&context)
                                                    : update_inbound_flow(&context));
      if (verdict != Verdict::Contended) [[likely]] {
        return verdict;
      }
    } else if (have_same_bits(context.tables, load_shared(vm.tables))) {
      return Verdict::NoFlow;
    }
  }
  return Verdict::Contended;
}

/// Returns true if `flow` passes the packets with `key`, which arrive under `lease_id` if inbound.
template <Direction PacketDirection>
BLOCKNAT_FLOW_INLINE inline bool is_flow_of_packet(const Flow& flow, const VmState& vm,
                                                   const Key& key, uint64_t lease_id) {
  return flow.get_key(PacketDirection) == key && is_current_flow(flow.control, vm) &&
         (PacketDirection == Direction::Outbound || flow.lease_id == lease_id);
}

/// Like track_packet without a search, for a packet that is not the VM's SYN. `record` is the first
/// with the packet's tag. Returns true for Forward. Otherwise the caller calls track_packet.
template <Direction PacketDirection>
BLOCKNAT_FLOW_INLINE inline bool track_known_packet(Context& context, VmState& vm, Flow& record,
                                                    bool is_tcp) {
  copy_flow(record, context.flow);
  context.tables = load_shared(vm.tables);
  context.slot = kNoSlot;
  return is_flow_of_packet<PacketDirection>(context.flow, vm, context.key, context.lease_id) &&
         (PacketDirection == Direction::Inbound || (context.segment.flags & kTcpSyn) == 0) &&
         update_record<PacketDirection>(context, vm, record, is_tcp) == Verdict::Forward;
}

/// The common case of that, in place, for a table's only writer. The caller has checked
/// is_flow_of_packet.
template <Direction PacketDirection>
BLOCKNAT_FLOW_INLINE inline bool track_established_segment(Flow& record, const TcpSegment& segment,
                                                           uint32_t time_ms) {
  TcpConnection connection = unpack_connection(record);
  if (!advance_established_state<PacketDirection>(
          connection, shift_segment<PacketDirection>(segment, record))) {
    return false;
  }
  constexpr bool kIsOutbound = PacketDirection == Direction::Outbound;
  const TcpPeerState& sender = kIsOutbound ? connection.vm : connection.remote;
  (kIsOutbound ? record.vm_end : record.remote_end) = sender.end;
  (kIsOutbound ? record.vm_acknowledgment : record.remote_acknowledgment) = sender.acknowledgment;
  (kIsOutbound ? record.vm_max_window : record.remote_max_window) = sender.max_window;
  record.control.time_ms = refresh_control(record.control, time_ms).time_ms;
  record.control.flags = connection.flags;
  ++record.control.version;
  return true;
}

// NOLINTEND(misc-definitions-in-headers)

}  // namespace blocknat::flow
