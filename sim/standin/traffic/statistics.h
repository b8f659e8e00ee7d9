#pragma once

#include <bit>
#include <boost/describe/class.hpp>
#include <boost/describe/members.hpp>
#include <boost/mp11/algorithm.hpp>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sim/standin/scenario/plan.h"

namespace blocknat::sim {

/// A histogram with 64 buckets per power of two: quantiles are high by at most 1.6%.
struct Histogram {
  std::vector<std::uint64_t> buckets;
  std::uint64_t maximum = 0;

  void record_value(std::uint64_t value) {
    const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - 7);
    const std::size_t index = shift * 64 + (value >> shift);
    if (index >= buckets.size()) [[unlikely]] {
      buckets.resize(index + 1);
    }
    ++buckets[index];
    maximum = std::max(maximum, value);
  }

  std::uint64_t get_count() const;
  /// Returns the upper bound of the bucket that holds the quantile, or 0 if there are no values.
  std::uint64_t get_quantile(double fraction) const;
};
BOOST_DESCRIBE_STRUCT(Histogram, (), (buckets, maximum))

struct ConnectionCounts {
  std::uint64_t offered = 0;
  std::uint64_t established = 0;
  std::uint64_t refused = 0;
  std::uint64_t failed = 0;
  std::uint64_t unanswered = 0;
  /// The VM stopped during set-up. Not part of `offered`.
  std::uint64_t interrupted = 0;
  /// Established, and then reset or timed out while the VM ran, whether or not P4 covers the flow.
  std::uint64_t broken = 0;
};
BOOST_DESCRIBE_STRUCT(ConnectionCounts, (),
                      (offered, established, refused, failed, unanswered, interrupted, broken))

struct ConnectionStatistics {
  ConnectionCounts counts;
  /// From the scheduled start to the first reply, which for TCP is the SYN-ACK.
  Histogram setup_us;
  /// From the scheduled start to the end of the first reply with a payload.
  Histogram response_us;
};
BOOST_DESCRIBE_STRUCT(ConnectionStatistics, (), (counts, setup_us, response_us))

/// The evacuated VMs of one class.
struct EvacuationStatistics {
  std::uint64_t vm_count = 0;
  /// From the start of the evacuation to each VM's first established connection.
  Histogram first_reply_ms;
};
BOOST_DESCRIBE_STRUCT(EvacuationStatistics, (), (vm_count, first_reply_ms))

/// Outbound IP bytes that reached the router through a border in the measured time.
struct ZoneBytes {
  std::uint64_t total = 0;
  /// The border is not in the zone of the VM's host.
  std::uint64_t cross_zone = 0;
};
BOOST_DESCRIBE_STRUCT(ZoneBytes, (), (total, cross_zone))

struct ViolationCounts {
  std::uint64_t misdelivered = 0;
  std::uint64_t unsolicited_delivered = 0;
  std::uint64_t double_bound = 0;
  std::uint64_t early_reuse = 0;
  std::uint64_t double_issued = 0;
  std::uint64_t broken_flows = 0;
  std::uint64_t corrupt_packets = 0;

  bool operator==(const ViolationCounts&) const = default;
};
BOOST_DESCRIBE_STRUCT(ViolationCounts, (),
                      (misdelivered, unsolicited_delivered, double_bound, early_reuse,
                       double_issued, broken_flows, corrupt_packets))

/// Counts violations and keeps the first few of each kind as text.
struct ViolationLog {
  static constexpr std::uint64_t kExamplesPerKind = 3;

  ViolationCounts counts;
  std::vector<std::string> examples;

  /// Calls `describe` only if the example is kept.
  template <typename Describe>
  void add_violation(std::uint64_t ViolationCounts::* kind, Tick tick, Describe describe) {
    if (++(counts.*kind) <= kExamplesPerKind) {
      add_example(kind, tick, describe());
    }
  }
  void add_example(std::uint64_t ViolationCounts::* kind, Tick tick, std::string_view description);
};
BOOST_DESCRIBE_STRUCT(ViolationLog, (), (counts, examples))

