// Long holds reach the log before their block's release, and survive restarts of the agent.

#include <gtest/gtest.h>

#include "state/long_hold_ledger.h"
#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

class LongHoldReportTest : public testing::Test, protected AgentHarness {
 protected:
  LongHoldReportTest() {
    commits_long_holds = false;
    start_with_lease();
    advance_time(2s);
  }

  Endpoint receive_stream() {
    const TunneledPacket request = send_request(1000).value();
    for (int index = 0; index < 3; ++index) {
      EXPECT_TRUE(send_reply(request));
      advance_time(500ms);
    }
    advance_time(1s);
    return request.public_endpoint;
  }

  void confirm_last_batch() {
    committed.set_long_hold_batch_id(reports.back().long_hold_batch_id());
    commit();
    advance_time(2s);
  }

  void drain_lease() {
    committed.mutable_leases(0)->set_state(proto::Lease::DRAINING);
    commit();
    advance_time(60s);
  }

  /// Replaces the lease 1 with the lease 2, on whose ports but the first the log has a hold.
  void grant_held_block(Duration duration) {
    committed.clear_leases();
    add_lease(2);
    append_long_hold({{kPublicAddress, kHeldBlockPort}, UINT64_MAX - 1, 17, kServer, 0, duration},
                     0s, *committed.mutable_leases(0)->mutable_long_holds());
    commit();
  }

  std::size_t count_usable_ports() {
    std::size_t port_count = 0;
    for (int index = 0; index < 64; ++index) {
      port_count += send_request(++last_port_).has_value() ? 1 : 0;
    }
    return port_count;
  }

  static constexpr std::uint16_t kHeldBlockPort = 1024 + 2 * 64;

 private:
  std::uint16_t last_port_ = 2000;
};

TEST_F(LongHoldReportTest, LiveStreamIsReportedUntilTheLogHasIt) {
  const Endpoint endpoint = receive_stream();

  ASSERT_EQ(reports.back().long_holds_size(), 1);
  const LongHold hold = decode_long_hold(reports.back().long_holds(0)).value();
  EXPECT_EQ(hold.group_endpoint, LongHold::get_group_endpoint(endpoint));
  EXPECT_EQ(hold.port_bits, LongHold::make_port_bits(endpoint.port, 1));
  EXPECT_EQ(hold.remote, kServer);
  EXPECT_GE(hold.end_time, 24h - 3s);
  confirm_last_batch();
  EXPECT_EQ(reports.back().long_hold_batch_id(), 0U);
}

TEST_F(LongHoldReportTest, ReleaseWaitsForTheLogAlsoAfterACrash) {
  receive_stream();
  const std::uint64_t old_batch_id = reports.back().long_hold_batch_id();
  drain_lease();
  ASSERT_TRUE(get_host().get_leases().has_unconfirmed_releases());
  ASSERT_TRUE(resume_process().has_value());
  committed.set_long_hold_batch_id(old_batch_id);
  commit();
  advance_time(2s);
  for (const proto::AgentReport& report : reports) {
    ASSERT_EQ(report.released_leases_size(), 0);
  }

  ASSERT_EQ(reports.back().long_holds_size(), 1);
  confirm_last_batch();
  EXPECT_EQ(reports.back().released_leases_size(), 1);
}

TEST_F(LongHoldReportTest, BlockStaysLeasedUntilTheLogCanTakeItsHolds) {
  const std::uint64_t features = committed.enabled_features();
  committed.set_enabled_features(features & ~to_mask(Feature::LongHolds));
  commit();
  receive_stream();
  drain_lease();
  EXPECT_EQ(reports.back().long_holds_size(), 0);
  EXPECT_EQ(get_host().get_translator().list_leases().size(), 1U);

  committed.set_enabled_features(features);
  commit();
  advance_time(1s);
  confirm_last_batch();
  EXPECT_EQ(reports.back().released_leases_size(), 1);
}

TEST_F(LongHoldReportTest, NewIncarnationReportsTheHoldsAgain) {
  receive_stream();
  confirm_last_batch();
  committed.set_incarnation(0);
  committed.set_process_nonce(0);
  committed.clear_leases();
  commit();
  advance_time(200ms);
  commit_registration();
  advance_time(1s);
  EXPECT_EQ(reports.back().long_holds_size(), 1);
}

TEST_F(LongHoldReportTest, ImportedHoldsSurviveRestartsWhichDoNotExtendThem) {
  grant_held_block(100s);
  ASSERT_TRUE(resume_process().has_value());
  advance_time(1s);
  EXPECT_EQ(count_usable_ports(), 1U);
  advance_time(80s);
  ASSERT_TRUE(resume_process().has_value());
  advance_time(1s);
  EXPECT_EQ(count_usable_ports(), 1U);
  EXPECT_EQ(reports.back().long_holds_size(), 0);
  advance_time(25s);
  EXPECT_EQ(count_usable_ports(), 64U);
}

}  // namespace
}  // namespace blocknat::agent
