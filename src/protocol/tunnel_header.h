// Fixed header of the tunnel between agents and borders. Freestanding: it also compiles for BPF.
#pragma once

#include <stddef.h>  // NOLINT(modernize-deprecated-headers): BPF has no C++ library.
#include <stdint.h>  // NOLINT(modernize-deprecated-headers): BPF has no C++ library.

namespace blocknat::tunnel {

static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "only little-endian hosts are supported");

/// Geneve option class (experimental range). Its low byte is the version of the tunnel format.
inline constexpr uint16_t kOptionClass = 0xff01;

/// Geneve option type. The high bit marks the option as critical.
enum class FrameKind : uint8_t {
  Data = 0x81,
  Probe = 0x82,
  ProbeReply = 0x83,
  Fenced = 0x84,
  Echo = 0x85,
  PathCheck = 0x86,
  BorderNotice = 0x87,
  AddressProbe = 0x88,
  WitnessQuery = 0x89,
  WitnessReply = 0x8a,
  MembershipQuery = 0x8b,
  BorderMember = 0x8c,
  EgressRequest = 0x8d,
  EgressPermit = 0x8e,
  UplinkReport = 0x8f,
  FlowRateReport = 0x90,
  FlowRateLimit = 0x91,
};

/// Geneve header (RFC 8926) and its one option, followed on the wire by an IPv4 packet.
/// The format is the same in both directions; `host_id` is always the lease holder.
/// Fields are in network byte order.
struct __attribute__((packed, may_alias)) DataHeader {
  /// Version 0, 16 bytes of options, critical bit, protocol IPv4, VNI 0.
  static constexpr uint64_t kGeneve = __builtin_bswap64(0x0440'0800'0000'0000ULL);
  /// Option class, FrameKind::Data, 12 bytes of option data.
  static constexpr uint32_t kOption = __builtin_bswap32((uint32_t{kOptionClass} << 16U) | 0x8103U);

  uint64_t geneve;
  uint32_t option;
  uint32_t host_id;
  uint64_t lease_id;

  constexpr bool is_valid() const { return geneve == kGeneve && option == kOption; }
  constexpr uint32_t get_host_id() const { return __builtin_bswap32(host_id); }
  constexpr uint64_t get_lease_id() const { return __builtin_bswap64(lease_id); }
};

inline constexpr uint32_t kDataHeaderSize = 24;
static_assert(sizeof(DataHeader) == kDataHeaderSize);

/// The start of every control frame, in network byte order. See ControlFrame in tunnel.cpp.
struct __attribute__((packed, may_alias)) ControlHeader {
  /// Version 0, 40 bytes of options, O and critical bits, protocol IPv4, VNI 0.
  static constexpr uint64_t kGeneve = __builtin_bswap64(0x0ac0'0800'0000'0000ULL);
  static constexpr uint8_t kOptionWordCount = 9;
  /// The `argument` of an Echo with `is_for_kernel`.
  static constexpr uint32_t kKernelEchoArgument = 1;

  uint64_t geneve;
  uint16_t option_class;
  FrameKind kind;
  uint8_t option_word_count;
  uint32_t host_id;
  uint64_t identifier;
  uint32_t argument;

  constexpr bool is_valid() const {
    return geneve == kGeneve && option_class == __builtin_bswap16(kOptionClass) &&
           option_word_count == kOptionWordCount;
  }
};

inline constexpr size_t kControlFrameSize = 48;

/// Bytes that the tunnel adds to a packet: outer IPv4, UDP and DataHeader.
inline constexpr uint32_t kEncapsulationOverhead = 20 + 8 + kDataHeaderSize;

constexpr DataHeader make_data_header(uint32_t host_id, uint64_t lease_id) {
  return {DataHeader::kGeneve, DataHeader::kOption, __builtin_bswap32(host_id),
          __builtin_bswap64(lease_id)};
}

}  // namespace blocknat::tunnel
