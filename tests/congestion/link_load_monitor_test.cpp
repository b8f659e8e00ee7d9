#include "io/device/link_load_monitor.h"

#include <gtest/gtest.h>

namespace blocknat::congestion {
namespace {

bool is_inbound_congested(std::uint64_t packet_count, std::uint64_t drop_count) {
  const auto [outbound, inbound] = LinkLoadMonitor::compute_loads(
      {}, {}, {.received_packets = packet_count, .receive_drop_count = drop_count},
      /*seconds=*/0.05);
  return inbound.is_congested();
}

TEST(LinkLoadMonitorTest, SingleDropsOnAnIdleLinkAreNoCongestion) {
  EXPECT_FALSE(is_inbound_congested(2, 2));
}

TEST(LinkLoadMonitorTest, DropsAboveHalfAPercentAreCongestion) {
  EXPECT_TRUE(is_inbound_congested(10'000, 60));
  EXPECT_FALSE(is_inbound_congested(10'000, 40));
}

}  // namespace
}  // namespace blocknat::congestion
