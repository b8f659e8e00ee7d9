#pragma once

#include <cstddef>

#include "congestion/heavy_senders.h"
#include "protocol/bundler.h"

namespace blocknat::agent {

/// Drops SYNs from the stand-in link before any lookup. A refusal costs as much as a forwarded
/// packet, so a process that cannot even refuse in time would otherwise discard that queue, with
/// the established flows' packets.
class SynFilter {
 public:
  /// For the SYNs of the VMs that send the most, and for all. Both are well below the delay at
  /// which a queue is discarded.
  static constexpr Duration kMaxHeavyDelay = 40ms;
  static constexpr Duration kMaxDelay = 125ms;

  /// Removes the SYNs for which `queue_delay` is too long from `datagram`, and returns their
  /// number. The other records move to its start in their order, and it shrinks.
  std::size_t remove_syns(Datagram& datagram, Duration queue_delay, MonotonicTime current_time);

 private:
  congestion::HeavySenders senders_;
};

}  // namespace blocknat::agent
