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

/// Also prefetches the packets' headers and their translators' per-packet state.
inline void initialize_contexts(std::span<Packet> packets, PacketContext* context) {
  const TranslatorState* previous_state = nullptr;
  for (Packet& packet : packets) {
    context->packet = &packet;
    context->state = &packet.translator->get_state();
    __builtin_prefetch(packet.data);
    if (std::exchange(previous_state, context->state) != context->state) {
      context->state->prefetch_packet_fields();
    }
    ++context;
  }
}

/// The steps of finding a packet's flow. Each reads what the previous one has prefetched.
template <Direction PacketDirection>
struct FlowLookup {
  static const HashIndex& get_index(const PacketContext& context) {
    return context.state->flows.get_index(PacketDirection);
  }

  [[gnu::always_inline]] static void hash_packet(PacketContext& context) {
    context.hash = context.state->flows.hash_key(peek_packet_key<PacketDirection>(*context.packet));
  }

  static void prefetch_bucket(const PacketContext& context) {
    __builtin_prefetch(get_index(context).locate_bucket(context.hash));
  }

  [[gnu::always_inline]] static void prefetch_flow_address(PacketContext& context) {
    context.flow_index = get_index(context).guess_index(context.hash);
    context.state->flows.prefetch_address(context.flow_index == kNoIndex ? 0 : context.flow_index);
  }

  /// `guessed_index` may be kNoIndex.
  [[gnu::always_inline]] static void prefetch_flow(PacketContext& context,
                                                   std::uint32_t guessed_index) {
    context.flow_index =
        guessed_index != kNoIndex ? guessed_index : get_index(context).find_candidate(context.hash);
    context.flow = nullptr;
    if (context.flow_index != kNoIndex) {
      context.flow = &context.state->flows[context.flow_index];
      __builtin_prefetch(context.flow);
    }
  }

  static void prefetch_vm(const PacketContext& context) {
    if (context.flow != nullptr) {
      __builtin_prefetch(&context.state->vms[context.flow->vm_index]);
      if (context.flow->state == FlowState::Closing) {
        context.state->flows.prefetch_timer(context.flow_index);
      }
    }
  }
};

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

template <Direction PacketDirection>
[[gnu::always_inline]] inline bool try_translate_packet(const PacketContext& context) {
  context.packet->should_forward = false;
  const IpProtocol protocol = context.flow == nullptr ? IpProtocol{} : context.flow->protocol;
  return protocol == IpProtocol::Tcp
             ? try_translate_ordinary<PacketDirection, IpProtocol::Tcp>(context)
             : protocol == IpProtocol::Udp &&
                   try_translate_ordinary<PacketDirection, IpProtocol::Udp>(context);
}

/// Translates at most kStageWidth packets. `handle_packet` receives, in order, the context of each
/// packet that needs the general path.
template <Direction PacketDirection, typename Handler>
void run_batch_pipeline(std::span<Packet> packets, MonotonicTime current_time,
                        Handler handle_packet) {
  using Lookup = FlowLookup<PacketDirection>;
  std::array<PacketContext, kStageWidth> storage;
  initialize_contexts(packets, storage.data());
  const std::span contexts(storage.data(), packets.size());
  const TranslatorState* previous_state = nullptr;
  const auto start_packet = [&](PacketContext& context) __attribute__((always_inline)) {
    if (std::exchange(previous_state, context.state) != context.state) {
      advance_time(*context.state, current_time);
    }
    Lookup::hash_packet(context);
  };
  const auto finish_packet = [&](PacketContext& context) __attribute__((always_inline)) {
    if (!try_translate_packet<PacketDirection>(context)) {
      handle_packet(context);
    }
  };
  // Both sequences have the same result. With one host, page addresses and VMs stay in the cache.
  if (packets.front().translator == packets.back().translator) {
    run_overlapped_stages(
        contexts,
        [&](PacketContext& context) {
          start_packet(context);
          Lookup::prefetch_bucket(context);
        },
        [](PacketContext& context) { Lookup::prefetch_flow(context, kNoIndex); }, finish_packet);
    return;
  }
  run_overlapped_stages(
      contexts,
      [&](PacketContext& context) {
        start_packet(context);
        Lookup::get_index(context).prefetch_address(context.hash);
      },
      [](PacketContext& context) { Lookup::prefetch_bucket(context); },
      [](PacketContext& context) { Lookup::prefetch_flow_address(context); },
      [](PacketContext& context) { Lookup::prefetch_flow(context, context.flow_index); },
      [](PacketContext& context) { Lookup::prefetch_vm(context); }, finish_packet);
}

}  // namespace blocknat::nat
