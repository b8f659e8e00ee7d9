#include "agent/nat/demand_planner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "agent/flow/used_ports.h"

namespace blocknat::nat {
namespace {

/// Without pressure, demand falls only to its maximum over a window, so that a fluctuating load
/// does not release and request the same block repeatedly.
constexpr Duration kDemandWindow = 5s;
constexpr Duration kShortageDuration = 1s;
constexpr std::uint32_t kMinHeadroom = 12;
/// 0.4 s of connections, which outlasts a batched grant.
constexpr double kBurstFactor = 8;
/// 4.5 s of connections, which outlasts a change of leader.
constexpr double kTrendFactor = 3;
/// A few connections in one burst window are no evidence of a rate.
constexpr double kMinBurstCount = 6;
/// A VM that queries this many DNS servers is a resolver, whose ports must be hard to guess.
constexpr std::uint32_t kMinResolverServerCount = 4;
constexpr std::uint32_t kResolverPortCount = 1024;
constexpr Duration kResolverRetention = 5min;
constexpr double kMaxIdentificationCount = 8192;
/// For TCP without DF, whose segments use many. A Linux receiver discards a fragment after 64
/// others.
constexpr std::uint32_t kIdentificationPortCount = 1024;

/// Returns the ports with which the flows to several destinations, and those that open until the
/// next grant, share none. The quadratic term is for the ports whose bit another has.
std::uint32_t count_unshared_ports(const PortUsageSample& sample) {
  // TCP needs few in advance, because it detects a collision.
  constexpr std::uint32_t kMaxTcpCount = 256;
  constexpr std::uint32_t kMinUdpFlowCount = 64;
  const std::uint32_t live_count = std::min(sample.live_count, flow::kUsedPortBitCount);
  return std::min(live_count * 3 / 2 + live_count * live_count / flow::kUsedPortBitCount,
                  sample.udp_count < kMinUdpFlowCount ? kMaxTcpCount : flow::kUsedPortBitCount);
}

/// Returns the next count of live flows at which count_unshared_ports exceeds `port_count`, or the
/// demand for them becomes urgent.
std::int32_t compute_live_threshold(std::uint32_t live_count, std::uint32_t port_count) {
  for (const std::uint32_t threshold : {port_count * 2 / 3, port_count * 8 / 9 + 1}) {
    if (live_count <= threshold && port_count < flow::kUsedPortBitCount) {
      return static_cast<std::int32_t>(threshold);
    }
  }
  return INT32_MAX;
}

/// Returns the ports for a VM whose destinations have proved to share servers. Each collision adds
/// some, so that a crawler's occasional one costs little.
std::uint32_t count_collision_ports(double collision_count, const PortUsageSample& sample,
                                    std::uint32_t open_port_count, const PoolStatus& pool) {
  constexpr double kPortsPerCollision = 64;
  const double max_count = sample.live_count * (pool.is_under_pressure ? 2.0 : 4.0);
  return collision_count < 0.5 ? 0
                               : static_cast<std::uint32_t>(std::min(
                                     max_count, std::min(sample.live_count, open_port_count) +
                                                    collision_count * kPortsPerCollision));
}

std::uint32_t compute_max_block_count(const PortUsageSample& sample, const GatewayConfig& gateway) {
  return gateway.max_ports_per_vm != 0
             ? to_block_count(std::uint64_t{gateway.max_ports_per_vm} + sample.unavailable_count,
                              gateway)
             : kNoBlockLimit;
}

}  // namespace

void RecentCount::add_events(double event_count, Duration elapsed) {
  const double window_count = to_seconds(elapsed) / window_seconds_;
  count_ = count_ * std::exp(-window_count) + event_count / (1 + window_count);
}

DemandPlanner::DemandPlanner(std::uint32_t block_count, MonotonicTime current_time)
    : plan_time_(current_time),
      window_start_time_(current_time),
      window_block_count_(block_count),
      desired_block_count_(block_count) {}

void DemandPlanner::record_shortage(IpProtocol protocol, MonotonicTime current_time) {
  shortage_end_time_ = current_time + kShortageDuration;
  if (protocol != IpProtocol::Tcp) {
    datagram_end_time_ = shortage_end_time_;
  }
}

std::uint32_t DemandPlanner::apply_window(std::uint32_t block_count, bool is_prompt,
                                          MonotonicTime current_time) {
  window_block_count_ = std::max(window_block_count_, block_count);
  if (!is_prompt && current_time - window_start_time_ < kDemandWindow) {
    return std::max(desired_block_count_, block_count);
  }
  window_start_time_ = current_time;
  const std::uint32_t peak_count = std::exchange(window_block_count_, block_count);
  return is_prompt ? block_count : peak_count;
}

VmDemand DemandPlanner::plan_demand(const PortUsageSample& sample, const GatewayConfig& gateway,
                                    const PoolStatus& pool, MonotonicTime current_time) {
  const Duration elapsed = current_time - std::exchange(plan_time_, current_time);
  burst_events_.add_events(sample.event_count, elapsed);
  trend_events_.add_events(sample.event_count, elapsed);
  fragmented_datagrams_.add_events(sample.fragmented_count, elapsed);
  identifications_.add_events(sample.identification_count, elapsed);
  collisions_.add_events(std::exchange(collision_count_, 0), elapsed);
  has_fragmentable_segments_ &=
      sample.identification_count != 0 || identifications_.get_count() >= 1;
  if (sample.dns_server_count >= kMinResolverServerCount) {
    resolver_end_time_ = current_time + kResolverRetention;
  }
  const std::uint32_t used_count = std::max(sample.tuple_count, sample.busy_count);
  const RecentCount& recent_events = pool.is_under_pressure ? burst_events_ : trend_events_;
  const bool is_active = used_count != 0 || recent_events.get_count() >= 0.5;
  const double burst_count = burst_events_.get_count();
  const auto burst = static_cast<std::uint32_t>(kBurstFactor * burst_count);
  // In a short pool, a VM inside its floor leaves the reserve to the VMs that have outgrown theirs.
  const bool may_have_headroom =
      !pool.is_under_pressure || sample.busy_count >= gateway.min_ports_per_vm;
  const std::uint32_t burst_headroom = is_active && may_have_headroom ? kMinHeadroom + burst : 0;
  const std::uint32_t open_port_count = sample.open_block_count * gateway.block_size;

  // A slow connection needs only enough ports for the kernel program to number its segments.
  const std::uint32_t identification_port_count =
      identifications_.get_count() < kIdentificationPortCount ? kIdentificationPortCount / 4
                                                              : kIdentificationPortCount;

  const bool spreads_flows = !pool.is_under_pressure && sample.live_count > sample.busy_count;
  const std::uint32_t unshared_port_count = spreads_flows ? count_unshared_ports(sample) : 0;

  // Ended TCP flows and the rest are reasons to grow only while the pool has room.
  std::uint32_t port_count = used_count + burst_headroom;
  if (pool.is_under_pressure) {
    port_count =
        std::max(sample.busy_count + burst_headroom, std::min(port_count, open_port_count));
  } else if (is_active) {
    port_count = std::max({port_count, unshared_port_count,
                           used_count + kMinHeadroom +
                               static_cast<std::uint32_t>(kTrendFactor * trend_events_.get_count()),
                           current_time < resolver_end_time_ ? kResolverPortCount : 0,
                           has_fragmentable_segments_ ? identification_port_count : 0,
                           static_cast<std::uint32_t>(std::min(fragmented_datagrams_.get_count(),
                                                               kMaxIdentificationCount))});
  }
  const std::uint32_t collision_port_count =
      count_collision_ports(collisions_.get_count(), sample, open_port_count, pool);
  port_count = std::max(port_count, collision_port_count);
  const std::uint32_t floor_count =
      std::max(to_block_count(gateway.min_ports_per_vm, gateway), sample.floor_lease_count);
  std::uint32_t required_count = std::max(to_block_count(sample.busy_count, gateway), floor_count);
  std::uint32_t needed_count = std::max(to_block_count(port_count, gateway), required_count);
  const bool has_shortage = sample.pending_count != 0 || current_time < shortage_end_time_;
  if (has_shortage) {
    required_count =
        std::max(required_count, sample.open_block_count +
                                     to_block_count(std::max(sample.pending_count, 1U), gateway));
    // More connections arrive while the grant is in flight.
    needed_count =
        std::max(needed_count, required_count + 3 * sample.pending_count / gateway.block_size);
  }
  const std::uint32_t max_count = compute_max_block_count(sample, gateway);
  needed_count = std::min(needed_count, max_count);
  desired_block_count_ =
      std::min(apply_window(needed_count, pool.is_under_pressure, current_time), max_count);
  is_decaying_ = desired_block_count_ > floor_count || has_shortage;

  const std::uint32_t free_count = open_port_count - std::min(open_port_count, used_count);
  constexpr std::uint32_t kMinEventAllowance = 4;
  event_allowance_ =
      std::max({kMinEventAllowance, free_count / 8, static_cast<std::uint32_t>(burst_count / 2)});
  live_threshold_ = pool.is_under_pressure
                        ? INT32_MAX
                        : compute_live_threshold(sample.live_count, open_port_count);
  const std::uint32_t urgent_port_count =
      std::max({sample.busy_count + (burst_count < kMinBurstCount ? 0 : burst_headroom),
                std::min(unshared_port_count, sample.live_count * 9 / 8), collision_port_count});
  VmDemand demand{
      .desired_block_count = desired_block_count_,
      .required_block_count = std::min(required_count, max_count),
      .leased_block_count = sample.active_block_count,
      .is_urgent = desired_block_count_ > sample.active_block_count &&
                   (has_shortage || sample.active_block_count < floor_count ||
                    to_block_count(urgent_port_count, gateway) > sample.active_block_count),
      .is_tcp_only = sample.is_tcp_busiest && current_time >= datagram_end_time_};
  if (sample.probation_block_count != 0 && !pool.lacks_ready_blocks) {
    add_ready_demand(demand, sample, gateway, port_count, urgent_port_count);
  }
  return demand;
}

void DemandPlanner::add_ready_demand(VmDemand& demand, const PortUsageSample& sample,
                                     const GatewayConfig& gateway, std::uint32_t port_count,
                                     std::uint32_t urgent_port_count) const {
  // The tuples of a previous holder's peers are on the probation blocks, and need no ready one.
  const auto count_blocks = [&](std::uint32_t count) {
    return sample.is_datagram_busiest
               ? to_block_count(count - std::min(count, sample.unavailable_count), gateway)
               : 0;
  };
  const std::uint32_t ready_count = sample.active_block_count - sample.probation_block_count;
  std::uint32_t required_count = count_blocks(sample.busy_count);
  if (plan_time_ < datagram_end_time_ &&
      (sample.pending_count != 0 || plan_time_ < shortage_end_time_)) {
    // The ready blocks are opened first.
    required_count =
        std::max(required_count, std::min(sample.open_block_count, ready_count) +
                                     to_block_count(std::max(sample.pending_count, 1U), gateway));
  }
  // A controller compares each count with all of the VM's blocks.
  const auto raise_total = [&](std::uint32_t& total_count, std::uint32_t needed_count) {
    needed_count = std::min(needed_count, compute_max_block_count(sample, gateway));
    if (needed_count > ready_count) {
      total_count = std::max(total_count, needed_count + sample.probation_block_count);
    }
  };
  raise_total(demand.required_block_count, required_count);
  raise_total(demand.desired_block_count, std::max(required_count, count_blocks(port_count)));
  demand.is_urgent |= demand.desired_block_count > sample.active_block_count &&
                      std::max(required_count, count_blocks(urgent_port_count)) > ready_count;
}

}  // namespace blocknat::nat
