#pragma once

#include <span>

#include "agent/paths/first_packet_log.h"
#include "fastpath/agent/agent_map_set.h"

namespace blocknat::fastpath {

/// Visits a copy of each complete record in the ring, which the programs may be overwriting. Its
/// transport checksum, which a device may have been left to compute, is filled in.
void visit_first_packets(std::span<const FirstPacketRecord> ring, HostId host_id,
                         const agent::FirstPacketVisitor& visit);

/// Copies the translated `packet` over the oldest record of the ring, as the programs do. It has at
/// most agent::kMaxFirstPacketSize bytes.
void record_first_packet(const AgentMapSet& maps, std::span<const std::uint8_t> packet,
                         std::uint64_t lease_id, std::uint64_t time_ns);

}  // namespace blocknat::fastpath
