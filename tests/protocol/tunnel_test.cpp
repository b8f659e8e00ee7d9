#include "protocol/tunnel.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "packet/build.h"
#include "tests/support/recording_sink.h"

namespace blocknat::tunnel {
namespace {

constexpr Endpoint kPeer{Ipv4Address(10, 0, 0, 1), 6081};
constexpr std::size_t kPacketSize = 28;

class TunnelTest : public testing::Test {
 protected:
  void append_packet() {
    build_udp_packet(
        {append_data(bundler_, kPeer, HostId(0x0102), LeaseId(0x030405), kPacketSize), kPacketSize},
        kPeer, kPeer, {});
  }

  std::vector<std::uint8_t> take_datagram() {
    bundler_.flush();
    return sink_.datagrams.back().bytes;
  }

  RecordingSink sink_;
  Bundler bundler_{sink_};
  Frame frame_;
};

TEST_F(TunnelTest, DataFrameIsGeneveWithOneCriticalOption) {
  append_packet();
  std::vector<std::uint8_t> header = take_datagram();
  header.resize(kDataHeaderSize);

  EXPECT_THAT(header,
              testing::ElementsAreArray({0x04, 0x40, 0x08, 0x00, 0, 0, 0, 0,     // Geneve
                                         0xff, 0x01, 0x81, 0x03, 0, 0, 1, 2,     // Option, host
                                         0,    0,    0,    0,    0, 3, 4, 5}));  // Lease
}

TEST_F(TunnelTest, WitnessAndMembershipFramesRoundTrip) {
  const WitnessQuery query{HostId(1), std::uint64_t{2} << 60U, {3, 4}, 5, true};
  const WitnessReply reply{HostId(6), std::uint64_t{7} << 60U, {8, 9}, 10, 11ms};
  const BorderMember member{HostId(12), BorderId(13), kPeer, true, 14, {15, 16}};
  append_control(bundler_, kPeer, query);
  append_control(bundler_, kPeer, reply);
  append_control(bundler_, kPeer, member);
  std::vector<std::uint8_t> datagram = take_datagram();

  FrameReader reader(datagram);
  ASSERT_TRUE(reader.read_frame(frame_));
  EXPECT_EQ(frame_.get_witness_query(), query);
  ASSERT_TRUE(reader.read_frame(frame_));
  EXPECT_EQ(frame_.get_witness_reply(), reply);
  ASSERT_TRUE(reader.read_frame(frame_));
  EXPECT_EQ(frame_.get_border_member(), member);
}

TEST_F(TunnelTest, EgressFramesRoundTrip) {
  const EgressRequest request{HostId(1), std::uint64_t{2} << 40U, {3, 4}, 8};
  const EgressPermit permit{HostId(5), std::uint64_t{6} << 40U, Ipv4Address(7)};
  append_control(bundler_, kPeer, request);
  append_control(bundler_, kPeer, permit);
  std::vector<std::uint8_t> datagram = take_datagram();

  FrameReader reader(datagram);

  ASSERT_TRUE(reader.read_frame(frame_));
  EXPECT_EQ(frame_.get_egress_request(), request);
  ASSERT_TRUE(reader.read_frame(frame_));
  EXPECT_EQ(frame_.get_egress_permit(), permit);
}

TEST_F(TunnelTest, BundleOfEveryKindRoundTrips) {
  const Probe probe{HostId(1), 2, 3, {4, 5}, 0x89abcdef};
  const ProbeReply reply{HostId(6), BorderId(7), 8,    true, false, {9, 10},
                         true,      0x8000'0001, true, true, true};
  const BorderNotice notice{HostId(16), Ipv4Address(17), 18ms};
  const AddressProbe address_probe{HostId(19), Ipv4Address(20), std::uint64_t{21} << 40U, {22, 23}};
  const Fenced fenced{HostId(11), LeaseId(std::uint64_t{12} << 40U), {13, 14}};
  append_control(bundler_, kPeer, probe);
  append_packet();
  append_control(bundler_, kPeer, reply);
  append_control(bundler_, kPeer, fenced);
  append_control(bundler_, kPeer, Echo{HostId(15)});
  append_control(bundler_, kPeer, notice);
  append_control(bundler_, kPeer, address_probe);
  std::vector<std::uint8_t> datagram = take_datagram();

  FrameReader reader(datagram);
  std::vector<Frame> frames;
  while (reader.read_frame(frame_)) {
    frames.push_back(frame_);
  }

  ASSERT_EQ(frames.size(), 7U);
  EXPECT_FALSE(reader.is_malformed());
  EXPECT_EQ(frames[0].get_probe(), probe);
  EXPECT_EQ(frames[1].get_lease_id(), LeaseId(0x030405));
  EXPECT_EQ(frames[1].get_packet().size(), kPacketSize);
  EXPECT_EQ(frames[2].get_probe_reply(), reply);
  EXPECT_EQ(frames[3].get_fenced(), fenced);
  EXPECT_EQ(frames[4].get_kind(), FrameKind::Echo);
  EXPECT_EQ(frames[4].get_host_id(), HostId(15));
  EXPECT_EQ(frames[5].get_border_notice(), notice);
  EXPECT_EQ(frames[6].get_address_probe(), address_probe);
}

TEST_F(TunnelTest, RejectsEveryTruncationAndAnotherVersion) {
  append_packet();
  const std::vector<std::uint8_t> data_frame = take_datagram();
  append_control(bundler_, kPeer, Probe{});
  for (std::vector<std::uint8_t> datagram : {data_frame, take_datagram()}) {
    for (std::size_t size = 1; size < datagram.size(); ++size) {
      FrameReader reader(std::span(datagram).first(size));
      EXPECT_FALSE(reader.read_frame(frame_)) << "size=" << size;
      EXPECT_TRUE(reader.is_malformed());
    }
    datagram[9] = 2;
    EXPECT_FALSE(FrameReader(datagram).read_frame(frame_));
  }
}

}  // namespace
}  // namespace blocknat::tunnel
