// Which borders get the replies during partitions and outages.
#include <gmock/gmock.h>

#include "tests/border/border_tier.h"
#include "tests/support/recording_sink.h"

namespace blocknat::border {
namespace {

using testing::ElementsAre;

/// Returns the indexes of the running borders with the highest routing state above Down.
std::vector<std::size_t> list_next_hops(BorderTier& tier) {
  std::vector<std::size_t> indexes;
  for (const link::HelloState state : link::kRoutedHelloStates) {
    for (std::size_t index = 0; index < tier.borders.size(); ++index) {
      if (tier.borders[index].core && tier.get_core(index).get_routing_state() == state) {
        indexes.push_back(index);
      }
    }
    if (!indexes.empty()) {
      break;
    }
  }
  return indexes;
}

void set_answered_echo_count(BorderTier& tier, int echo_count) {
  for (TestBorder& border : tier.borders) {
    border.answered_echo_count = echo_count;
  }
}

/// Gives the borders from `first_rack_index` on 2 of 10 hosts, and the others the rest.
void partition_rack(BorderTier& tier, std::size_t first_rack_index) {
  for (std::size_t index = 0; index < tier.borders.size(); ++index) {
    const bool is_in_rack = index >= first_rack_index;
    tier.borders[index].answered_echo_count = is_in_rack ? 2 : 8;
    for (std::size_t peer_index = 0; peer_index < tier.borders.size(); ++peer_index) {
      if (is_in_rack != (peer_index >= first_rack_index)) {
        tier.borders[index].unreachable_peers.insert(get_border_name(peer_index));
      }
    }
  }
}

void disconnect_border(TestBorder& border) {
  border.answered_echo_count = 0;
  border.reaches_peers = false;
  border.reaches_controller = false;
}

TEST(RoutingStateTest, RackWithAControllerAndFewHostsGetsNoReplies) {
  for (const std::size_t border_count : {2U, 3U, 4U}) {
    BorderTier tier(border_count);
    partition_rack(tier, /*first_rack_index=*/1);
    tier.run_for(1s);

    EXPECT_EQ(tier.get_core(1).get_condition(), BorderCondition::HostsUnreachable);
    EXPECT_THAT(list_next_hops(tier), ElementsAre(0)) << border_count;
  }
}

TEST(RoutingStateTest, RackRanksBelowAnIsolatedOrDrainedBorder) {
  for (const bool is_drained : {false, true}) {
    BorderTier tier(2);
    tier.log.set_members(2, /*drained_count=*/is_drained ? 1 : 0);
    tier.run_for(100ms);
    tier.borders[0].reaches_controller = is_drained;
    partition_rack(tier, /*first_rack_index=*/1);
    tier.run_for(1s);

    EXPECT_EQ(tier.get_core(0).get_condition(),
              is_drained ? BorderCondition::Drained : BorderCondition::Isolated);
    EXPECT_THAT(list_next_hops(tier), ElementsAre(0));
  }
}

TEST(RoutingStateTest, RackGetsNoRepliesAfterLossJustBeforeThePartition) {
  BorderTier tier(2);
  set_answered_echo_count(tier, 2);
  tier.run_for(1s);
  partition_rack(tier, /*first_rack_index=*/1);
  tier.run_for(1s);

  EXPECT_THAT(list_next_hops(tier), ElementsAre(0));
}

TEST(RoutingStateTest, BorderThatRestartsInTheRackGetsNoReplies) {
  BorderTier tier(2);
  partition_rack(tier, /*first_rack_index=*/1);
  tier.restart_border(1);
  tier.run_for(1s);

  EXPECT_TRUE(tier.get_core(1).is_forwarding());
  EXPECT_THAT(list_next_hops(tier), ElementsAre(0));
}

TEST(RoutingStateTest, DisconnectedBorderRanksBelowEveryConnectedOne) {
  for (const int echo_count : {10, 2}) {
    for (const bool is_controller_up : {false, true}) {
      for (const std::size_t drained_count : {0U, 1U}) {
        BorderTier tier(2);
        tier.log.set_members(2, drained_count);
        tier.run_for(100ms);
        tier.is_controller_up = is_controller_up;
        set_answered_echo_count(tier, echo_count);
        disconnect_border(tier.borders[1]);
        tier.run_for(1s);

        EXPECT_THAT(list_next_hops(tier), ElementsAre(0))
            << echo_count << " " << is_controller_up << " " << drained_count;
      }
    }
  }
}

TEST(RoutingStateTest, OutageOfAllHostsAndControllersWithdrawsNoBorder) {
  BorderTier tier(3);
  tier.is_controller_up = false;
  set_answered_echo_count(tier, 0);
  tier.run_for(1s);
  EXPECT_THAT(list_next_hops(tier), ElementsAre(0, 1, 2));

  disconnect_border(tier.borders[2]);
  tier.run_for(1s);
  EXPECT_THAT(list_next_hops(tier), ElementsAre(0, 1));

  disconnect_border(tier.borders[1]);
  tier.run_for(1s);
  EXPECT_THAT(list_next_hops(tier), ElementsAre(0, 1, 2));
}

TEST(RoutingStateTest, BordersStayHealthyIfOneFailsAfterMostHosts) {
  BorderTier tier(3);
  set_answered_echo_count(tier, 2);
  tier.run_for(4s);
  tier.borders[2].core.reset();
  tier.run_for(1s);

  EXPECT_EQ(tier.get_core(0).get_condition(), BorderCondition::Healthy);
  EXPECT_THAT(list_next_hops(tier), ElementsAre(0, 1));
}

/// border-0 is drained, border-2 is disconnected, and then 8 of 10 hosts fail.
class DrainAfterHostOutageTest : public testing::Test {
 protected:
  DrainAfterHostOutageTest() {
    tier_.log.set_members(3, /*drained_count=*/1);
    tier_.run_for(100ms);
    disconnect_border(tier_.borders[2]);
    tier_.run_for(1s);
    tier_.borders[0].answered_echo_count = 2;
    tier_.borders[1].answered_echo_count = 2;
    tier_.run_for(1s);
  }

