// Time in which replies cannot reach the host ends no hold (S10).

#include <gtest/gtest.h>

#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

constexpr Duration kHoldDuration = 15s;
constexpr Endpoint kFailedBorder = get_border_endpoint(5);
constexpr Endpoint kLaggingBorder = get_border_endpoint(5);

class ReplyLossTest : public testing::Test, public AgentHarness {
 protected:
  ReplyLossTest() {
    set_hold_duration(kHoldDuration);
    for (auto& [endpoint, reply] : border_replies) {
      reply.loops_address_probes = true;
      router_next_hops.push_back(endpoint);
    }
  }

  void set_hold_duration(Duration duration) {
    committed.mutable_config()->mutable_gateways(0)->mutable_gateway()->set_udp_timeout_ms(
        to_milliseconds(duration - kReuseDelay));
  }

  void start_with_flow() {
    start_with_lease();
    advance_time(3s);
    ASSERT_TRUE(send_request(1));
  }

  void set_reply_flag(bool tunnel::ProbeReply::* flag, bool value) {
    for (auto& [endpoint, reply] : border_replies) {
      reply.*flag = value;
    }
  }

  void set_border_revisions(tunnel::LogPosition revision) {
    for (auto& [endpoint, reply] : border_replies) {
      reply.revision = revision;
    }
  }

  bool has_record() const {
    const nat::TranslatorCounters counters = get_host().get_translator().get_counters();
    return counters.live_flow_count + counters.held_tuple_count != 0;
  }

  /// Expects that the record lasts a whole timeout and reuse_delay from now, less the second for
  /// which the flow was heard, and then ends.
  void expect_whole_hold_remains() {
    advance_time(kHoldDuration - 1500ms);
    EXPECT_TRUE(has_record());
    advance_time(15s);
    EXPECT_FALSE(has_record());
  }

  /// Delivers a reply to a second flow each second.
  void run_with_replies(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      ASSERT_TRUE(send_reply(send_request(2).value()));
      advance_time(1s);
    }
  }
};

TEST_F(ReplyLossTest, HoldEndsOnTimeWithoutAFault) {
  start_with_flow();
  advance_time(kHoldDuration + 1500ms);
  EXPECT_FALSE(has_record());
}

TEST_F(ReplyLossTest, HoldWaitsWhileTheRouterReturnsNoProbe) {
  start_with_flow();
  const std::vector<Endpoint> next_hops = std::exchange(router_next_hops, {});
  advance_time(600s);
  router_next_hops = next_hops;
  expect_whole_hold_remains();
}

TEST_F(ReplyLossTest, HoldWaitsWhileABorderThatTheRouterUsesLacksItsLease) {
  set_border_revisions({2, 0});
  border_replies.at(kLaggingBorder).revision = {1, 1};
  router_next_hops = {kLaggingBorder};
  start_with_lease();
  advance_time(1s * kBorderCount);
  ASSERT_TRUE(send_request(1));
  advance_time(600s);
  set_border_revisions({2, 0});
  expect_whole_hold_remains();
}

TEST_F(ReplyLossTest, HoldWithinTheTransitTimeLastsTheMinimum) {
  set_hold_duration(kReuseDelay + 100ms);
  start_with_flow();
  advance_time(4900ms);
  EXPECT_TRUE(has_record());
  advance_time(3s);
  EXPECT_FALSE(has_record());
}

TEST_F(ReplyLossTest, HoldWaitsWhileTheRouterReturnsRepliesButNoProbe) {
  const std::vector<Endpoint> next_hops = std::exchange(router_next_hops, {});
  start_with_flow();
  run_with_replies(10s);
  ASSERT_TRUE(get_host().get_addresses().is_unverified());
  advance_time(600s);
  EXPECT_EQ(get_host().get_translator().get_counters().live_flow_count, 0U);
  EXPECT_TRUE(has_record());

  router_next_hops = next_hops;
  advance_time(kHoldDuration + 15s);
  EXPECT_FALSE(has_record());
}

