#include "border_runtime/probe_steering.h"

#include <gtest/gtest.h>

#include <vector>

#include "protocol/tunnel.h"

namespace blocknat::border {
namespace {

constexpr Endpoint kAnyPort{Ipv4Address(127, 0, 0, 1), 0};

TEST(ProbeSteeringTest, ProbesHaveTheirOwnSocketAndDataKeepsItsWorker) {
  constexpr std::size_t kSenderCount = 24;
  const auto probe_socket = DatagramSocket::open({.local = kAnyPort, .shares_port = true}).value();
  const Endpoint tunnel = probe_socket->get_local_endpoint();
  ASSERT_TRUE(steer_probes(*probe_socket, /*worker_count=*/2));
  const std::array workers{DatagramSocket::open({.local = tunnel, .shares_port = true}).value(),
                           DatagramSocket::open({.local = tunnel, .shares_port = true}).value()};

  for (std::size_t index = 0; index < kSenderCount; ++index) {
    const auto sender = DatagramSocket::open({.local = kAnyPort, .max_bundle_size = 0}).value();
    Bundler bundler(*sender);
    tunnel::append_control(bundler, tunnel, tunnel::Probe{HostId(1)});
    tunnel::append_control(bundler, tunnel, tunnel::FlowRateReport{HostId(1)});
    for (const std::size_t size : {tunnel::kControlFrameSize - tunnel::kDataHeaderSize, 100UL}) {
      std::fill_n(tunnel::append_data(bundler, tunnel, HostId(1), LeaseId(1), size), size, 0);
    }
    bundler.flush();
  }

  EXPECT_EQ(probe_socket->discard_queued(), 2 * kSenderCount);
  const std::size_t first_count = workers[0]->discard_queued();
  EXPECT_EQ(first_count + workers[1]->discard_queued(), 2 * kSenderCount);
  EXPECT_EQ(first_count % 2, 0U);
  EXPECT_NE(first_count % (2 * kSenderCount), 0U) << "one worker got every sender";
}

}  // namespace
}  // namespace blocknat::border
