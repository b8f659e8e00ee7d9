#include "agent/paths/repeat_schedule.h"

#include <gtest/gtest.h>

#include <vector>

namespace blocknat::agent {
namespace {

class RepeatScheduleTest : public testing::Test {
 protected:
  void advance_time(Duration duration) {
    const MonotonicTime end_time = current_time_ + duration;
    while (schedule_.get_next_deadline() <= end_time) {
      current_time_ = std::max(current_time_, schedule_.get_next_deadline());
      rounds_.emplace_back(current_time_, schedule_.take_round(current_time_).value());
    }
    current_time_ = end_time;
  }

  /// Returns the delays after which an unanswered packet of `send_time` has been repeated.
  std::vector<Duration> list_repeat_delays(MonotonicTime send_time) const {
    std::vector<Duration> delays;
    for (const auto& [round_time, round] : rounds_) {
      if (send_time >= round.first_send_time && send_time <= round.last_send_time) {
        delays.push_back(round_time - send_time);
      }
    }
    return delays;
  }

  /// Returns the delays of a packet that is sent at the moment of a failure.
  std::vector<Duration> run_failure() {
    const MonotonicTime send_time = current_time_;
    schedule_.record_failure(current_time_);
    advance_time(2s);
    return list_repeat_delays(send_time);
  }

  RepeatSchedule schedule_;
  MonotonicTime current_time_{1h};
  std::vector<std::pair<MonotonicTime, RepeatSchedule::Round>> rounds_;
};

TEST_F(RepeatScheduleTest, FailureAfterManyFalseAlarmsGetsBothRounds) {
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(run_failure(), (std::vector<Duration>{80ms, 600ms})) << count;
  }
  EXPECT_EQ(schedule_.get_next_deadline(), kNoDeadline);
}

TEST_F(RepeatScheduleTest, FailureDuringTheRoundsOfAFalseAlarmGetsBothRounds) {
  for (Duration interval = 5ms; interval < 700ms; interval += 10ms) {
    schedule_.record_failure(current_time_);
    advance_time(interval);
    const std::vector<Duration> delays = run_failure();
    ASSERT_EQ(delays.size(), 2U) << "interval_ms=" << to_milliseconds(interval);
    EXPECT_LE(delays[0], 160ms);
    EXPECT_LE(delays[1], 600ms);
  }
}

TEST_F(RepeatScheduleTest, ContinuousAlarmsRepeatEachPacketTwice) {
  const MonotonicTime start_time = current_time_;
  for (int count = 0; count < 10'000; ++count) {
    schedule_.record_failure(current_time_);
    advance_time(1ms);
  }
  advance_time(1s);
  EXPECT_LE(rounds_.size(), 2 * (10s / 80ms + 1));
  for (Duration offset{}; offset < 10s; offset += 1ms) {
    ASSERT_EQ(list_repeat_delays(start_time + offset).size(), 2U) << to_milliseconds(offset);
  }
}

TEST_F(RepeatScheduleTest, RoundsAfterAStallKeepTheirDistanceAndOmitOldPackets) {
  const MonotonicTime failure_time = current_time_;
  schedule_.record_failure(current_time_);
  current_time_ += 2s;
  advance_time(2s);
  EXPECT_TRUE(list_repeat_delays(failure_time).empty());
  EXPECT_EQ(list_repeat_delays(failure_time + 1900ms), (std::vector<Duration>{100ms, 620ms}));
}

}  // namespace
}  // namespace blocknat::agent
