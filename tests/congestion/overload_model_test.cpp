// A QueueMonitor and a FlowRateController before a simulated reader.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/random.h"
#include "congestion/flow_rate_controller.h"
#include "congestion/heavy_senders.h"
#include "congestion/queue_monitor.h"
#include "congestion/uplink_load.h"

namespace blocknat::congestion {
namespace {

constexpr Duration kStep = 1ms;
constexpr double kPacketsPerFlow = 8;
constexpr double kQuietRate = 15;

class OverloadModelTest : public testing::Test {
 public:
  /// The means per second during one call of run_reader.
  struct Outcome {
    double admitted_rate = 0;
    /// By VM.
    std::vector<double> refused_rates;
    double max_queue_seconds = 0;
  };

  /// `rates` has each VM's new flows per second.
  Outcome run_reader(const std::vector<double>& rates, Duration duration, bool is_stalled = false) {
    Outcome outcome{.refused_rates = std::vector<double>(rates.size())};
    refusal_times.resize(rates.size());
    const double weight = to_seconds(kStep) / to_seconds(duration);
    for (Duration elapsed{}; elapsed < duration; elapsed += kStep) {
      FlowLoad load;
      for (std::size_t index = 0; index < rates.size(); ++index) {
        const bool is_light =
            rates[index] <= applied_light_limit && current_time >= refusal_times[index] + 2s;
        const double rate = is_light ? rates[index] : std::min(rates[index], applied_limit);
        if (rate < rates[index]) {
          refusal_times[index] = current_time;
        }
        load.light_flow_rate += is_light ? rate : 0;
        outcome.refused_rates[index] += weight * (rates[index] - rate);
        load.highest_flow_rate = std::max(load.highest_flow_rate, rate);
        load.total_flow_rate += rate;
      }
      load.packet_rate = kPacketsPerFlow * load.total_flow_rate + bulk_packet_rate;
      outcome.admitted_rate += weight * load.total_flow_rate;
      queue_size += load.packet_rate * to_seconds(kStep);
      current_time += kStep;
      if (!is_stalled) {
        read_queue(load);
      }
      outcome.max_queue_seconds =
          std::max(outcome.max_queue_seconds, queue_size / kPacketsPerFlow / flow_capacity);
    }
    return outcome;
  }

  void read_queue(const FlowLoad& load) {
    const double packet_capacity = kPacketsPerFlow * flow_capacity;
    const auto read_duration = std::chrono::duration_cast<Duration>(
        std::chrono::duration<double>(std::min(queue_size / packet_capacity, to_seconds(kStep))));
    queue_size = std::clamp(queue_size - packet_capacity * to_seconds(kStep), 0.0,
                            max_queue_seconds * packet_capacity);
    monitor.record_read({current_time - read_duration, current_time, queue_size > 32},
                        [this] { return static_cast<std::size_t>(queue_size); });
    if (current_time >= sample_time + kSampleInterval) {
      sample_time = current_time;
      // A border's limit reaches the hosts one sample late.
      applied_limit = controller.get_limit().value_or(INFINITY);
      applied_light_limit = controller.get_light_limit();
      controller.record_sample(monitor.take_sample(current_time), load, current_time);
    }
  }

  /// Returns one quiet VM, and 40 with uneven rates that add up to `total_rate`.
  static std::vector<double> make_rates(double total_rate) {
    std::vector<double> rates{kQuietRate};
    for (int rank = 1; rank <= 40; ++rank) {
      rates.push_back(total_rate / 11.27 / std::sqrt(rank));
    }
    return rates;
  }

