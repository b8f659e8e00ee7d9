#include "agent/flow/vm_limits.h"

#include <gtest/gtest.h>

namespace blocknat::flow {
namespace {

constexpr std::uint64_t kSecondNs = 1'000'000'000;

class VmLimitsTest : public testing::Test {
 public:
  /// Calls `admit` 10,000 times a second for 10 s, and returns how often it has returned true.
  int count_admissions(const auto& admit) {
    int admitted_count = 0;
    for (int index = 0; index < 100'000; ++index, time_ns += kSecondNs / 10'000) {
      admitted_count += admit() ? 1 : 0;
    }
    return admitted_count;
  }
  int offer_packets(std::uint32_t size, Direction direction = Direction::Outbound) {
    return count_admissions([&] { return admit_transfer(limits, {direction, time_ns, 1, size}); });
  }
  int offer_flows() {
    return count_admissions([&] { return take_overload_token(limits, time_ns); });
  }

  VmLimits limits{};
  std::uint64_t time_ns = 100 * kSecondNs;
};

TEST_F(VmLimitsTest, BandwidthLimitAppliesToEachDirectionUntilItIsRemoved) {
  set_max_bandwidth(limits, 8000);
  EXPECT_NEAR(offer_packets(1000), 10'250, 2);
  EXPECT_NEAR(limits.limit_buckets[0].dropped_packets, 89'750, 2);
  EXPECT_NEAR(offer_packets(1000, Direction::Inbound), 10'250, 2);
  set_max_bandwidth(limits, 0);
  EXPECT_FALSE(limits.has_bandwidth_limit);
  EXPECT_EQ(offer_packets(1000), 100'000);
}

TEST_F(VmLimitsTest, SmallPacketPassesWhileLargeOnesAreDropped) {
  set_max_bandwidth(limits, 8000);
  while (admit_transfer(limits, {Direction::Outbound, time_ns, 1, 1000})) {
  }
  EXPECT_TRUE(admit_transfer(limits, {Direction::Outbound, time_ns, 1, 60}));
}

TEST_F(VmLimitsTest, RaisedLimitCancelsTheDebtOfALargePacket) {
  set_max_bandwidth(limits, 1);
  EXPECT_TRUE(admit_transfer(limits, {Direction::Outbound, time_ns, 45, 65'000}));
  EXPECT_EQ(offer_packets(1000), 0);
  set_max_bandwidth(limits, 1'000'000);
  EXPECT_EQ(offer_packets(1000), 100'000);
}

TEST_F(VmLimitsTest, ShareLimitsBytesAndPacketsUntilItExpires) {
  limits.share_kbit_per_second[0] = 8000;
  limits.share_end_ns = time_ns + 20 * kSecondNs;
  EXPECT_NEAR(offer_packets(2000), 5125, 2);
  EXPECT_NEAR(offer_packets(300), 10'000, 3);
  EXPECT_EQ(offer_packets(1000), 100'000);
}

TEST_F(VmLimitsTest, OverloadLimitAdmitsOneBurstAndItsRateUntilItExpires) {
  limits.overload_interval_ns = kSecondNs / 100;
  limits.overload_burst_ns = kSecondNs / 2;
  limits.overload_end_ns = time_ns + 10 * kSecondNs;
  EXPECT_NEAR(offer_flows(), 1050, 1);
  EXPECT_EQ(offer_flows(), 100'000);
}

}  // namespace
}  // namespace blocknat::flow
