#include "border/paths/path_monitor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <memory>

#include "base/random.h"

namespace blocknat::border {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Borders whose probes take up to 1 ms plus `delay_` and up to `jitter_`, in simulated time.
class PathMonitorTest : public testing::Test {
 protected:
  struct Border final : PathOutputs {
    Border(PathMonitorTest& owner, std::size_t own_index) : test(owner), index(own_index) {}

    void send_peer_probe(Ipv4Address peer, const PeerProbe& probe) override {
      Border& receiver = test.borders_[peer.get_value()];
      ++sent_count;
      if (!test.random_.draw_bool(send_loss) && !test.random_.draw_bool(receiver.receive_loss)) {
        const Duration jitter =
            test.jitter_ > 0s ? test.random_.draw_duration(0s, test.jitter_) : 0s;
        receiver.queued_probes.emplace(test.time_ + test.delay_ + jitter,
                                       std::pair(Ipv4Address(index), encode_peer_probe(probe)));
      }
    }
    void send_uplink_echo(std::size_t uplink_index, std::uint64_t sequence) override {
      if (!test.random_.draw_bool(uplink_loss)) {
        monitor.handle_uplink_echo(uplink_index, sequence);
      }
    }
    void send_notices(Ipv4Address peer, Duration lifetime) override {
      ++test.notice_count_;
      if (!test.random_.draw_bool(send_loss)) {
        test.borders_[peer.get_value()].notice_end_time = test.time_ + lifetime;
      }
    }

    PathMonitorTest& test;
    std::size_t index;
    PathMonitor monitor{*this};
    PathConfig config{.condition = BorderCondition::Healthy, .has_traffic = true};
    double send_loss = 0;
    double receive_loss = 0;
    double uplink_loss = 0;
    bool is_paused = false;
    /// By arrival time.
    std::multimap<MonotonicTime, std::pair<Ipv4Address, std::array<std::uint8_t, PeerProbe::kSize>>>
        queued_probes;
    /// As a host sees it.
    MonotonicTime notice_end_time;
    std::size_t sent_count = 0;
  };

  void start_borders(std::size_t count, bool has_traffic = true) {
    borders_.clear();
    for (std::size_t index = 0; index < count; ++index) {
      Border& border = borders_.emplace_back(*this, index);
      border.config.has_traffic = has_traffic;
      for (std::size_t offset = 1; offset < count; ++offset) {
        border.config.peers.emplace_back((index + offset) % count);
      }
      border.monitor.set_config(border.config, time_);
      border.monitor.reset_uplinks(1);
    }
    run_for(1s);
  }

  /// Also checks the limit on withdrawals after each step.
  void run_for(Duration duration) {
    for (const MonotonicTime end_time = time_ + duration; time_ < end_time; time_ += 1ms) {
      for (Border& border : borders_) {
        if (border.is_paused) {
          continue;
        }
        for (auto& queue = border.queued_probes; !queue.empty() && queue.begin()->first <= time_;) {
          const auto [sender, bytes] = queue.extract(queue.begin()).mapped();
          border.monitor.handle_peer_probe(sender, decode_peer_probe(bytes).value(), time_);
        }
        border.monitor.handle_timeout(time_);
      }
      ASSERT_LE(list_borders(BorderCondition::Lossy).size(), borders_.size() / 3);
    }
  }

  template <typename Predicate>
  std::vector<std::size_t> select_borders(Predicate predicate) const {
    std::vector<std::size_t> indexes;
    for (const Border& border : borders_) {
      if (predicate(border)) {
        indexes.push_back(border.index);
      }
    }
    return indexes;
  }
  std::vector<std::size_t> list_borders(BorderCondition condition) const {
    return select_borders(
        [=](const Border& border) { return border.monitor.get_report().condition == condition; });
  }
  std::vector<std::size_t> list_avoided_borders() const {
    return select_borders([this](const Border& border) { return time_ < border.notice_end_time; });
  }

