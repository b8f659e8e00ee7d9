#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "state/resources/underlay.h"
#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

class BorderSelectionTest : public testing::Test, public AgentHarness {
 protected:
  void SetUp() override {
    start_with_lease();
    first_request = send_request(4000).value();
  }

  /// Sends a packet every 10 ms and returns the border of the last one.
  Endpoint send_traffic(Duration duration) {
    for (Duration elapsed = 0s; elapsed < duration; elapsed += 10ms) {
      advance_time(10ms);
      EXPECT_TRUE(send_request(4000));
    }
    return tunneled_packets.back().border;
  }

  TunneledPacket first_request;
};

TEST_F(BorderSelectionTest, LeavesSilentBorderWithin300MillisecondsAndReturns) {
  auto silent_border = border_replies.extract(first_request.border);
  EXPECT_NE(send_traffic(300ms), first_request.border);

  border_replies.insert(std::move(silent_border));
  EXPECT_EQ(send_traffic(2 * ReportScheduler::kHeartbeatInterval), first_request.border);
}

TEST_F(BorderSelectionTest, KernelProgramHasStandbyBordersBesideTheOnlyHealthyOne) {
  const Endpoint healthy_border = first_request.border;
  const auto list_routes = [&] {
    send_traffic(30s);
    return core->get_border_selection().kernel_endpoints;
  };
  for (auto& [border, reply] : border_replies) {
    reply.prefers_others = border != healthy_border;
  }
  const auto routes = list_routes();
  EXPECT_THAT(routes,
              testing::ElementsAre(healthy_border, healthy_border, testing::Ne(healthy_border),
                                   testing::Ne(healthy_border)));
  EXPECT_NE(routes[2], routes[3]);

  for (auto& [border, reply] : border_replies) {
    reply.is_forwarding = border == healthy_border;
  }
  EXPECT_THAT(list_routes(), testing::Each(healthy_border));
}

TEST_F(BorderSelectionTest, StaysInItsZoneWhileHalfOfItsBordersAreHealthy) {
  proto::HostConfig& config = *committed.mutable_config();
  config.mutable_host()->set_zone("a");
  std::vector<Endpoint> local_borders;
  for (proto::Border& border : *config.mutable_borders()) {
    const auto& selected = core->get_border_selection().endpoints;
    const bool is_local =
        local_borders.size() < 4 && std::ranges::count(selected, get_underlay(border)) == 0;
    border.set_zone(is_local ? "a" : "b");
    if (is_local) {
      local_borders.push_back(get_underlay(border));
    }
  }
  commit();
  const auto count_local_selections = [&] {
    send_traffic(30s);
    return std::ranges::count_if(
        std::span(core->get_border_selection().endpoints).first(kSelectedBorderCount),
        [&](Endpoint border) { return std::ranges::count(local_borders, border) != 0; });
  };
  EXPECT_EQ(count_local_selections(), 2);
  border_replies.erase(local_borders[0]);
  border_replies.erase(local_borders[1]);
  EXPECT_EQ(count_local_selections(), 2);
  EXPECT_THAT(local_borders,
              testing::Not(testing::Contains(core->get_border_selection().kernel_endpoints[2])));
  border_replies.erase(local_borders[2]);
  EXPECT_EQ(count_local_selections(), 0);
}

TEST_F(BorderSelectionTest, AvoidsABorderUntilItsNoticeExpiresOrIsRevoked) {
  const Endpoint border = first_request.border;
  send_notice({Ipv4Address(10, 9, 9, 9), 6081}, border, 1s);
  EXPECT_EQ(send_traffic(10ms), border);

  send_notice(get_border_endpoint(1), border, 1s);
  EXPECT_NE(send_traffic(10ms), border);
  EXPECT_NE(send_traffic(980ms), border);
  EXPECT_EQ(send_traffic(20ms), border);

  send_notice(get_border_endpoint(1), border, 1s);
  send_notice(get_border_endpoint(1), border, 0s);
  EXPECT_EQ(send_traffic(10ms), border);
}

