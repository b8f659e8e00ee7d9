#pragma once

#include <cstddef>

#include "border/forwarding/forwarder.h"
#include "protocol/link.h"

namespace blocknat::border {

/// One worker's connection to the router.
class Uplink : public UplinkSink {
 public:
  /// Returns a descriptor that is readable while packets are queued.
  virtual int get_descriptor() const = 0;
  /// See DatagramSocket::is_polling.
  virtual bool is_polling() const { return false; }
  /// Passes a bounded batch of queued packets to `forwarder`. Returns whether more may be queued.
  virtual bool receive_packets(Forwarder& forwarder, MonotonicTime current_time) = 0;
  /// Drops what is queued for reception, and returns the number of datagrams or packets.
  virtual std::size_t discard_queued() = 0;
  /// Sends what send_packets and announce_state have queued.
  virtual void flush() {}

  /// Tells the router `state`. The router withdraws a border that stops calling this.
  virtual void announce_state(link::HelloState state) = 0;
  /// Thread-safe.
  virtual bool reaches_router(MonotonicTime current_time) const = 0;
};

}  // namespace blocknat::border
