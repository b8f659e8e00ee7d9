#include "sim/standin/traffic/tagged_packet.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "base/hash.h"
#include "sim/standin/traffic/address_plan.h"

namespace blocknat::sim {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;

constexpr std::size_t kIpHeaderSize = 20;
constexpr std::size_t kTcpHeaderSize = 20;
constexpr std::size_t kDatagramHeaderSize = 8;
constexpr std::size_t kTagOptionSize = 4 + sizeof(FlowTag);
constexpr std::size_t kMssOptionSize = 4;
/// Kind 253, the option's length, and the experiment identifier "bn".
constexpr std::uint32_t kTagOptionHeader = 253U << 24 | kTagOptionSize << 16 | 0x626e;
constexpr std::uint32_t kMssOption = 0x0204'0000 | 1460;
constexpr std::size_t kTimestampOptionSize = 12;
/// The timestamp option's kind and length, after two NOPs or, in a SYN, after "SACK permitted".
constexpr std::uint32_t kTimestampOptionHeader = 0x0101'080a;
constexpr std::uint32_t kSynTimestampOptionHeader = 0x0402'080a;
/// With the question, which a NAT compares to match a reply.
constexpr std::size_t kDnsHeaderSize = 20;
constexpr std::uint32_t kDnsQueryFlags = 0x0100;
constexpr std::uint32_t kDnsResponseFlags = 0x8180;
constexpr std::array<std::uint8_t, 4> kProtocolNumbers{6, 17, 1, 17};
constexpr std::array<std::uint16_t, 4> kChecksumOffsets{16, 6, 2, 6};
constexpr std::uint8_t kEchoReply = 0;
constexpr std::uint8_t kUnreachable = 3;
constexpr std::uint8_t kEchoRequest = 8;
constexpr std::size_t kMaxPacketSize = 1500;

static_assert(std::endian::native == std::endian::little, "checksum words are little-endian");

/// The bytes that fill every payload, and the checksum sum of each prefix.
struct Filler {
  std::array<std::uint8_t, kMaxPacketSize> bytes{};
  std::array<std::uint32_t, kMaxPacketSize + 1> prefix_sums{};
};

constexpr Filler kFiller = [] {
  Filler filler;
  for (std::size_t index = 0; index < kMaxPacketSize; ++index) {
    filler.bytes[index] = static_cast<std::uint8_t>(mix_bits(index + 1));
    filler.prefix_sums[index + 1] =
        filler.prefix_sums[index] + (filler.bytes[index] << (index % 2 * 8));
  }
  return filler;
}();

bool is_udp(Protocol protocol) {
  return protocol == Protocol::Udp || protocol == Protocol::Dns;
}

/// Sums native-order words (RFC 1071 section 2B).
inline std::uint64_t sum_words(const std::uint8_t* bytes, std::size_t size) {
  std::uint64_t sum = 0;
  std::size_t offset = 0;
  for (; offset + 4 <= size; offset += 4) {
    sum += boost::endian::load_little_u32(bytes + offset);
  }
  for (; offset < size; ++offset) {
    sum += bytes[offset] << (offset % 2 * 8);
  }
  return sum;
}

/// Returns the checksum of data with this `sum`: 0 if the data includes a valid checksum.
std::uint16_t finish_checksum(std::uint64_t sum) {
  return static_cast<std::uint16_t>(0xfffe - (sum - 1) % 0xffff);
}

std::uint64_t sum_pseudo_header(const Packet& packet, std::size_t transport_size) {
  if (packet.protocol == Protocol::Icmp) {
    return 0;
  }
  using boost::endian::endian_reverse;
  return std::uint64_t{endian_reverse(packet.source.address.get_value())} +
         endian_reverse(packet.destination.address.get_value()) +
         ((kProtocolNumbers[static_cast<int>(packet.protocol)] + transport_size) << 8);
}

/// Appends 32-bit words and sums them, which avoids reading back what was just stored.
class WordWriter {
 public:
  explicit WordWriter(std::uint8_t* output) : output_(output) {}

  void write_big_endian(std::uint32_t word) { write_native(boost::endian::endian_reverse(word)); }