TEST_F(BorderSelectionTest, RepeatsOnlyAnUnansweredQueryAndOnlyTwice) {
  const TunneledPacket unanswered = send_request(4001).value();
  ASSERT_TRUE(send_reply(first_request));
  advance_time(100ms);
  tunneled_packets.clear();

  send_notice(get_border_endpoint(1), first_request.border, 5s);
  for (const auto [delay, expected_count] :
       {std::pair{79ms, 0U}, {2ms, 1U}, {510ms, 1U}, {20ms, 2U}, {2000ms, 2U}}) {
    advance_time(delay);
    EXPECT_EQ(tunneled_packets.size(), expected_count);
  }
  for (const TunneledPacket& packet : tunneled_packets) {
    EXPECT_EQ(packet.public_endpoint, unanswered.public_endpoint);
    EXPECT_NE(packet.border, first_request.border);
  }
}

TEST_F(BorderSelectionTest, FlappingBorderCausesTwoRepeatsOfEachUnansweredQuery) {
  ASSERT_TRUE(send_reply(first_request));
  for (std::uint16_t step = 0; step < 60; ++step) {
    ASSERT_TRUE(send_request(5000 + step % 8));
    advance_time(100ms);
    send_notice(get_border_endpoint(1), first_request.border, 500ms);
    advance_time(900ms);
    ASSERT_EQ(core->get_counters().repeated_packets, 2U * (step + 1));
  }
}

TEST_F(BorderSelectionTest, RepeatsThePathCheckOfAnySilentBorderUntilItReturns) {
  for (std::uint32_t border_id = 1; border_id <= kBorderCount; ++border_id) {
    const Endpoint border = get_border_endpoint(border_id);
    send_traffic(10s);
    auto silent_border = border_replies.extract(border);
    advance_time(1600ms);
    EXPECT_GE(std::ranges::count(path_checks, border.address), 2) << border_id;

    path_checks.clear();
    advance_time(tunnel::PathCheck::kLifetime);
    EXPECT_GE(path_checks.size(), 2U);

    path_checks.clear();
    return_path_check(border);
    advance_time(tunnel::PathCheck::kLifetime - 1ms);
    EXPECT_TRUE(path_checks.empty());
    border_replies.insert(std::move(silent_border));
  }
}

TEST_F(BorderSelectionTest, RepeatsThePathCheckSoonAfterASilentBorderHasRestarted) {
  const Endpoint border = first_request.border;
  border_replies.erase(border);
  send_traffic(2s);
  send_notice(get_border_endpoint(1), border, 5s);
  send_traffic(1s);
  path_check_destinations.clear();

  send_notice(get_border_endpoint(1), border, 0s);
  advance_time(400ms);

  EXPECT_EQ(std::ranges::count(path_check_destinations, tunneled_packets.back().border), 3);
}

TEST_F(BorderSelectionTest, SendsPathChecksThroughEveryRankedBorder) {
  border_replies.erase(first_request.border);

  send_traffic(2s);

  EXPECT_EQ(std::set(path_check_destinations.begin(), path_check_destinations.end()).size(),
            std::min<std::size_t>(kBorderCount - 1, kRankedBorderCount));
}

TEST_F(BorderSelectionTest, RedirectsARecoveredBordersRelayWhenAnotherBorderFallsSilent) {
  auto recovered_border = border_replies.extract(first_request.border);
  const Endpoint relay = send_traffic(2s);
  border_replies.insert(std::move(recovered_border));
  send_traffic(1100ms);
  path_checks.clear();
  path_check_destinations.clear();

  border_replies.erase(relay);
  send_traffic(1500ms);

  EXPECT_THAT(path_checks, testing::Contains(first_request.border.address));
  EXPECT_THAT(path_check_destinations, testing::Not(testing::Contains(relay)));
  path_checks.clear();
  send_traffic(5s);
  EXPECT_THAT(path_checks, testing::Each(relay.address));
}

