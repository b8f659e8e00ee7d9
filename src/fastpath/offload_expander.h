#pragma once

#include <functional>
#include <vector>

#include "io/device/packet_arena.h"
#include "protocol/bundler.h"

namespace blocknat::fastpath {

/// A partial checksum is the sum of the pseudo-header. One complete checksum in 65,536 has that
/// value too, and completing it again leaves it unchanged.
bool has_partial_checksum(std::span<const std::uint8_t> packet);

/// Finishes the offloads of tunnel datagrams that a fast path has sent.
///
/// A NIC completes the inner checksum and splits a large TCP packet before they reach the wire.
/// Between virtual devices (veth, virtio) nothing does, and a UDP socket does not report them.
/// A Geneve device on the tunnel's port also merges the frames of any sender in that way.
/// Every daemon on a real network therefore needs this, whether or not its own fast path is on.
class OffloadExpander {
 public:
  using Handler = std::function<void(std::span<const Datagram>)>;

  /// Calls `handler`, once or more, with the datagrams that the wire would have carried.
  void expand_datagrams(std::span<const Datagram> datagrams, const Handler& handler);

 private:
  void split_datagram(const Datagram& datagram, const Handler& handler);

  PacketArena arena_{512 << 10};
  std::vector<std::span<std::uint8_t>> segments_;
  std::vector<Datagram> datagrams_;
};

}  // namespace blocknat::fastpath
