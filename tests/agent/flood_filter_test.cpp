#include "agent_runtime/flood_filter.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <array>
#include <cstring>

#include "io/clock.h"
#include "packet/build.h"
#include "protocol/tunnel_header.h"

namespace blocknat::agent {
namespace {

constexpr Endpoint kFlooded{Ipv4Address(203, 0, 113, 1), 2000};
constexpr Endpoint kRemote{Ipv4Address(198, 51, 100, 1), 53};
/// Admits one packet in two billion.
constexpr unsigned kBlockingShift = 31;

class FloodFilterTest : public testing::Test {
 public:
  /// Returns whether the frame passed. Otherwise the socket must count it as lost.
  bool send_frame(std::vector<std::uint8_t> frame) const {
    const std::uint64_t loss_count = socket->query_loss_count();
    socket->send_datagrams(std::array{Datagram{socket->get_local_endpoint(), frame}});
    for (const MonotonicTime deadline = get_monotonic_time() + 5s;
         get_monotonic_time() < deadline;) {
      if (!socket->receive_datagrams().empty()) {
        return true;
      }
      if (socket->query_loss_count() != loss_count) {
        return false;
      }
    }
    ADD_FAILURE() << "the frame was neither received nor counted as lost";
    return false;
  }

  static std::vector<std::uint8_t> make_frame(IpProtocol protocol, Endpoint destination) {
    std::vector<std::uint8_t> frame(128);
    const tunnel::DataHeader header = tunnel::make_data_header(1, 1);
    std::memcpy(frame.data(), &header, sizeof header);
    const auto packet = std::span(frame).subspan(sizeof header);
    if (protocol == IpProtocol::Tcp) {
      build_tcp_packet(packet, {.source = kRemote, .destination = destination});
    } else {
      build_udp_packet(packet, kRemote, destination, {});
    }
    return frame;
  }

  bool send_packet(IpProtocol protocol, Endpoint destination) const {
    return send_frame(make_frame(protocol, destination));
  }

  Status limit_udp(FloodLimit limit) const {
    return set_flood_limits(*socket, {{{kFlooded.address, IpProtocol::Udp}, limit}});
  }

  std::unique_ptr<DatagramSocket> socket =
      DatagramSocket::open({.local = {Ipv4Address(127, 0, 0, 1), 0}, .offloads_segmentation = true})
          .value();
};

TEST_F(FloodFilterTest, DropsOnlyTheLimitedAddressProtocolAndPort) {
  ASSERT_TRUE(limit_udp({kFlooded.port, kBlockingShift}));

  EXPECT_FALSE(send_packet(IpProtocol::Udp, kFlooded));
  EXPECT_TRUE(send_packet(IpProtocol::Tcp, kFlooded));
  EXPECT_TRUE(send_packet(IpProtocol::Udp, {kFlooded.address, 2001}));
  EXPECT_TRUE(send_packet(IpProtocol::Udp, {Ipv4Address(203, 0, 113, 2), kFlooded.port}));
}

TEST_F(FloodFilterTest, DropsAllPortsUntilTheLimitIsRemoved) {
  ASSERT_TRUE(limit_udp({FloodLimit::kAllPorts, kBlockingShift}));
  EXPECT_FALSE(send_packet(IpProtocol::Udp, {kFlooded.address, 2001}));
  EXPECT_TRUE(send_packet(IpProtocol::Tcp, kFlooded));

  ASSERT_TRUE(set_flood_limits(*socket, {}));
  EXPECT_TRUE(send_packet(IpProtocol::Udp, {kFlooded.address, 2001}));
}

TEST_F(FloodFilterTest, PassesControlFrames) {
  ASSERT_TRUE(limit_udp({FloodLimit::kAllPorts, kBlockingShift}));
  std::vector<std::uint8_t> frame = make_frame(IpProtocol::Udp, kFlooded);
  frame[offsetof(tunnel::DataHeader, option) + 2] =
      static_cast<std::uint8_t>(tunnel::FrameKind::Echo);
  frame.resize(16);

  EXPECT_TRUE(send_frame(frame));
}

TEST_F(FloodFilterTest, FiltersEachFrameOfASegmentedMessage) {
  ASSERT_TRUE(limit_udp({kFlooded.port, kBlockingShift}));
  std::vector<std::uint8_t> flood_frame = make_frame(IpProtocol::Udp, kFlooded);
  flood_frame.resize(1200);
  std::vector<std::uint8_t> reply_frame = make_frame(IpProtocol::Tcp, kFlooded);
  const Endpoint peer = socket->get_local_endpoint();
  socket->send_datagrams(std::array{Datagram{peer, flood_frame}, Datagram{peer, reply_frame}});

  pollfd readable{.fd = socket->get_descriptor(), .events = POLLIN};
  ASSERT_EQ(poll(&readable, 1, 5000), 1);
  const std::span<const Datagram> received = socket->receive_datagrams();
  ASSERT_EQ(received.size(), 1U);
  EXPECT_EQ(received.front().bytes.size(), reply_frame.size());
}

TEST_F(FloodFilterTest, AdmitsTheSampledShare) {
  ASSERT_TRUE(limit_udp({kFlooded.port, 2}));
  int passed_count = 0;
  for (int index = 0; index < 4000; ++index) {
    passed_count += send_packet(IpProtocol::Udp, kFlooded) ? 1 : 0;
  }

  EXPECT_NEAR(passed_count, 1000, 250) << "the tolerance is 9 standard deviations";
}

TEST_F(FloodFilterTest, ReplacesAFilterOfTheMaximumSize) {
  FloodLimits limits;
  for (std::uint8_t octet = 1; limits.size() < FloodLimiter::kMaxLimitCount; ++octet) {
    limits[{Ipv4Address(203, 0, 113, octet), IpProtocol::Tcp}] = {kFlooded.port, kBlockingShift};
  }
  ASSERT_TRUE(set_flood_limits(*socket, limits));
  ASSERT_TRUE(set_flood_limits(*socket, limits));

  for (const auto& [target, limit] : limits) {
    EXPECT_FALSE(send_packet(IpProtocol::Tcp, {target.public_address, limit.port}));
  }
}

TEST_F(FloodFilterTest, RemovesAnInheritedFilter) {
  ASSERT_TRUE(limit_udp({kFlooded.port, kBlockingShift}));
  EventLoop loop;
  FloodLimiter limiter;
  const FloodFilter filter(loop, *socket, limiter);

  EXPECT_TRUE(send_packet(IpProtocol::Udp, kFlooded));
}

}  // namespace
}  // namespace blocknat::agent
