#pragma once

#include <cstdint>

#include "agent/nat/tables/flow_table.h"
#include "agent/nat/tables/paged_map.h"

namespace blocknat::nat {

/// The inbound packets that were recently dropped on a tuple without a flow.
struct StrayRecord {
  /// `reuse_delay` after the last packet, on the ExpiryClock.
  std::int64_t expiry_ms = 0;
  std::uint32_t packet_count = 0;
  /// TCP: the numeric range of the packets' sequence numbers.
  std::uint32_t min_sequence = UINT32_MAX;
  std::uint32_t max_sequence = 0;
};

struct FlowKeyHasher {
  KeyHasher hasher{0};

  std::uint64_t operator()(const FlowKey& key) const {
    return hasher(key.addresses, key.ports_and_protocol);
  }
};

/// Indexed by inbound key.
using StrayTable = PagedMap<FlowKey, StrayRecord, FlowKeyHasher>;

}  // namespace blocknat::nat
