#include "agent/migration/services.h"

#include "protocol/tunnel.h"
#include "state/resources/underlay.h"

namespace blocknat::migration {

void Services::send_frame(const proto::Host& peer, LeaseId alias,
                          std::span<const std::uint8_t> packet) {
  const auto append_frame = [&](std::span<const std::uint8_t> bytes) {
    std::memcpy(
        tunnel::append_data(tunnel, get_underlay(peer), HostId(peer.uid()), alias, bytes.size()),
        bytes.data(), bytes.size());
  };
  const std::uint32_t mtu = translator.get_options().tunnel_mtu;
  if (packet.size() <= mtu) {
    append_frame(packet);
  } else {
    fragment_packet(packet, mtu, append_frame);
  }
}

}  // namespace blocknat::migration
