#include <gtest/gtest.h>

#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

/// The host's only lease needs probation (S11), and no border has applied its grant.
class LaggingBordersTest : public testing::Test, public AgentHarness {
 protected:
  LaggingBordersTest() {
    start_process();
    commit();
    commit_registration();
    update_border_revisions();
    add_lease(1);
    committed.mutable_leases(0)->set_needs_probation(true);
    committed.add_probation_gateway_ids(kGatewayId);
    commit();
  }

  void reload_repeatedly(int reload_count) {
    for (int index = 0; index < reload_count; ++index) {
      advance_time(kReuseDelay / 4);
      ASSERT_TRUE(reload_process());
    }
    advance_time(100ms);
  }

  std::uint64_t count_records() const {
    const nat::TranslatorCounters counters = get_host().get_translator().get_counters();
    return counters.live_flow_count + counters.held_tuple_count;
  }

  void update_border_revisions() {
    for (auto& [endpoint, reply] : border_replies) {
      reply.revision = from_proto(committed.revision()).get_position();
    }
  }
};

TEST_F(LaggingBordersTest, StreamThatBordersDroppedAfterTheGrantReachesNoVm) {
  advance_time(60s);
  update_border_revisions();
  advance_time(kReuseDelay - 100ms);

  for (std::uint16_t source_port = 1; source_port <= 64; ++source_port) {
    send_request(source_port);
  }

  EXPECT_FALSE(send_reply({.lease_id = LeaseId(1), .public_endpoint = {kPublicAddress, 1100}}));
}

TEST_F(LaggingBordersTest, ProbationContinuesAcrossReloadsOnceABorderHasTheLease) {
  reload_repeatedly(20);
  EXPECT_FALSE(send_request(1));

  update_border_revisions();
  reload_repeatedly(3);
  EXPECT_FALSE(send_request(1));
  reload_repeatedly(4);
  EXPECT_TRUE(send_request(1));
}

TEST_F(LaggingBordersTest, ReloadsDuringARouterOutageDoNotAdvanceAProbation) {
  update_border_revisions();
  for (auto& [endpoint, reply] : border_replies) {
    reply.loops_address_probes = true;
  }
  reload_repeatedly(50);
  EXPECT_FALSE(send_request(1));
}

TEST_F(LaggingBordersTest, HoldWaitsUntilABorderHasItsLease) {
  add_lease(2);
  commit();
  advance_time(2s);
  ASSERT_TRUE(send_request(1));
  advance_time(5 * (kUdpTimeout + kReuseDelay));
  EXPECT_EQ(count_records(), 1U);

  update_border_revisions();
  advance_time(kUdpTimeout + kReuseDelay + 3s);
  EXPECT_EQ(count_records(), 0U);
}

TEST_F(LaggingBordersTest, HoldWaitsWhileEveryBorderRejectsPacketsOfItsLease) {
  add_lease(2);
  commit();
  advance_time(2s);
  TunneledPacket request = send_request(1).value();

  const MonotonicTime end_time = current_time + 5 * (kUdpTimeout + kReuseDelay);
  while (current_time < end_time) {
    // Each heartbeat follows a rejection by every border.
    for (const auto& [endpoint, reply] : border_replies) {
      request.border = endpoint;
      send_fenced(request, reply.revision.sequence);
    }
    current_time = std::max(current_time, core->get_next_deadline());
    core->handle_timeout(current_time);
    advance_time(0s);
  }

  EXPECT_EQ(count_records(), 1U);
}

TEST_F(LaggingBordersTest, ProbationEndsAlthoughOneBorderStillLags) {
  advance_time(60s);
  update_border_revisions();
  border_replies.begin()->second.revision = {};

  advance_time(ReportScheduler::kHeartbeatInterval + kReuseDelay + 500ms);

  EXPECT_TRUE(send_request(1));
}

}  // namespace
}  // namespace blocknat::agent