  Duration delay_{};
  Duration jitter_{};
  std::size_t notice_count_ = 0;
  Random random_{1};
  MonotonicTime time_{1000s};
  std::deque<Border> borders_;
};

TEST_F(PathMonitorTest, HostsAvoidADeadBorderWithin50MillisecondsUntilItReturns) {
  for (const std::size_t count : {2, 3, 16}) {
    start_borders(count);
    borders_[1].is_paused = true;
    run_for(50ms);
    for (int step = 0; step < 100; ++step) {
      ASSERT_THAT(list_avoided_borders(), ElementsAre(1)) << "count=" << count;
      run_for(100ms);
    }
    borders_[1].is_paused = false;
    run_for(10ms);
    EXPECT_THAT(list_avoided_borders(), IsEmpty());
    EXPECT_EQ(list_borders(BorderCondition::Healthy).size(), count);
  }
}

TEST_F(PathMonitorTest, HostsAvoidADeletedBorderUntilItReturnsOrTheNoticesEnd) {
  start_borders(3, /*has_traffic=*/false);
  const auto set_member = [&](bool is_member) {
    for (const std::size_t index : {0, 2}) {
      PathConfig config = borders_[index].config;
      if (!is_member) {
        std::erase(config.peers, Ipv4Address(1));
      }
      borders_[index].monitor.set_config(config, time_);
    }
    borders_[1].is_paused = !is_member;
    run_for(10ms);
  };
  set_member(false);
  for (int step = 0; step < 20; ++step) {
    ASSERT_THAT(list_avoided_borders(), ElementsAre(1));
    run_for(1s);
  }
  set_member(true);
  EXPECT_THAT(list_avoided_borders(), IsEmpty());

  set_member(false);
  run_for(PathMonitor::kDepartureNoticeDuration + 6s);
  EXPECT_THAT(list_avoided_borders(), IsEmpty());
}

TEST_F(PathMonitorTest, HostsAvoidABorderThatHasLostItsRouterAtOnce) {
  start_borders(3, /*has_traffic=*/false);
  borders_[1].config.condition = BorderCondition::UplinkDown;
  borders_[1].monitor.set_config(borders_[1].config, time_);
  run_for(3ms);
  EXPECT_THAT(list_avoided_borders(), ElementsAre(1));

  start_borders(3);
  borders_[2].monitor.set_router_late(true);
  run_for(10ms);
  EXPECT_THAT(list_avoided_borders(), ElementsAre(2));
}

TEST_F(PathMonitorTest, BorderThatHearsNobodyDeprioritizesItselfAndAccusesNobody) {
  for (const std::size_t count : {3, 16}) {
    start_borders(count);
    borders_[1].receive_loss = 1;
    run_for(75ms);
    EXPECT_THAT(list_borders(BorderCondition::HostsUnreachable), IsEmpty());
    run_for(15ms);
    EXPECT_THAT(list_borders(BorderCondition::HostsUnreachable), ElementsAre(1));
    for (int step = 0; step < 3000; ++step) {
      borders_[1].receive_loss = step < 2000 ? 1 : 0;
      ASSERT_THAT(list_avoided_borders(), testing::IsSubsetOf({1U})) << "step=" << step;
      run_for(1ms);
    }
    EXPECT_THAT(list_avoided_borders(), IsEmpty());
  }
}

TEST_F(PathMonitorTest, LastBorderReportsPeersThatFailedTogetherIfItHearsOtherNodes) {
  for (const std::size_t count : {3, 4}) {
    start_borders(count);
    borders_[0].config.hears_other_nodes = true;
    borders_[0].monitor.set_config(borders_[0].config, time_);
    for (Border& border : borders_) {
      border.is_paused = border.index != 0;
    }
    run_for(1100ms);
    for (int step = 0; step < 100; ++step) {
      ASSERT_EQ(list_avoided_borders().size(), count - 1) << "step=" << step;
      run_for(100ms);
    }
  }
}

TEST_F(PathMonitorTest, OnlyTheLossyBorderWithdrawsAndItReturnsByItself) {
  for (const auto loss : {&Border::send_loss, &Border::receive_loss, &Border::uplink_loss}) {
    for (const auto [fraction, limit] : {std::pair{0.5, 1s}, {0.2, 1s}, {0.02, 5s}}) {
      for (const std::size_t count : {3, 16}) {
        SCOPED_TRACE(testing::Message() << "fraction=" << fraction << " count=" << count);
        start_borders(count);
        borders_[1].*loss = fraction;
        run_for(limit);
        for (int step = 0; step < 10; ++step) {
          ASSERT_THAT(list_borders(BorderCondition::Lossy), ElementsAre(1));
          ASSERT_THAT(list_avoided_borders(), ElementsAre(1));
          run_for(1s);
        }
        borders_[1].*loss = 0;
        run_for(6s);
        EXPECT_EQ(list_borders(BorderCondition::Healthy).size(), count);
        EXPECT_THAT(list_avoided_borders(), IsEmpty());
      }
    }
  }
}

TEST_F(PathMonitorTest, NeverWithdrawsMoreThanAThirdOfTheBorders) {
  for (int trial = 0; trial < 20; ++trial) {
    start_borders(2 + random_.draw_below(8));
    for (Border& border : borders_) {
      (random_.draw_bool(0.5) ? border.uplink_loss : border.send_loss) = 0.3;
      run_for(random_.draw_duration(0s, trial % 2 == 0 ? 5ms : 300ms));
    }
    run_for(2s);
    EXPECT_THAT(select_borders([](const Border& border) {
                  return border.uplink_loss != 0 && !border.monitor.get_report().is_uplink_lossy;
                }),
                IsEmpty());
  }
}

TEST_F(PathMonitorTest, CongestedBorderWithdrawsOnlyForLossThatOutlastsTheCongestion) {
  start_borders(3);
  Border& border = borders_[1];
  border.config.is_congested = true;
  border.monitor.set_config(border.config, time_);
  border.send_loss = border.uplink_loss = 0.1;
  run_for(5s);
  EXPECT_THAT(list_borders(BorderCondition::Lossy), IsEmpty());
  border.config.is_congested = false;
  border.monitor.set_config(border.config, time_);
  run_for(2s);
  EXPECT_THAT(list_borders(BorderCondition::Lossy), ElementsAre(1));
}

TEST_F(PathMonitorTest, StallsAndRareLossWithdrawNobody) {
  start_borders(3);
  for (Border& border : borders_) {
    border.send_loss = border.uplink_loss = 0.0002;
  }
  for (int step = 0; step < 1000; ++step) {
    Border& border = borders_[random_.draw_below(3)];
    border.is_paused = true;
    run_for(random_.draw_duration(0s, 200ms));
    border.is_paused = false;
    run_for(random_.draw_duration(100ms, 200ms));
    ASSERT_EQ(list_borders(BorderCondition::Healthy).size(), 3U) << "step=" << step;
  }
}

TEST_F(PathMonitorTest, LossThatReturnsWithTheTrafficDoublesTheHoldDown) {
  start_borders(3);
  for (const Duration hold_down : {5s, 10s, 20s}) {
    borders_[1].uplink_loss = 0.2;
    run_for(500ms);
    borders_[1].uplink_loss = 0;
    run_for(hold_down - 1s);
    EXPECT_THAT(list_borders(BorderCondition::Lossy), ElementsAre(1));
    run_for(2s);
    EXPECT_THAT(list_borders(BorderCondition::Lossy), IsEmpty());
  }
}

TEST_F(PathMonitorTest, BorderThatNeverAnsweredIsNotAccused) {
  borders_.emplace_back(*this, 0).config.peers = {Ipv4Address(1)};
  borders_.emplace_back(*this, 1).is_paused = true;
  borders_[0].monitor.set_config(borders_[0].config, time_);
  run_for(10s);
  EXPECT_THAT(list_avoided_borders(), IsEmpty());
}

TEST_F(PathMonitorTest, IdleBorderSendsFewProbes) {
  start_borders(16, /*has_traffic=*/false);
  borders_[0].sent_count = 0;
  run_for(10s);
  EXPECT_LE(borders_[0].sent_count, 300U);
}

TEST_F(PathMonitorTest, CongestionCausesFewNoticesAndDetectionRecoversAfterIt) {
  start_borders(16);
  // Each border's probes wait in a queue for 60 ms out of 70, at different times.
  for (std::size_t step = 0; step < 3000; ++step) {
    for (Border& border : borders_) {
      border.is_paused = (step + border.index) % 7 != 0 && border.index % 2 == 0;
    }
    run_for(10ms);
  }
  EXPECT_LT(notice_count_, 30 * borders_.size()) << "more than one per border and second";
  std::ranges::for_each(borders_, [](Border& border) { border.is_paused = false; });
  run_for(40s);
  EXPECT_THAT(list_avoided_borders(), IsEmpty());
  borders_[1].is_paused = true;
  run_for(50ms);
  EXPECT_THAT(list_avoided_borders(), ElementsAre(1));
}

TEST_F(PathMonitorTest, JitteryRoundTripOf35MillisecondsCausesNoFalseAlarmAndFewProbes) {
  delay_ = 10ms;
  jitter_ = 15ms;
  start_borders(16);
  notice_count_ = borders_[0].sent_count = 0;
  run_for(30s);
  EXPECT_EQ(notice_count_, 0U);
  // Two peers are probed, and two answered, 200 times a second.
  EXPECT_LE(borders_[0].sent_count, 30U * 900);
  borders_[1].is_paused = true;
  run_for(50ms + delay_ + jitter_);
  EXPECT_THAT(list_avoided_borders(), ElementsAre(1));
}

TEST_F(PathMonitorTest, FlappingBorderCausesFewNotices) {
  start_borders(16);
  for (std::size_t step = 0; step < 3000; ++step) {
    borders_[1].monitor.set_router_late(step % 2 == 0);
    run_for(10ms);
  }
  EXPECT_LT(notice_count_, 2 * 2 * 30) << "more than two per monitoring border and second";
  run_for(6s);
  EXPECT_THAT(list_avoided_borders(), IsEmpty());
}

TEST_F(PathMonitorTest, OverloadOfEveryBorderCausesFewNotices) {
  start_borders(16);
  // Each border's worker is late for 700 ms out of 1,000, at different times.
  for (std::size_t step = 0; step < 300; ++step) {
    for (Border& border : borders_) {
      border.monitor.set_router_late((step + border.index) % 10 < 7);
    }
    run_for(100ms);
  }
  EXPECT_LT(notice_count_, 30 * borders_.size()) << "more than one per border and second";
  std::ranges::for_each(borders_, [](Border& border) { border.monitor.set_router_late(false); });
  run_for(1010ms);
  EXPECT_THAT(list_avoided_borders(), IsEmpty());
  borders_[1].monitor.set_router_late(true);
  run_for(10ms);
  EXPECT_THAT(list_avoided_borders(), ElementsAre(1));
}

TEST_F(PathMonitorTest, RecoveryFromAStallOfEveryBorderCausesNoNotice) {
  start_borders(16);
  std::ranges::for_each(borders_, [](Border& border) { border.monitor.set_router_late(true); });
  run_for(500ms);
  notice_count_ = 0;
  for (Border& border : borders_) {
    border.monitor.set_router_late(false);
    run_for(20ms);
  }
  run_for(2s);
  EXPECT_EQ(notice_count_, 0U);
}

TEST_F(PathMonitorTest, OverloadedBorderReportsADeadPeerAtOnceAndAnUnusableOneAfter5Seconds) {
  start_borders(3);
  const auto run_overloaded = [this](Duration duration) {
    for (const MonotonicTime end_time = time_ + duration; time_ < end_time;) {
      for (const bool is_late : {true, false}) {
        borders_[0].monitor.set_router_late(is_late);
        run_for(30ms);
      }
    }
  };
  run_overloaded(1s);
  borders_[1].is_paused = true;
  borders_[2].monitor.set_router_late(true);
  run_overloaded(60ms);
  EXPECT_THAT(list_avoided_borders(), testing::Contains(1));
  run_overloaded(5s);
  for (int step = 0; step < 100; ++step) {
    ASSERT_THAT(list_avoided_borders(), ElementsAre(1, 2)) << "step=" << step;
    run_overloaded(120ms);
  }
}

TEST_F(PathMonitorTest, BorderThatHasJustStartedReportsAnUnusablePeerAtOnce) {
  start_borders(2);
  Border& border = borders_[0];
  std::destroy_at(&border.monitor);
  std::construct_at(&border.monitor, border);
  for (const auto condition : {BorderCondition::CatchingUp, BorderCondition::Healthy}) {
    border.config.condition = condition;
    border.monitor.set_config(border.config, time_);
    run_for(100ms);
  }
  borders_[1].monitor.set_router_late(true);
  run_for(10ms);
  EXPECT_THAT(list_avoided_borders(), ElementsAre(1));
}

TEST_F(PathMonitorTest, BorderWhoseUplinkHasReturnedReportsAnUnusablePeerAtOnce) {
  start_borders(2);
  Border& border = borders_[0];
  for (const auto condition : {BorderCondition::UplinkDown, BorderCondition::Healthy}) {
    border.config.condition = condition;
    border.monitor.set_config(border.config, time_);
    run_for(100ms);
  }
  borders_[1].monitor.set_router_late(true);
  run_for(10ms);
  EXPECT_THAT(list_avoided_borders(), ElementsAre(1));
}

TEST_F(PathMonitorTest, RoundTripOf60MillisecondsIsNoSilence) {
  delay_ = 30ms;
  start_borders(16);
  run_for(30s);
  EXPECT_EQ(notice_count_, 0U);
  EXPECT_EQ(borders_[0].monitor.get_report().peer_timeout_count, 0U);
  borders_[1].is_paused = true;
  run_for(50ms + 2 * delay_);
  EXPECT_THAT(list_avoided_borders(), ElementsAre(1));
}

TEST_F(PathMonitorTest, EveryRecoveryFromALongFailureIsAnnounced) {
  start_borders(3);
  for (int count = 0; count < 10; ++count) {
    borders_[1].is_paused = true;
    run_for(1100ms);
    borders_[1].is_paused = false;
    run_for(10ms);
    ASSERT_THAT(list_avoided_borders(), IsEmpty()) << "count=" << count;
  }
}

}  // namespace
}  // namespace blocknat::border
