// A reply that the agent fragments has reached its VM, so it is no part of a flood.

#include <gtest/gtest.h>

#include "packet/checksum.h"
#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

class FragmentedRepliesTest : public testing::Test, public AgentHarness {
 protected:
  FragmentedRepliesTest() {
    start_with_lease();
    request_ = send_request(4000).value();
  }

  /// Delivers datagrams above `vm_mtu` and without DF, during one interval with a backlog.
  void saturate_agent(Endpoint sender) {
    const FloodLimiter::QueueState queue{.size = FloodLimiter::kMinFloodPacketCount};
    core->get_flood_limiter().update_limits(queue, current_time);
    const Bytes payload(2000);
    const std::size_t size = sizeof(Ipv4Header) + sizeof(UdpHeader) + payload.size();
    deliver_frames([&](Bundler& bundler) {
      for (std::size_t index = 0; index < FloodLimiter::kMinSampleCount; ++index) {
        std::uint8_t* const packet =
            tunnel::append_data(bundler, request_.border, kHostId, request_.lease_id, size);
        build_udp_packet({packet, size}, sender, request_.public_endpoint, payload);
        view_header<Ipv4Header>(packet).fragmentation.set(0);
        fill_ipv4_checksum(packet);
      }
    });
    core->get_flood_limiter().update_limits(queue, current_time + FloodLimiter::kInterval);
  }

  TunneledPacket request_;
};

TEST_F(FragmentedRepliesTest, SolicitedRepliesStartNoLimit) {
  saturate_agent(kServer);

  EXPECT_EQ(vm_packets.size(), 2 * FloodLimiter::kMinSampleCount);
  EXPECT_TRUE(core->get_flood_limiter().get_limits().empty());
}

TEST_F(FragmentedRepliesTest, UnsolicitedDatagramsStartALimit) {
  saturate_agent({kServer.address, 54});

  EXPECT_TRUE(core->get_flood_limiter().get_limits().contains({kPublicAddress, IpProtocol::Udp}));
}

}  // namespace
}  // namespace blocknat::agent
