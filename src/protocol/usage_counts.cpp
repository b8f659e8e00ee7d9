#include "protocol/usage_counts.h"

#include <algorithm>

namespace blocknat {

void add_counts(const UsageCounts& addend, UsageCounts& sum) {
  std::ranges::transform(sum, addend, sum.begin(), std::plus());
}

UsageCounts subtract_counts(UsageCounts minuend, const UsageCounts& subtrahend) {
  std::ranges::transform(minuend, subtrahend, minuend.begin(), std::minus());
  return minuend;
}

UsageCounts decode_counts(const google::protobuf::RepeatedField<std::uint64_t>& counts) {
  UsageCounts decoded{};
  std::copy_n(counts.begin(), std::min<std::size_t>(counts.size(), decoded.size()),
              decoded.begin());
  return decoded;
}

UsageByGateway decode_usage(const GatewayUsageList& list) {
  UsageByGateway usage;
  for (const proto::GatewayUsage& entry : list) {
    usage.emplace_hint(usage.end(), GatewayKey{entry.tenant(), entry.gateway()},
                       decode_counts(entry.counts()));
  }
  return usage;
}

GatewayUsageList encode_usage(const UsageByGateway& usage) {
  GatewayUsageList list;
  for (const auto& [key, counts] : usage) {
    proto::GatewayUsage& entry = *list.Add();
    entry.set_tenant(key.tenant);
    entry.set_gateway(key.gateway);
    if (counts != UsageCounts{}) {
      entry.mutable_counts()->Add(counts.begin(), counts.end());
    }
  }
  return list;
}

}  // namespace blocknat
