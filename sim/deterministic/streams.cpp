#include "sim/deterministic/streams.h"

#include "sim/deterministic/world.h"

namespace blocknat::deterministic {
namespace {

constexpr Duration kStreamDuration = 20s;
/// These streams have the first pattern, and lose their packets after kHeardPacketCount.
constexpr std::uint32_t kFlowsPerLostStream = 4;
constexpr int kHeardPacketCount = 10;

struct Pattern {
  Duration packet_interval;
  int max_missed_count = 0;
};

/// The second pauses for longer than either the timeout or `reuse_delay`.
constexpr Pattern kPatterns[] = {{kReuseDelay / 5, 2},
                                 {kDatagramTimeout + kReuseDelay - kMaxBorderStall - 100ms, 1}};

}  // namespace

void Streams::start_stream(const TaggedPacket& reply) {
  if (missed_counts_.try_emplace(reply.flow_id).second) {
    continue_stream(reply, world_.scheduler.get_time() + kStreamDuration);
  }
}

void Streams::record_arrival(const TaggedPacket& packet) {
  missed_counts_.at(packet.flow_id) = 0;
}

void Streams::record_delivery(const TaggedPacket& packet, Endpoint public_endpoint,
                              LeaseId lease_id) {
  if (packet.flow_id % kFlowsPerLostStream == 0 && has_stream(packet.flow_id) &&
      ++delivery_counts_[packet.flow_id] == kHeardPacketCount) {
    lost_streams_[{public_endpoint, packet.protocol}] = {packet.flow_id, packet.source, lease_id,
                                                         world_.scheduler.get_time()};
  }
}

void Streams::record_release(LeaseId lease_id) {
  for (auto& [tuple, stream] : lost_streams_) {
    if (stream.lease_id == lease_id) {
      stream.is_released = true;
      world_.count_event("lost streams on released blocks");
    }
  }
}

void Streams::check_request(const TaggedPacket& request) {
  const auto entry = lost_streams_.find({request.source, request.protocol});
  if (entry == lost_streams_.end()) {
    return;
  }
  const LostStream& stream = entry->second;
  if (is_protected(stream) && world_.workload.get_flow_guest(stream.flow_id) !=
                                  world_.workload.get_flow_guest(request.flow_id)) {
    world_.report_violation("stream_reused: flow {} uses {} {} of another VM's stream {}",
                            request.flow_id, to_string(request.protocol), to_string(request.source),
                            stream.flow_id);
  }
}

void Streams::check_holder(const nat::Translator& translator) {
  for (const auto& [tuple, stream] : lost_streams_) {
    if (!is_protected(stream)) {
      continue;
    }
    const auto& [endpoint, protocol] = tuple;
    const flow::Key key{endpoint.address.get_value(), stream.server.address.get_value(),
                        endpoint.port, stream.server.port, protocol};
    for (const nat::LeaseConfig& lease : translator.list_leases()) {
      if (lease.id <= stream.lease_id || lease.address != endpoint.address ||
          static_cast<std::uint16_t>(endpoint.port - lease.first_port) >= lease.port_count) {
        continue;
      }
      world_.count_event("later holders of a lost stream's port");
      if (!translator.get_long_holds().is_tuple_held(key, nat::kAnyOtherGuest)) {
        world_.report_violation("lost_long_hold: lease {} has no hold for stream {} on {}",
                                lease.id.get_value(), stream.flow_id, to_string(endpoint));
      }
    }
  }
}

bool Streams::is_protected(const LostStream& stream) const {
  // The hold counts from the agent's last evidence, which a stall may have kept from later packets.
  constexpr Duration kMargin = 2s;
  return stream.is_released && world_.scheduler.get_time() + kMargin <
                                   stream.last_delivery_time + world_.stream_reuse_delay;
}

void Streams::continue_stream(const TaggedPacket& reply, Duration end_time) {
  const Pattern& pattern = kPatterns[reply.flow_id % std::size(kPatterns)];
  const bool has_holder = std::ranges::any_of(
      world_.hosts, [&](const HostNode& host) { return host.holds_endpoint(reply.destination); });
  if (world_.scheduler.get_time() >= end_time ||
      delivery_counts_[reply.flow_id] >= kHeardPacketCount ||
      (has_holder && missed_counts_.at(reply.flow_id)++ == pattern.max_missed_count)) {
    missed_counts_.erase(reply.flow_id);
    return;
  }
  world_.internet.route_packet(reply);
  world_.scheduler.schedule(pattern.packet_interval,
                            [=, this] { continue_stream(reply, end_time); });
}

}  // namespace blocknat::deterministic
