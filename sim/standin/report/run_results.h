#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "sim/standin/traffic/statistics.h"

namespace blocknat::sim {

/// The cost of one process, or of all processes of one kind.
struct ResourceUsage {
  /// Inside the measured time.
  double cpu_seconds = 0;
  /// Of the largest process.
  std::uint64_t max_rss_bytes = 0;
  /// The parts of `cpu_seconds` in the receive threads of network devices, and in reads and writes
  /// of the guests' TAP devices.
  double receive_seconds = 0;
  double guest_port_seconds = 0;
  /// The time for which threads were runnable but waited for a CPU, and that of the process that
  /// waited longest.
  double run_queue_seconds = 0;
  double max_run_queue_seconds = 0;
  /// The CPU time that the hypervisors withheld from the machines. Only "simulator" has it.
  double steal_seconds = 0;

  void add_usage(const ResourceUsage& other) {
    cpu_seconds += other.cpu_seconds;
    receive_seconds += other.receive_seconds;
    guest_port_seconds += other.guest_port_seconds;
    run_queue_seconds += other.run_queue_seconds;
    max_run_queue_seconds = std::max(max_run_queue_seconds, other.max_run_queue_seconds);
    steal_seconds += other.steal_seconds;
    max_rss_bytes = std::max(max_rss_bytes, other.max_rss_bytes);
  }
};
BOOST_DESCRIBE_STRUCT(ResourceUsage, (),
                      (cpu_seconds, max_rss_bytes, receive_seconds, guest_port_seconds,
                       run_queue_seconds, max_run_queue_seconds, steal_seconds))

/// Keyed by "agent", "border", "controller", "store" or "simulator".
using UsageByKind = std::map<std::string, ResourceUsage>;

/// Counts since the start of the warm-up, of one worker or of all.
struct Progress {
  std::vector<ConnectionCounts> classes;
  ViolationCounts violations;
  std::uint64_t live_connections = 0;
};
BOOST_DESCRIBE_STRUCT(Progress, (), (classes, violations, live_connections))

struct TimelineSample {
  /// Relative to the end of the warm-up.
  Duration time{};
  Progress progress;
  std::uint64_t lease_count = 0;
};

/// What was read from the nodes' tables.
struct TableObservations {
  Duration max_convergence{};
  std::uint64_t lease_count = 0;
  std::uint64_t peak_lease_count = 0;
  double leased_port_utilization = 0;
  /// By reason, over the lifetimes of the agent processes that run at the end.
  std::map<std::string, std::uint64_t> refusal_counts;
  ViolationLog violations;
  /// Checks that failed or could not be made.
  std::vector<std::string> failures;
};

struct RunResults {
  TrafficStatistics traffic;
  TableObservations tables;
  Duration max_migration{};
  UsageByKind usage;
  std::uint64_t peak_live_connections = 0;
  std::string packet_path;
  std::string nat;
  std::uint32_t hosts_per_process = 1;
  std::uint32_t machine_count = 1;
  std::vector<TimelineSample> timeline;
  /// Nodes that crashed and faults that could not be injected.
  std::vector<std::string> failures;
};

inline double divide_or_zero(double dividend, double divisor) {
  return divisor > 0 ? dividend / divisor : 0;
}

ConnectionStatistics sum_classes(const std::vector<ConnectionStatistics>& classes);
/// Merges the violations in the traffic and in the tables, and keeps a few examples of each kind.
ViolationLog collect_violations(const RunResults& results);
/// Returns established connections per second.
double compute_connection_rate(const Plan& plan, const RunResults& results);

}  // namespace blocknat::sim
