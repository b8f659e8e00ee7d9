// Fuzzes what a guest controls on its interface: the offload header and the Ethernet frame.

#include <cstring>
#include <vector>

#include "base/check.h"
#include "io/device/ethernet.h"
#include "io/device/offload.h"
#include "packet/checksum.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace blocknat;
  OffloadHeader header;
  if (size < sizeof header) {
    return 0;
  }
  std::memcpy(&header, data, sizeof header);
  std::vector<std::uint8_t> bytes(data + sizeof header, data + size);

  EthernetGateway gateway({10, 0, 0, 5}, {10, 0, 0, 1});
  gateway.accept_ipv4_frame(bytes);
  gateway.answer_arp_request(bytes);

  if (bytes.size() >= sizeof(Ipv4Header) && header.checksum_start == 0) {
    header.checksum_start = find_segmented_udp_header(bytes);
  }
  PacketArena arena(kMaxExpandedSize);
  std::vector<std::span<std::uint8_t>> segments;
  if (!expand_packet(header, bytes, arena, segments)) {
    return 0;
  }
  BLOCKNAT_CHECK(segments.size() == 1 || has_valid_checksums(segments.back()));
  BLOCKNAT_CHECK(coalesce_segments(segments).packet_count <= segments.size());
  return 0;
}