  QueueMonitor monitor{200ms};
  FlowRateController controller;
  double flow_capacity = 10'000;
  double max_queue_seconds = 0.05;
  double bulk_packet_rate = 0;
  double queue_size = 0;
  double applied_limit = INFINITY;
  double applied_light_limit = FlowRateController::kLightFlowRate;
  MonotonicTime current_time{100s};
  MonotonicTime sample_time;
  /// By VM.
  std::vector<MonotonicTime> refusal_times;
};

TEST_F(OverloadModelTest, RefusesOnlyTheExcessOfTheHeavyVms) {
  for (const double factor : {2, 4, 16}) {
    SCOPED_TRACE(factor);
    const std::vector<double> rates = make_rates(factor * flow_capacity);
    EXPECT_EQ(run_reader(rates, 3s).refused_rates[0], 0);
    const Outcome outcome = run_reader(rates, 20s);
    EXPECT_EQ(outcome.refused_rates[0], 0);
    EXPECT_GT(outcome.admitted_rate, 0.9 * flow_capacity);
    EXPECT_LT(outcome.max_queue_seconds, 0.03);
    run_reader(make_rates(0.5 * flow_capacity), 2s);
    EXPECT_EQ(std::ranges::max(run_reader(make_rates(0.5 * flow_capacity), 1s).refused_rates), 0);
    EXPECT_FALSE(controller.get_limit());
  }
}

TEST_F(OverloadModelTest, LimitsAnOverloadByManyLightVms) {
  flow_capacity = 1000;
  std::vector<double> rates(300, 10);
  rates[0] = 0.5;
  run_reader(rates, 3s);
  const Outcome outcome = run_reader(rates, 10s);
  EXPECT_EQ(outcome.refused_rates[0], 0);
  EXPECT_NEAR(outcome.admitted_rate, 950, 50);
}

TEST_F(OverloadModelTest, SparesABusyVmBesideAFlood) {
  const std::vector<double> rates{1000, 40'000};
  EXPECT_EQ(run_reader(rates, 20s).refused_rates[0], 0);
}

TEST_F(OverloadModelTest, FindsACapacityThatHasReturnedWithinTwoSeconds) {
  const std::vector<double> rates = make_rates(4 * flow_capacity);
  run_reader(rates, 5s);
  flow_capacity *= 5;
  run_reader(rates, 2s);
  EXPECT_EQ(std::ranges::max(run_reader(rates, 1s).refused_rates), 0);
}

TEST_F(OverloadModelTest, StallsDuringAFloodRefuseNoQuietVmAndKeepHalfOfTheGoodput) {
  flow_capacity = 1600;
  max_queue_seconds = 0.25;
  Random random(1);
  const std::vector<double> rates = make_rates(4 * flow_capacity);
  double admitted_rate = 0;
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(
        run_reader(rates, random.draw_duration(50ms, 700ms), /*is_stalled=*/true).refused_rates[0],
        0);
    const Outcome outcome = run_reader(rates, 1s);
    ASSERT_EQ(outcome.refused_rates[0], 0) << index;
    admitted_rate += outcome.admitted_rate / 100;
  }
  EXPECT_GT(admitted_rate, 0.5 * flow_capacity);
}

TEST_F(OverloadModelTest, BacklogOfEarlierFlowsRefusesNoQuietVm) {
  flow_capacity = 1600;
  max_queue_seconds = 10;
  const std::vector<double> rates = make_rates(4 * flow_capacity);
  // As the replies and retransmissions of the flows from before the limit do.
  bulk_packet_rate = kPacketsPerFlow * flow_capacity;
  EXPECT_EQ(run_reader(rates, 1500ms).refused_rates[0], 0);
  ASSERT_LT(controller.get_limit().value(), kQuietRate);
  bulk_packet_rate = queue_size = 0;

  EXPECT_EQ(run_reader(rates, 1s).refused_rates[0], 0);
  EXPECT_GT(run_reader(rates, 1s).admitted_rate, 0.5 * flow_capacity);
}

TEST_F(OverloadModelTest, BriefBacklogsAfterAFloodDoNotKeepItsLimit) {
  run_reader(make_rates(4 * flow_capacity), 3s);
  const std::vector<double> rates = make_rates(0.1 * flow_capacity);
  for (int index = 0; index < 7; ++index) {
    run_reader(rates, 100ms, /*is_stalled=*/true);
    run_reader(rates, 200ms);
  }
  EXPECT_FALSE(controller.get_limit());
}

TEST_F(OverloadModelTest, LimitOutlastsAStallOfTheSenders) {
  const std::vector<double> rates = make_rates(4 * flow_capacity);
  run_reader(rates, 3s);
  for (int index = 0; index < 20; ++index) {
    run_reader(rates, 1100ms);
    run_reader(make_rates(0), 800ms);
    ASSERT_TRUE(controller.get_limit()) << index;
  }
}

TEST_F(OverloadModelTest, LimitsManyLightVmsBesideAHeavyOne) {
  flow_capacity = 1000;
  std::vector<double> rates(300, 10);
  rates[0] = 50'000;
  run_reader(rates, 4s);
  EXPECT_NEAR(run_reader(rates, 10s).admitted_rate, 950, 50);
}

TEST_F(OverloadModelTest, RefusesNothingAfterStalls) {
  max_queue_seconds = 10;
  Random random(1);
  const std::vector<double> rates = make_rates(0.1 * flow_capacity);
  for (int index = 0; index < 200; ++index) {
    run_reader(rates, random.draw_duration(50ms, 500ms), /*is_stalled=*/true);
    run_reader(rates, random.draw_duration(20ms, 300ms));
    ASSERT_FALSE(controller.get_limit()) << index;
  }
}

TEST_F(OverloadModelTest, RefusesNothingWhileALongQueueDrains) {
  max_queue_seconds = 10;
  const std::vector<double> rates = make_rates(0.6 * flow_capacity);
  run_reader(rates, 500ms, /*is_stalled=*/true);
  EXPECT_EQ(std::ranges::max(run_reader(rates, 2s).refused_rates), 0);
}

TEST_F(OverloadModelTest, RefusesNothingBesideBulkTraffic) {
  bulk_packet_rate = 2 * kPacketsPerFlow * flow_capacity;
  EXPECT_EQ(std::ranges::max(run_reader(make_rates(2000), 5s).refused_rates), 0);
}

// An expected failure: the bug is open.
TEST_F(OverloadModelTest, RefusesNothingIfBulkTrafficAloneExceedsTheCapacity) {
  const std::vector<double> rates = make_rates(0.4 * flow_capacity);
  ASSERT_EQ(std::ranges::max(run_reader(rates, 5s).refused_rates), 0);

  bulk_packet_rate = 1.2 * kPacketsPerFlow * flow_capacity;
  const double refused_rate = std::ranges::max(run_reader(rates, 5s).refused_rates);

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_rate, 0) << "N367", "N367");
}

