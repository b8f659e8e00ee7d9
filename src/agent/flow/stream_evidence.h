#pragma once

// Tells a stream, whose peer sends of its own accord, from an exchange of requests and replies. The
// tuple of a stream gets a long hold (S10). The evidence is what the flow has seen, so no later
// loss can erase it. It is in Control::flags, which costs a packet no further atomic operation.
// journal/decisions/long-holds.md has the reasons for each rule.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/dns_queries.h"

namespace blocknat::flow {

/// The peer has streamed since the agent last saved a long hold for the record, which must remain
/// until then. The other flags are not for DNS.
inline constexpr uint8_t kHasStream = 0x80;
inline constexpr uint8_t kIsLastPacketInbound = 0x40;
/// How many pauses in a row the peer has ended.
inline constexpr uint8_t kPeerTurnMask = 0x18;
inline constexpr uint8_t kPeerTurnUnit = 0x08;
/// UDP: the flow began with a QUIC Initial packet.
inline constexpr uint8_t kIsQuic = 0x20;
/// QUIC: the ticks in which only one direction has had packets. Otherwise those since the first
/// reply.
inline constexpr uint8_t kTickMask = 0x07;
static_assert((kQueryCountMask & kHasStream) == 0);

/// A tick lasts 128 ms.
inline constexpr uint32_t kTickShift = 7;
/// A flow that continues for this many ticks after its first reply is more than one exchange.
inline constexpr uint32_t kMinSustainedTickCount = 2;
/// One packet after a pause, such as QUIC's CONNECTION_CLOSE, does not reach kTickMask.
inline constexpr uint32_t kMaxTicksPerOutboundPacket = 4;
/// Packets that are closer together belong to one reply.
inline constexpr uint32_t kMinStreamIntervalMs = 10;
inline constexpr uint32_t kMinPauseMs = 250;
inline constexpr uint32_t kMaxReplyDelayMs = 1000;
inline constexpr uint32_t kMinLongFlowMs = 2000;

constexpr bool has_quic_port(const Key& key) {
  return key.protocol == IpProtocol::Udp && key.remote_port == 443;
}

/// A QUIC connection ends with a packet of the VM, and its peer gives up if it hears no
/// acknowledgment (RFC 9000, section 10.1). `first_bytes` of the flow's first payload are the long
/// header's form, and the start of version 1, version 2 or a draft.
constexpr uint8_t detect_quic(const Key& key, uint16_t first_bytes) {
  const uint16_t value = convert_byte_order(first_bytes);
  const auto version = static_cast<uint8_t>(value);
  return has_quic_port(key) && value >= 0xc000 &&
                 (version == 0 || version == 0x6b || version == 0xff)
             ? kIsQuic
             : 0;
}

constexpr bool is_quic(const Key& key, uint32_t flags) {
  return has_quic_port(key) && (flags & kIsQuic) != 0;
}

/// The time between a flow's last two packets.
struct PacketGap {
  uint32_t duration_ms;
  /// The ticks that have begun in it.
  uint32_t tick_count;
  bool has_same_direction;

