#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "agent/flow/layout.h"
#include "packet/parse.h"

namespace blocknat::nat {

/// Returns a hash of what a reply repeats of its request: the ID and the question of a standard DNS
/// query, or the sequence number and the payload of an ICMP echo. Returns nothing unless the
/// unfragmented `packet` is such a request and outbound, or such a reply and inbound.
std::optional<std::uint64_t> compute_request_digest(flow::Direction direction,
                                                    std::span<const std::uint8_t> packet,
                                                    const ParsedPacket& parsed, std::uint64_t seed);

}  // namespace blocknat::nat
