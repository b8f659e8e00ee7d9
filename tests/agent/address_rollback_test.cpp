// An address that returns to its gateway makes its unreleased leases usable again (N200).

#include <gtest/gtest.h>

#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

class AddressRollbackTest : public testing::Test, public AgentHarness {
 protected:
  AddressRollbackTest() {
    start_with_lease();
    request = send_request(4000).value();
  }

  void commit_state(proto::Lease::State state) {
    committed.mutable_leases(0)->set_state(state);
    commit();
  }

  TunneledPacket request;
};

TEST_F(AddressRollbackTest, LeaseOpensFlowsAgainAndEndedFlowsStayEnded) {
  commit_state(proto::Lease::WITHDRAWN);
  commit_state(proto::Lease::ACTIVE);

  EXPECT_FALSE(send_reply(request));
  const auto new_request = send_request(4001);
  ASSERT_TRUE(new_request);
  EXPECT_TRUE(send_reply(*new_request));
}

TEST_F(AddressRollbackTest, RestartsBeforeAndAfterTheRollbackKeepTheLease) {
  commit_state(proto::Lease::WITHDRAWN);
  ASSERT_TRUE(resume_process());
  ASSERT_TRUE(resume_process());
  commit_state(proto::Lease::ACTIVE);
  const auto new_request = send_request(4001);
  ASSERT_TRUE(new_request);

  ASSERT_TRUE(resume_process());
  advance_time(100ms);

  EXPECT_TRUE(send_reply(*new_request));
}

TEST_F(AddressRollbackTest, NextGuestGetsNoHeldTuple) {
  commit_state(proto::Lease::WITHDRAWN);
  proto::Vm& vm = *committed.mutable_config()->mutable_vms(0);
  const proto::Vm declaration = vm;
  committed.mutable_config()->clear_vms();
  commit();
  *committed.mutable_config()->add_vms() = declaration;
  commit_state(proto::Lease::ACTIVE);

  int flow_count = 0;
  for (std::uint16_t port = 5000; port < 5064; ++port) {
    flow_count += send_request(port).has_value();
  }

  EXPECT_EQ(flow_count, 63);
  EXPECT_FALSE(send_reply(request));
}

TEST_F(AddressRollbackTest, LeaseThatABorderHasFencedStaysWithdrawn) {
  send_fenced(request, committed.revision().sequence() + 10);
  commit_state(proto::Lease::WITHDRAWN);
  commit_state(proto::Lease::ACTIVE);
  EXPECT_FALSE(send_request(4001));

  ASSERT_TRUE(resume_process());
  EXPECT_FALSE(send_request(4002));
}

TEST_F(AddressRollbackTest, ReleasedLeaseStaysReleased) {
  commit_state(proto::Lease::WITHDRAWN);
  advance_time(kUdpTimeout + kReuseDelay + 2s);
  ASSERT_EQ(reports.back().released_leases_size(), 1);

  commit_state(proto::Lease::ACTIVE);

  EXPECT_FALSE(send_request(4001));
}

}  // namespace
}  // namespace blocknat::agent
