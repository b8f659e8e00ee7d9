// The holds of a lease that the committed state no longer lists.

#include <gtest/gtest.h>

#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

constexpr Duration kHoldDuration = kUdpTimeout + kReuseDelay;

class RevokedLeaseTest : public testing::Test, public AgentHarness {
 protected:
  RevokedLeaseTest() {
    for (auto& [endpoint, reply] : border_replies) {
      reply.loops_address_probes = true;
      router_next_hops.push_back(endpoint);
    }
    start_with_lease();
    advance_time(3s);
  }

  void start_address_outage() {
    ASSERT_TRUE(send_request(1));
    router_next_hops.clear();
    committed.mutable_leases(0)->set_state(proto::Lease::WITHDRAWN);
    commit();
    advance_time(10 * kHoldDuration);
    ASSERT_EQ(count_held_tuples(), 1U);
    ASSERT_EQ(get_host().get_addresses().count_unreachable_addresses(), 1U);
  }

  std::uint64_t count_held_tuples() const {
    return get_host().get_translator().get_counters().held_tuple_count;
  }
};

TEST_F(RevokedLeaseTest, HoldsEndAndProbesStopOnAnAddressWithoutACommittedLease) {
  start_address_outage();

  committed.clear_leases();
  commit();

  advance_time(2s);
  EXPECT_EQ(get_host().get_addresses().count_unreachable_addresses(), 0U);
  EXPECT_EQ(count_held_tuples(), 1U);
  advance_time(10 * kHoldDuration);
  EXPECT_EQ(count_held_tuples(), 0U);
  EXPECT_TRUE(get_host().get_translator().list_leases().empty());
}

TEST_F(RevokedLeaseTest, OutageStillStopsTheHoldsOfAReissuedBlock) {
  start_address_outage();

  committed.mutable_leases(0)->set_lease_id(2);
  committed.mutable_leases(0)->set_state(proto::Lease::ACTIVE);
  commit();

  advance_time(10 * kHoldDuration);
  EXPECT_EQ(get_host().get_addresses().count_unreachable_addresses(), 1U);
  EXPECT_EQ(count_held_tuples(), 1U);
}

}  // namespace
}  // namespace blocknat::agent