TEST_F(BorderSelectionTest, OnlyAResumedAgentReportsASilentBorderToEveryOther) {
  const auto count_informed_borders = [&] {
    path_check_destinations.clear();
    auto silent_border = border_replies.extract(first_request.border);
    send_traffic(1s);
    border_replies.insert(std::move(silent_border));
    return std::set(path_check_destinations.begin(), path_check_destinations.end()).size();
  };
  ASSERT_TRUE(resume_process());
  send_traffic(200ms);
  EXPECT_EQ(count_informed_borders(), kBorderCount - 1);

  send_traffic(5s);
  EXPECT_EQ(count_informed_borders(), kRankedBorderCount);
}

TEST_F(BorderSelectionTest, ReloadedAgentAvoidsAFailedBorderUntilItAnswers) {
  auto silent_border = border_replies.extract(first_request.border);
  ASSERT_NE(send_traffic(1s), first_request.border);
  ASSERT_EQ(core->get_borders().list_failed_borders().size(), 1U);

  ASSERT_TRUE(reload_process());

  EXPECT_NE(send_request(4000).value().border, first_request.border);
  border_replies.insert(std::move(silent_border));
  EXPECT_EQ(send_traffic(2s), first_request.border);
}

TEST_F(BorderSelectionTest, AvoidsALaggingBorderWhileAllAreReportedDown) {
  for (const auto& [border, reply] : border_replies) {
    send_notice(get_border_endpoint(1), border, 5s);
  }
  ASSERT_EQ(send_traffic(10ms), first_request.border);

  send_fenced(first_request, committed.revision().sequence() - 1);
  EXPECT_NE(send_traffic(1s), first_request.border);

  border_replies[first_request.border].revision = {1, committed.revision().sequence()};
  EXPECT_EQ(send_traffic(2s), first_request.border);
}

TEST_F(BorderSelectionTest, HostWithAnIdleFlowReportsAnySilentBorderWithin1600Milliseconds) {
  committed.mutable_config()->mutable_gateways(0)->mutable_gateway()->set_udp_timeout_ms(3'600'000);
  commit();
  for (std::uint32_t border_id = 1; border_id <= kBorderCount; ++border_id) {
    const Endpoint border = get_border_endpoint(border_id);
    // The fault follows the border's last reply, each time at another phase of the heartbeat.
    advance_time(20'460ms);
    ASSERT_TRUE(send_reply(first_request, border));
    auto silent_border = border_replies.extract(border);
    path_checks.clear();
    advance_time(1600ms);
    EXPECT_GE(std::ranges::count(path_checks, border.address), 2) << border_id;
    border_replies.insert(std::move(silent_border));
  }
}

TEST_F(BorderSelectionTest, FindsTheOnlySurvivingBorder) {
  const auto all_borders = border_replies;
  for (const auto& survivor : all_borders) {
    border_replies = {survivor};
    EXPECT_EQ(send_traffic(500ms), survivor.first);
    send_traffic(20s);
  }
}

TEST_F(BorderSelectionTest, FindsSurvivorWithinTwoSecondsAfterExhaustingTheScanBudget) {
  const auto all_borders = border_replies;
  for (const auto& survivor : all_borders) {
    border_replies = {survivor};
    EXPECT_EQ(send_traffic(1500ms), survivor.first);
  }
}

TEST_F(BorderSelectionTest, OverloadedBordersGetNoMoreProbesThanHealthyOnes) {
  const auto count_probes = [&] {
    const std::uint64_t previous_count = core->get_borders().get_probe_count();
    send_traffic(60s);
    return core->get_borders().get_probe_count() - previous_count;
  };
  const std::uint64_t healthy_count = count_probes();
  for (const Duration delay : {200ms, 700ms, 3000ms}) {
    probe_delay = delay;
    EXPECT_LE(count_probes(), healthy_count) << format_duration(delay);
  }

  probe_delay = 0s;
  ASSERT_EQ(send_traffic(2 * BorderMonitor::kCongestionPeriod), first_request.border);
  border_replies.erase(first_request.border);
  EXPECT_NE(send_traffic(300ms), first_request.border);
}

TEST_F(BorderSelectionTest, OwnStallWithUnreadProbeRepliesIsNoCongestion) {
  probe_delay = 20ms;
  for (Duration phase = 0s; phase < BorderMonitor::kTrafficProbeInterval; phase += 10ms) {
    send_traffic(200ms + phase);
    current_time += 400ms;
    advance_time(0s);
    ASSERT_FALSE(core->get_borders().is_congested()) << format_duration(phase);
  }
}

TEST_F(BorderSelectionTest, RepliesThatAreLaterThanAnOwnStallExplainsAreCongestion) {
  probe_delay = 400ms;
  for (int stall_count = 0; stall_count < 10; ++stall_count) {
    send_traffic(10ms);
    current_time += 120ms;
  }
  EXPECT_TRUE(core->get_borders().is_congested());
}

// An expected failure: the bug is open.
TEST_F(BorderSelectionTest, RequestsARelayAfterTwoBordersHaveStalledOnce) {
  probe_delay = 200ms;
  send_traffic(500ms);
  probe_delay = 0s;
  const Endpoint border = send_traffic(1s);
  path_checks.clear();

  border_replies.erase(border);
  send_traffic(2s);

  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(path_checks.empty()) << "N593", "N593");
}

