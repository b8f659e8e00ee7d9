#include "agent/paths/direct_egress.h"

#include <gtest/gtest.h>

#include <vector>

namespace blocknat::agent {
namespace {

constexpr HostId kHostId{1};
constexpr std::array<Ipv4Address, 3> kAddresses{
    {{203, 0, 113, 1}, {203, 0, 113, 2}, {203, 0, 113, 3}}};

class DirectEgressTest : public testing::Test {
 protected:
  DirectEgressTest() {
    egress.handle_permit({kHostId, egress.make_request(kHostId, {}, 10s).token, kAddresses[0]});
  }

  /// Runs one heartbeat on two routes, of which `working_route_count` return a probe.
  std::size_t run_heartbeat(int working_route_count) {
    std::vector<tunnel::AddressProbe> probes;
    egress.probe_addresses(
        kHostId, kAddresses,
        [&](const tunnel::AddressProbe& probe, Ipv4Address /*source*/) {
          probes.push_back(probe);
          return 2;
        },
        current_time += 1s);
    for (const tunnel::AddressProbe& probe : probes) {
      for (int route = 0; route < working_route_count; ++route) {
        egress.handle_probe_answer(probe);
      }
    }
    return probes.size();
  }

  DirectEgress egress{1};
  MonotonicTime current_time;
};

TEST_F(DirectEgressTest, ReportsOnlyRecentPacketsBeyondThoseReceived) {
  EXPECT_EQ(egress.take_unanswered_count(1000, 100, current_time += 1s), 0U);
  EXPECT_EQ(egress.take_unanswered_count(1300, 200, current_time += 1s), 200U);
  EXPECT_EQ(egress.take_unanswered_count(1400, 900, current_time += 1s), 0U);
  EXPECT_EQ(egress.take_unanswered_count(1400, 100, current_time += 1s), 0U);
  EXPECT_EQ(egress.take_unanswered_count(2000, 100, current_time += 5s), 0U);
}

TEST_F(DirectEgressTest, PermitRunsFromItsOwnRequest) {
  const std::uint64_t late_token = egress.make_request(kHostId, {}, 11s).token;
  const std::uint64_t token = egress.make_request(kHostId, {}, 20s).token;

  egress.handle_permit({kHostId, late_token, kAddresses[0]});
  EXPECT_EQ(egress.get_permit_deadline(), 13s);
  egress.handle_permit({kHostId, token, kAddresses[0]});
  EXPECT_EQ(egress.get_permit_deadline(), 23s);
}

TEST_F(DirectEgressTest, AddressNeedsAnAnswerFromEveryRoute) {
  for (int heartbeat = 0; heartbeat <= DirectEgress::kMaxFailureCount; ++heartbeat) {
    run_heartbeat(1);
  }
  EXPECT_TRUE(egress.get_accepted_addresses().empty());
  EXPECT_EQ(egress.count_rejected_addresses(), 3U);
  EXPECT_EQ(run_heartbeat(2), 0U);
  current_time += DirectEgress::kRejectedProbeInterval;
  run_heartbeat(2);
  EXPECT_EQ(egress.get_accepted_addresses().size(), 3U);
  EXPECT_EQ(egress.count_rejected_addresses(), 0U);
}

TEST_F(DirectEgressTest, NewRouteMakesRejectedAddressesBeProbedAtOnce) {
  for (int index = 0; index <= DirectEgress::kMaxFailureCount; ++index) {
    run_heartbeat(0);
  }
  ASSERT_EQ(egress.count_rejected_addresses(), 3U);
  egress.discard_probe_results();
  EXPECT_EQ(run_heartbeat(2), 3U);
  EXPECT_EQ(egress.get_accepted_addresses().size(), 3U);
}

TEST_F(DirectEgressTest, OneLostProbeTestsEveryAddress) {
  run_heartbeat(2);
  EXPECT_EQ(run_heartbeat(0), 1U);
  EXPECT_EQ(run_heartbeat(0), 3U);
  run_heartbeat(0);
  EXPECT_TRUE(egress.get_accepted_addresses().empty());
}

}  // namespace
}  // namespace blocknat::agent
