#pragma once

// The leases of a deleted gateway remain until their holds end, and have only its ID.

#include "history/lease_lookup.h"

namespace blocknat::history {

/// Reads the segments of `directory` that start by `unix_ms`, newest first. Returns nothing if
/// their newest 64 MiB do not declare the gateway. Blocks on I/O.
std::optional<proto::Gateway> find_former_gateway(const std::filesystem::path& directory,
                                                  GatewayId gateway_id, std::int64_t unix_ms);

/// Sets `gateway` and `tenant` of each match whose gateway was deleted before `unix_ms`.
void name_former_gateways(const std::filesystem::path& directory, std::int64_t unix_ms,
                          LeaseMatches& matches);

}  // namespace blocknat::history
