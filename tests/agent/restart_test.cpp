// A successor continues its predecessor's incarnation from the last checkpoint (S0).

#include <gtest/gtest.h>

#include "io/file.h"
#include "packet/parse.h"
#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

class RestartTest : public testing::Test, public AgentHarness {};

TEST_F(RestartTest, SuccessorKeepsFlowsAndIncarnationWithoutControlPlane) {
  start_with_lease();
  const auto request = send_request(4000);
  advance_time(1s);
  const proto::AgentReport last_report = reports.back();
  is_controller_answering = false;

  ASSERT_TRUE(resume_process());

  EXPECT_TRUE(send_reply(*request));
  EXPECT_EQ(send_request(4000).value().public_endpoint, request->public_endpoint);
  EXPECT_NE(send_request(4001).value().public_endpoint, request->public_endpoint);
  EXPECT_EQ(reports.back().process_nonce(), last_report.process_nonce());
  EXPECT_EQ(reports.back().incarnation(), last_report.incarnation());
  EXPECT_GT(reports.back().report_sequence(), last_report.report_sequence());
}

TEST_F(RestartTest, SuccessorNeverUsesLeaseThatPredecessorReportedAsReleased) {
  start_with_lease();
  committed.mutable_leases(0)->set_state(proto::Lease::DRAINING);
  commit();
  advance_time(2s);
  ASSERT_EQ(reports.back().released_leases_size(), 1);

  ASSERT_TRUE(resume_process());
  committed.mutable_leases(0)->set_state(proto::Lease::ACTIVE);
  commit();

  EXPECT_FALSE(send_request(4000));
  EXPECT_EQ(reports.back().released_leases_size(), 1);
}

TEST_F(RestartTest, SuccessorNeverUsesIdleLeaseThatPredecessorHasReleased) {
  start_with_lease();
  add_lease(2);
  commit();
  advance_time(10min);
  ASSERT_EQ(reports.back().released_leases_size(), 1);
  const LeaseId released_id(reports.back().released_leases(0).lease_id());

  ASSERT_TRUE(resume_process());
  commit();
  for (std::uint16_t port = 4000; port < 4128; ++port) {
    send_request(port);
  }

  EXPECT_EQ(tunneled_packets.size(), 64);
  EXPECT_EQ(std::ranges::count(tunneled_packets, released_id, &TunneledPacket::lease_id), 0);
}

TEST_F(RestartTest, ProbesCarryTheHashOfTheRevisionBeforeAndAfterARestart) {
  start_with_lease();
  committed.mutable_revision()->set_hash(0x1234'5678'9abc'def0);
  add_lease(2);
  commit();
  advance_time(2s);
  EXPECT_EQ(last_probe.revision_hash, 0x9abc'def0);

  is_controller_answering = false;
  last_probe = {};
  ASSERT_TRUE(resume_process());
  advance_time(2s);
  EXPECT_EQ(last_probe.revision_hash, 0x9abc'def0);
}

TEST_F(RestartTest, SuccessorNeverUsesLeaseThatABorderHasFenced) {
  start_with_lease();
  const auto request = send_request(4000);
  send_fenced(*request, committed.revision().sequence() + 1);

  ASSERT_TRUE(resume_process());

  EXPECT_FALSE(send_reply(*request));
  EXPECT_FALSE(send_request(4001));
}

TEST_F(RestartTest, SuccessorFinishesAnUpdateThatPredecessorHadOnlySaved) {
  start_with_lease();
  const auto request = send_request(4000);
  is_controller_answering = false;
  proto::Lease& lease = *checkpoint.mutable_view()->mutable_leases(0);
  lease.set_lease_id(2);
  lease.set_first_port(lease.first_port() + 64);

  ASSERT_TRUE(resume_process());

  EXPECT_FALSE(send_reply(*request));
  EXPECT_EQ(send_request(4001).value().lease_id, LeaseId(2));
}

TEST_F(RestartTest, DowntimeEndsNoFlow) {
  start_with_lease();
  const auto request = send_request(4000);
  current_time += 10 * kUdpTimeout;

  ASSERT_TRUE(resume_process());
  advance_time(kUdpTimeout / 3);

  EXPECT_TRUE(send_reply(*request));
}

TEST_F(RestartTest, CheckpointOfASupersededIncarnationCannotBeResumed) {
  start_with_lease();
  committed.set_incarnation(committed.incarnation() + 1);
  committed.set_process_nonce(99);
  commit();
  EXPECT_FALSE(resume_process());
}

TEST_F(RestartTest, StoredDeclarationMakesAnAgentWithoutControllersRefuse) {
  is_controller_answering = false;
  start_process();
  core->apply_stored_declaration(0, committed.config(), current_time);
  advance_time(2s);

  EXPECT_FALSE(send_request(4000));
  advance_time(1ms);

  ASSERT_EQ(vm_packets.size(), 1U);
  ParsedPacket refusal;
  ASSERT_EQ(parse_packet(vm_packets[0].second, refusal), ParseStatus::Ok);
  EXPECT_EQ(refusal.kind, PacketKind::IcmpError);
}

TEST_F(RestartTest, StoredDeclarationEndsWhenAControllerDoesNotKnowTheHost) {
  start_process();
  core->apply_stored_declaration(0, committed.config(), current_time);
  is_controller_answering = false;
  proto::AgentUpdate update;
  update.set_status(proto::AgentUpdate::UNKNOWN_HOST);
  deliver_update(update);
  EXPECT_TRUE(get_host().get_vms().get_attachments().empty());
}

}  // namespace
}  // namespace blocknat::agent