  [[gnu::nodebug]] constexpr bool separates_replies() const {
    return duration_ms >= kMinStreamIntervalMs || tick_count != 0;
  }
};

constexpr uint32_t limit_count(uint32_t count, uint32_t limit) {
  return count < limit ? count : limit;
}

/// Each of these returns its part of the new flags, with kHasStream if the packet is evidence.
template <bool IsInbound>
constexpr uint32_t count_quic_ticks(uint32_t tick_count, const PacketGap& gap) {
  if constexpr (IsInbound) {
    if (!gap.has_same_direction) {
      return limit_count(gap.tick_count, kTickMask);
    }
    // One late packet may be a slow response, which the VM is about to acknowledge.
    const bool is_stream = gap.tick_count != 0 && tick_count == kTickMask;
    return limit_count(tick_count + gap.tick_count, kTickMask) | (is_stream ? kHasStream : 0);
  }
  const uint32_t added_count = limit_count(gap.tick_count, kMaxTicksPerOutboundPacket);
  return gap.has_same_direction ? limit_count(tick_count + added_count, kTickMask) : 0;
}

template <bool IsInbound>
constexpr uint32_t count_reply_ticks(uint32_t tick_count, const PacketGap& gap, bool is_opening) {
  const bool is_stream = IsInbound && ((gap.has_same_direction && gap.separates_replies()) ||
                                       gap.duration_ms > kMaxReplyDelayMs);
  return (is_opening ? 0 : limit_count(tick_count + gap.tick_count, kTickMask)) |
         (is_stream ? kHasStream : 0);
}

template <bool IsInbound>
constexpr uint32_t count_peer_turns(uint32_t turns, const PacketGap& gap) {
  if (gap.duration_ms < kMinPauseMs) {
    return turns;
  }
  turns = IsInbound ? limit_count(turns + kPeerTurnUnit, kPeerTurnMask) : 0;
  return turns | (turns == kPeerTurnMask ? kHasStream : 0);
}

/// Returns the flags of a UDP or ICMP flow with `old_control` after a packet at `time_ms`.
template <Direction PacketDirection>
constexpr uint8_t add_stream_evidence(const Key& key, Control old_control, uint32_t time_ms) {
  constexpr bool kIsInbound = PacketDirection == Direction::Inbound;
  const uint32_t flags = old_control.flags;
  const uint32_t gap_ms = time_ms - old_control.time_ms;
  const PacketGap gap{gap_ms, (old_control.time_ms % (1U << kTickShift) + gap_ms) >> kTickShift,
                      ((flags & kIsLastPacketInbound) != 0) == kIsInbound};
  if (key.is_dns()) {
    const bool is_surplus = kIsInbound && (flags & kQueryCountMask) == 0 && gap.separates_replies();
    return static_cast<uint8_t>(is_surplus ? flags | kHasStream : flags);
  }
  const bool is_opening = old_control.state == FlowState::Opening;
  if (!kIsInbound && is_opening) {
    return old_control.flags;
  }
  const uint32_t tick_flags =
      is_quic(key, flags) ? count_quic_ticks<kIsInbound>(flags & kTickMask, gap)
                          : count_reply_ticks<kIsInbound>(flags & kTickMask, gap, is_opening);
  return static_cast<uint8_t>(
      (flags & ~uint32_t{kIsLastPacketInbound | kPeerTurnMask | kTickMask}) |
      (kIsInbound ? kIsLastPacketInbound : 0) | tick_flags |
      count_peer_turns<kIsInbound>(flags & kPeerTurnMask, gap));
}

/// Returns `flags` after an echo reply that repeats no request. Its data is the peer's own, so a
/// sustained flow is a stream even if its packets alternate like those of a ping.
constexpr uint8_t add_unmatched_echo_evidence(uint8_t flags) {
  return (flags & kTickMask) >= kMinSustainedTickCount ? flags | kHasStream : flags;
}

/// Returns true unless the packets of the UDP or ICMP `flow` so far are those of an exchange that
/// is complete. `is_ending` says that the agent is ending the flow.
inline bool may_have_stream(Flow& flow, bool is_ending, uint32_t time_ms) {
  const Control control = flow.control;
  if ((control.flags & kHasStream) != 0 || control.state != FlowState::Established) {
    return (control.flags & kHasStream) != 0;
  }
  const Key key = flow.get_key(Direction::Inbound);
  if (key.is_dns()) {
    return has_unanswered_dns_query(flow) &&
           static_cast<int32_t>(control.time_ms - get_start_time_ms(flow)) >=
               static_cast<int32_t>(kMinSustainedTickCount << kTickShift);
  }
  const bool is_active = control.get_age_ms(time_ms) <= static_cast<int32_t>(kMaxReplyDelayMs);
  const bool is_long = control.time_ms - get_start_time_ms(flow) >= kMinLongFlowMs;
  if (is_quic(key, control.flags)) {
    return (control.flags & kTickMask) == kTickMask || (is_ending && is_active && is_long);
  }
  if ((control.flags & kTickMask) < kMinSustainedTickCount) {
    return false;
  }
  const bool awaits_packet = (control.flags & kIsLastPacketInbound) == 0;
  if (!is_active || is_ending) {
    return awaits_packet || is_active;
  }
  // The last packet of a live UDP flow counts at once, so that its hold outlasts the host. A ping
  // and a young flow to port 443, which are frequent, first get the time for a reply.
  return awaits_packet && key.protocol == IpProtocol::Udp && (!has_quic_port(key) || is_long);
}

}  // namespace blocknat::flow
