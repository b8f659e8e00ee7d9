#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "border/forwarding/looped_probe.h"
#include "border_runtime/kernel_routing.h"
#include "io/file_descriptor.h"

namespace blocknat::border {

/// Exchanges probes with the router below this machine's routing table and reverse path filter,
/// which would keep a packet from and to the machine's own addresses off the link.
class RouterSocket {
 public:
  /// Receives the UDP packets to `destination_port` on any interface, or nothing without one.
  static Result<RouterSocket> open(std::optional<std::uint16_t> destination_port);

  int get_descriptor() const { return descriptor_.get(); }
  /// Returns false if the kernel refuses the IPv4 packet.
  bool send_packet(const RouterHop& hop, std::span<const std::uint8_t> packet) const;
  /// Returns a bounded batch of queued IPv4 packets, which stay valid until the next call.
  std::span<const std::span<std::uint8_t>> receive_packets();

 private:
  static constexpr std::size_t kBatchSize = 64;
  static constexpr std::size_t kMaxPacketSize = kMaxLoopedProbeSize;
  /// The default has room for only a few hundred probes.
  static constexpr int kBufferSize = 1 << 20;

  FileDescriptor descriptor_;
  std::vector<std::array<std::uint8_t, kMaxPacketSize>> buffers_{kBatchSize};
  std::vector<std::span<std::uint8_t>> packets_;
};

}  // namespace blocknat::border
