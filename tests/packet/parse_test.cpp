#include "packet/parse.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "packet/address_class.h"
#include "tests/packet/test_packets.h"

namespace blocknat {
namespace {

using namespace test_packets;

constexpr Endpoint kClient{{10, 0, 0, 5}, 40000};
constexpr Endpoint kServer{{198, 51, 100, 1}, 443};

ParseStatus get_parse_status(const Bytes& packet) {
  ParsedPacket parsed;
  return parse_packet(packet, parsed);
}

TEST(ChecksumTest, MatchesTheExampleOfRfc1071) {
  const Bytes bytes{0x00, 0x01, 0xf2, 0x03, 0xf4, 0xf5, 0xf6, 0xf7};
  EXPECT_EQ(convert_byte_order(fold_checksum(sum_bytes(bytes))), 0xddf2);
}

TEST(ChecksumTest, PadsAnOddLengthWithZero) {
  EXPECT_EQ(compute_checksum(Bytes{1, 2, 3}), compute_checksum(Bytes{1, 2, 3, 0}));
}

TEST(ParseTest, ReadsEndpointsAfterOptionsAndIgnoresPadding) {
  Bytes packet = insert_ip_options(make_udp_packet(kClient, kServer), {1, 1, 1, 0});
  const std::size_t total_length = packet.size();
  packet.resize(total_length + 6);
  const ParsedPacket parsed = parse_valid_packet(packet);
  EXPECT_EQ(parsed.source, kClient);
  EXPECT_EQ(parsed.destination, kServer);
  EXPECT_EQ(parsed.total_length, total_length);
}

TEST(ParseTest, RejectsEveryTruncation) {
  const Bytes packet = make_tcp_packet({kClient, kServer});
  for (std::size_t length = 0; length < packet.size(); ++length) {
    EXPECT_EQ(get_parse_status({packet.begin(), packet.begin() + length}), ParseStatus::Truncated);
  }
}

TEST(ParseTest, NamesEachDefect) {
  const Bytes packet = make_tcp_packet({kClient, kServer});
  const auto replace_byte = [&](std::size_t offset, std::uint8_t value) {
    Bytes copy = packet;
    copy[offset] = value;
    return copy;
  };
  EXPECT_EQ(get_parse_status(replace_byte(0, 0x60)), ParseStatus::NotIpv4);
  EXPECT_EQ(get_parse_status(replace_byte(0, 0x44)), ParseStatus::BadIpv4Header);
  EXPECT_EQ(get_parse_status(replace_byte(8, 3)), ParseStatus::BadChecksum);
  EXPECT_EQ(get_parse_status(replace_byte(32, 0x40)), ParseStatus::BadTransportHeader);
  EXPECT_EQ(get_parse_status(replace_byte(32, 0x60)), ParseStatus::BadTransportHeader);
  EXPECT_EQ(get_parse_status(insert_ip_options(packet, {7, 9, 0, 0})), ParseStatus::BadIpv4Header);
  EXPECT_EQ(get_parse_status(insert_ip_options(packet, {131, 3, 4, 0})), ParseStatus::SourceRoute);
  EXPECT_EQ(get_parse_status(
                edit_ipv4_header(packet, [](Ipv4Header& ip) { ip.protocol = IpProtocol{47}; })),
            ParseStatus::UnsupportedProtocol);
}

TEST(ParseTest, InlinePathAgreesWithGeneralPath) {
  Random random(1);
  for (int iteration = 0; iteration < 50000; ++iteration) {
    Bytes packet =
        iteration % 2
            ? make_udp_packet(kClient, kServer, 40)
            : make_tcp_packet(
                  {.source = kClient, .destination = kServer, .payload = make_payload(30)});
    packet[random.draw_below(40)] = static_cast<std::uint8_t>(random());
    fill_ipv4_checksum(packet.data());
    ParsedPacket inline_result;
    ParsedPacket general_result;
    ASSERT_EQ(parse_packet(packet, inline_result), parse_any_packet(packet, general_result));
    ASSERT_EQ(inline_result.source, general_result.source);
    ASSERT_EQ(inline_result.destination, general_result.destination);
    ASSERT_EQ(inline_result.kind, general_result.kind);
  }
}

TEST(ParseTest, RejectsAnErrorThatIsNotAddressedToTheQuotedSender) {
  const Bytes error =
      make_icmp_error({.source = kServer.address}, make_udp_packet(kClient, kServer));
  const Bytes redirected = edit_ipv4_header(error, [](Ipv4Header& ip) { ip.destination.set(1); });
  ParsedPacket quoted;
  ASSERT_EQ(parse_quoted_packet(error, parse_valid_packet(error), quoted), ParseStatus::Ok);
  EXPECT_EQ(quoted.source, kClient);
  EXPECT_NE(parse_quoted_packet(redirected, parse_valid_packet(redirected), quoted),
            ParseStatus::Ok);
}

TEST(AddressClassTest, SeparatesPublicAddressesAtPrefixBoundaries) {
  for (const char* text :
       {"0.1.2.3", "10.255.255.255", "100.64.0.0", "100.127.255.255", "127.0.0.1", "169.254.0.1",
        "172.16.0.0", "172.31.255.255", "192.168.0.1", "224.0.0.1", "255.255.255.255"}) {
    EXPECT_FALSE(is_public_unicast(parse_ipv4_address(text)->get_value())) << text;
  }
  for (const char* text : {"11.0.0.0", "100.63.255.255", "100.128.0.0", "172.15.255.255",
                           "172.32.0.0", "198.51.100.1", "223.255.255.255"}) {
    EXPECT_TRUE(is_public_unicast(parse_ipv4_address(text)->get_value())) << text;
  }
}

TEST(ParseTest, InvalidHeaderLeavesNoFieldOfAnEarlierPacket) {
  ParsedPacket parsed{.total_length = 100, .is_fragment = true};

  EXPECT_EQ(parse_packet(Bytes{0x45, 0}, parsed), ParseStatus::Truncated);

  EXPECT_EQ(parsed.total_length, 0);
  EXPECT_FALSE(parsed.is_fragment);
}

}  // namespace
}  // namespace blocknat
