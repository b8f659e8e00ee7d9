#include "agent/paths/address_monitor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

namespace blocknat::agent {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr std::array kAddresses{Ipv4Address(203, 0, 113, 1), Ipv4Address(203, 0, 113, 2)};

class AddressMonitorTest : public testing::Test {
 protected:
  /// Answers the probes of the addresses in `routed_addresses_`, and returns the last actions.
  AddressMonitor::Actions run_heartbeats(int count, bool has_replies = false) {
    AddressMonitor::Actions actions;
    for (int index = 0; index < count; ++index) {
      time_ += 1s;
      heartbeat_.reply_count += has_replies ? 1 : 0;
      actions = monitor_.handle_heartbeat(heartbeat_, time_);
      probe_count_ += actions.probes.size();
      for (const tunnel::AddressProbe& probe : actions.probes) {
        EXPECT_TRUE(!routed_addresses_.contains(probe.public_address) ||
                    monitor_.handle_answer(probe));
      }
    }
    return actions;
  }

  AddressMonitor monitor_{/*seed=*/1};
  AddressMonitor::Heartbeat heartbeat_{
      .host_id = HostId(1), .addresses = kAddresses, .reuse_delay = 60s};
  std::set<Ipv4Address> routed_addresses_{kAddresses.begin(), kAddresses.end()};
  MonotonicTime time_{100s};
  std::size_t probe_count_ = 0;
};

TEST_F(AddressMonitorTest, FindsTheOneAddressThatTheRouterDrops) {
  EXPECT_THAT(run_heartbeats(50).verdicts, IsEmpty());
  EXPECT_EQ(probe_count_, 10 * kAddresses.size());

  routed_addresses_.erase(kAddresses[1]);
  EXPECT_THAT(run_heartbeats(3).verdicts, ElementsAre(Pair(kAddresses[1], false)));
  EXPECT_THAT(run_heartbeats(200, /*has_replies=*/true).verdicts,
              ElementsAre(Pair(kAddresses[1], false)));

  routed_addresses_.insert(kAddresses[1]);
  run_heartbeats(1);
  EXPECT_EQ(monitor_.count_unreachable_addresses(), 0U);
}

TEST_F(AddressMonitorTest, ListsAnAddressAsDroppedFromTheTenthLostProbeUntilAnAnswer) {
  run_heartbeats(50);
  routed_addresses_.erase(kAddresses[1]);
  run_heartbeats(AddressMonitor::kMinDroppedProbeCount);
  EXPECT_THAT(monitor_.list_dropped_addresses(), IsEmpty());
  run_heartbeats(1);
  EXPECT_THAT(monitor_.list_dropped_addresses(), ElementsAre(kAddresses[1]));

  routed_addresses_.insert(kAddresses[1]);
  run_heartbeats(1);
  EXPECT_THAT(monitor_.list_dropped_addresses(), IsEmpty());
}

TEST_F(AddressMonitorTest, ListsNoAddressAsDroppedIfTheRouterHasNeverReturnedAProbe) {
  routed_addresses_.clear();
  run_heartbeats(50);
  EXPECT_THAT(monitor_.list_dropped_addresses(), IsEmpty());
}

TEST_F(AddressMonitorTest, AcceptsOnlyTheLastTokenOfAnAddressAndOnlyOnce) {
  routed_addresses_.clear();
  const std::vector<tunnel::AddressProbe> old_probes = run_heartbeats(1).probes;
  const std::vector<tunnel::AddressProbe> probes = run_heartbeats(1).probes;

  EXPECT_FALSE(monitor_.handle_answer(old_probes.at(0)));
  EXPECT_FALSE(monitor_.handle_answer({HostId(1), kAddresses[0], probes.at(1).token}));
  EXPECT_TRUE(monitor_.handle_answer(probes[0]));
  EXPECT_FALSE(monitor_.handle_answer(probes[0]));
}

TEST_F(AddressMonitorTest, TrustsTheRouterOnlyIfRepliesArriveAndNoProbeEverDoes) {
  routed_addresses_.clear();
  EXPECT_THAT(run_heartbeats(200).verdicts,
              ElementsAre(Pair(kAddresses[0], false), Pair(kAddresses[1], false)));

  EXPECT_THAT(run_heartbeats(5, /*has_replies=*/true).verdicts,
              ElementsAre(Pair(kAddresses[0], true), Pair(kAddresses[1], true)));
  EXPECT_TRUE(monitor_.is_unverified());

  routed_addresses_.insert(kAddresses[0]);
  EXPECT_THAT(run_heartbeats(15, /*has_replies=*/true).verdicts,
              ElementsAre(Pair(kAddresses[1], false)));
}

TEST_F(AddressMonitorTest, KeepsTimeRunningIfTheBordersLoopNoProbes) {
  run_heartbeats(1);
  heartbeat_.can_probe = false;
  probe_count_ = 0;
  EXPECT_THAT(run_heartbeats(10).verdicts,
              ElementsAre(Pair(kAddresses[0], true), Pair(kAddresses[1], true)));
  EXPECT_EQ(probe_count_, 0U);
}

}  // namespace
}  // namespace blocknat::agent
