// A padded address probe is as large as a reply, through the router and in the tunnel.

#include <gtest/gtest.h>

#include "border/forwarding/looped_probe.h"
#include "tests/support/recording_sink.h"

namespace blocknat::border {
namespace {

constexpr Ipv4Address kAddress(203, 0, 113, 1);

TEST(PaddedProbeTest, AnswerIsAsLargeAsADataFrame) {
  for (const std::uint16_t packet_size : {41, 576, 1448, 1500}) {
    tunnel::AddressProbe probe{
        .host_id = HostId(1), .public_address = kAddress, .token = 2, .packet_size = packet_size};
    const std::vector<std::uint8_t> packet = build_looped_probe(probe, kAddress);
    ASSERT_EQ(packet.size(), packet_size);
    ASSERT_TRUE(is_looped_probe(packet));

    RecordingSink sink;
    Bundler bundler(sink);
    tunnel::append_control(bundler, {}, parse_looped_probe(packet));
    bundler.flush();
    const std::span<std::uint8_t> datagram = sink.datagrams.at(0).bytes;
    EXPECT_EQ(datagram.size(), tunnel::kDataHeaderSize + packet_size);

    tunnel::Frame frame;
    EXPECT_FALSE(tunnel::FrameReader(datagram.first(datagram.size() - 1)).read_frame(frame));
    tunnel::FrameReader reader(datagram);
    ASSERT_TRUE(reader.read_frame(frame));
    EXPECT_FALSE(reader.is_malformed());
    probe.is_padded = true;
    EXPECT_EQ(frame.get_address_probe(), probe);
  }
}

TEST(PaddedProbeTest, RequestedSizeIsClamped) {
  EXPECT_EQ(build_looped_probe({.packet_size = 1}, kAddress).size(), sizeof(LoopedProbe));
  EXPECT_EQ(build_looped_probe({.packet_size = 65535}, kAddress).size(),
            tunnel::AddressProbe::kMaxPacketSize);
}

}  // namespace
}  // namespace blocknat::border