struct EventCounts {
  /// Packets that VMs sent and received in the measured time, without probes.
  std::uint64_t vm_packets = 0;
  std::uint64_t probe_replies = 0;
  /// Requests of established probe flows that got no reply although a later request did.
  std::uint64_t probe_replies_lost = 0;
  std::uint64_t retransmissions = 0;
  /// Replies that reached the right VM after their flow had ended.
  std::uint64_t stale_replies = 0;
  std::uint64_t late_replies_sent = 0;
  std::uint64_t unsolicited_sent = 0;
  /// Resets and ICMP errors that the NAT sent to servers.
  std::uint64_t server_rejections = 0;
  /// SYNs that a server's socket in TIME_WAIT rejected, and those that it accepted.
  std::uint64_t time_wait_conflicts = 0;
  std::uint64_t time_wait_reuses = 0;
  /// Packets that reached a server too late to take over their tuple.
  std::uint64_t expired_packets = 0;
  /// Inbound packets that the router dropped because no border was up.
  std::uint64_t unroutable_packets = 0;
  /// Flows that did not fit a table of the simulator. Any such flow fails the run.
  std::uint64_t table_overflows = 0;
};
BOOST_DESCRIBE_STRUCT(EventCounts, (),
                      (vm_packets, probe_replies, probe_replies_lost, retransmissions,
                       stale_replies, late_replies_sent, unsolicited_sent, server_rejections,
                       time_wait_conflicts, time_wait_reuses, expired_packets, unroutable_packets,
                       table_overflows))

/// Packets that the router exchanged with one border.
struct BorderCounts {
  std::uint64_t outbound = 0;
  std::uint64_t inbound = 0;
  std::uint64_t outbound_probes = 0;
  std::uint64_t inbound_probes = 0;
};
BOOST_DESCRIBE_STRUCT(BorderCounts, (), (outbound, inbound, outbound_probes, inbound_probes))

/// What one worker observed, or the sum over all workers.
struct TrafficStatistics {
  /// Connections scheduled in the measured time and in the warm-up, by class.
  std::vector<ConnectionStatistics> classes;
  std::vector<ConnectionStatistics> warmup_classes;
  /// Connections scheduled during each fault of the plan.
  std::vector<ConnectionStatistics> faults;
  /// Connections of the VMs without faults, by the report window in which they were scheduled.
  std::vector<ConnectionStatistics> survivor_windows;
  /// By class.
  std::vector<EvacuationStatistics> evacuations;
  /// Of the VMs without faults, and of the others that never migrate.
  ZoneBytes survivor_bytes;
  ZoneBytes other_bytes;
  std::vector<BorderCounts> borders;
  /// Packets that reached the router without a border.
  BorderCounts direct;
  ViolationLog violations;
  EventCounts events;
  Histogram reply_gap_ms;
  /// For each request of a probe that has had no reply since an outage of its host, the time since
  /// the end of that outage.
  Histogram host_recovery_ms;
  /// In the measured time: how late the VMs sent first packets, and how long those took to reach
  /// a server.
  Histogram start_delay_us;
  Histogram outbound_delay_ms;
};
BOOST_DESCRIBE_STRUCT(TrafficStatistics, (),
                      (classes, warmup_classes, faults, survivor_windows, evacuations,
                       survivor_bytes, other_bytes, borders, direct, violations, events,
                       reply_gap_ms, host_recovery_ms, start_delay_us, outbound_delay_ms))

/// Calls `visit` with the descriptor (name and pointer) of each member of a described struct.
template <typename Struct, typename Visitor>
void visit_members(Visitor visit) {
  boost::mp11::mp_for_each<boost::describe::describe_members<Struct, boost::describe::mod_public>>(
      visit);
}

/// Adds `part` to `total`: numbers are summed, lists of strings concatenated, and other lists and
/// described structs merged element by element.
template <typename Value>
void merge_statistics(Value& total, const Value& part) {
  if constexpr (std::is_arithmetic_v<Value>) {
    total += part;
  } else if constexpr (std::is_same_v<Value, Histogram>) {
    merge_statistics(total.buckets, part.buckets);
    total.maximum = std::max(total.maximum, part.maximum);
  } else if constexpr (std::is_same_v<Value, std::vector<std::string>>) {
    total.insert(total.end(), part.begin(), part.end());
  } else if constexpr (requires { total.resize(0); }) {
    total.resize(std::max(total.size(), part.size()));
    for (std::size_t index = 0; index < part.size(); ++index) {
      merge_statistics(total[index], part[index]);
    }
  } else {
    visit_members<Value>(
        [&](auto member) { merge_statistics(total.*member.pointer, part.*member.pointer); });
  }
}

}  // namespace blocknat::sim
