// Fuzzes the parser of DNS questions and ICMP echoes. The input is the payload of both.

#include <vector>

#include "agent/nat/request_digest.h"
#include "base/check.h"
#include "packet/build.h"

namespace blocknat::nat {
namespace {

constexpr Endpoint kClient{{10, 0, 0, 5}, 40000};
constexpr Endpoint kResolver{{198, 51, 100, 53}, 53};
constexpr std::size_t kHeaderLength = sizeof(Ipv4Header) + sizeof(UdpHeader);

std::optional<std::uint64_t> compute_digest(flow::Direction direction,
                                            std::span<const std::uint8_t> packet) {
  ParsedPacket parsed;
  BLOCKNAT_CHECK(parse_packet(packet, parsed) == ParseStatus::Ok);
  return compute_request_digest(direction, packet, parsed, 1);
}

void check_digests(std::vector<std::uint8_t> payload) {
  std::vector<std::uint8_t> buffer(kHeaderLength + payload.size());
  BLOCKNAT_CHECK(compute_digest(flow::Direction::Outbound,
                                build_echo_packet(buffer, {.source = kClient.address,
                                                           .destination = kResolver.address,
                                                           .payload = payload}))
                     .has_value());
  const auto query_digest = compute_digest(flow::Direction::Outbound,
                                           build_udp_packet(buffer, kClient, kResolver, payload));
  if (payload.size() > 2) {
    payload[2] ^= 0x80;
  }
  BLOCKNAT_CHECK(query_digest ==
                 compute_digest(flow::Direction::Inbound,
                                build_udp_packet(buffer, kResolver, kClient, payload)));
}

}  // namespace
}  // namespace blocknat::nat

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  blocknat::nat::check_digests({data, data + std::min<std::size_t>(size, 2000)});
  return 0;
}
