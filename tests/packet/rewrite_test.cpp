#include "packet/rewrite.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "tests/packet/test_packets.h"

namespace blocknat {
namespace {

using namespace test_packets;

Endpoint draw_endpoint(Random& random) {
  return {Ipv4Address(static_cast<std::uint32_t>(random())), static_cast<std::uint16_t>(random())};
}

TEST(RewriteTest, IncrementalChecksumsAreValidForRandomEndpoints) {
  Random random(1);
  for (int iteration = 0; iteration < 100000; ++iteration) {
    const Endpoint source = draw_endpoint(random);
    const Endpoint destination = draw_endpoint(random);
    const Endpoint replacement = draw_endpoint(random);
    for (Bytes packet :
         {make_tcp_packet({source, destination}), make_udp_packet(source, destination, 3),
          make_echo_packet(
              {source.address, destination.address, IcmpType::EchoRequest, source.port})}) {
      rewrite_endpoint<EndpointRole::Source>(packet.data(), parse_valid_packet(packet), replacement,
                                             1);
      ASSERT_TRUE(has_valid_checksums(packet));
      ASSERT_EQ(parse_valid_packet(packet).source, replacement);
      ASSERT_EQ(view_header<Ipv4Header>(packet.data()).ttl, kDefaultTtl - 1);
    }
  }
}

TEST(RewriteTest, UdpChecksumIsZeroOnlyIfItWasZero) {
  for (std::uint32_t delta = 0; delta <= UINT16_MAX; ++delta) {
    ASSERT_EQ(apply_udp_checksum_delta(0, delta), 0);
    ASSERT_NE(apply_udp_checksum_delta(0x1234, delta), 0);
  }
}

TcpOptions read_options(const Bytes& packet) {
  const std::uint8_t* const header = packet.data() + sizeof(Ipv4Header);
  return read_tcp_options(
      header, find_tcp_options(header, view_header<TcpHeader>(header).get_header_length()));
}

TEST(TcpOptionsTest, ClampsMssAtEvenAndOddOffsets) {
  for (const auto& [options, expected] :
       {std::pair<Bytes, Bytes>{{2, 4, 0x23, 0, 1, 3, 3, 7}, {2, 4, 5, 0x78, 1, 3, 3, 7}},
        {{3, 3, 7, 2, 4, 0x23, 0, 1}, {3, 3, 7, 2, 4, 5, 0x78, 1}},
        {{2, 4, 2, 0, 1, 3, 3, 7}, {2, 4, 2, 0, 1, 3, 3, 7}}}) {
    Bytes packet = make_tcp_packet({.flags = kTcpSyn, .options = options});
    EXPECT_EQ(read_options(packet).window_scale, 7);
    rewrite_tcp_header(packet.data() + sizeof(Ipv4Header), EndpointRole::Source, {}, 1400);
    EXPECT_EQ(packet, make_tcp_packet({.flags = kTcpSyn, .options = expected}));
  }
}

TEST(TcpOptionsTest, StopsAtAMalformedOption) {
  Bytes packet = make_tcp_packet({.flags = kTcpSyn, .options = Bytes{8, 0, 1, 1, 1, 3, 3, 7}});
  EXPECT_EQ(read_options(packet).window_scale, kNoWindowScale);
}

TEST(TcpOptionsTest, ShiftsTheNumbersOfOneEndpointAtAnyOffset) {
  const auto make_segment = [](std::uint8_t sent_shift, std::uint8_t acknowledged_shift) {
    const auto sent = static_cast<std::uint8_t>(0x10 + sent_shift);
    const auto echoed = static_cast<std::uint8_t>(0x20 + acknowledged_shift);
    const Bytes options{1,  8, 10,     0, sent, 0, 1,      0, echoed, 0, 2, 5,
                        10, 0, echoed, 0, 3,    0, echoed, 0, 4,      1, 1, 1};
    return make_tcp_packet({.sequence = std::uint32_t{sent} << 16,
                            .acknowledgment = std::uint32_t{echoed} << 16,
                            .flags = kTcpAck,
                            .options = options});
  };
  Bytes packet = make_segment(0, 0);

  rewrite_tcp_header(packet.data() + sizeof(Ipv4Header), EndpointRole::Source, {3, 3}, 1400);
  EXPECT_EQ(packet, make_segment(3, 0));
  rewrite_tcp_header(packet.data() + sizeof(Ipv4Header), EndpointRole::Destination, -TcpShift{2, 2},
                     1400);
  EXPECT_EQ(packet, make_segment(3, 0xfe));
}

}  // namespace
}  // namespace blocknat
