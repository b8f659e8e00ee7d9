#pragma once

// The states of a TCP flow. packet/tcp_tracking.h has the sequence checks.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/layout.h"
#include "agent/flow/shared_memory.h"
#include "packet/tcp_options.h"
#include "packet/tcp_tracking.h"

namespace blocknat::flow {

// Control::flags of a TCP flow.
inline constexpr uint8_t kVmSentReset = 1;
inline constexpr uint8_t kRemoteSentReset = 2;
inline constexpr uint8_t kVmSentFin = 4;
inline constexpr uint8_t kRemoteSentFin = 8;
/// In state Opening: the kernel program has reset another connection of the peer.
inline constexpr uint8_t kHasResetStalePeer = kVmSentFin;
/// In state Opening: the peer still has another connection, and only a daemon can resolve that.
inline constexpr uint8_t kHasUnansweredStalePeer = kRemoteSentFin;
inline constexpr uint8_t kHasWindowScale = 16;
/// In state Opening: the peer's last connection on this tuple was with the same guest.
inline constexpr uint8_t kHasOwnPredecessor = 32;
/// In later states: the last recorded segment is one of the VM's that was outside the window.
inline constexpr uint8_t kHasMismatch = 32;
/// In state Opening: the peer still has a connection that ends at `remote_end` and `vm_timestamp`.
inline constexpr uint8_t kHasStalePeer = 64;
/// In later states: the peer closed first, so it ends in TIME_WAIT.
inline constexpr uint8_t kHasActiveClosePeer = 64;
/// The VM has sent a SYN with `syn_digest` on the synchronized connection.
inline constexpr uint8_t kHasNewSyn = 128;

/// A segment that follows another after this long is a retransmission, not part of its burst.
inline constexpr int32_t kMinRetransmissionDelayMs = 100;

enum class TcpVerdict : uint8_t {
  Forward,
  /// Forward the segment, which does not refresh the flow (RFC 7857, section 7.1).
  ForwardOnly,
  /// Drop the segment: it does not belong to the connection.
  OutOfWindow,
  /// The sender has another connection with this public endpoint. Unless the VM still uses that,
  /// it must be reset: by the VM if may_see_stale_segment, and otherwise by the agent.
  StaleConnection,
  /// The segment is a SYN that needs a flow of its own.
  NewConnection,
};

/// The TCP fields of a Flow, unpacked.
struct TcpConnection {
  TcpPeerState vm;
  TcpPeerState remote;
  FlowState state;
  uint8_t flags;
  uint16_t syn_digest;
};

BLOCKNAT_FLOW_INLINE constexpr TcpConnection unpack_connection(const Flow& flow) {
  const uint8_t flags = flow.control.flags;
  return {.vm = {flow.vm_end, flow.vm_acknowledgment, flow.vm_max_window, flow.vm_window_scale,
                 (flags & kVmSentFin) != 0},
          .remote = {flow.remote_end, flow.remote_acknowledgment, flow.remote_max_window,
                     flow.remote_window_scale, (flags & kRemoteSentFin) != 0},
          .state = flow.control.state,
          .flags = flags,
          .syn_digest = flow.syn_digest};
}

BLOCKNAT_FLOW_INLINE constexpr void pack_connection(const TcpConnection& connection, Flow& flow,
                                                    Control& control) {
  flow.vm_end = connection.vm.end;
  flow.vm_acknowledgment = connection.vm.acknowledgment;
  flow.vm_max_window = connection.vm.max_window;
  flow.vm_window_scale = connection.vm.window_scale;
  flow.remote_end = connection.remote.end;
  flow.remote_acknowledgment = connection.remote.acknowledgment;
  flow.remote_max_window = connection.remote.max_window;
  flow.remote_window_scale = connection.remote.window_scale;
  flow.syn_digest = connection.syn_digest;
  control.state = connection.state;
  control.flags = static_cast<uint8_t>((connection.flags & ~(kVmSentFin | kRemoteSentFin)) |
                                       connection.vm.has_sent_fin * kVmSentFin |
                                       connection.remote.has_sent_fin * kRemoteSentFin);
}

constexpr bool is_initial_syn(uint8_t flags) {
  return (flags & (kTcpSyn | kTcpAck | kTcpRst | kTcpFin)) == kTcpSyn;
}

constexpr uint16_t compute_syn_digest(uint32_t sequence) {
  return static_cast<uint16_t>(sequence >> 10);
}

/// Returns true if `segment` may acknowledge the SYN with `digest`, and up to 2 KiB of its data.
constexpr bool matches_syn_digest(const TcpSegment& segment, uint16_t digest) {
  return static_cast<uint16_t>(compute_syn_digest(segment.acknowledgment - 1) - digest) <= 2;
}

/// The window of a SYN is not scaled; this returns the scaled value that covers it.
constexpr uint16_t scale_down_window(uint32_t window, uint8_t window_scale) {
  const uint32_t scaled_window = (window + (1U << window_scale) - 1) >> window_scale;
  return static_cast<uint16_t>(scaled_window < UINT16_MAX ? scaled_window : UINT16_MAX);
}

constexpr bool was_reset(uint8_t flags) {
  return (flags & (kVmSentReset | kRemoteSentReset)) != 0;
}

constexpr uint8_t get_reset_flag(Direction direction) {
  return direction == Direction::Outbound ? kVmSentReset : kRemoteSentReset;
}

/// Returns the connection after the VM's SYN. `window_scale` is its option or kNoWindowScale.
/// Until the SYN-ACK, `remote.acknowledgment` is the number after the SYN.
BLOCKNAT_FLOW_INLINE constexpr TcpConnection start_connection(const TcpSegment& syn,
                                                              uint8_t window_scale) {
  const bool has_window_scale = window_scale != kNoWindowScale;
  window_scale = has_window_scale ? window_scale : 0;
  return {.vm = {.end = syn.end,
                 .max_window = scale_down_window(syn.window, window_scale),
                 .window_scale = window_scale},
          .remote = {.acknowledgment = syn.sequence + 1},
          .state = FlowState::Opening,
          .flags = has_window_scale ? kHasWindowScale : uint8_t{0},
          .syn_digest = compute_syn_digest(syn.sequence)};
}

/// Returns true once a SYN-ACK with a window has passed.
constexpr bool has_heard_peer(const TcpConnection& connection) {
  return connection.remote.max_window != 0;
}

constexpr bool acknowledges_syn(const TcpConnection& connection, const TcpSegment& segment) {
  return (segment.flags & kTcpAck) &&
         is_sequence_between(segment.acknowledgment, connection.remote.acknowledgment,
                             connection.vm.end);
}

BLOCKNAT_FLOW_INLINE constexpr void record_syn_ack(TcpConnection& connection,
                                                   const TcpSegment& segment,
                                                   uint8_t window_scale) {
  if (!(connection.flags & kHasWindowScale) || window_scale == kNoWindowScale) {
    window_scale = 0;
    connection.vm.max_window = scale_down_window(get_scaled_window(connection.vm), 0);
    connection.vm.window_scale = 0;
  }
  connection.vm.acknowledgment = segment.sequence + 1;
  connection.vm.has_sent_fin = false;
  connection.remote = {.end = segment.end,
                       .acknowledgment = segment.acknowledgment,
                       .max_window = scale_down_window(segment.window, window_scale),
                       .window_scale = window_scale};
  connection.state = FlowState::SynReceived;
  connection.flags &= kHasWindowScale;
}

constexpr TcpVerdict record_reset(TcpConnection& connection, Direction direction) {
  connection.flags |= get_reset_flag(direction);
  connection.state = FlowState::Closed;
  return TcpVerdict::Forward;
}

/// Makes the VM's window cover that of a new SYN too, as either connection may be the real one.
BLOCKNAT_FLOW_INLINE constexpr void widen_vm_window(TcpConnection& connection,
                                                    const TcpSegment& syn, uint8_t window_scale) {
  TcpPeerState& vm = connection.vm;
  if (window_scale != kNoWindowScale) {
    connection.flags |= kHasWindowScale;
    vm.window_scale = window_scale > vm.window_scale ? window_scale : vm.window_scale;
  }
  const uint16_t window = scale_down_window(syn.window, vm.window_scale);
  vm.max_window = window > vm.max_window ? window : vm.max_window;
}

/// Handles a SYN of a socket that has a flow.
BLOCKNAT_FLOW_INLINE constexpr TcpVerdict handle_repeated_syn(TcpConnection& connection,
                                                              const TcpSegment& syn,
                                                              uint8_t window_scale) {
  const uint16_t digest = compute_syn_digest(syn.sequence);
  const bool is_repeated = digest == connection.syn_digest;
  if (connection.state == FlowState::Closed) {
    constexpr uint32_t kMaxDuplicateDistance = 1U << 24;
    const bool is_late_duplicate =
        has_heard_peer(connection) && connection.vm.end - 1 - syn.sequence < kMaxDuplicateDistance;
    const bool has_passed = is_repeated && (is_late_duplicate || (connection.flags & kHasNewSyn));
    connection.flags |= kHasNewSyn;
    return has_passed ? TcpVerdict::Forward : TcpVerdict::NewConnection;
  }
  if (connection.state == FlowState::Opening &&
      syn.sequence + 1 == connection.remote.acknowledgment) {
    // A retransmission omits the data of a Fast Open SYN, which the peer may still acknowledge.
    connection.vm.end = is_sequence_after(syn.end, connection.vm.end) ? syn.end : connection.vm.end;
    connection.flags &= static_cast<uint8_t>(~kHasNewSyn);
  } else if (!is_repeated) {
    // The VM has forgotten the connection, or the SYN is late. The peer's answer shows which.
    connection.flags |= kHasNewSyn;
    widen_vm_window(connection, syn, window_scale);
  } else if (connection.flags & kHasNewSyn) {
    return TcpVerdict::NewConnection;
  }
  connection.syn_digest = digest;
  return TcpVerdict::Forward;
}

/// The VM answers a segment of an unknown connection with a reset, and repeats its SYN (RFC 9293,
/// section 3.10.7.3). It must not see one of another guest's connection.
constexpr bool may_see_stale_segment(Control control) {
  return control.state == FlowState::Opening && (control.flags & kHasOwnPredecessor) != 0;
}

BLOCKNAT_FLOW_INLINE constexpr TcpVerdict advance_opening_state(TcpConnection& connection,
                                                                Direction direction,
                                                                const TcpSegment& segment,
                                                                uint8_t window_scale) {
  const bool is_reset = segment.flags & kTcpRst;
  if (direction == Direction::Outbound) {
    return is_reset && is_sequence_between(segment.sequence, connection.remote.acknowledgment,
                                           connection.vm.end)
               ? record_reset(connection, direction)
               : TcpVerdict::OutOfWindow;
  }
  if (!acknowledges_syn(connection, segment)) {
    return is_reset || !(segment.flags & kTcpAck) ? TcpVerdict::OutOfWindow
                                                  : TcpVerdict::StaleConnection;
  }
  if (is_reset) {
    return record_reset(connection, direction);
  }
  if (!(segment.flags & kTcpSyn)) {
    return TcpVerdict::ForwardOnly;
  }
  record_syn_ack(connection, segment, window_scale);
  return TcpVerdict::Forward;
}

BLOCKNAT_FLOW_INLINE constexpr TcpVerdict handle_reset(TcpConnection& connection,
                                                       Direction direction, TcpPeerState& sender,
                                                       const TcpPeerState& receiver,
                                                       const TcpSegment& reset) {
  const bool is_handshake = connection.state == FlowState::SynReceived;
  if (is_handshake && direction == Direction::Inbound && acknowledges_syn(connection, reset)) {
    // The VM may have missed the SYN-ACK, and then accepts any sequence number.
    return record_reset(connection, direction);
  }
  if (!is_sequence_in_window(sender, receiver, reset.sequence)) {
    return TcpVerdict::OutOfWindow;
  }
  // The receiver answers any reset but one at its next sequence number with a challenge ACK (RFC
  // 5961). That number is in this range.
  if (!is_sequence_between(reset.sequence, receiver.acknowledgment - sender.has_sent_fin,
                           sender.end)) {
    return TcpVerdict::ForwardOnly;
  }
  if (is_handshake || connection.state == FlowState::Closed ||
      sender.end - reset.sequence <= sender.has_sent_fin) {
    if (!is_handshake && !was_reset(connection.flags) &&
        is_sequence_after(receiver.end, sender.acknowledgment)) {
      // The reset may have overtaken acknowledgments, which must not count as new. None of them
      // exceeds its own.
      const bool acknowledges_all = (reset.flags & kTcpAck) && reset.acknowledgment == receiver.end;
      sender.acknowledgment = acknowledges_all ? receiver.end : receiver.end - 1;
    }
    return record_reset(connection, direction);
  }
  // The reset is exact only if data was lost. The transitory timeout applies until a further
  // segment arrives.
  if (connection.state == FlowState::Closing) {
    return TcpVerdict::ForwardOnly;
  }
  connection.state = FlowState::Closing;
  return TcpVerdict::Forward;
}

/// Makes both windows wide enough for a SYN-ACK other than the recorded one, which the VM may
/// accept.
BLOCKNAT_FLOW_INLINE constexpr TcpVerdict handle_further_syn_ack(TcpConnection& connection,
                                                                 const TcpSegment& segment,
                                                                 uint8_t window_scale) {
  if (!acknowledges_syn(connection, segment)) {
    return TcpVerdict::OutOfWindow;
  }
  if (segment.sequence + 1 == connection.vm.acknowledgment || window_scale == kNoWindowScale ||
      !(connection.flags & kHasWindowScale)) {
    return TcpVerdict::Forward;
  }
  if (connection.vm.window_scale == 0 && connection.remote.window_scale == 0) {
    // A SYN-ACK without the option has erased the VM's scale.
    connection.vm.max_window = scale_down_window(connection.vm.max_window, kMaxWindowScale);
    connection.vm.window_scale = kMaxWindowScale;
  }
  if (window_scale > connection.remote.window_scale) {
    connection.remote.max_window =
        scale_down_window(get_scaled_window(connection.remote), window_scale);
    connection.remote.window_scale = window_scale;
  }
  return TcpVerdict::Forward;
}

/// If one number of the VM's segment matches the flow, the other shows what the flow has missed.
BLOCKNAT_FLOW_INLINE constexpr void raise_sequence_ends(TcpConnection& connection,
                                                        const TcpSegment& segment) {
  TcpPeerState& vm = connection.vm;
  TcpPeerState& remote = connection.remote;
  if (is_acknowledgment_in_window(vm, remote, segment.acknowledgment)) {
    // Nothing lowers the end again, so a distant segment is left to handle_mismatch.
    const bool is_distant =
        is_sequence_after(segment.sequence, vm.end + get_scaled_window(remote) + kMinTcpHistory);
    vm.end = is_sequence_after(segment.end, vm.end) && !is_distant ? segment.end : vm.end;
  } else if (is_sequence_in_window(vm, remote, segment.sequence) &&
             segment.acknowledgment - remote.end <= get_scaled_window(vm) + kMinTcpHistory) {
    remote.end = segment.acknowledgment;
  }
}

/// Handles a segment of the VM outside the window. One burst may be late. If the VM retransmits
/// and no valid segment has passed since, the flow is wrong, and takes the VM's numbers.
BLOCKNAT_FLOW_INLINE constexpr TcpVerdict handle_mismatch(TcpConnection& connection,
                                                          const TcpSegment& segment,
                                                          int32_t age_ms) {
  if (!(connection.flags & kHasMismatch)) {
    connection.flags |= kHasMismatch;
    return TcpVerdict::Forward;
  }
  if (age_ms < kMinRetransmissionDelayMs || segment.end == segment.sequence) {
    return TcpVerdict::OutOfWindow;
  }
  connection.vm.end = segment.end;
  connection.remote.acknowledgment = segment.sequence;
  connection.remote.end = connection.vm.acknowledgment = segment.acknowledgment;
  connection.vm.has_sent_fin = segment.flags & kTcpFin;
  connection.remote.has_sent_fin = false;
  connection.state = connection.vm.has_sent_fin ? FlowState::HalfClosed : FlowState::Established;
  return TcpVerdict::Forward;
}

BLOCKNAT_FLOW_INLINE constexpr void advance_synchronized_state(TcpConnection& connection) {
  const TcpPeerState& vm = connection.vm;
  const TcpPeerState& remote = connection.remote;
  if (!vm.has_sent_fin || !remote.has_sent_fin) {
    connection.state =
        vm.has_sent_fin || remote.has_sent_fin ? FlowState::HalfClosed : FlowState::Established;
  } else {
    connection.state = vm.acknowledgment == remote.end && remote.acknowledgment == vm.end
                           ? FlowState::Closed
                           : FlowState::Closing;
  }
}

/// Handles a valid segment of a closed connection. The reset was corrupt or forged if the segment
/// shows that the connection continues, which one that crossed it or was overtaken by it does not.
template <Direction PacketDirection>
BLOCKNAT_FLOW_INLINE constexpr void revive_reset_connection(TcpConnection& connection,
                                                            const TcpSegment& segment,
                                                            bool has_new_data,
                                                            bool acknowledges_new_data,
                                                            int32_t age_ms) {
  constexpr bool kIsOutbound = PacketDirection == Direction::Outbound;
  const TcpPeerState& sender = kIsOutbound ? connection.vm : connection.remote;
  TcpPeerState& receiver = kIsOutbound ? connection.remote : connection.vm;
  const uint8_t reset_flags = connection.flags & (kVmSentReset | kRemoteSentReset);
  const bool has_data = segment.end != segment.sequence;
  const bool follows_pause = age_ms >= kMinRetransmissionDelayMs;
  if (reset_flags == get_reset_flag(PacketDirection)) {
    const bool has_unacknowledged_data =
        has_new_data || (has_data && is_sequence_after(segment.end, receiver.acknowledgment));
    if (!has_unacknowledged_data && !acknowledges_new_data &&
        !(follows_pause && segment.acknowledgment == receiver.end)) {
      return;
    }
  } else {
    // New data may have waited in a queue for any time. Only its acknowledgment revives the flow.
    if (reset_flags == 0 || has_new_data || segment.sequence == sender.end) {
      return;
    }
    // The answer to this retransmission or keepalive must count as new.
    if (receiver.acknowledgment == sender.end) {
      --receiver.acknowledgment;
    }
    if (!kIsOutbound || reset_flags != kRemoteSentReset || !has_data || !follows_pause) {
      return;
    }
    acknowledges_new_data = false;
  }
  // The transitory timeout applies until a further segment arrives, or the reset's sender takes new
  // data.
  connection.flags &= static_cast<uint8_t>(~reset_flags);
  connection.state = FlowState::Closing;
  if (acknowledges_new_data) {
    advance_synchronized_state(connection);
  }
}

/// Handles a segment with the ACK flag, other than a reset, after the first SYN-ACK.
template <Direction PacketDirection>
BLOCKNAT_FLOW_INLINE constexpr TcpVerdict handle_acknowledgment(
    TcpConnection& connection, TcpPeerState& sender, TcpPeerState& receiver, TcpSegment segment,
    uint8_t window_scale, int32_t age_ms) {
  constexpr bool kIsOutbound = PacketDirection == Direction::Outbound;
  const bool is_closed = connection.state == FlowState::Closed;
  if (connection.state == FlowState::SynReceived) {
    // A server with SYN cookies may answer a repeated SYN with another sequence number. Both
    // SYN-ACKs pass, and the VM's acknowledgment shows which one it accepted.
    if (!kIsOutbound && (segment.flags & kTcpSyn)) {
      return handle_further_syn_ack(connection, segment, window_scale);
    }
    if (kIsOutbound && is_sequence_in_window(sender, receiver, segment.sequence) &&
        !is_sequence_between(segment.acknowledgment, sender.acknowledgment, receiver.end)) {
      sender.acknowledgment = receiver.end = segment.acknowledgment;
    }
  }
  const bool has_new_data = is_sequence_after(segment.end, sender.end);
  const bool acknowledges_new_data =
      is_sequence_after(segment.acknowledgment, sender.acknowledgment);
  const bool can_correct_flow = kIsOutbound && !is_closed && !(segment.flags & kTcpSyn);
  if (can_correct_flow) {
    raise_sequence_ends(connection, segment);
  }
  if (segment.flags & kTcpSyn) {
    segment.window = 0;
  }
  if (!track_tcp_segment(sender, receiver, segment)) {
    return can_correct_flow ? handle_mismatch(connection, segment, age_ms)
                            : TcpVerdict::OutOfWindow;
  }
  connection.flags &= static_cast<uint8_t>(~kHasMismatch);
  if (has_new_data && !is_closed) {
    // A FIN that data follows was corrupt or forged.
    sender.has_sent_fin = false;
  }
  if ((segment.flags & kTcpFin) && segment.end == sender.end && !sender.has_sent_fin) {
    sender.has_sent_fin = true;
    if (!kIsOutbound && !(receiver.has_sent_fin && sender.acknowledgment == receiver.end)) {
      connection.flags |= kHasActiveClosePeer;
    }
  }
  if (is_closed) {
    revive_reset_connection<PacketDirection>(connection, segment, has_new_data,
                                             acknowledges_new_data, age_ms);
  } else if (connection.state != FlowState::SynReceived || kIsOutbound) {
    advance_synchronized_state(connection);
  }
  return TcpVerdict::Forward;
}

/// Returns true if an inbound segment answers a SYN that the VM sent after the flow's first.
constexpr bool answers_new_syn(const TcpConnection& connection, const TcpSegment& segment) {
  return (connection.flags & kHasNewSyn) && (segment.flags & kTcpAck) &&
         (segment.flags & (kTcpSyn | kTcpRst)) &&
         matches_syn_digest(segment, connection.syn_digest);
}

/// Returns true if the VM has sent `sequence`, which an ICMP error quotes, and awaits an answer.
constexpr bool is_sequence_outstanding(const TcpConnection& connection, uint32_t sequence) {
  return is_sequence_between(sequence, connection.remote.acknowledgment - 1, connection.vm.end) ||
         ((connection.flags & kHasNewSyn) && compute_syn_digest(sequence) == connection.syn_digest);
}

/// The common case of advance_tcp_state: a valid acknowledgment, with or without data, in state
/// Established. Returns false and changes nothing in any other case.
template <Direction PacketDirection>
BLOCKNAT_FLOW_INLINE constexpr bool advance_established_state(TcpConnection& connection,
                                                              const TcpSegment& segment) {
  constexpr bool kIsOutbound = PacketDirection == Direction::Outbound;
  if (connection.state != FlowState::Established ||
      (segment.flags & (kTcpSyn | kTcpFin | kTcpRst | kTcpAck)) != kTcpAck ||
      !track_tcp_segment(kIsOutbound ? connection.vm : connection.remote,
                         kIsOutbound ? connection.remote : connection.vm, segment)) {
    return false;
  }
  connection.flags &= static_cast<uint8_t>(~(kHasMismatch | (kIsOutbound ? kHasNewSyn : 0)));
  return true;
}

/// Validates and records a segment. `window_scale` matters only with the SYN flag. `age_ms` is the
/// time since the last recorded segment.
template <Direction PacketDirection>
[[gnu::always_inline]] constexpr TcpVerdict advance_tcp_state(TcpConnection& connection,
                                                              TcpSegment segment,
                                                              uint8_t window_scale,
                                                              int32_t age_ms) {
  constexpr bool kIsOutbound = PacketDirection == Direction::Outbound;
  TcpPeerState& sender = kIsOutbound ? connection.vm : connection.remote;
  TcpPeerState& receiver = kIsOutbound ? connection.remote : connection.vm;
  if (advance_established_state<PacketDirection>(connection, segment)) [[likely]] {
    return TcpVerdict::Forward;
  }
  if (kIsOutbound && is_initial_syn(segment.flags)) {
    return handle_repeated_syn(connection, segment, window_scale);
  }
  const bool is_restarted = !kIsOutbound && answers_new_syn(connection, segment);
  if (is_restarted) {
    // The peer has forgotten the connection too.
    connection.vm.end = connection.remote.acknowledgment = segment.acknowledgment;
  }
  if (connection.state == FlowState::Opening || is_restarted) {
    return advance_opening_state(connection, PacketDirection, segment, window_scale);
  }
  if (segment.flags & kTcpRst) {
    return handle_reset(connection, PacketDirection, sender, receiver, segment);
  }
  return segment.flags & kTcpAck ? handle_acknowledgment<PacketDirection>(
                                       connection, sender, receiver, segment, window_scale, age_ms)
                                 : TcpVerdict::OutOfWindow;
}

/// Returns true if a segment outside the window passes all the same, as the endpoints need it to
/// clear a half-open connection or to correct the flow. Any segment of the VM does.
BLOCKNAT_FLOW_INLINE constexpr bool passes_out_of_window(const TcpConnection& connection,
                                                         Direction direction,
                                                         const TcpSegment& segment) {
  if (direction == Direction::Outbound || (segment.flags & (kTcpAck | kTcpRst)) != kTcpAck) {
    return direction == Direction::Outbound;
  }
  const bool is_syn = segment.flags & kTcpSyn;
  // The flow may have missed the data that this acknowledges. The VM's next segment shows that.
  if (!is_syn && is_sequence_in_window(connection.remote, connection.vm, segment.sequence) &&
      segment.acknowledgment - connection.vm.end <= get_scaled_window(connection.remote)) {
    return true;
  }
  // The answer to a late duplicate of the VM's SYN. That connection's probes also pass once the
  // VM's own was reset, so that the VM resets it.
  return (is_syn || (connection.flags & kRemoteSentReset)) &&
         segment.end == segment.sequence + is_syn &&
         (connection.vm.end - segment.acknowledgment < kMinTcpHistory ||
          matches_syn_digest(segment, connection.syn_digest));
}

}  // namespace blocknat::flow
