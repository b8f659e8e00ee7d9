#include "border/forwarding/looped_probe.h"

#include <bit>

#include "packet/build.h"

namespace blocknat::border {

std::vector<std::uint8_t> build_looped_probe(const tunnel::AddressProbe& probe,
                                             Ipv4Address source) {
  LoopedProbe::Payload payload{.token = std::bit_cast<std::array<std::uint8_t, 8>>(probe.token)};
  payload.host_id.set(probe.host_id.get_value());
  // The router's hash then spreads successive probes over the borders, as it does replies.
  const auto source_port =
      static_cast<std::uint16_t>(kLoopedProbePort - 1 - probe.token % kProbePortCount);
  std::vector<std::uint8_t> packet(sizeof(LoopedProbe));
  build_udp_packet(packet, {source, source_port}, {probe.public_address, kLoopedProbePort},
                   std::bit_cast<std::array<std::uint8_t, sizeof payload>>(payload));
  return packet;
}

tunnel::AddressProbe parse_looped_probe(std::span<const std::uint8_t> packet) {
  const auto& probe = view_header<LoopedProbe>(packet.data());
  return {.host_id = HostId(probe.payload.host_id.get()),
          .public_address = Ipv4Address(probe.ip.destination.get()),
          .token = std::bit_cast<std::uint64_t>(probe.payload.token)};
}

}  // namespace blocknat::border
