#include "agent/nat/request_digest.h"

#include <algorithm>
#include <string>

#include "base/hash.h"

namespace blocknat::nat {
namespace {

constexpr std::uint16_t kDnsPort = 53;
constexpr std::size_t kEchoSequenceOffset = 6;

// RFC 1035, sections 2.3.4 and 4.1.
constexpr std::size_t kDnsHeaderLength = 12;
constexpr std::size_t kDnsIdLength = 2;
constexpr std::size_t kMaxLabelLength = 63;
constexpr std::size_t kMaxNameLength = 255;
constexpr std::size_t kTypeAndClassLength = 4;
constexpr std::uint8_t kResponseFlag = 0x80;
constexpr std::uint8_t kOpcodeMask = 0x78;

/// Returns the ID and the question of `message`, with the name in lowercase.
std::optional<std::string> read_dns_question(std::span<const std::uint8_t> message,
                                             bool is_response) {
  if (message.size() < kDnsHeaderLength ||
      (message[2] & (kResponseFlag | kOpcodeMask)) != (is_response ? kResponseFlag : 0) ||
      message[4] != 0 || message[5] != 1) {
    return std::nullopt;
  }
  const std::span question = message.subspan(kDnsHeaderLength);
  std::size_t name_length = 0;
  while (name_length < question.size() && question[name_length] != 0) {
    if (question[name_length] > kMaxLabelLength) {
      return std::nullopt;
    }
    name_length += 1 + question[name_length];
  }
  ++name_length;
  if (name_length > kMaxNameLength || name_length + kTypeAndClassLength > question.size()) {
    return std::nullopt;
  }
  std::string fields(message.begin(), message.begin() + kDnsIdLength);
  for (const std::uint8_t byte : question.first(name_length)) {
    fields += static_cast<char>(byte >= 'A' && byte <= 'Z' ? byte - 'A' + 'a' : byte);
  }
  std::ranges::copy(question.subspan(name_length, kTypeAndClassLength), std::back_inserter(fields));
  return fields;
}

}  // namespace

std::optional<std::uint64_t> compute_request_digest(flow::Direction direction,
                                                    std::span<const std::uint8_t> packet,
                                                    const ParsedPacket& parsed,
                                                    std::uint64_t seed) {
  const bool is_reply = direction == flow::Direction::Inbound;
  const std::span transport = packet.first(parsed.total_length).subspan(parsed.ip_header_length);
  if (parsed.kind == (is_reply ? PacketKind::EchoReply : PacketKind::EchoRequest)) {
    const std::span fields = transport.subspan(kEchoSequenceOffset);
    return hash_bytes({reinterpret_cast<const char*>(fields.data()), fields.size()}, seed);
  }
  if (parsed.kind != PacketKind::Udp ||
      (is_reply ? parsed.source : parsed.destination).port != kDnsPort) {
    return std::nullopt;
  }
  const auto fields = read_dns_question(transport.subspan(sizeof(UdpHeader)), is_reply);
  return fields ? std::optional(hash_bytes(*fields, seed)) : std::nullopt;
}

}  // namespace blocknat::nat
