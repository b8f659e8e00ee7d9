#include "sim/deterministic/internet.h"

#include "border/forwarding/looped_probe.h"
#include "sim/deterministic/world.h"

namespace blocknat::deterministic {
namespace {

/// Covers the latency of the links between a VM and the server.
constexpr Duration kLatencyMargin = 20ms;

}  // namespace

void Internet::set_datagram_timeout(Duration timeout) {
  datagram_timeouts_[get_world().scheduler.get_time()] = timeout;
}

Duration Internet::get_reuse_time(const TaggedPacket& request) const {
  const Duration send_time = request.send_time_ms * 1ms;
  const auto next = datagram_timeouts_.upper_bound(send_time);
  const Duration timeout =
      next == datagram_timeouts_.begin() ? kDatagramTimeout : std::prev(next)->second;
  return send_time + (request.protocol == IpProtocol::Tcp ? 0s : timeout) + kReuseDelay -
         kLatencyMargin;
}

void Internet::receive_packet(std::span<const std::uint8_t> bytes) {
  if (border::is_looped_probe(bytes)) {
    const auto& probe = view_header<border::LoopedProbe>(bytes.data());
    route_bytes({Ipv4Address(probe.ip.destination.get()), probe.udp.source_port.get()},
                {bytes.begin(), bytes.end()});
    return;
  }
  const std::optional<TaggedPacket> request = decode_packet(bytes);
  if (!request || request->source.address == kPrivateAddress) {
    get_world().report_violation(
        "corrupt_packet: the server received a malformed or untranslated packet");
  } else if (request->flow_id != 0) {
    check_binding(*request);
    get_world().streams.check_request(*request);
    get_world().workload.record_public_endpoint(request->flow_id, request->source);
    send_replies(*request);
  }
}

void Internet::check_block_idle(Endpoint first_endpoint, std::uint32_t port_count,
                                Duration probation, bool checks_tcp) {
  const Endpoint last_endpoint{first_endpoint.address,
                               static_cast<std::uint16_t>(first_endpoint.port + port_count - 1)};
  for (auto binding = bindings_.lower_bound({first_endpoint, IpProtocol{}});
       binding != bindings_.end() && binding->first.first <= last_endpoint; ++binding) {
    const TaggedPacket& request = binding->second;
    if (request.protocol == IpProtocol::Tcp && !checks_tcp) {
      continue;
    }
    if (request.protocol == IpProtocol::Icmp && probation != 0s) {
      probation_endpoints_.insert(request.source);
    }
    const Duration delay = request.protocol == IpProtocol::Tcp ? 0s : probation;
    if (get_world().scheduler.get_time() + delay < get_reuse_time(request)) {
      get_world().report_violation(
          "early_grant: {} {} is leased again, but flow {} used it at {} ms",
          to_string(request.protocol), to_string(request.source), request.flow_id,
          request.send_time_ms);
    }
  }
}

void Internet::check_binding(const TaggedPacket& request) {
  World& world = get_world();
  TaggedPacket& previous =
      bindings_.try_emplace({request.source, request.protocol}, request).first->second;
  const bool may_be_verified =
      request.protocol == IpProtocol::Icmp && probation_endpoints_.erase(request.source) != 0;
  if (world.workload.get_flow_guest(previous.flow_id) !=
      world.workload.get_flow_guest(request.flow_id)) {
    world.count_event("tuples reused by another VM");
    if (!may_be_verified && world.scheduler.get_time() < get_reuse_time(previous)) {
      world.report_violation(
          "early_reuse: flow {} uses {} {}, which flow {} of another VM used at {} ms",
          request.flow_id, to_string(request.protocol), to_string(request.source), previous.flow_id,
          previous.send_time_ms);
    }
  }
  if (request.send_time_ms >= previous.send_time_ms) {
    previous = request;
  }
}

void Internet::send_replies(const TaggedPacket& request) {
  World& world = get_world();
  const std::uint8_t control_flags = request.tcp_flags & (kTcpSyn | kTcpFin);
  if (request.protocol == IpProtocol::Tcp && control_flags == 0 &&
      (request.tcp_flags & kTcpPsh) == 0) {
    return;
  }
  TaggedPacket reply = request;
  std::swap(reply.source, reply.destination);
  reply.tcp_flags = control_flags | kTcpAck;
  reply.sequence = request.acknowledgment;
  reply.acknowledgment = request.sequence + (control_flags != 0 ? 1 : 0);
  route_packet(reply);
  if (world.has_streams && request.protocol != IpProtocol::Tcp && world.random.draw_bool(0.3)) {
    world.streams.start_stream(reply);
  }

  // A late copy arrives within the bound that P1 states, even through a stalled border.
  const Duration max_delay = get_reuse_time(request) - kMaxBorderStall - world.scheduler.get_time();
  if (max_delay > 0s && world.random.draw_bool(0.3)) {
    post(world.random.draw_duration(0s, max_delay), [this, reply] { route_packet(reply); });
  }
  if (world.random.draw_bool(0.05)) {
    reply.source.address = {198, 51, 100, 66};
    route_packet(reply);
  }
}

void Internet::route_packet(const TaggedPacket& packet) {
  route_bytes(packet.destination, encode_packet(packet));
}

void Internet::route_bytes(Endpoint flow_key, Bytes packet) {
  const auto get_rank = [&](const BorderNode& candidate) {
    return std::pair(candidate.get_announced_state(),
                     combine_hashes(hash_value(flow_key), candidate.get_index()));
  };
  BorderNode& border = *std::ranges::max_element(get_world().borders, {}, get_rank);
  get_world().network.send_packet(*this, border, [&border, bytes = std::move(packet)]() mutable {
    border.receive_uplink_packet(bytes);
  });
}

}  // namespace blocknat::deterministic
