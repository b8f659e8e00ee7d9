// The packet that carries a tunnel::AddressProbe through the router and back.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "packet/headers.h"
#include "protocol/tunnel.h"

namespace blocknat::border {

/// Below the leased ports. Routers do not filter it as they do the classic echo port.
inline constexpr std::uint16_t kLoopedProbePort = 862;
/// A token selects one of this many source ports, and one of this many source addresses.
inline constexpr std::uint64_t kProbePortCount = 256;
inline constexpr std::uint64_t kProbeSourceCount = 256;
static_assert(kProbePortCount * kProbeSourceCount == tunnel::AddressProbe::kPathMask + 1);

/// A border of release 0.2.0 pads a probe up to this size.
inline constexpr std::size_t kMaxLoopedProbeSize = 1500;

struct BLOCKNAT_WIRE_LAYOUT LoopedProbe {
  struct BLOCKNAT_WIRE_LAYOUT Payload {
    BigEndian<std::uint32_t> host_id;
    std::array<std::uint8_t, 8> token;
  };

  Ipv4Header ip;
  UdpHeader udp;
  Payload payload;
};

/// `packet` may be malformed.
inline bool is_looped_probe(std::span<const std::uint8_t> packet) {
  if (packet.size() < sizeof(LoopedProbe) || packet.size() > kMaxLoopedProbeSize) {
    return false;
  }
  const auto& probe = view_header<LoopedProbe>(packet.data());
  return probe.udp.destination_port.get() == kLoopedProbePort &&
         probe.ip.version_and_length == kIpv4WithoutOptions && !probe.ip.is_fragment() &&
         probe.ip.protocol == IpProtocol::Udp && probe.udp.source_port.get() < kLoopedProbePort;
}

std::vector<std::uint8_t> build_looped_probe(const tunnel::AddressProbe& probe, Ipv4Address source);

/// Returns the answer. Requires is_looped_probe(packet).
tunnel::AddressProbe parse_looped_probe(std::span<const std::uint8_t> packet);

}  // namespace blocknat::border
