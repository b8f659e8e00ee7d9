#include "border/forwarding/looped_probe.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "packet/build.h"
#include "packet/checksum.h"

namespace blocknat::border {

std::vector<std::uint8_t> build_looped_probe(const tunnel::AddressProbe& probe,
                                             Ipv4Address source) {
  LoopedProbe::Payload payload{.token = std::bit_cast<std::array<std::uint8_t, 8>>(probe.token)};
  payload.host_id.set(probe.host_id.get_value());
  // The router's hash then spreads successive probes over the borders, as it does replies.
  const auto source_port =
      static_cast<std::uint16_t>(kLoopedProbePort - 1 - probe.token % kProbePortCount);
  std::vector<std::uint8_t> packet(std::clamp<std::size_t>(probe.packet_size, sizeof(LoopedProbe),
                                                           tunnel::AddressProbe::kMaxPacketSize));
  std::vector<std::uint8_t> padded_payload(packet.size() - offsetof(LoopedProbe, payload));
  std::memcpy(padded_payload.data(), &payload, sizeof payload);
  build_udp_packet(packet, {source, source_port}, {probe.public_address, kLoopedProbePort},
                   padded_payload);
  if (packet.size() > sizeof(LoopedProbe)) {
    auto& ip = view_header<Ipv4Header>(packet.data());
    ip.fragmentation.set(0);
    // The repetitions of a probe share the low bits of their tokens.
    ip.identification.set(static_cast<std::uint16_t>(probe.token >> 48U));
    fill_ipv4_checksum(packet.data());
  }
  return packet;
}

tunnel::AddressProbe parse_looped_probe(std::span<const std::uint8_t> packet) {
  const auto& probe = view_header<LoopedProbe>(packet.data());
  const bool is_padded = packet.size() > sizeof(LoopedProbe);
  return {.host_id = HostId(probe.payload.host_id.get()),
          .public_address = Ipv4Address(probe.ip.destination.get()),
          .token = std::bit_cast<std::uint64_t>(probe.payload.token),
          .packet_size = static_cast<std::uint16_t>(is_padded ? packet.size() : 0),
          .is_padded = is_padded};
}

}  // namespace blocknat::border
