// A host to which no reply can come refuses new connections, and no other host does.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

class IsolationTest : public testing::Test, public AgentHarness {
 protected:
  IsolationTest() {
    committed.mutable_config()->mutable_gateways(0)->mutable_gateway()->set_udp_timeout_ms(600'000);
    for (auto& [endpoint, reply] : border_replies) {
      reply.loops_address_probes = true;
      router_next_hops.push_back(endpoint);
    }
    all_replies_ = border_replies;
    start_with_lease();
    advance_time(3s);
    flow = send_request(1).value();
  }

  /// Only the first `count` borders answer.
  void keep_borders(std::size_t count) {
    border_replies = {all_replies_.begin(), std::next(all_replies_.begin(), count)};
  }

  std::uint64_t count_refusals() const {
    return get_host().get_translator().get_counters().refusals[nat::RefusalReason::NoBorder];
  }

  /// Opens a flow every 500 ms, and returns how many of them were refused.
  std::uint64_t open_flows(Duration duration) {
    const std::uint64_t old_count = count_refusals();
    for (Duration elapsed{}; elapsed < duration; elapsed += 500ms) {
      advance_time(500ms);
      send_request(++last_port_);
    }
    return count_refusals() - old_count;
  }

  TunneledPacket flow;

 private:
  std::map<Endpoint, tunnel::ProbeReply> all_replies_;
  std::uint16_t last_port_ = 1;
};

TEST_F(IsolationTest, RefusesOnlyNewFlowsFromAFewSecondsIntoTheOutageUntilABorderAnswers) {
  keep_borders(0);
  EXPECT_EQ(open_flows(3s), 0U);
  open_flows(2s);
  vm_packets.clear();
  EXPECT_EQ(open_flows(10s), 20U);
  EXPECT_EQ(vm_packets.size(), 20U);
  EXPECT_TRUE(send_request(1));

  keep_borders(kBorderCount);
  advance_time(1100ms);
  EXPECT_EQ(open_flows(3s), 0U);
}

// An expected failure: the bug is open.
TEST_F(IsolationTest, KeepsRefusingAfterAReload) {
  keep_borders(0);
  open_flows(10s);
  ASSERT_EQ(open_flows(4s), 8U);

  ASSERT_TRUE(reload_process());
  const std::uint64_t refusal_count = open_flows(4s);

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal_count, 8U) << "N697", "N697");
  open_flows(2s);
  EXPECT_EQ(open_flows(4s), 8U);
}

TEST_F(IsolationTest, BordersThatDoNotForwardCountAsAbsent) {
  for (auto& [endpoint, reply] : border_replies) {
    reply.is_forwarding = false;
  }
  open_flows(6s);
  EXPECT_EQ(open_flows(1s), 2U);
}

TEST_F(IsolationTest, OneBorderThatTheRouterUsesSuffices) {
  keep_borders(1);
  router_next_hops.resize(1);
  EXPECT_EQ(open_flows(15s), 0U);
}

TEST_F(IsolationTest, RepeatedShortOutagesRefuseNothing) {
  for (int outage = 0; outage < 5; ++outage) {
    keep_borders(0);
    EXPECT_EQ(open_flows(2s), 0U);
    keep_borders(kBorderCount);
    EXPECT_EQ(open_flows(1s), 0U);
  }
}

TEST_F(IsolationTest, RepliesOutweighUnansweredProbes) {
  keep_borders(0);
  for (int second = 0; second < 10; ++second) {
    ASSERT_TRUE(send_reply(flow));
    EXPECT_EQ(open_flows(1s), 0U);
  }
}

TEST_F(IsolationTest, StallOfTheAgentDoesNotCountAsAnOutage) {
  keep_borders(0);
  open_flows(1500ms);
  current_time += 10s;
  EXPECT_EQ(open_flows(2s), 0U);
}

TEST_F(IsolationTest, RefusesInAZoneWhoseBordersTheRouterHasLeft) {
  keep_borders(5);
  router_next_hops.erase(router_next_hops.begin(), router_next_hops.begin() + 5);
  open_flows(7s);
  EXPECT_EQ(open_flows(2s), 4U);

  keep_borders(kBorderCount);
  advance_time(2100ms);
  EXPECT_EQ(open_flows(2s), 0U);
}

TEST_F(IsolationTest, LostAddressProbesAloneRefuseNothing) {
  router_next_hops.clear();
  EXPECT_EQ(open_flows(15s), 0U);
}

}  // namespace
}  // namespace blocknat::agent