TEST_F(ReplyLossTest, HoldWaitsWhileTheBordersHaveNoNextHopForProbes) {
  set_reply_flag(&tunnel::ProbeReply::loops_address_probes, false);
  set_reply_flag(&tunnel::ProbeReply::lacks_router_hop, true);
  start_with_flow();
  advance_time(600s);
  EXPECT_TRUE(has_record());
}

TEST_F(ReplyLossTest, HoldWaitsUntilTheRouterHasWithdrawnASilentBorder) {
  start_with_flow();
  border_replies.erase(kFailedBorder);
  advance_time(600s);
  std::erase(router_next_hops, kFailedBorder);
  expect_whole_hold_remains();
}

TEST_F(ReplyLossTest, HoldWaitsIfTheRouterReturnsToASilentBorder) {
  border_replies.erase(kFailedBorder);
  std::erase(router_next_hops, kFailedBorder);
  start_with_flow();
  advance_time(30s);
  ASSERT_FALSE(has_record());
  ASSERT_TRUE(send_request(1));
  router_next_hops.push_back(kFailedBorder);
  advance_time(600s);
  EXPECT_TRUE(has_record());
}

TEST_F(ReplyLossTest, SilentBorderDelaysHoldsForALimitedTimeWithoutProbes) {
  set_reply_flag(&tunnel::ProbeReply::loops_address_probes, false);
  start_with_flow();
  border_replies.erase(kFailedBorder);
  advance_time(180s);
  expect_whole_hold_remains();
}

TEST_F(ReplyLossTest, HoldWaitsForTheEndOfAnOutageBeyondTheRouter) {
  start_with_flow();
  advance_time(3s);
  set_reply_flag(&tunnel::ProbeReply::is_uplink_idle, true);
  set_reply_flag(&tunnel::ProbeReply::suspects_uplink_outage, true);
  advance_time(600s);
  border_replies.at(kFailedBorder).is_uplink_idle = false;
  expect_whole_hold_remains();
}

TEST_F(ReplyLossTest, AgentReturnsTheLastUplinkHistoryToBordersThatHaveLostIt) {
  using enum tunnel::UplinkHistory;
  const auto run_with_history = [&](tunnel::UplinkHistory history) {
    for (auto& [endpoint, reply] : border_replies) {
      reply.uplink_history = history;
    }
    reported_uplink_histories.clear();
    advance_time(2s * kBorderCount);
    return std::set(reported_uplink_histories.begin(), reported_uplink_histories.end());
  };
  start_with_lease();
  for (const tunnel::UplinkHistory history : {Outage, SteadyTraffic}) {
    EXPECT_TRUE(run_with_history(history).empty());
    EXPECT_EQ(run_with_history(Unknown), std::set{history});
  }
  run_with_history(NoSteadyTraffic);
  EXPECT_TRUE(run_with_history(Unknown).empty());
}

TEST_F(ReplyLossTest, IdleUplinksAloneDelayNoHold) {
  set_reply_flag(&tunnel::ProbeReply::is_uplink_idle, true);
  start_with_flow();
  advance_time(kHoldDuration + 1500ms);
  EXPECT_FALSE(has_record());
}

TEST_F(ReplyLossTest, HairpinnedRepliesDoNotHideARouterOutageFromANewAgent) {
  router_next_hops.clear();
  set_reply_flag(&tunnel::ProbeReply::is_uplink_idle, true);
  start_with_flow();
  run_with_replies(60s);
  EXPECT_FALSE(get_host().get_addresses().is_unverified());

  set_reply_flag(&tunnel::ProbeReply::is_uplink_idle, false);
  run_with_replies(10s);
  EXPECT_TRUE(get_host().get_addresses().is_unverified());
}

TEST_F(ReplyLossTest, RestartedAgentRemembersThatTheRouterReturnsProbes) {
  start_with_flow();
  router_next_hops.clear();
  ASSERT_TRUE(resume_process());
  run_with_replies(60s);
  EXPECT_EQ(get_host().get_addresses().count_unreachable_addresses(), 1U);
}

}  // namespace
}  // namespace blocknat::agent
