#pragma once

#include <cstdint>
#include <span>

#include "border/forwarding/counters.h"
#include "border/forwarding/flow_rate_limits.h"
#include "congestion/heavy_senders.h"
#include "congestion/queue_monitor.h"

namespace blocknat::border {

/// Watches the receive queues of one worker for its FlowRateLimits, and keeps them short until the
/// hosts' refusals take effect. For that it drops the SYNs and DNS queries of the senders that have
/// the most, each of which saves the packets of a whole flow. A border knows no VMs, so a sender is
/// one host's use of one public address.
class OverloadGuard {
 public:
  /// The backlogs after which first packets are dropped, and after which new flows are refused.
  static constexpr Duration kDropGracePeriod = 50ms;
  static constexpr Duration kRefusalGracePeriod = 200ms;

  struct WorkerPosition {
    std::size_t index = 0;
    std::size_t count = 1;
  };

  OverloadGuard(FlowRateLimits& limits, ForwarderCounters& counters, WorkerPosition worker)
      : limits_(limits), counters_(counters), worker_(worker) {}

  /// See congestion::QueueMonitor::record_read.
  void record_read(const congestion::QueueMonitor::Read& read,
                   const std::invocable auto& query_size) {
    monitor_.record_read(read, query_size);
    has_backlog_ = monitor_.get_backlog_duration() >= congestion::QueueMonitor::kSlowReadDuration;
    if (has_backlog_) [[unlikely]] {
      handle_backlog(read);
    }
  }

  /// Returns `datagram`, from which an overloaded worker removes frames in place.
  Datagram filter_datagram(const Datagram& datagram) {
    return has_backlog_ ? Datagram{datagram.peer, drop_first_packets(datagram.bytes)} : datagram;
  }

  /// Called every congestion::kSampleInterval, after the kernel's drops have been counted.
  void take_sample(MonotonicTime current_time);

 private:
  struct Totals {
    std::uint64_t outbound_count = 0;
    std::uint64_t packet_count = 0;
    std::uint64_t overload_drop_count = 0;
    std::uint64_t first_packet_count = 0;
    std::uint64_t first_packet_drop_count = 0;
    MonotonicTime time;
  };

  void handle_backlog(const congestion::QueueMonitor::Read& read);
  /// Includes the dropped ones.
  std::uint64_t count_packets() const;
  /// Returns false if the load is bulk traffic or an inbound flood, beside which even a quiet VM
  /// may have most of the first packets.
  bool would_drops_help() const;
  std::span<std::uint8_t> drop_first_packets(std::span<std::uint8_t> datagram);

  FlowRateLimits& limits_;
  ForwarderCounters& counters_;
  WorkerPosition worker_;
  congestion::QueueMonitor monitor_{kRefusalGracePeriod};
  congestion::HeavySenders senders_;
  bool is_dropping_ = false;
  /// While true, the first packets are counted.
  bool has_backlog_ = false;
  std::uint64_t first_packet_count_ = 0;
  MonotonicTime read_time_;
  /// At the last sample, and at the one before it.
  Totals totals_;
  Totals previous_totals_;
};

}  // namespace blocknat::border
