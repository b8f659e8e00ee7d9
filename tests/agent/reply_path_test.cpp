// Time in which some or all replies are lost before they reach the host ends no hold (S10).

#include <gtest/gtest.h>

#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

/// The shortest hold in which the budget of probes suffices for one address and kBorderCount
/// borders.
constexpr Duration kHoldDuration = 15s;
constexpr Endpoint kFailedBorder = get_border_endpoint(5);

class ReplyPathTest : public testing::Test, public AgentHarness {
 protected:
  ReplyPathTest() {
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

TEST_F(ReplyPathTest, HoldEndsOnTimeWithoutAFault) {
  start_with_flow();
  advance_time(kHoldDuration + 1500ms);
  EXPECT_FALSE(has_record());
}

TEST_F(ReplyPathTest, HoldWaitsUntilTheRouterHasWithdrawnASilentBorder) {
  start_with_flow();
  border_replies.erase(kFailedBorder);
  advance_time(600s);
  std::erase(router_next_hops, kFailedBorder);
  expect_whole_hold_remains();
}

TEST_F(ReplyPathTest, HoldWaitsIfTheRouterReturnsToASilentBorder) {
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

TEST_F(ReplyPathTest, HoldWaitsWhileTheRouterLosesTheShareOfAHealthyBorder) {
  start_with_lease();
  advance_time(3s);
  router_next_hops.front() = Endpoint{};
  run_with_replies(200s);
  ASSERT_TRUE(send_request(1));
  advance_time(600s);
  EXPECT_TRUE(has_record());

  router_next_hops.front() = router_next_hops.back();
  advance_time(kHoldDuration + 15s);
  EXPECT_FALSE(has_record());
}

TEST_F(ReplyPathTest, HoldEndsOnTimeWhileABorderDropsPacketsToOtherPorts) {
  first_dropped_port = 2 * tunnel::AddressProbe::kDropRangeSize;
  start_with_flow();
  advance_time(kHoldDuration + 1500ms);
  EXPECT_FALSE(has_record());
}

TEST_F(ReplyPathTest, HoldWaitsWhileABorderDropsPacketsToItsPorts) {
  start_with_flow();
  advance_time(kHoldDuration / 2);
  first_dropped_port = tunnel::AddressProbe::kDropRangeSize;
  advance_time(600s);
  first_dropped_port.reset();
  advance_time(kHoldDuration / 2);
  EXPECT_TRUE(has_record());
  advance_time(kHoldDuration);
  EXPECT_FALSE(has_record());
}

TEST_F(ReplyPathTest, HoldWaitsWhileLargePacketsAreLost) {
  start_with_flow();
  max_probe_size = 1400;
  advance_time(600s);
  EXPECT_TRUE(has_record());

  max_probe_size = SIZE_MAX;
  advance_time(kHoldDuration + 15s);
  EXPECT_FALSE(has_record());
}

TEST_F(ReplyPathTest, OccasionalProbeLossDelaysNoHold) {
  start_with_lease();
  advance_time(3s);
  // One probe in 200 is lost.
  router_next_hops.resize(199, kFailedBorder);
  router_next_hops.emplace_back();
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(send_request(1));
    advance_time(kHoldDuration + 3s);
    ASSERT_FALSE(has_record()) << "round=" << round;
  }
}

TEST_F(ReplyPathTest, HoldWaitsFromTheStartOfALossTowardAHealthyBorder) {
  start_with_lease();
  const Endpoint next_hop = router_next_hops.front();
  for (int round = 0; round < 30; ++round) {
    advance_time(3s);
    ASSERT_TRUE(send_request(1));
    router_next_hops.front() = Endpoint{};
    advance_time(2 * kHoldDuration);
    ASSERT_TRUE(has_record()) << "round=" << round;
    router_next_hops.front() = next_hop;
    advance_time(kHoldDuration + 15s);
    ASSERT_FALSE(has_record()) << "round=" << round;
  }
}

TEST_F(ReplyPathTest, HoldWaitsWhileTheRouterLosesHalfOfTheFlowsTowardOneBorder) {
  // Four borders have two paths each, which the bits of AddressProbe::kPathMask select.
  committed.mutable_config()->mutable_borders()->DeleteSubrange(4, kBorderCount - 4);
  router_next_hops.resize(8);
  std::copy_n(router_next_hops.begin(), 4, router_next_hops.begin() + 4);
  start_with_lease();
  for (int round = 0; round < 10; ++round) {
    advance_time(3s);
    ASSERT_TRUE(send_request(1));
    router_next_hops.front() = Endpoint{};
    advance_time(20 * kHoldDuration);
    ASSERT_TRUE(has_record()) << "round=" << round;
    router_next_hops.front() = router_next_hops[4];
    advance_time(kHoldDuration + 15s);
    ASSERT_FALSE(has_record()) << "round=" << round;
  }
}

TEST_F(ReplyPathTest, RestartedAgentKeepsWatchingALostPath) {
  start_with_lease();
  // One path in 256 is lost, which routine probes often find only after a hold.
  router_next_hops.resize(256, kFailedBorder);
  router_next_hops.front() = Endpoint{};
  advance_time(300s);
  ASSERT_TRUE(send_request(1));
  advance_time(60s);
  for (int round = 0; round < 30; ++round) {
    ASSERT_TRUE(resume_process());
    advance_time(60s);
    ASSERT_TRUE(has_record()) << "round=" << round;
  }
  router_next_hops.front() = kFailedBorder;
  advance_time(3 * kHoldDuration);
  EXPECT_FALSE(has_record());
}

TEST_F(ReplyPathTest, RandomLossOfOneProbeInThirtyDelaysNoHoldForLong) {
  const std::vector<Endpoint> next_hops = router_next_hops;
  router_next_hops.clear();
  while (router_next_hops.size() < 29) {
    router_next_hops.push_back(next_hops[router_next_hops.size() % next_hops.size()]);
  }
  router_next_hops.emplace_back();
  start_with_flow();
  advance_time(2 * kHoldDuration);
  EXPECT_FALSE(has_record());
}

TEST_F(ReplyPathTest, HoldWaitsWhileTheRouterReturnsRepliesButNoProbe) {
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

TEST_F(ReplyPathTest, HoldWaitsWhileTheBordersHaveNoNextHopForProbes) {
  set_reply_flag(&tunnel::ProbeReply::loops_address_probes, false);
  set_reply_flag(&tunnel::ProbeReply::lacks_router_hop, true);
  start_with_flow();
  advance_time(600s);
  EXPECT_TRUE(has_record());
}

TEST_F(ReplyPathTest, SilentBorderDelaysHoldsForALimitedTimeWithoutProbes) {
  set_reply_flag(&tunnel::ProbeReply::loops_address_probes, false);
  start_with_flow();
  border_replies.erase(kFailedBorder);
  advance_time(180s);
  expect_whole_hold_remains();
}

TEST_F(ReplyPathTest, HoldWaitsForTheEndOfAnOutageBeyondTheRouter) {
  start_with_flow();
  advance_time(3s);
  set_reply_flag(&tunnel::ProbeReply::is_uplink_idle, true);
  set_reply_flag(&tunnel::ProbeReply::suspects_uplink_outage, true);
  advance_time(600s);
  border_replies.at(kFailedBorder).is_uplink_idle = false;
  expect_whole_hold_remains();
}

TEST_F(ReplyPathTest, AgentReturnsTheLastUplinkHistoryToBordersThatHaveLostIt) {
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

TEST_F(ReplyPathTest, IdleUplinksAloneDelayNoHold) {
  set_reply_flag(&tunnel::ProbeReply::is_uplink_idle, true);
  start_with_flow();
  advance_time(kHoldDuration + 1500ms);
  EXPECT_FALSE(has_record());
}

TEST_F(ReplyPathTest, HairpinnedRepliesDoNotHideARouterOutageFromANewAgent) {
  router_next_hops.clear();
  set_reply_flag(&tunnel::ProbeReply::is_uplink_idle, true);
  start_with_flow();
  run_with_replies(60s);
  EXPECT_FALSE(get_host().get_addresses().is_unverified());

  set_reply_flag(&tunnel::ProbeReply::is_uplink_idle, false);
  run_with_replies(10s);
  EXPECT_TRUE(get_host().get_addresses().is_unverified());
}

TEST_F(ReplyPathTest, RestartedAgentRemembersThatTheRouterReturnsProbes) {
  start_with_flow();
  router_next_hops.clear();
  ASSERT_TRUE(resume_process());
  run_with_replies(60s);
  EXPECT_EQ(get_host().get_addresses().count_unreachable_addresses(), 1U);
}

class ManyAddressesTest : public ReplyPathTest {
 protected:
  /// 12 probes for each of 16 borders at 2 a second, and PartialLossMonitor::kDetectionDelay.
  static constexpr Duration kSampleDuration = 99s;

  void start_with_addresses(std::uint32_t address_count) {
    start_with_lease();
    committed.mutable_config()->mutable_gateways(0)->set_floor_ports_per_vm(64 * address_count);
    for (std::uint32_t index = 1; index < address_count; ++index) {
      add_lease(1 + index);
      committed.mutable_leases()->rbegin()->set_address(kPublicAddress.get_value() + index);
    }
    commit();
    advance_time(PartialLossMonitor::kMaxHoldDuration);
    ASSERT_EQ(get_host().get_translator().list_public_addresses().size(), address_count);
    ASSERT_TRUE(send_request(1));
  }

  void expect_hold_ends_after(Duration duration) {
    advance_time(duration - 500ms);
    EXPECT_TRUE(has_record());
    advance_time(2s);
    EXPECT_FALSE(has_record());
  }
};

TEST_F(ManyAddressesTest, ShortHoldLastsUntilItsAddressHasHadItsProbes) {
  start_with_addresses(8);
  expect_hold_ends_after(kSampleDuration);
}

TEST_F(ManyAddressesTest, DefaultHoldEndsOnTime) {
  set_hold_duration(PartialLossMonitor::kMaxHoldDuration);
  start_with_addresses(30);
  expect_hold_ends_after(PartialLossMonitor::kMaxHoldDuration);
}

TEST_F(ManyAddressesTest, HoldWithinTheTransitTimeEndsOnTime) {
  set_hold_duration(4s);
  start_with_addresses(8);
  expect_hold_ends_after(4s);
}

TEST_F(ManyAddressesTest, HoldJustAboveTheTransitTimeAwaitsItsProbes) {
  set_hold_duration(4100ms);
  start_with_addresses(8);
  expect_hold_ends_after(kSampleDuration);
}

TEST_F(ManyAddressesTest, RestartEndsNoHoldThatAwaitsItsProbes) {
  start_with_addresses(8);
  advance_time(kSampleDuration / 2);
  ASSERT_TRUE(resume_process());
  advance_time(kSampleDuration / 2 - 1s);
  EXPECT_TRUE(has_record());
  advance_time(kSampleDuration / 2);
  EXPECT_FALSE(has_record());
}

TEST_F(ManyAddressesTest, ShortHoldWaitsFromTheStartOfALossTowardAHealthyBorder) {
  start_with_addresses(8);
  const Endpoint next_hop = router_next_hops.front();
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(send_request(1));
    router_next_hops.front() = Endpoint{};
    advance_time(2 * kSampleDuration);
    ASSERT_TRUE(has_record()) << "round=" << round;
    router_next_hops.front() = next_hop;
    advance_time(2 * kSampleDuration);
    ASSERT_FALSE(has_record()) << "round=" << round;
  }
}

TEST(PartialLossMonitorTest, MinimumHoldFallsOnlyAsFasterProbesAreSent) {
  PartialLossMonitor monitor(/*seed=*/1);
  PartialLossMonitor::Heartbeat heartbeat{.hold_duration = 5s, .border_count = 4};
  MonotonicTime current_time;
  const auto run_heartbeats = [&](int count) {
    for (int index = 0; index < count; ++index) {
      for (const auto& probe : monitor.handle_heartbeat(heartbeat, current_time += 1s).probes) {
        monitor.handle_answer(kFailedBorder.address, probe);
      }
    }
    return monitor.get_min_hold_duration(heartbeat) - PartialLossMonitor::kDetectionDelay;
  };
  for (std::uint32_t index = 0; index < 16; ++index) {
    heartbeat.addresses[Ipv4Address(kPublicAddress.get_value() + index)] = true;
  }
  EXPECT_EQ(run_heartbeats(100), 48s);

  heartbeat.addresses = {{kPublicAddress, true}};
  EXPECT_EQ(run_heartbeats(1), 33s);
  EXPECT_EQ(run_heartbeats(2), 3s);
}

}  // namespace
}  // namespace blocknat::agent
