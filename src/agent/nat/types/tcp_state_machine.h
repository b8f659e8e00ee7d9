#pragma once

// The states of a TCP flow. packet/tcp_tracking.h has the sequence checks.
// A `Connection` is a Flow or a FlowProgress.
// Freestanding: this header also compiles for the BPF target.

#include "agent/nat/types/flow_state.h"
#include "packet/syn_options.h"

namespace blocknat::nat {

enum class TcpVerdict : uint8_t {
  Forward,
  /// Forward the segment, which ends the connection.
  Close,
  /// Forward the segment, which shows that an earlier reset did not end the connection.
  Reopen,
  /// Forward the reset, which neither ends nor refreshes the flow (RFC 7857, section 7.1).
  InexactReset,
  /// Drop the segment: it does not belong to the connection.
  OutOfWindow,
  /// Drop the segment, a late duplicate on a closed connection, and restart the hold.
  LateDuplicate,
  /// Drop the segment and reset its sender, which still has an earlier connection on this tuple.
  StaleConnection,
};

constexpr bool is_initial_syn(uint8_t flags) {
  return (flags & (kTcpSyn | kTcpAck | kTcpRst | kTcpFin)) == kTcpSyn;
}

constexpr uint16_t compute_syn_digest(uint32_t sequence) {
  return static_cast<uint16_t>(sequence * 0x9e3779b1U >> 16);
}

/// The window of a SYN is not scaled; this returns the scaled value that covers it.
constexpr uint16_t scale_down_window(uint32_t window, uint8_t window_scale) {
  const uint32_t scaled_window = (window + (1U << window_scale) - 1) >> window_scale;
  return static_cast<uint16_t>(scaled_window < UINT16_MAX ? scaled_window : UINT16_MAX);
}

constexpr uint8_t get_direction_bit(Direction direction) {
  return static_cast<uint8_t>(1U << static_cast<unsigned>(direction));
}

/// Before the handshake completes, `remote_tcp.acknowledgment` is the number after the VM's SYN.
template <typename Connection>
bool acknowledges_syn(const Connection& flow, const TcpSegment& segment) {
  return (segment.flags & kTcpAck) &&
         is_sequence_between(segment.acknowledgment, flow.remote_tcp.acknowledgment,
                             flow.vm_tcp.end);
}

template <typename Connection>
void record_syn_ack(Connection& flow, const TcpSegment& segment, uint8_t window_scale) {
  if (!flow.has_window_scale || window_scale == kNoWindowScale) {
    window_scale = 0;
    flow.vm_tcp.max_window = scale_down_window(get_scaled_window(flow.vm_tcp), 0);
    flow.vm_tcp.window_scale = 0;
  }
  flow.vm_tcp.acknowledgment = segment.sequence + 1;
  flow.remote_tcp = {.end = segment.end,
                     .acknowledgment = segment.acknowledgment,
                     .max_window = scale_down_window(segment.window, window_scale),
                     .window_scale = window_scale};
  flow.state = FlowState::SynReceived;
}

template <typename Connection>
TcpVerdict record_reset(Connection& flow, Direction direction) {
  flow.reset_directions |= get_direction_bit(direction);
  return flow.state == FlowState::Closed ? TcpVerdict::Forward : TcpVerdict::Close;
}

template <typename Connection>
TcpVerdict advance_opening_state(Connection& flow, Direction direction, const TcpSegment& segment,
                                 uint8_t window_scale) {
  const bool is_reset = segment.flags & kTcpRst;
  if (direction == Direction::Outbound) {
    return is_reset && segment.sequence == flow.vm_tcp.end ? record_reset(flow, direction)
                                                           : TcpVerdict::OutOfWindow;
  }
  if (!acknowledges_syn(flow, segment)) {
    // The VM would answer with a reset (RFC 9293, section 3.10.7.3), but the segment may belong
    // to another VM's earlier connection, so the VM must not see it.
    return !is_reset && (segment.flags & kTcpAck) ? TcpVerdict::StaleConnection
                                                  : TcpVerdict::OutOfWindow;
  }
  if (is_reset) {
    return record_reset(flow, direction);
  }
  if (!(segment.flags & kTcpSyn)) {
    return TcpVerdict::OutOfWindow;
  }
  record_syn_ack(flow, segment, window_scale);
  return TcpVerdict::Forward;
}

template <typename Connection>
TcpVerdict handle_reset(Connection& flow, Direction direction, const TcpPeerState& sender,
                        const TcpPeerState& receiver, uint32_t sequence) {
  if (!is_sequence_in_window(sender, receiver, sequence)) {
    return TcpVerdict::OutOfWindow;
  }
  // The receiver answers any other reset in the window with a challenge ACK (RFC 5961).
  return is_sequence_between(sequence, receiver.acknowledgment - sender.has_sent_fin, sender.end)
             ? record_reset(flow, direction)
             : TcpVerdict::InexactReset;
}

template <typename Connection>
TcpVerdict advance_closed_state(const Connection& flow, Direction direction,
                                const TcpSegment& segment) {
  if (flow.reset_directions == get_direction_bit(direction)) {
    return TcpVerdict::Reopen;
  }
  const bool is_late_data = flow.reset_directions == 0 && direction == Direction::Inbound &&
                            !(segment.flags & kTcpFin) && segment.end != segment.sequence;
  return is_late_data ? TcpVerdict::LateDuplicate : TcpVerdict::Forward;
}

template <typename Connection>
TcpVerdict advance_synchronized_state(Connection& flow) {
  const TcpPeerState& vm = flow.vm_tcp;
  const TcpPeerState& remote = flow.remote_tcp;
  if (!vm.has_sent_fin || !remote.has_sent_fin) {
    flow.state =
        vm.has_sent_fin || remote.has_sent_fin ? FlowState::HalfClosed : FlowState::Established;
    return TcpVerdict::Forward;
  }
  flow.state = FlowState::Closing;
  return vm.acknowledgment == remote.end && remote.acknowledgment == vm.end ? TcpVerdict::Close
                                                                            : TcpVerdict::Forward;
}

/// Records the VM's SYN in a flow in state Opening. `window_scale` is its option or kNoWindowScale.
template <typename Connection>
void start_tcp_handshake(Connection& flow, const TcpSegment& syn, uint8_t window_scale) {
  flow.has_window_scale = window_scale != kNoWindowScale;
  window_scale = flow.has_window_scale ? window_scale : 0;
  flow.syn_digest = compute_syn_digest(syn.sequence);
  flow.vm_tcp = {.end = syn.end,
                 .max_window = scale_down_window(syn.window, window_scale),
                 .window_scale = window_scale};
  flow.remote_tcp = {.acknowledgment = syn.sequence + 1};
}

/// Validates and records any segment but the VM's SYN. The caller makes the transitions to and from
/// state Closed. `window_scale` matters only for a SYN-ACK.
template <typename Connection>
[[gnu::always_inline]] inline TcpVerdict advance_tcp_state(Connection& flow, Direction direction,
                                                           TcpSegment segment,
                                                           uint8_t window_scale) {
  const bool is_outbound = direction == Direction::Outbound;
  TcpPeerState& sender = is_outbound ? flow.vm_tcp : flow.remote_tcp;
  TcpPeerState& receiver = is_outbound ? flow.remote_tcp : flow.vm_tcp;
  if (flow.state == FlowState::Established &&
      (segment.flags & (kTcpSyn | kTcpFin | kTcpRst | kTcpAck)) == kTcpAck) [[likely]] {
    return track_tcp_segment(sender, receiver, segment) ? TcpVerdict::Forward
                                                        : TcpVerdict::OutOfWindow;
  }
  if (flow.state == FlowState::Opening) {
    return advance_opening_state(flow, direction, segment, window_scale);
  }
  if (segment.flags & kTcpRst) {
    return handle_reset(flow, direction, sender, receiver, segment.sequence);
  }
  if (!(segment.flags & kTcpAck)) {
    return TcpVerdict::OutOfWindow;
  }
  if (flow.state == FlowState::SynReceived) {
    // A server with SYN cookies may answer a repeated SYN with another sequence number. Both
    // SYN-ACKs pass, and the VM's acknowledgment shows which one it accepted.
    if (!is_outbound && (segment.flags & kTcpSyn)) {
      return acknowledges_syn(flow, segment) ? TcpVerdict::Forward : TcpVerdict::OutOfWindow;
    }
    if (is_outbound && is_sequence_in_window(sender, receiver, segment.sequence) &&
        !is_sequence_between(segment.acknowledgment, sender.acknowledgment, receiver.end)) {
      sender.acknowledgment = receiver.end = segment.acknowledgment;
    }
  }
  if (segment.flags & kTcpSyn) {
    segment.window = 0;
  }
  if (!track_tcp_segment(sender, receiver, segment)) {
    return TcpVerdict::OutOfWindow;
  }
  sender.has_sent_fin |= (segment.flags & kTcpFin) && segment.end == sender.end;
  if (flow.state == FlowState::Closed) {
    return advance_closed_state(flow, direction, segment);
  }
  return flow.state == FlowState::SynReceived && !is_outbound ? TcpVerdict::Forward
                                                              : advance_synchronized_state(flow);
}

}  // namespace blocknat::nat
