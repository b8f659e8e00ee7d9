#include "fastpath/offload_expander.h"

#include "fastpath/bpf/tunnel_headers.h"
#include "io/device/offload.h"
#include "packet/checksum.h"
#include "packet/parse.h"
#include "protocol/tunnel_header.h"

namespace blocknat::fastpath {
namespace {

/// The sender's segment size is lost, so a packet above the first size is cut to the second, which
/// practically every path carries.
constexpr std::size_t kMaxUnsplitSize = 1500;
constexpr std::size_t kSegmentedPacketSize = 1280;

}  // namespace

bool has_partial_checksum(std::span<const std::uint8_t> packet) {
  if (packet.size() < sizeof(Ipv4Header) + sizeof(UdpHeader)) {
    return false;
  }
  const auto& ip = view_header<Ipv4Header>(packet.data());
  const std::size_t offset =
      sizeof(Ipv4Header) + (ip.protocol == IpProtocol::Tcp ? offsetof(TcpHeader, checksum)
                                                           : offsetof(UdpHeader, checksum));
  // Few packets pass these checks, which cost less than parsing.
  if (ip.total_length.get() != packet.size() || offset + sizeof(std::uint16_t) > packet.size() ||
      view_header<BigEndian<std::uint16_t>>(&packet[offset]).raw != sum_pseudo_header(ip)) {
    return false;
  }
  ParsedPacket parsed;
  return parse_packet(packet, parsed) == ParseStatus::Ok && parsed.protocol != IpProtocol::Icmp &&
         !parsed.is_fragment && parsed.ip_header_length == sizeof(Ipv4Header);
}

void OffloadExpander::expand_datagrams(std::span<const Datagram> datagrams,
                                       const Handler& handler) {
  std::size_t first_unhandled = 0;
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    const Datagram& datagram = datagrams[index];
    if (datagram.bytes.size() < tunnel::kDataHeaderSize) {
      continue;
    }
    const std::span<std::uint8_t> packet = datagram.bytes.subspan(tunnel::kDataHeaderSize);
    if (!view_header<tunnel::DataHeader>(datagram.bytes.data()).is_valid() ||
        !has_partial_checksum(packet)) {
      continue;
    }
    if (packet.size() <= kMaxUnsplitSize ||
        view_header<Ipv4Header>(packet.data()).protocol != IpProtocol::Tcp) {
      fill_transport_checksum(packet);
      continue;
    }
    handler(datagrams.subspan(first_unhandled, index - first_unhandled));
    first_unhandled = index + 1;
    split_datagram(datagram, handler);
  }
  handler(datagrams.subspan(first_unhandled));
}

void OffloadExpander::split_datagram(const Datagram& datagram, const Handler& handler) {
  arena_.clear();
  segments_.clear();
  datagrams_.clear();
  const std::span<std::uint8_t> packet = datagram.bytes.subspan(tunnel::kDataHeaderSize);
  const std::size_t header_size =
      sizeof(Ipv4Header) + view_header<TcpHeader>(&packet[sizeof(Ipv4Header)]).get_header_length();
  const OffloadHeader offload{
      .segmentation = OffloadHeader::kSegmentTcp,
      .segment_size = static_cast<std::uint16_t>(kSegmentedPacketSize - header_size)};
  if (!expand_packet(offload, packet, arena_, segments_)) {
    return;
  }
  for (const std::span<std::uint8_t> segment : segments_) {
    const std::span<std::uint8_t> bytes = arena_.allocate(tunnel::kDataHeaderSize + segment.size());
    std::memcpy(bytes.data(), datagram.bytes.data(), tunnel::kDataHeaderSize);
    std::memcpy(&bytes[tunnel::kDataHeaderSize], segment.data(), segment.size());
    datagrams_.push_back({.peer = datagram.peer, .bytes = bytes});
  }
  handler(datagrams_);
}

}  // namespace blocknat::fastpath
