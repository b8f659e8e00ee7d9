#pragma once

#include <array>
#include <map>
#include <string>

#include "protocol/usage.pb.h"

namespace blocknat {

inline constexpr std::int64_t kMillisecondsPerHour = 3'600'000;
/// Controllers keep the usage of this many past hours.
inline constexpr std::int64_t kUsageRetentionHours = 90 * std::int64_t{24};

/// Created flows, outbound bytes, inbound bytes, outbound packets and inbound packets.
using UsageCounts = std::array<std::uint64_t, 5>;

struct GatewayKey {
  std::string tenant;
  std::string gateway;

  auto operator<=>(const GatewayKey&) const = default;
};

using UsageByGateway = std::map<GatewayKey, UsageCounts>;
using GatewayUsageList = google::protobuf::RepeatedPtrField<proto::GatewayUsage>;

/// Both wrap around, so a sum of differences is exact.
void add_counts(const UsageCounts& addend, UsageCounts& sum);
UsageCounts subtract_counts(UsageCounts minuend, const UsageCounts& subtrahend);

/// Missing elements are 0.
UsageCounts decode_counts(const google::protobuf::RepeatedField<std::uint64_t>& counts);
UsageByGateway decode_usage(const GatewayUsageList& list);
GatewayUsageList encode_usage(const UsageByGateway& usage);

}  // namespace blocknat
