#pragma once

// The stages that a batch passes in either direction. See journal/translator-speed.md.

#include <array>
#include <utility>

#include "agent/nat/packet_path.h"
#include "agent/nat/tables/stages.h"
#include "agent/nat/translator.h"
#include "packet/rewrite.h"

namespace blocknat::nat {

/// Prefetches the packets' headers and their translators' per-packet state.
inline void prefetch_translators(std::span<PacketContext> contexts, Packet* packet) {
  const TranslatorState* previous_state = nullptr;
  for (PacketContext& context : contexts) {
    context.packet = packet;
    context.state = &packet->translator->get_state();
    __builtin_prefetch(packet->data);
    if (std::exchange(previous_state, context.state) != context.state) {
      prefetch_range(context.state, &context.state->counters.queued_packets);
    }
    ++packet;
  }
}

/// Parses the packets and prefetches their buckets. Here and below, each level of indirection has
/// a short loop of its own, in which the processor overlaps the cache misses of many packets.
template <Direction PacketDirection>
void prefetch_buckets(std::span<PacketContext> contexts, MonotonicTime current_time) {
  for (PacketContext& context : contexts) {
    advance_time(*context.state, current_time);
    prepare_packet<PacketDirection>(context);
  }
  for (const PacketContext& context : contexts) {
    __builtin_prefetch(context.state->flows.get_index(PacketDirection).locate_bucket(context.hash));
  }
}

template <Direction PacketDirection>
void prefetch_flows(std::span<PacketContext> contexts) {
  for (PacketContext& context : contexts) {
    FlowTable& flows = context.state->flows;
    context.flow_index = flows.get_index(PacketDirection).find_candidate(context.hash);
    context.flow = context.flow_index == kNoIndex ? nullptr : &flows[context.flow_index];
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

/// Forwards an ordinary packet of an established flow. Returns false, having changed nothing, if
/// the packet needs the general path.
template <Direction PacketDirection>
[[gnu::always_inline]] inline bool try_forward_established(const PacketContext& context) {
  constexpr bool kIsOutbound = PacketDirection == Direction::Outbound;
  constexpr EndpointRole kRole = kIsOutbound ? EndpointRole::Source : EndpointRole::Destination;
  TranslatorState& state = *context.state;
  Packet& packet = *context.packet;
  Flow& flow = *context.flow;
  const Vm& vm = state.vms[flow.vm_index];
  std::uint8_t* const data = packet.data;
  if (!context.is_ordinary || flow.state != FlowState::Established ||
      flow.get_key(PacketDirection) != context.key ||
      (kIsOutbound ? vm.address != context.parsed.source.address
                   : flow.lease_id != packet.lease_id)) {
    return false;
  }
  const auto rewrite_as = [&](IpProtocol protocol) __attribute__((always_inline)) {
    rewrite_endpoint<kRole>(
        data, {.ip_header_length = sizeof(Ipv4Header), .protocol = protocol},
        kIsOutbound ? flow.get_public_endpoint() : Endpoint{vm.address, flow.private_port}, 1,
        packet.has_partial_checksum);
  };
  if (flow.protocol != IpProtocol::Tcp) {
    rewrite_as(IpProtocol::Udp);
  } else if (const TcpSegment segment =
                 blocknat::read_tcp_segment(view_header<TcpHeader>(data + sizeof(Ipv4Header)),
                                            packet.length - sizeof(Ipv4Header));
             (segment.flags & (kTcpSyn | kTcpFin | kTcpRst | kTcpAck)) == kTcpAck &&
             track_tcp_segment(kIsOutbound ? flow.vm_tcp : flow.remote_tcp,
                               kIsOutbound ? flow.remote_tcp : flow.vm_tcp, segment)) {
    rewrite_as(IpProtocol::Tcp);
  } else {
    return false;
  }
  flow.last_activity_ms = static_cast<std::uint32_t>(state.clock.get_elapsed_ms());
  accept_packet<PacketDirection>(state, flow, packet);
  return true;
}

/// Translates at most kStageWidth packets. `handle_packet` receives, in order, the context of each
/// well-formed packet that needs the general path.
template <Direction PacketDirection, typename Handler>
void run_batch_pipeline(std::span<Packet> packets, std::span<PacketContext, kStageWidth> contexts,
                        MonotonicTime current_time, Handler handle_packet) {
  using Chunk = std::span<PacketContext>;
  run_overlapped_stages(
      Chunk(contexts.data(), packets.size()),
      [&](Chunk chunk) { prefetch_translators(chunk, &packets[chunk.data() - contexts.data()]); },
      [&](Chunk chunk) { prefetch_buckets<PacketDirection>(chunk, current_time); },
      [](Chunk chunk) { prefetch_flows<PacketDirection>(chunk); },
      [](Chunk chunk) { prefetch_vms(chunk); },
      [&](Chunk chunk) {
        for (PacketContext& context : chunk) {
          if (context.flow != nullptr && try_forward_established<PacketDirection>(context)) {
            continue;
          }
          if (context.status == ParseStatus::Ok) [[likely]] {
            handle_packet(context);
          } else {
            drop_unparsed_packet(PacketDirection, context);
          }
        }
      });
}

}  // namespace blocknat::nat
