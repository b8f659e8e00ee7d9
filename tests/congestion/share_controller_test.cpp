#include "congestion/share_controller.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

namespace blocknat::congestion {
namespace {

/// The unit of the rates in this file.
constexpr double kBytesPerMegabyte = 1e6;
constexpr double kCapacity = 1000;
constexpr double kUnlimited = 1e6;

struct Sender {
  double demand = kUnlimited;
  /// A FIFO queue divides its capacity by this number.
  double stream_count = 1;
};

class ShareControllerTest : public testing::Test {
 protected:
  /// Returns the senders' mean rates during the second half of `duration`.
  std::vector<double> run_link(const std::vector<Sender>& senders, Duration duration = 10s) {
    std::vector<double> means(senders.size());
    const auto sample_count = duration / 50ms;
    for (int sample = 0; sample < sample_count; ++sample) {
      const std::vector<double> rates = run_interval(senders);
      for (std::size_t index = 0; index < rates.size() && 2 * sample >= sample_count; ++index) {
        means[index] += 2 * rates[index] / static_cast<double>(sample_count);
      }
    }
    return means;
  }

  std::vector<double> run_interval(const std::vector<Sender>& senders) {
    const double limit = controller_.get_limit().value_or(INFINITY) / kBytesPerMegabyte;
    std::vector<double> rates(senders.size());
    double other_rate = 0;
    double total = 0;
    for (double stream_rate = 0; total + other_rate < kCapacity && stream_rate < kCapacity;) {
      stream_rate += 0.1;
      std::ranges::transform(senders, rates.begin(), [&](const Sender& sender) {
        return std::min({sender.demand, limit, sender.stream_count * stream_rate});
      });
      total = std::reduce(rates.begin(), rates.end());
      other_rate = host_stream_count_ * stream_rate;
    }
    std::vector<double> byte_rates = rates;
    for (double& rate : byte_rates) {
      rate *= kBytesPerMegabyte;
    }
    controller_.record_sample({.is_congested = has_false_signal_ || total + other_rate >= kCapacity,
                               .has_limited_vm = std::ranges::max(rates) >= limit,
                               .vm_rates = byte_rates,
                               .total_rate = (total + other_rate) * kBytesPerMegabyte,
                               .other_rate = other_rate * kBytesPerMegabyte},
                              current_time_ += 50ms);
    return rates;
  }

  ShareController controller_;
  MonotonicTime current_time_;
  double host_stream_count_ = 0;
  bool has_false_signal_ = false;
};

TEST_F(ShareControllerTest, SetsNoLimitWithoutCongestion) {
  run_link({{.demand = 900, .stream_count = 32}, {.demand = 50}});
  EXPECT_FALSE(controller_.get_limit());
}

TEST_F(ShareControllerTest, GivesOneStreamAsMuchAsThirtyTwoWithinASecond) {
  const auto rates = run_link({{.stream_count = 32}, {}}, 1s);
  EXPECT_NEAR(rates[0], 490, 20);
  EXPECT_NEAR(rates[1], 490, 20);
}

TEST_F(ShareControllerTest, LeavesUnusedSharesToTheOtherVms) {
  const auto rates = run_link({{.stream_count = 32}, {}, {.demand = 200}, {.demand = 10}});
  EXPECT_NEAR(rates[0], 385, 25);
  EXPECT_NEAR(rates[1], 385, 25);
  EXPECT_NEAR(rates[2], 200, 1);
}

TEST_F(ShareControllerTest, CountsTheTrafficOfTheHostAsOneVm) {
  host_stream_count_ = 4;
  const auto rates = run_link({{.stream_count = 32}, {.stream_count = 32}});
  EXPECT_GT(rates[0], 310);
}

TEST_F(ShareControllerTest, ReleasesTheLimitAfterTheCongestion) {
  run_link({{}, {}});
  ASSERT_TRUE(controller_.get_limit());
  EXPECT_GT(run_link({{}, {.demand = 1}}, 4s)[0], 930);
  run_link({{.demand = 100}, {.demand = 1}}, 1100ms);
  EXPECT_FALSE(controller_.get_limit());
}

TEST_F(ShareControllerTest, IgnoresCongestionThatTheLimitDoesNotRelieve) {
  has_false_signal_ = true;
  run_link({{.demand = 100}, {.demand = 1}}, 2s);
  EXPECT_GT(run_link({{.demand = 900}, {.demand = 1}}, 300s)[0], 880);
}

}  // namespace
}  // namespace blocknat::congestion
