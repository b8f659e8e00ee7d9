#include "packet/rewrite.h"

#include <algorithm>
#include <array>

#include "packet/checksum.h"

namespace blocknat {
namespace {

/// `length` is a multiple of 4. Unlike sum_bytes, this has no set-up for long data.
std::uint16_t sum_header(const std::uint8_t* header, std::size_t length) {
  std::uint64_t sum = 0;
#pragma clang loop vectorize(disable) unroll(disable)
  for (std::size_t offset = 0; offset < length; offset += sizeof(std::uint32_t)) {
    std::uint32_t word = 0;
    std::memcpy(&word, header + offset, sizeof word);
    sum += word;
  }
  return fold_checksum(sum);
}

}  // namespace

void rewrite_tcp_header(std::uint8_t* header, EndpointRole role, TcpShift shift,
                        std::uint16_t max_segment_size) {
  auto& tcp = view_header<TcpHeader>(header);
  const TcpOptionOffsets offsets = find_tcp_options(header, tcp.get_header_length());
  if (shift.is_zero() &&
      (offsets.max_segment_size == 0 ||
       read_half_word(header, offsets.max_segment_size + 2U) <= max_segment_size)) {
    return;
  }
  const std::size_t length = std::max<std::size_t>(tcp.get_header_length(), sizeof tcp);
  const std::uint16_t old_sum = sum_header(header, length);
  if (tcp.flags & kTcpSyn) {
    clamp_segment_size(header, offsets, max_segment_size);
  }
  if (role == EndpointRole::Source) {
    shift_sent_numbers(header, offsets, shift);
  } else {
    shift_acknowledged_numbers(header, offsets, shift);
  }
  if (const std::uint16_t sum = sum_header(header, length); sum != old_sum) {
    tcp.checksum = apply_checksum_delta(tcp.checksum, get_checksum_delta(old_sum, sum));
  }
}

void rewrite_icmp_error(std::span<std::uint8_t> packet, const ParsedPacket& error,
                        const ParsedPacket& quoted, EndpointRole outer_role, Endpoint endpoint,
                        TcpShift shift) {
  constexpr std::size_t kMaxIpv4HeaderLength = 60;
  const auto quote =
      packet.first(error.total_length).subspan(error.ip_header_length + sizeof(IcmpHeader));
  // The quote may end before the TCP checksum, so the headers are rewritten in a padded copy.
  std::array<std::uint8_t, kMaxIpv4HeaderLength + kMaxTcpHeaderLength> headers{};
  const std::size_t copy_length = std::min(quote.size(), headers.size());
  std::copy_n(quote.begin(), copy_length, headers.begin());
  auto& ip = view_header<Ipv4Header>(packet.data());
  if (outer_role == EndpointRole::Source) {
    rewrite_address<EndpointRole::Source>(ip, endpoint.address, 1);
    rewrite_endpoint<EndpointRole::Destination>(headers.data(), quoted, endpoint, 0);
  } else {
    rewrite_address<EndpointRole::Destination>(ip, endpoint.address, 1);
    rewrite_endpoint<EndpointRole::Source>(headers.data(), quoted, endpoint, 0);
  }
  if (quoted.protocol == IpProtocol::Tcp && !shift.is_zero()) {
    rewrite_tcp_header(
        headers.data() + quoted.ip_header_length,
        outer_role == EndpointRole::Source ? EndpointRole::Destination : EndpointRole::Source,
        shift, UINT16_MAX);
  }
  std::copy_n(headers.begin(), copy_length, quote.begin());
  fill_transport_checksum(packet);
}

std::uint32_t read_quoted_sequence(const std::uint8_t* packet, const ParsedPacket& error,
                                   const ParsedPacket& quoted) {
  const std::size_t offset = error.ip_header_length + sizeof(IcmpHeader) + quoted.ip_header_length +
                             offsetof(TcpHeader, sequence);
  return view_header<BigEndian<std::uint32_t>>(packet + offset).get();
}

}  // namespace blocknat
