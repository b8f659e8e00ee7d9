#pragma once

// The stages that a batch passes in either direction. Each level of indirection has a short loop of
// its own, in which the processor overlaps the cache misses of many packets.
// See journal/translator-speed.md.

#include <array>
#include <utility>

#include "agent/nat/packet_path.h"
#include "agent/nat/tables/stages.h"
#include "agent/nat/translator.h"

namespace blocknat::nat {

/// What the early stages of a batch have computed for one packet.
struct PacketContext {
  Packet* packet;
  TranslatorState* state;
  std::uint64_t hash;
  /// A flow that probably is the packet's, or null.
  Flow* flow;
  std::uint32_t flow_index;
};

/// Returns the packet's key if it is well-formed, and an arbitrary key otherwise.
template <Direction PacketDirection>
[[gnu::always_inline]] inline FlowKey peek_packet_key(const Packet& packet) {
  const std::span<const std::uint8_t> bytes(packet.data, packet.length);
  if (has_plain_layout(bytes)) [[likely]] {
    return make_packet_key<PacketDirection>(packet, read_plain_fields(packet.data));
  }
  ParsedPacket parsed;
  return parse_any_packet(bytes, parsed) == ParseStatus::Ok
             ? make_packet_key<PacketDirection>(packet, parsed)
             : FlowKey{};
}

/// Prefetches the packets' headers and their translators' per-packet state.
inline void prefetch_translators(std::span<PacketContext> contexts, Packet* packet) {
  const TranslatorState* previous_state = nullptr;
  for (PacketContext& context : contexts) {
    context.packet = packet;
    context.state = &packet->translator->get_state();
    __builtin_prefetch(packet->data);
    if (std::exchange(previous_state, context.state) != context.state) {
      context.state->prefetch_packet_fields();
    }
    ++packet;
  }
}

template <Direction PacketDirection>
void hash_packets(std::span<PacketContext> contexts, MonotonicTime current_time) {
  const TranslatorState* previous_state = nullptr;
  for (PacketContext& context : contexts) {
    TranslatorState& state = *context.state;
    if (std::exchange(previous_state, &state) != &state) {
      advance_time(state, current_time);
    }
    context.hash = state.flows.hash_key(peek_packet_key<PacketDirection>(*context.packet));
    state.flows.get_index(PacketDirection).prefetch_address(context.hash);
  }
}

template <Direction PacketDirection>
void prefetch_buckets(std::span<PacketContext> contexts) {
  for (const PacketContext& context : contexts) {
    __builtin_prefetch(context.state->flows.get_index(PacketDirection).locate_bucket(context.hash));
  }
}

template <Direction PacketDirection>
void find_candidates(std::span<PacketContext> contexts) {
  for (PacketContext& context : contexts) {
    const FlowTable& flows = context.state->flows;
    context.flow_index = flows.get_index(PacketDirection).find_candidate(context.hash);
    if (context.flow_index != kNoIndex) {
      flows.prefetch_address(context.flow_index);
    }
  }
}

inline void prefetch_flows(std::span<PacketContext> contexts) {
  for (PacketContext& context : contexts) {
    context.flow =
        context.flow_index == kNoIndex ? nullptr : &context.state->flows[context.flow_index];
    if (context.flow != nullptr) {
      __builtin_prefetch(context.flow);
    }
  }
}

inline void prefetch_vms(std::span<PacketContext> contexts) {
  for (const PacketContext& context : contexts) {
    if (context.flow != nullptr) {
      __builtin_prefetch(&context.state->vms[context.flow->vm_index]);
      if (context.flow->state == FlowState::Closing) {
        context.state->flows.prefetch_timer(context.flow_index);
      }
    }
  }
}

/// Returns true if the packet involves no TTL expiry, fragmentation, new connection or offload.
template <Direction PacketDirection>
[[gnu::always_inline]] inline bool is_ordinary_packet(const TranslatorState& state,
                                                      const Packet& packet,
                                                      const ParsedPacket& parsed) {
  const auto& ip = view_header<Ipv4Header>(packet.data);
  if (ip.ttl <= 1 || state.offload != nullptr) [[unlikely]] {
    return false;
  }
  if constexpr (PacketDirection == Direction::Inbound) {
    return parsed.total_length <= state.options.vm_mtu;
  }
  return parsed.total_length <=
             (ip.has_dont_fragment() ? state.options.tunnel_mtu : kMaxUnfragmentedLength) &&
         !is_tcp_syn(packet, parsed);
}

/// Handles an ordinary packet with `Protocol` that belongs to the context's flow. Returns false,
/// having changed nothing, if the packet needs the general path.
template <Direction PacketDirection, IpProtocol Protocol>
[[gnu::always_inline]] inline bool try_translate_ordinary(const PacketContext& context) {
  TranslatorState& state = *context.state;
  Packet& packet = *context.packet;
  Flow& flow = *context.flow;
  ParsedPacket parsed;
  if (!try_parse_plain_packet<Protocol>({packet.data, packet.length}, parsed) ||
      !is_ordinary_packet<PacketDirection>(state, packet, parsed) ||
      flow.get_remote() != (PacketDirection == Direction::Outbound ? parsed.destination
                                                                   : parsed.source)) [[unlikely]] {
    return false;
  }
  if (PacketDirection == Direction::Outbound
          ? flow.vm_index != packet.vm_index || state.get_private_endpoint(flow) != parsed.source
          : flow.lease_id != packet.lease_id || flow.get_public_endpoint() != parsed.destination)
      [[unlikely]] {
    return false;
  }
  packet.length = parsed.total_length;
  if (track_packet<PacketDirection>(state, flow, context.flow_index, packet, parsed)) [[likely]] {
    rewrite_packet<PacketDirection>(state, flow, packet, parsed);
    accept_packet<PacketDirection>(state, flow, packet);
  }
  return true;
}

template <Direction PacketDirection, typename Handler>
void translate_packets(std::span<PacketContext> contexts, Handler& handle_packet) {
  for (const PacketContext& context : contexts) {
    context.packet->should_forward = false;
    const IpProtocol protocol = context.flow == nullptr ? IpProtocol{} : context.flow->protocol;
    if (protocol == IpProtocol::Tcp
            ? !try_translate_ordinary<PacketDirection, IpProtocol::Tcp>(context)
            : protocol != IpProtocol::Udp ||
                  !try_translate_ordinary<PacketDirection, IpProtocol::Udp>(context)) {
      handle_packet(context);
    }
  }
}

/// Translates at most kStageWidth packets. `handle_packet` receives, in order, the context of each
/// packet that needs the general path.
template <Direction PacketDirection, typename Handler>
void run_batch_pipeline(std::span<Packet> packets, MonotonicTime current_time,
                        Handler handle_packet) {
  using Chunk = std::span<PacketContext>;
  std::array<PacketContext, kStageWidth> contexts;
  run_overlapped_stages(
      Chunk(contexts.data(), packets.size()),
      [&](Chunk chunk) { prefetch_translators(chunk, &packets[chunk.data() - contexts.data()]); },
      [&](Chunk chunk) { hash_packets<PacketDirection>(chunk, current_time); },
      [](Chunk chunk) { prefetch_buckets<PacketDirection>(chunk); },
      [](Chunk chunk) { find_candidates<PacketDirection>(chunk); },
      [](Chunk chunk) { prefetch_flows(chunk); }, [](Chunk chunk) { prefetch_vms(chunk); },
      [&](Chunk chunk) { translate_packets<PacketDirection>(chunk, handle_packet); });
}

}  // namespace blocknat::nat
