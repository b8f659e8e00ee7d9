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
  using PortCounts = boost::unordered_flat_map<std::uint32_t, std::size_t>;

  /// For the SYNs of the VMs that send the most, and for all. Both are well below the delay at
  /// which a queue is discarded.
  static constexpr Duration kMaxHeavyDelay = 40ms;
  static constexpr Duration kMaxDelay = 125ms;
  /// While the light VMs have at most this part of the SYNs, theirs are kept after any delay.
  static constexpr double kMaxSparedFraction = 0.125;

  /// Removes the SYNs for which `queue_delay` is too long from `datagram`, and returns their
  /// number. The other records move to its start in their order, and it shrinks.
  std::size_t remove_syns(Datagram& datagram, Duration queue_delay, MonotonicTime current_time);
  /// Returns how many of the SYNs that the last remove_syns removed came from each heavy port.
  const PortCounts& get_heavy_drop_counts() const { return heavy_drop_counts_; }

 private:
  congestion::HeavySenders senders_;
  PortCounts heavy_drop_counts_;
};

}  // namespace blocknat::agent