TEST_F(BorderSelectionTest, UsesDrainedBorderOnlyIfNoOtherForwards) {
  const std::uint32_t border_index = border_replies[first_request.border].border_id.get_value() - 1;
  committed.mutable_config()->mutable_borders(static_cast<int>(border_index))->set_drained(true);
  commit();
  EXPECT_NE(send_traffic(10ms), first_request.border);

  for (auto& [endpoint, reply] : border_replies) {
    reply.is_forwarding = endpoint == first_request.border;
  }
  EXPECT_EQ(send_traffic(500ms), first_request.border);
}

TEST_F(BorderSelectionTest, HostWithoutFlowsSendsAtMostThreeProbesAndOneReportPerSecond) {
  advance_time(10s);
  const std::uint64_t previous_probe_count = core->get_borders().get_probe_count();
  const std::size_t previous_report_count = reports.size();
  advance_time(2s);
  EXPECT_GE(core->get_borders().get_probe_count() - previous_probe_count, 4);
  EXPECT_LE(core->get_borders().get_probe_count() - previous_probe_count, 6);
  EXPECT_EQ(reports.size() - previous_report_count, 2) << reports.back().DebugString();
}

TEST_F(BorderSelectionTest, FencedFromCurrentBorderEndsTheLease) {
  send_fenced(first_request, committed.revision().sequence() + 1);
  EXPECT_FALSE(send_reply(first_request));
  // A controller that has not revealed the fence yet cannot revive the lease.
  deliver_update(committed);
  EXPECT_FALSE(send_request(4000));
}

TEST_F(BorderSelectionTest, FencedFromLaggingBorderOnlyChangesTheBorder) {
  send_fenced(first_request, committed.revision().sequence() - 1);
  EXPECT_TRUE(send_reply(first_request));
  EXPECT_NE(send_traffic(2s), first_request.border);

  border_replies[first_request.border].revision = {1, committed.revision().sequence()};
  EXPECT_EQ(send_traffic(2s), first_request.border);
}

TEST_F(BorderSelectionTest, IgnoresFramesFromUndeclaredAddress) {
  first_request.border = get_border_endpoint(kBorderCount + 1);
  send_fenced(first_request, 1000);
  EXPECT_FALSE(send_reply(first_request, first_request.border));
  EXPECT_TRUE(send_reply(first_request));
  EXPECT_EQ(core->get_counters().drops[IngressDrop::UndeclaredBorder], 2);
}

}  // namespace
}  // namespace blocknat::agent
