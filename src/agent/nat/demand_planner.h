#pragma once

#include <cstdint>

#include "agent/nat/config.h"
#include "agent/nat/status.h"

namespace blocknat::nat {

/// The number of events in about the last `window`.
class RecentCount {
 public:
  explicit constexpr RecentCount(Duration window) : window_seconds_(to_seconds(window)) {}

  /// Adds events that were spread over the time since the last call.
  void add_events(double event_count, Duration elapsed);
  double get_count() const { return count_; }

 private:
  double window_seconds_;
  double count_ = 0;
};

/// What one VM uses and has.
struct PortUsageSample {
  /// Toward the busiest destination: the tuples with a record, and those that cannot be reused.
  std::uint32_t tuple_count = 0;
  std::uint32_t busy_count = 0;
  /// Toward all destinations.
  std::uint32_t live_count = 0;
  /// See Recount::get_udp_count.
  std::uint32_t udp_count = 0;
  /// Both are false until a sweep has found a record.
  bool is_tcp_busiest = false;
  bool is_datagram_busiest = false;
  /// The ports of the VM's blocks that are held for another guest, or are outside its slices. They
  /// do not count toward `max_ports_per_vm`.
  std::uint32_t unavailable_count = 0;
  /// Since the last sample: VmState::demand_count, and the datagrams that were fragmented.
  std::uint32_t event_count = 0;
  std::uint32_t fragmented_count = 0;
  /// Since the last sample: the IP identifications taken for packets that a router may fragment.
  std::uint32_t identification_count = 0;
  std::uint32_t dns_server_count = 0;
  /// First packets that wait for a port.
  std::uint32_t pending_count = 0;
  std::uint32_t open_block_count = 0;
  std::uint32_t active_block_count = 0;
  /// The part of `active_block_count` that carries only TCP (S11).
  std::uint32_t probation_block_count = 0;
  /// The leases that the floor needs. With slices, they may be more than its blocks.
  std::uint32_t floor_lease_count = 0;
};

/// Decides how many blocks one VM needs. See journal/decisions/demand-prediction.md.
class DemandPlanner {
 public:
  /// `block_count` is what the VM already uses.
  DemandPlanner(std::uint32_t block_count, MonotonicTime current_time);

  /// Notes a first packet that found no port.
  void record_shortage(IpProtocol protocol, MonotonicTime current_time);
  /// Notes a SYN that has met a live connection of the VM at its server.
  void record_collision() { ++collision_count_; }
  void record_grant() { shortage_end_time_ = {}; }
  /// Sets every field of the result but the IDs.
  VmDemand plan_demand(const PortUsageSample& sample, const GatewayConfig& gateway,
                       const PoolStatus& pool, MonotonicTime current_time);

  /// Returns after how many more events the plan should be made again.
  std::uint32_t get_event_allowance() const { return event_allowance_; }
  /// Returns above how many live flows the plan should be made again.
  std::int32_t get_live_threshold() const { return live_threshold_; }
  /// Notes a TCP segment that a router may fragment. Returns true if the plan must be made again.
  bool record_fragmentable_segment() { return !std::exchange(has_fragmentable_segments_, true); }
  /// Returns true if the plan would change without another event.
  bool is_decaying() const { return is_decaying_; }

 private:
  /// Raises `demand` by the blocks without a probation that UDP and ICMP lack. `port_count` and
  /// `urgent_port_count` are toward the busiest destination.
  void add_ready_demand(VmDemand& demand, const PortUsageSample& sample,
                        const GatewayConfig& gateway, std::uint32_t port_count,
                        std::uint32_t urgent_port_count) const;
  std::uint32_t apply_window(std::uint32_t block_count, bool is_prompt, MonotonicTime current_time);

  RecentCount burst_events_{50ms};
  RecentCount trend_events_{1500ms};
  /// Receivers wait up to 30 s for a datagram's missing fragment.
  RecentCount fragmented_datagrams_{45s};
  RecentCount identifications_{45s};
  RecentCount collisions_{45s};
  /// Since the last plan.
  std::uint32_t collision_count_ = 0;
  MonotonicTime plan_time_;
  MonotonicTime shortage_end_time_;
  MonotonicTime datagram_end_time_;
  MonotonicTime resolver_end_time_;
  MonotonicTime window_start_time_;
  std::uint32_t window_block_count_;
  std::uint32_t desired_block_count_;
  std::uint32_t event_allowance_ = 0;
  std::int32_t live_threshold_ = INT32_MAX;
  bool is_decaying_ = false;
  /// Set until the VM stops taking identifications.
  bool has_fragmentable_segments_ = false;
};

constexpr std::uint32_t to_block_count(std::uint64_t port_count, const GatewayConfig& gateway) {
  return static_cast<std::uint32_t>((port_count + gateway.block_size - 1) / gateway.block_size);
}

}  // namespace blocknat::nat