  void write_tag(const FlowTag& tag) {
    for (const std::uint32_t word : std::bit_cast<std::array<std::uint32_t, 5>>(tag)) {
      write_native(word);
    }
  }

  void write_filler(std::size_t size) {
    if (size != 0) {
      std::memcpy(output_, kFiller.bytes.data(), size);
      sum_ += kFiller.prefix_sums[size];
    }
  }

  std::uint64_t get_sum() const { return sum_; }

 private:
  void write_native(std::uint32_t word) {
    std::memcpy(output_, &word, sizeof(word));
    output_ += sizeof(word);
    sum_ += word;
  }

  std::uint8_t* output_;
  std::uint64_t sum_ = 0;
};

/// Returns the offset of the tag in the transport bytes of a UDP, ICMP or DNS packet.
std::size_t get_tag_offset(Protocol protocol) {
  return kDatagramHeaderSize + (protocol == Protocol::Dns ? kDnsHeaderSize : 0);
}

/// Writes the options in Linux's order, and then the tag.
void encode_tcp_options(const Packet& packet, WordWriter& writer) {
  const bool is_syn = (packet.tcp_flags & kSyn) != 0;
  if (is_syn) {
    writer.write_big_endian(kMssOption);
  }
  if (packet.has_timestamps) {
    writer.write_big_endian(is_syn ? kSynTimestampOptionHeader : kTimestampOptionHeader);
    writer.write_big_endian(packet.timestamp);
    writer.write_big_endian(packet.echoed_timestamp);
  }
  writer.write_big_endian(kTagOptionHeader);
  writer.write_tag(packet.tag);
}

void encode_transport(const Packet& packet, std::uint8_t* output, std::size_t size) {
  WordWriter writer(output);
  const std::uint32_t ports = std::uint32_t{packet.source.port} << 16 | packet.destination.port;
  if (packet.protocol == Protocol::Tcp) {
    writer.write_big_endian(ports);
    writer.write_big_endian(packet.sequence);
    writer.write_big_endian(packet.acknowledgment);
    writer.write_big_endian((size - packet.payload_size) / 4 << 28 | packet.tcp_flags << 16 |
                            0xffff);
    writer.write_big_endian(0);
    encode_tcp_options(packet, writer);
    writer.write_filler(packet.payload_size);
  } else {
    const bool is_inbound = (packet.tag.flags & FlowTag::kInbound) != 0;
    const std::uint32_t identifier = is_inbound ? packet.destination.port : packet.source.port;
    writer.write_big_endian(
        is_udp(packet.protocol) ? ports : (is_inbound ? kEchoReply : kEchoRequest) << 24);
    writer.write_big_endian((is_udp(packet.protocol) ? size : identifier) << 16);
    if (packet.protocol == Protocol::Dns) {
      writer.write_big_endian(packet.tag.serial << 16 |
                              (is_inbound ? kDnsResponseFlags : kDnsQueryFlags));
      writer.write_big_endian(is_inbound ? 0x1'0001 : 0x1'0000);  // Question and answer counts.
      writer.write_big_endian(0);
      writer.write_big_endian(0x02'76'6d'00);  // The name "vm".
      writer.write_big_endian(0x1'0001);       // Type A, class IN.
    }
    writer.write_tag(packet.tag);
    writer.write_filler(size - get_tag_offset(packet.protocol) - sizeof(FlowTag));
  }
  const std::uint16_t checksum =
      finish_checksum(writer.get_sum() + sum_pseudo_header(packet, size));
  boost::endian::store_little_u16(output + kChecksumOffsets[static_cast<int>(packet.protocol)],
                                  checksum == 0 && is_udp(packet.protocol) ? 0xffff : checksum);
}

/// Decodes the addresses and ports of a packet with at least 8 transport bytes.
bool decode_endpoints(std::span<const std::uint8_t> bytes, Packet& packet) {
  if (bytes.size() < kIpHeaderSize + kDatagramHeaderSize || bytes[0] != 0x45 ||
      finish_checksum(sum_words(bytes.data(), kIpHeaderSize)) != 0) {
    return false;
  }
  const auto* number = std::ranges::find(kProtocolNumbers, bytes[9]);
  if (number == kProtocolNumbers.end()) {
    return false;
  }
  const std::uint8_t* transport = &bytes[kIpHeaderSize];
  packet.protocol = static_cast<Protocol>(number - kProtocolNumbers.begin());
  packet.source = {Ipv4Address(load_big_u32(&bytes[12])), 0};
  packet.destination = {Ipv4Address(load_big_u32(&bytes[16])), 0};
  if (packet.protocol == Protocol::Icmp) {
    (transport[0] == kEchoRequest ? packet.source : packet.destination).port =
        load_big_u16(transport + 4);
  } else {
    packet.source.port = load_big_u16(transport);
    packet.destination.port = load_big_u16(transport + 2);
  }
  if (packet.protocol == Protocol::Udp &&
      (packet.source.port == kDnsPort || packet.destination.port == kDnsPort)) {
    packet.protocol = Protocol::Dns;
  }
  return true;
}

/// Checks the transport checksum, and that filler follows the first `header_size` bytes.
inline bool is_intact(const Packet& packet, std::span<const std::uint8_t> transport,
                      std::size_t header_size) {
  const std::size_t filler_size = transport.size() - header_size;
  return finish_checksum(sum_words(transport.data(), header_size) +
                         kFiller.prefix_sums[filler_size] +
                         sum_pseudo_header(packet, transport.size())) == 0 &&
         (filler_size == 0 ||
          std::memcmp(&transport[header_size], kFiller.bytes.data(), filler_size) == 0);
}

PacketKind decode_tcp(std::span<const std::uint8_t> transport, Packet& packet) {
  if (transport.size() < kTcpHeaderSize) {
    return PacketKind::Corrupt;
  }
  const std::size_t header_size = transport[12] / 16 * 4;
  if (header_size < kTcpHeaderSize || header_size > transport.size() ||
      !is_intact(packet, transport, header_size)) {
    return PacketKind::Corrupt;
  }
  packet.sequence = load_big_u32(&transport[4]);
  packet.acknowledgment = load_big_u32(&transport[8]);
  packet.tcp_flags = transport[13];
  packet.payload_size = transport.size() - header_size;
  // A NAT may change the options' values, but not their order.
  std::size_t offset = kTcpHeaderSize + ((packet.tcp_flags & kSyn) != 0 ? kMssOptionSize : 0);
  if (header_size >= offset + kTimestampOptionSize &&
      load_big_u16(&transport[offset + 2]) == (kTimestampOptionHeader & 0xffff)) {
    packet.has_timestamps = true;
    packet.timestamp = load_big_u32(&transport[offset + 4]);
    packet.echoed_timestamp = load_big_u32(&transport[offset + 8]);
    offset += kTimestampOptionSize;
  }
  if (header_size < offset + kTagOptionSize ||
      load_big_u32(&transport[offset]) != kTagOptionHeader) {
    if (packet.tcp_flags == kAck && transport.size() == kTcpHeaderSize) {
      return PacketKind::Challenge;
    }
    return (packet.tcp_flags & kRst) != 0 ? PacketKind::Rejection : PacketKind::Corrupt;
  }
  std::memcpy(&packet.tag, &transport[offset + 4], sizeof(FlowTag));
  return PacketKind::Tagged;
}

PacketKind decode_datagram(std::span<const std::uint8_t> transport, Packet& packet) {
  const std::size_t header_size = get_tag_offset(packet.protocol) + sizeof(FlowTag);
  if (transport.size() < header_size || !is_intact(packet, transport, header_size) ||
      (is_udp(packet.protocol) && load_big_u16(&transport[4]) != transport.size())) {
    return PacketKind::Corrupt;
  }
  packet.payload_size = transport.size() - kDatagramHeaderSize;
  std::memcpy(&packet.tag, &transport[get_tag_offset(packet.protocol)], sizeof(FlowTag));
  return PacketKind::Tagged;
}

PacketKind decode_unreachable(std::span<const std::uint8_t> transport, Packet& packet) {
  if (finish_checksum(sum_words(transport.data(), transport.size())) != 0 ||
      !decode_endpoints(transport.subspan(kDatagramHeaderSize), packet)) {
    return PacketKind::Corrupt;
  }
  std::swap(packet.source, packet.destination);
  return PacketKind::Rejection;
}

}  // namespace

std::size_t get_encoded_size(const Packet& packet) {
  if (packet.protocol == Protocol::Tcp) {
    return kIpHeaderSize + kTcpHeaderSize + kTagOptionSize +
           ((packet.tcp_flags & kSyn) != 0 ? kMssOptionSize : 0) +
           (packet.has_timestamps ? kTimestampOptionSize : 0) + packet.payload_size;
  }
  return kIpHeaderSize + std::max(kDatagramHeaderSize + packet.payload_size,
                                  get_tag_offset(packet.protocol) + sizeof(FlowTag));
}

void encode_packet(const Packet& packet, std::uint8_t* output) {
  constexpr std::uint32_t kTimeToLive = 64;
  constexpr std::uint32_t kDontFragment = 0x4000;
  const std::size_t size = get_encoded_size(packet);
  WordWriter writer(output);
  writer.write_big_endian(0x4500'0000 | size);
  writer.write_big_endian(packet.protocol == Protocol::Tcp ? kDontFragment : 0);
  writer.write_big_endian(kTimeToLive << 24 | kProtocolNumbers[static_cast<int>(packet.protocol)]
                                                  << 16);
  writer.write_big_endian(packet.source.address.get_value());
  writer.write_big_endian(packet.destination.address.get_value());
  boost::endian::store_little_u16(output + 10, finish_checksum(writer.get_sum()));
  encode_transport(packet, output + kIpHeaderSize, size - kIpHeaderSize);
}

std::optional<ChecksumPosition> defer_checksum(const Packet& packet, std::uint8_t* bytes) {
  if (packet.protocol == Protocol::Icmp) {
    return std::nullopt;
  }
  const ChecksumPosition position{kIpHeaderSize,
                                  kChecksumOffsets[static_cast<int>(packet.protocol)]};
  boost::endian::store_little_u16(
      bytes + position.start + position.offset,
      ~finish_checksum(sum_pseudo_header(packet, get_encoded_size(packet) - kIpHeaderSize)));
  return position;
}

void finish_deferred_checksum(std::span<std::uint8_t> bytes, ChecksumPosition position) {
  const std::size_t field_offset = position.start + position.offset;
  if (field_offset + 2 <= bytes.size()) {
    const std::uint16_t checksum =
        finish_checksum(sum_words(&bytes[position.start], bytes.size() - position.start));
    boost::endian::store_little_u16(&bytes[field_offset], checksum == 0 ? 0xffff : checksum);
  }
}

void decode_packet(std::span<const std::uint8_t> bytes, Packet& packet) {
  packet = {.kind = PacketKind::Corrupt};
  if (!decode_endpoints(bytes, packet) || load_big_u16(&bytes[2]) != bytes.size() ||
      bytes.size() > kMaxPacketSize) {
    return;
  }
  const auto transport = bytes.subspan(kIpHeaderSize);
  if (packet.protocol == Protocol::Tcp) {
    packet.kind = decode_tcp(transport, packet);
  } else if (packet.protocol == Protocol::Icmp && transport[0] == kUnreachable) {
    packet.kind = decode_unreachable(transport, packet);
  } else {
    packet.kind = decode_datagram(transport, packet);
  }
}

std::string describe_packet(const Packet& packet) {
  constexpr std::array kNames{"tcp", "udp", "icmp", "dns"};
  return fmt::format("{} {} -> {} tcp_flags={:#x} tag={{vm={} port={} serial={} flags={:#x}}}",
                     kNames[static_cast<int>(packet.protocol)], to_string(packet.source),
                     to_string(packet.destination), packet.tcp_flags, packet.tag.vm,
                     packet.tag.private_port, packet.tag.serial, packet.tag.flags);
}

void PacketSink::send_message(Packet message) {
  while (message.protocol == Protocol::Tcp && message.payload_size > kMaxSegmentBytes) {
    Packet segment = message;
    segment.payload_size = kMaxSegmentBytes;
    segment.tcp_flags = kAck;
    send_packet(segment);
    message.sequence += kMaxSegmentBytes;
    message.payload_size -= kMaxSegmentBytes;
  }
  send_packet(message);
}

}  // namespace blocknat::sim
