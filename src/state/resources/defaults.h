#pragma once

#include "base/address.h"
#include "base/time.h"
#include "protocol/resources.pb.h"

namespace blocknat {

inline constexpr Ipv4Address kDefaultNextHop(169, 254, 1, 1);
/// The longest time that a request and its reply together spend in overloaded daemons.
inline constexpr Duration kMaxTransitTime = 4s;

/// As a precondition, it requires settings that were never changed. Their generation, 0, is none.
inline constexpr std::uint64_t kUnchangedSettingsGeneration = UINT64_MAX;

/// Returns the region settings that apply until others are declared.
proto::Settings make_default_settings();

/// Returns a gateway with default limits and timeouts, and no name, tenant or addresses.
proto::Gateway make_default_gateway();

/// Returns the default for a gateway from release 0.2.0.
Duration get_stream_reuse_delay(const proto::Gateway& gateway);

}  // namespace blocknat
