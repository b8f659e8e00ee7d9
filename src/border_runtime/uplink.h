#pragma once

#include <cstddef>

#include "border/forwarding/forwarder.h"
#include "protocol/link.h"

namespace blocknat::border {

struct KernelDrops {
  std::uint64_t overflow_count = 0;
  std::uint64_t send_error_count = 0;
  std::uint64_t malformed_count = 0;
};

/// One worker's connection to the router.
class Uplink : public UplinkSink {
 public:
  /// Returns a descriptor that is readable while packets are queued.
  virtual int get_descriptor() const = 0;
  /// Passes a bounded batch of queued packets to `forwarder`. Returns whether more may be queued.
  virtual bool receive_packets(Forwarder& forwarder, MonotonicTime current_time) = 0;
  /// Returns whether the last receive_packets has left packets in the queue.
  virtual bool has_backlog() const = 0;
  /// Returns their buffer space, or 0 if that is unknown.
  virtual std::size_t query_backlog_size() const { return 0; }
  /// Drops what is queued for reception, and returns the number of datagrams or packets.
  virtual std::size_t discard_queued() = 0;
  /// Sends what send_packets and announce_state have queued.
  virtual void flush() {}

  /// Returns a descriptor that is readable while looped probes are queued apart, or -1.
  virtual int get_probe_descriptor() const { return -1; }
  virtual void receive_probes(Forwarder& /*forwarder*/, MonotonicTime /*current_time*/) {}
  /// Returns the totals of the drops that the forwarder does not see.
  virtual KernelDrops query_kernel_drops() const = 0;

  /// Returns how often announce_state must be called.
  virtual Duration get_announcement_interval() const = 0;
  /// Tells the router `state`. The router withdraws a border that stops calling this.
  virtual void announce_state(link::HelloState state) = 0;
  /// Thread-safe.
  virtual bool reaches_router(MonotonicTime current_time) const = 0;
  /// Returns true, sooner than that returns false, if the hosts should prefer other borders.
  virtual bool is_router_late(MonotonicTime /*current_time*/) const { return false; }
};

}  // namespace blocknat::border