  BorderTier tier_{3};
};

TEST_F(DrainAfterHostOutageTest, OnlyTheUndrainedBorderGetsReplies) {
  EXPECT_THAT(list_next_hops(tier_), ElementsAre(1));
}

TEST_F(DrainAfterHostOutageTest, DrainedBorderGetsTheRepliesOnceItsPeerHasFailed) {
  tier_.borders[1].core.reset();
  tier_.run_for(1s);
  EXPECT_THAT(list_next_hops(tier_), ElementsAre(0));
}

TEST_F(DrainAfterHostOutageTest, DrainedBorderGetsTheRepliesOnceItsPeerHasNoUplink) {
  tier_.get_core(1).set_uplink_up(false, tier_.time);
  tier_.run_for(1s);
  EXPECT_THAT(list_next_hops(tier_), ElementsAre(0));
}

TEST_F(DrainAfterHostOutageTest, DrainedBorderKeepsItsShareIfItsPeerReachesNoHost) {
  tier_.borders[1].answered_echo_count = 0;
  tier_.run_for(1s);
  EXPECT_THAT(list_next_hops(tier_), ElementsAre(0, 1));
}

class KernelRoundTest : public testing::Test {
 protected:
  KernelRoundTest() { shared_state_.publish_view(install_log(log_, installer_)); }

  /// Runs the forwarder for 1 s. With `answers_kernel_echoes`, every host's program runs.
  void run_without_agents(bool answers_kernel_echoes) {
    for (const MonotonicTime end_time = time_ + 1s; time_ < end_time;
         time_ += Forwarder::kTimeoutInterval) {
      forwarder_.handle_timeout(time_);
      bundler_.flush();
      for (auto& [underlay, bytes] : std::exchange(sink_.datagrams, {})) {
        tunnel::Frame frame;
        ASSERT_TRUE(tunnel::FrameReader(bytes).read_frame(frame));
        if (answers_kernel_echoes && frame.get_echo().is_for_kernel) {
          forwarder_.handle_tunnel_datagram({underlay, bytes}, time_);
        }
      }
    }
  }

  link::HelloState get_max_state() const {
    ReachTracker tracker;
    tracker.update_reach({.observations = shared_state_.get_observations(), .has_hosts = true}, {},
                         time_);
    return tracker.get_max_state();
  }

  TestLog log_{/*border_count=*/2, /*host_count=*/4};
  MonotonicTime time_{100s};
  TableInstaller installer_;
  SharedState shared_state_;
  RecordingSink sink_;
  Bundler bundler_{sink_};
  RecordingUplink uplink_;
  Forwarder forwarder_{shared_state_, bundler_, uplink_};
};

TEST_F(KernelRoundTest, HostsWithoutAgentsCountAsReachedWhileTheirProgramsAnswer) {
  run_without_agents(/*answers_kernel_echoes=*/true);
  EXPECT_EQ(get_max_state(), link::HelloState::PreferOthers);

  run_without_agents(/*answers_kernel_echoes=*/false);
  EXPECT_EQ(get_max_state(), link::HelloState::Disconnected);
}

TEST_F(KernelRoundTest, OnlyARequestedEchoKeepsTheLeasesOfAHost) {
  shared_state_.request_kernel_echo(HostId(1));
  run_without_agents(/*answers_kernel_echoes=*/false);
  shared_state_.request_kernel_echo(HostId(2));
  run_without_agents(/*answers_kernel_echoes=*/true);

  EXPECT_THAT(shared_state_.take_forwarding_hosts(), ElementsAre(HostId(2)));
}

}  // namespace
}  // namespace blocknat::border