// An expected failure: the bug is open. Quiet VMs wait in the same queue as the others.
TEST_F(OverloadModelTest, QueueStaysShortOnceTheLimitHasSettled) {
  const double max_delay_seconds = 2 * to_seconds(kStep);
  ASSERT_LT(run_reader(make_rates(0.5 * flow_capacity), 3s).max_queue_seconds, max_delay_seconds);
  const std::vector<double> rates = make_rates(4 * flow_capacity);
  run_reader(rates, 3s);

  const double delay_seconds = run_reader(rates, 20s).max_queue_seconds;

  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay_seconds, max_delay_seconds) << "N420", "N420");
}

TEST(QueueMonitorTest, SlowReadsAreABacklogOnlyIfTheyFollowEachOther) {
  for (const Duration gap : {0ms, 100ms}) {
    QueueMonitor monitor(200ms);
    MonotonicTime time{100s};
    for (int index = 0; index < 100; ++index, time += 10ms + gap) {
      monitor.record_read({time, time + 10ms}, [] { return 0U; });
    }
    EXPECT_EQ(monitor.take_sample(time).is_lasting, gap == 0ms);
  }
}

TEST(QueueMonitorTest, PreemptedReadsAreABacklogOnlyIfTheirOwnWorkIsSlow) {
  for (const Duration cpu_wait_duration : {19ms, 10ms}) {
    QueueMonitor monitor(200ms);
    MonotonicTime time{100s};
    for (int index = 0; index < 100; ++index, time += 20ms) {
      monitor.record_read({time, time + 20ms, /*has_backlog=*/false, cpu_wait_duration},
                          [] { return 0U; });
    }
    EXPECT_EQ(monitor.take_sample(time).is_lasting, cpu_wait_duration == 10ms);
  }
}

TEST(QueueMonitorTest, DroppingAQueueDoesNotEndItsBacklog) {
  QueueMonitor monitor(200ms);
  MonotonicTime time{100s};
  for (int index = 0; index < 300; ++index, time += 1ms) {
    if (index % 100 == 50) {
      monitor.record_drop(time);
    }
    monitor.record_read({time, time, /*has_backlog=*/index % 100 != 50}, [] { return 0U; });
  }
  EXPECT_TRUE(monitor.take_sample(time).is_lasting);
}

TEST(UplinkPressureTest, ReceiveDropsLastOnlyBeyondAStall) {
  UplinkPressure pressure;
  MonotonicTime time{100s};
  const UplinkLoad load{.packets_per_second = 1000, .has_receive_drops = true};
  for (int index = 0; index < 20; ++index, time += kSampleInterval) {
    EXPECT_FALSE(pressure.record_load(load, time).is_lasting);
  }
  EXPECT_TRUE(pressure.record_load(load, time).is_lasting);
}

TEST(HeavySendersTest, SparesLightSendersAndForgetsHeavyOnes) {
  HeavySenders senders;
  MonotonicTime time{100s};
  int heavy_count = 0;
  for (int index = 0; index < 10'000; ++index, time += 100us) {
    heavy_count += senders.record_packet(index % 4, time) ? 1 : 0;
    ASSERT_TRUE(index % 100 != 0 || !senders.record_packet(4, time));
  }
  EXPECT_GT(heavy_count, 9900);
  EXPECT_FALSE(senders.record_packet(0, time + 5s));
}

}  // namespace
}  // namespace blocknat::congestion
