#pragma once

#include <span>

#include "agent/paths/first_packet_log.h"
#include "fastpath/bpf/agent_maps.h"

namespace blocknat::fastpath {

/// Visits a copy of each complete record in the ring, which the programs may be overwriting. Its
/// transport checksum, which a device may have been left to compute, is filled in.
void visit_first_packets(std::span<const FirstPacketRecord> ring, HostId host_id,
                         const agent::FirstPacketVisitor& visit);

}  // namespace blocknat::fastpath
