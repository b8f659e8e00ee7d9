#pragma once

// Selects the replies that an AF_XDP uplink takes from the kernel. Either choice is correct for any
// reply, so its writers need no lock. Freestanding.

#include "fastpath/bpf/external_path.h"

namespace blocknat::fastpath {

struct alignas(64) SteeringBucket {
  /// On CLOCK_MONOTONIC. Until then, the kernel gets the replies of all these leases.
  uint64_t suspension_end_ns;
  uint64_t lease_ids[7];
};

struct SteeringTable {
  BigEndian<uint32_t> underlay_address;
  BigEndian<uint16_t> underlay_port;
  /// Thread N reads the queues whose index is N, modulo this.
  uint16_t thread_count;
  ThreadDeadline deadlines[kMaxExternalThreadCount];
  SteeringBucket buckets[1U << kKeyVersionIndexBits];
};

inline bool has_steered_lease(const SteeringBucket& bucket, uint64_t lease_id) {
  for (const uint64_t& entry : bucket.lease_ids) {
    if (flow::load_shared(entry) == lease_id) {
      return true;
    }
  }
  return false;
}

}  // namespace blocknat::fastpath
