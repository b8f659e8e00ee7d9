#pragma once

// The steps that outbound and inbound translation share.

#include <span>
#include <vector>

#include "agent/nat/flow_lifecycle.h"
#include "agent/nat/offload_sync.h"
#include "agent/nat/translator_state.h"
#include "agent/nat/types/tcp_state_machine.h"
#include "packet/parse.h"

namespace blocknat::nat {

/// What the early stages of a batch have computed for one packet.
struct PacketContext {
  Packet* packet;
  TranslatorState* state;
  /// A prefetched flow that probably has `key`, or null.
  Flow* flow;
  std::uint32_t flow_index;
  ParseStatus status;
  /// The packet is plain TCP or UDP, and involves no TTL expiry, fragmentation or offloaded flow.
  bool is_ordinary;
  std::uint64_t hash;
  // In unions, so that an array of contexts is not initialized for each batch.
  union {
    FlowKey key;
  };
  union {
    ParsedPacket parsed;
  };

  PacketContext() {}
  PacketContext(TranslatorState& owner, Packet& single_packet)
      : packet(&single_packet), state(&owner), flow(nullptr) {}
};

template <Direction PacketDirection>
FlowKey make_packet_key(const Packet& packet, const ParsedPacket& parsed) {
  return PacketDirection == Direction::Outbound
             ? make_outbound_key(parsed.protocol, packet.vm_index, parsed.source.port,
                                 parsed.destination)
             : make_inbound_key(parsed.protocol, parsed.destination, parsed.source);
}

/// Parses the packet that the ICMP error `packet` quotes into `quoted`, and returns the index of
/// its flow. Counts a drop and returns kNoIndex if there is none.
std::uint32_t find_quoted_flow(TranslatorState& state, Direction direction, const Packet& packet,
                               const ParsedPacket& parsed, ParsedPacket& quoted);

/// Counts a packet whose status is not Ok, and tells a VM that its protocol is unsupported.
void drop_unparsed_packet(Direction direction, const PacketContext& context);

/// Returns true if the packet's VM is attached and has the packet's source address.
inline bool has_valid_sender(const TranslatorState& state, const Packet& packet,
                             const ParsedPacket& parsed) {
  return packet.vm_index < state.vms.size() && state.vms[packet.vm_index].is_attached &&
         state.vms[packet.vm_index].address == parsed.source.address;
}

/// Parses the context's packet and hashes its key.
template <Direction PacketDirection>
[[gnu::always_inline]] inline void prepare_packet(PacketContext& context) {
  const TranslatorState& state = *context.state;
  Packet& packet = *context.packet;
  const std::span<const std::uint8_t> bytes(packet.data, packet.length);
  FlowKey key;
  if (try_parse_plain_packet(bytes, context.parsed)) [[likely]] {
    key = make_packet_key<PacketDirection>(packet, context.parsed);
    const auto& ip = view_header<Ipv4Header>(bytes.data());
    const std::uint32_t outbound_limit =
        ip.has_dont_fragment() ? state.options.tunnel_mtu : kMaxUnfragmentedLength;
    context.is_ordinary =
        ip.ttl > 1 && state.offload == nullptr &&
        bytes.size() <=
            (PacketDirection == Direction::Outbound ? outbound_limit : state.options.vm_mtu);
    context.status = ParseStatus::Ok;
  } else {
    context.parsed = {};
    context.status = parse_any_packet(bytes, context.parsed);
    key = make_packet_key<PacketDirection>(packet, context.parsed);
    context.is_ordinary = false;
  }
  context.key = key;
  context.hash = state.flows.hash_key(key);
  packet.length = std::min<std::uint32_t>(bytes.size(), context.parsed.total_length);
  packet.should_forward = false;
}

/// Makes the context's candidate the packet's flow. Returns false if it has none. Earlier packets
/// of the batch may have created or erased flows since the candidate was found.
template <Direction PacketDirection>
[[gnu::always_inline]] inline bool resolve_flow(PacketContext& context) {
  if (context.flow != nullptr && context.flow->get_key(PacketDirection) == context.key) {
    return true;
  }
  context.flow_index = context.state->flows.find_flow(PacketDirection, context.key, context.hash);
  if (context.flow_index == kNoIndex) {
    return false;
  }
  context.flow = &context.state->flows[context.flow_index];
  return true;
}

/// Sets the outputs of a translated packet, and counts it.
template <Direction PacketDirection>
[[gnu::always_inline]] inline void accept_packet(TranslatorState& state, const Flow& flow,
                                                 Packet& packet) {
  packet.should_forward = true;
  if constexpr (PacketDirection == Direction::Outbound) {
    packet.lease_id = flow.lease_id;
    ++state.counters.outbound_packets;
    state.counters.outbound_bytes += packet.length;
  } else {
    packet.vm_index = flow.vm_index;
    packet.port_handle = state.vms[flow.vm_index].port_handle;
    ++state.counters.inbound_packets;
    state.counters.inbound_bytes += packet.length;
  }
}

inline TcpSegment read_tcp_segment(const Packet& packet, const ParsedPacket& parsed) {
  return blocknat::read_tcp_segment(view_header<TcpHeader>(packet.data + parsed.ip_header_length),
                                    parsed.total_length - parsed.ip_header_length);
}

inline bool is_tcp_syn(const Packet& packet, const ParsedPacket& parsed) {
  return parsed.kind == PacketKind::Tcp &&
         is_initial_syn(view_header<TcpHeader>(packet.data + parsed.ip_header_length).flags);
}

/// Clamps the MSS of a SYN or SYN-ACK to the tunnel, and returns its window scale option.
std::uint8_t process_handshake_options(const TranslatorState& state, Packet& packet,
                                       const ParsedPacket& parsed);

/// The TCP part of track_packet.
bool track_tcp_transition(TranslatorState& state, std::uint32_t flow_index, Direction direction,
                          Packet& packet, const ParsedPacket& parsed);

/// Validates a packet against its flow and records it. Returns false if it was dropped.
template <Direction PacketDirection>
[[gnu::always_inline]] inline bool track_packet(TranslatorState& state, Flow& flow,
                                                std::uint32_t flow_index, Packet& packet,
                                                const ParsedPacket& parsed) {
  constexpr bool kIsOutbound = PacketDirection == Direction::Outbound;
  if (flow.is_offloaded) [[unlikely]] {
    remove_offloaded_flow(state, flow_index);
  }
  bool is_accepted = true;
  if (parsed.protocol == IpProtocol::Tcp) {
    is_accepted = track_tcp_transition(state, flow_index, PacketDirection, packet, parsed);
  } else {
    flow.state = kIsOutbound ? flow.state : FlowState::Established;
    flow.last_activity_ms = static_cast<std::uint32_t>(state.clock.get_elapsed_ms());
  }
  if (state.offload != nullptr) {
    install_offloaded_flow(state, flow_index);
  }
  return is_accepted;
}

/// Passes an accepted packet to the sink in fragments, instead of returning it to the caller.
void send_fragments(TranslatorState& state, Direction direction, Packet& packet);

/// Adds a fragment to `reassembler`. Returns the datagram if it is now complete, or no bytes.
std::vector<std::uint8_t> reassemble_datagram(TranslatorState& state, Reassembler& reassembler,
                                              std::uint64_t scope, const Packet& fragment);

}  // namespace blocknat::nat
