// A server discards a datagram whose fragments arrive far apart, so they all take one border.

#include <gtest/gtest.h>

#include <set>

#include "packet/checksum.h"
#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

class FragmentOrderTest : public testing::Test, public AgentHarness {};

TEST_F(FragmentOrderTest, FragmentsUnderEachLeaseTakeTheBorderOfTheirFlow) {
  start_with_lease();
  add_lease(2);
  commit();
  const Endpoint flow_border = send_request(4000).value().border;
  // These flows need both leases.
  for (std::uint16_t source_port = 5000; source_port < 5100; ++source_port) {
    send_request(source_port);
  }
  advance_time(100ms);
  tunneled_packets.clear();

  // The identifications run through the ports of both leases.
  const Bytes payload(4000);
  for (int index = 0; index < 128; ++index) {
    Bytes buffer(4100);
    const std::array packets = {build_udp_packet(buffer, {kVmAddress, 4000}, kServer, payload)};
    view_header<Ipv4Header>(buffer.data()).fragmentation.set(0);
    fill_ipv4_checksum(buffer.data());
    core->handle_device_packets(kVmId, packets, current_time);
  }

  std::set<LeaseId> lease_ids;
  std::set<Endpoint> borders;
  for (const TunneledPacket& fragment : tunneled_packets) {
    lease_ids.insert(fragment.lease_id);
    borders.insert(fragment.border);
  }
  EXPECT_EQ(lease_ids.size(), 2);
  EXPECT_EQ(borders, std::set{flow_border});
}

}  // namespace
}  // namespace blocknat::agent
