#pragma once

// The token buckets that limit a VM's bandwidth, and its new flows during an overload. Every packet
// path shares one VmLimits per VM. Zeroed memory has no limit.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/layout.h"
#include "agent/flow/shared_memory.h"

namespace blocknat::flow {

/// Above TCP's minimum retransmission timeout, so that a sender that waits for it loses no tokens.
inline constexpr uint64_t kTrafficBurstNs = 250'000'000;
/// Packets up to this size may overdraw a bucket by another burst, so that acknowledgments,
/// handshakes and DNS pass while the VM's bulk traffic is at the limit.
inline constexpr uint32_t kMaxSmallPacketSize = 256;

struct TrafficBucket {
  /// The bucket has a token from this time on.
  uint64_t next_token_ns;
  uint64_t dropped_packets;
  uint64_t last_drop_ns;
};

/// The arrays are indexed by Direction. A limit that the agent derives from congestion has an end
/// time, so that it does not outlast the agent.
struct alignas(64) VmLimits {
  // Written by the agent.
  /// True if one of the three bandwidths is not 0.
  bool has_bandwidth_limit;
  /// The gateway's `max_bandwidth_per_vm`, or 0.
  uint32_t max_kbit_per_second;
  /// The VM's share of a congested uplink in units of get_share_cost, or 0.
  uint32_t share_kbit_per_second[2];
  uint64_t share_end_ns;
  /// Between new flows, until `overload_end_ns`.
  uint64_t overload_interval_ns;
  uint64_t overload_end_ns;
  /// The time for which the VM can save up flows, and then open them at once.
  uint64_t overload_burst_ns;
  /// Until then, new flows are refused with RefusalReason::NoBorder.
  uint64_t isolation_end_ns;

  // Written by the packet paths.
  alignas(64) uint64_t next_flow_ns;
  TrafficBucket limit_buckets[2];
  TrafficBucket share_buckets[2];
};
static_assert(sizeof(VmLimits) == 192, "the pinned map vm_limits has this layout");

/// Returns the bytes with which traffic counts toward a share. The minimum for each packet makes
/// one number divide both the bandwidth and the packet rate.
constexpr uint64_t get_share_cost(uint64_t packet_count, uint64_t byte_count) {
  constexpr uint64_t kMinPacketCost = 1000;
  return byte_count > packet_count * kMinPacketCost ? byte_count : packet_count * kMinPacketCost;
}

/// `kbit_per_second` is not 0.
constexpr uint64_t get_transmission_time_ns(uint64_t byte_count, uint32_t kbit_per_second) {
  return byte_count * 8'000'000 / kbit_per_second;
}

/// The bucket may go into debt, so a cost above `burst_ns` passes too.
inline void consume_tokens(uint64_t& next_token_ns, uint64_t time_ns, uint64_t burst_ns,
                           uint64_t cost_ns) {
  if (const uint64_t old_ns = load_shared(next_token_ns); old_ns + burst_ns < time_ns) {
    replace_shared(next_token_ns, old_ns, time_ns - burst_ns);
  }
  add_shared(next_token_ns, cost_ns);
}

/// Returns false if the VM's new flow must be refused as overloaded.
inline bool take_overload_token(VmLimits& limits, uint64_t time_ns) {
  if (time_ns >= load_shared(limits.overload_end_ns)) [[likely]] {
    return true;
  }
  if (load_shared(limits.next_flow_ns) > time_ns) {
    return false;
  }
  consume_tokens(limits.next_flow_ns, time_ns, load_shared(limits.overload_burst_ns),
                 load_shared(limits.overload_interval_ns));
  return true;
}

/// One packet that has a flow.
struct Transfer {
  Direction direction;
  uint64_t time_ns;
  /// The number of its segments.
  uint32_t packet_count;
  /// Its IP length.
  uint32_t byte_count;
};

/// Returns false, and counts a drop, unless `bucket` has a token for `transfer`.
inline bool check_tokens(TrafficBucket& bucket, const Transfer& transfer) {
  const uint64_t overdraft_ns = transfer.byte_count <= kMaxSmallPacketSize ? kTrafficBurstNs : 0;
  if (load_shared(bucket.next_token_ns) <= transfer.time_ns + overdraft_ns) {
    return true;
  }
  add_shared(bucket.dropped_packets, transfer.packet_count);
  store_shared(bucket.last_drop_ns, transfer.time_ns);
  return false;
}

/// Returns false if the packet must be dropped. Call it after the packet has been tracked, if
/// `limits.has_bandwidth_limit`: an unsolicited packet then costs no token, and a drop is the same
/// as a loss on the next link.
inline bool admit_transfer(VmLimits& limits, const Transfer& transfer) {
  const uint32_t index = transfer.direction == Direction::Outbound ? 0 : 1;
  TrafficBucket& limit_bucket = limits.limit_buckets[index];
  TrafficBucket& share_bucket = limits.share_buckets[index];
  const uint32_t max_kbit = load_shared(limits.max_kbit_per_second);
  const uint32_t share_kbit = transfer.time_ns < load_shared(limits.share_end_ns)
                                  ? load_shared(limits.share_kbit_per_second[index])
                                  : 0;
  if ((max_kbit != 0 && !check_tokens(limit_bucket, transfer)) ||
      (share_kbit != 0 && !check_tokens(share_bucket, transfer))) {
    return false;
  }
  if (max_kbit != 0) {
    consume_tokens(limit_bucket.next_token_ns, transfer.time_ns, kTrafficBurstNs,
                   get_transmission_time_ns(transfer.byte_count, max_kbit));
  }
  if (share_kbit != 0) {
    const uint64_t cost = get_share_cost(transfer.packet_count, transfer.byte_count);
    consume_tokens(share_bucket.next_token_ns, transfer.time_ns, kTrafficBurstNs,
                   get_transmission_time_ns(cost, share_kbit));
  }
  return true;
}

/// Call it after a change of one of the bandwidths.
inline void update_bandwidth_flag(VmLimits& limits) {
  store_shared(limits.has_bandwidth_limit,
               (limits.max_kbit_per_second | limits.share_kbit_per_second[0] |
                limits.share_kbit_per_second[1]) != 0);
}

/// Applies the gateway's `max_bandwidth_per_vm`. 0 is no limit.
inline void set_max_bandwidth(VmLimits& limits, uint32_t kbit_per_second) {
  if (limits.max_kbit_per_second != kbit_per_second) {
    store_shared(limits.max_kbit_per_second, kbit_per_second);
    for (TrafficBucket& bucket : limits.limit_buckets) {
      store_shared(bucket.next_token_ns, 0);
    }
  }
  update_bandwidth_flag(limits);
}

}  // namespace blocknat::flow
