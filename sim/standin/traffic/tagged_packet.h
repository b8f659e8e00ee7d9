#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/address.h"
#include "sim/standin/scenario/plan.h"

// IPv4 packets that carry the identity of their flow. This codec deliberately shares no code with
// src/packet, so that a defect there cannot hide itself.
namespace blocknat::sim {

/// Travels in an experimental TCP option (RFC 6994), or at the start of a UDP or ICMP payload,
/// after the DNS header and question if it has them.
struct FlowTag {
  /// Sent by the internet side.
  static constexpr std::uint8_t kInbound = 1;
  /// No VM asked for this packet.
  static constexpr std::uint8_t kUnsolicited = 2;
  /// The server repeats its reply after the end of the flow.
  static constexpr std::uint8_t kRepeatReply = 4;
  /// The server must not answer.
  static constexpr std::uint8_t kIgnore = 8;
  /// The server closes the connection after its reply.
  static constexpr std::uint8_t kServerClose = 16;
  /// The flow has had no reply yet.
  static constexpr std::uint8_t kOpening = 32;
  /// The VM will close the TCP connection, at `close_tick` or later.
  static constexpr std::uint8_t kWillClose = 64;
  /// The VM has sent a FIN or a reset, in this packet or before it.
  static constexpr std::uint8_t kClosing = 128;

  std::uint32_t vm = 0;
  /// Distinguishes successive flows of one VM socket.
  std::uint32_t serial = 0;
  /// Outbound: the send tick. Inbound: the packed public endpoint that the server saw.
  std::uint32_t observation = 0;
  /// The end of the flow's lifetime.
  Tick close_tick = 0;
  std::uint16_t private_port = 0;
  std::uint8_t class_index = 0;
  std::uint8_t flags = 0;
};
static_assert(sizeof(FlowTag) == 20);

inline constexpr std::uint8_t kProbeClassIndex = 255;

inline constexpr std::uint8_t kFin = 1;
inline constexpr std::uint8_t kSyn = 2;
inline constexpr std::uint8_t kRst = 4;
inline constexpr std::uint8_t kPsh = 8;
inline constexpr std::uint8_t kAck = 16;

/// Keeps a segment with its options within a 1,400-byte packet.
inline constexpr std::uint32_t kMaxSegmentBytes = 1324;

enum class PacketKind : std::uint8_t {
  Tagged,
  /// A TCP reset or an ICMP error that the NAT made. The endpoints of an ICMP error are those of
  /// a reply to the quoted packet.
  Rejection,
  /// A TCP acknowledgment without options or data that the NAT made, to have a SYN sent again.
  Challenge,
  /// A length, a checksum or the payload is wrong, or the tag is missing.
  Corrupt
};

/// A decoded packet. The identifier of an ICMP echo is the client's port; the server's port is 0.
struct Packet {
  PacketKind kind = PacketKind::Tagged;
  Protocol protocol = Protocol::Tcp;
  std::uint8_t tcp_flags = 0;
  bool has_timestamps = false;
  Endpoint source;
  Endpoint destination;
  std::uint32_t sequence = 0;
  std::uint32_t acknowledgment = 0;
  std::uint32_t timestamp = 0;
  std::uint32_t echoed_timestamp = 0;
  /// A UDP or ICMP payload is padded to hold the tag.
  std::uint32_t payload_size = 0;
  FlowTag tag;
};

std::size_t get_encoded_size(const Packet& packet);

/// Writes `get_encoded_size(packet)` bytes, at most 1,500, with valid checksums to `output`.
void encode_packet(const Packet& packet, std::uint8_t* output);

/// Where a device finishes a checksum: it sums from `start`, and writes `offset` bytes after that.
struct ChecksumPosition {
  std::uint16_t start = 0;
  std::uint16_t offset = 0;
};

/// Replaces the checksum of an encoded TCP or UDP `packet` with the sum of its pseudo-header, as a
/// sender with checksum offload does. Leaves an ICMP packet as it is.
std::optional<ChecksumPosition> defer_checksum(const Packet& packet, std::uint8_t* bytes);

/// Does a device's part of checksum offload, unless `position` is outside `bytes`.
void finish_deferred_checksum(std::span<std::uint8_t> bytes, ChecksumPosition position);

/// Decodes `bytes` into `packet`, verifying the checksums and every payload byte.
void decode_packet(std::span<const std::uint8_t> bytes, Packet& packet);

std::string describe_packet(const Packet& packet);

/// Receives the packets that the VMs or the servers send.
class PacketSink {
 public:
  virtual ~PacketSink() = default;
  virtual void send_packet(const Packet& packet) = 0;

  /// Sends `message`, split into segments if it is TCP. Only the last one has PSH and FIN.
  void send_message(Packet message);
};

}  // namespace blocknat::sim
