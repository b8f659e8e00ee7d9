#pragma once

// The packets and bytes of the flows of a VM with a flow log. They are not in the flow's record:
// each packet path sums its own by key, and passes the sums to the agent, which logs them.
// journal/decisions/flow-counts.md has the reasons.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/layout.h"

namespace blocknat::flow {

/// It has no padding, because a BPF map compares its bytes.
struct CountKey {
  uint64_t vm_id;
  uint64_t lease_id;
  uint32_t private_address;
  uint32_t public_address;
  uint32_t remote_address;
  uint16_t private_port;
  uint16_t public_port;
  uint32_t remote_port;
  uint32_t protocol;

  [[gnu::nodebug]] constexpr bool operator==(const CountKey&) const = default;
};
static_assert(__has_unique_object_representations(CountKey));

constexpr CountKey make_count_key(uint64_t vm_id, const Flow& flow) {
  return {.vm_id = vm_id,
          .lease_id = flow.lease_id,
          .private_address = flow.private_address,
          .public_address = flow.public_address,
          .remote_address = flow.remote_address,
          .private_port = flow.private_port,
          .public_port = flow.public_port,
          .remote_port = flow.remote_port,
          .protocol = static_cast<uint8_t>(flow.protocol)};
}

struct FlowCounts {
  /// Indexed by Direction, and counted like TrafficCounters.
  uint64_t packets[2];
  uint64_t bytes[2];

  [[gnu::nodebug]] constexpr FlowCounts& operator+=(const FlowCounts& other) {
    for (uint32_t index = 0; index < 2; ++index) {
      packets[index] += other.packets[index];
      bytes[index] += other.bytes[index];
    }
    return *this;
  }
};

constexpr FlowCounts make_counts(Direction direction, uint32_t packet_count, uint32_t byte_count) {
  FlowCounts counts{};
  counts.packets[static_cast<uint32_t>(direction)] = packet_count;
  counts.bytes[static_cast<uint32_t>(direction)] = byte_count;
  return counts;
}

/// Pinned maps and HandoverProcess.flow_counts have these, so another layout needs other names.
struct CountRecord {
  CountKey key;
  FlowCounts counts;
};
static_assert(sizeof(CountRecord) == 72);

}  // namespace blocknat::flow
