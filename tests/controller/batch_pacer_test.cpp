#include "controller/leader/batch_pacer.h"

#include <gtest/gtest.h>

namespace blocknat::controller {
namespace {

constexpr MonotonicTime kStartTime{1h};

TEST(BatchPacerTest, OneGatewaysStormDoesNotDelayUrgentRequests) {
  BatchPacer pacer;
  for (int count = 0; count < 10'000; ++count) {
    pacer.record_demand(GatewayId(1), /*is_urgent=*/true, kStartTime);
  }
  pacer.record_entry(kStartTime);
  EXPECT_EQ(pacer.get_next_entry_time(/*is_urgent=*/true), kStartTime);
  EXPECT_GT(pacer.get_next_entry_time(/*is_urgent=*/false), kStartTime);
}

TEST(BatchPacerTest, PacesUrgentRequestsOnlyWhileManyGatewaysAreActive) {
  BatchPacer pacer;
  for (std::uint32_t gateway_id = 1; gateway_id <= 800; ++gateway_id) {
    pacer.record_demand(GatewayId(gateway_id), /*is_urgent=*/true, kStartTime);
  }
  pacer.record_entry(kStartTime);
  EXPECT_EQ(pacer.get_next_entry_time(/*is_urgent=*/true), kStartTime + 30ms);
  pacer.record_demand(GatewayId(1), /*is_urgent=*/true, kStartTime + 2s);
  EXPECT_EQ(pacer.get_next_entry_time(/*is_urgent=*/true), kStartTime);
}

TEST(BatchPacerTest, RequestsAheadOfNeedDoNotDelayUrgentOnes) {
  BatchPacer pacer;
  for (std::uint32_t gateway_id = 1; gateway_id <= 800; ++gateway_id) {
    pacer.record_demand(GatewayId(gateway_id), /*is_urgent=*/false, kStartTime);
  }
  pacer.record_entry(kStartTime);
  EXPECT_EQ(pacer.get_next_entry_time(/*is_urgent=*/true), kStartTime);
  EXPECT_EQ(pacer.get_next_entry_time(/*is_urgent=*/false), kStartTime + 150ms);
}

}  // namespace
}  // namespace blocknat::controller
