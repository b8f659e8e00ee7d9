#include "agent/overload/load_shedder.h"

#include <gtest/gtest.h>

#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

class LoadShedderTest : public testing::Test {
 public:
  /// Offers a batch every 100 us with a permanent backlog, and returns the refused fraction.
  double offer_batches(Duration duration, std::size_t packet_count, std::size_t new_flow_count) {
    std::size_t offered_count = 0;
    std::size_t refused_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 100us) {
      shedder.record_backlog(true, current_time += 100us);
      const std::size_t admitted_count = std::min(new_flow_count, shedder.get_new_flow_limit());
      shedder.record_packets(packet_count, admitted_count, current_time);
      offered_count += new_flow_count;
      refused_count += new_flow_count - admitted_count;
    }
    return static_cast<double>(refused_count) / static_cast<double>(offered_count);
  }

  LoadShedder shedder;
  MonotonicTime current_time;
};

TEST_F(LoadShedderTest, RefusesOnlyWhenTheBacklogOutlastsTheGracePeriod) {
  EXPECT_EQ(offer_batches(900ms, 64, 16), 0);
  shedder.record_backlog(false, current_time);
  EXPECT_EQ(offer_batches(1s, 64, 16), 0);
  EXPECT_NEAR(offer_batches(1s, 64, 16), 15.0 / 16, 0.01);
}

TEST_F(LoadShedderTest, DiscardingAQueueDoesNotEndItsBacklog) {
  EXPECT_EQ(offer_batches(900ms, 64, 16), 0);
  shedder.record_discard(current_time);
  shedder.record_backlog(false, current_time);
  EXPECT_GT(offer_batches(500ms, 64, 16), 0.5);
}

TEST_F(LoadShedderTest, OnlyARepeatedDiscardEndsTheGracePeriod) {
  EXPECT_EQ(offer_batches(250ms, 64, 16), 0);
  shedder.record_discard(current_time);
  shedder.record_discard(current_time);  // The same stall, on another socket.
  EXPECT_EQ(offer_batches(100ms, 64, 16), 0);
  shedder.record_backlog(false, current_time += 1ms);
  EXPECT_EQ(offer_batches(250ms, 64, 16), 0);
  shedder.record_discard(current_time);
  EXPECT_GT(offer_batches(100ms, 64, 16), 0.5);
}

TEST_F(LoadShedderTest, RefusesNothingBesideABulkTransfer) {
  EXPECT_EQ(offer_batches(5s, 1024, 16), 0);
}

TEST_F(LoadShedderTest, ReactsSoonerUntilTheOverloadHasEnded) {
  EXPECT_GT(offer_batches(2s, 64, 16), 0);
  shedder.record_backlog(false, current_time);
  EXPECT_EQ(shedder.get_new_flow_limit(), LoadShedder::kBurstFlowCount);
  EXPECT_GT(offer_batches(100ms, 64, 16), 0.5);
  shedder.record_backlog(false, current_time += LoadShedder::kOverloadMemory);
  EXPECT_EQ(offer_batches(900ms, 64, 16), 0);
}

TEST(OverloadTest, RefusesNewFlowsAndKeepsExistingOnes) {
  AgentHarness harness;
  harness.start_with_lease();
  for (std::uint64_t lease_id = 2; lease_id <= 32; ++lease_id) {
    harness.add_lease(lease_id);
  }
  harness.commit();
  const auto first_request = harness.send_request(4000);
  LoadShedder& shedder = harness.core->get_load_shedder();
  shedder.record_backlog(true, harness.current_time - LoadShedder::kInitialGracePeriod);
  shedder.record_backlog(true, harness.current_time);

  std::size_t admitted_count = 0;
  for (std::uint16_t port = 5000; port < 6500; ++port) {
    admitted_count += harness.send_request(port) ? 1 : 0;
  }

  EXPECT_GE(admitted_count, LoadShedder::kBurstFlowCount);
  EXPECT_LE(admitted_count, LoadShedder::kBurstFlowCount + 1500 / LoadShedder::kPacketsPerFlow);
  EXPECT_EQ(harness.vm_packets.size(), 1500 - admitted_count) << "each refusal must be explicit";
  EXPECT_TRUE(harness.send_reply(*first_request));
  shedder.record_backlog(false, harness.current_time);
  EXPECT_TRUE(harness.send_request(7000));
}

}  // namespace
}  // namespace blocknat::agent
