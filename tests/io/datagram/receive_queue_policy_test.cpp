#include "io/datagram/receive_queue_policy.h"

#include <gtest/gtest.h>

namespace blocknat {
namespace {

constexpr int kNormalBufferSize = 32 << 20;
constexpr int kFloodBufferSize = ReceiveQueuePolicy::kFloodBufferSize;
constexpr Duration kFloodTimeout = ReceiveQueuePolicy::kFloodTimeout;
constexpr Duration kBacklogTimeout = BacklogTimer::kMaxBacklogDuration;
constexpr std::size_t kBatchCharge = 1000;
constexpr MonotonicTime kStartTime(1s);

class ReceiveQueuePolicyTest : public testing::Test {
 protected:
  /// Records a read of kBatchCharge that leaves `queued_charge` in the queue.
  void read_batch(std::size_t queued_charge, MonotonicTime current_time) {
    const auto query_queued_charge = [&] {
      ++query_count_;
      return queued_charge;
    };
    policy_.record_batch({.charge = kBatchCharge, .has_backlog = queued_charge > 0},
                         query_queued_charge, current_time);
  }

  void start_flood() {
    policy_.record_discard(ReceiveQueuePolicy::kFloodDatagramCount, kStartTime);
  }

  ReceiveQueuePolicy policy_{kNormalBufferSize};
  int query_count_ = 0;
};

TEST_F(ReceiveQueuePolicyTest, EmptiedQueueNeverExpires) {
  read_batch(kBatchCharge, kStartTime);
  read_batch(0, kStartTime);

  EXPECT_FALSE(policy_.has_backlog());
  EXPECT_FALSE(policy_.has_expired(kStartTime + 1h));
}

TEST_F(ReceiveQueuePolicyTest, QueueDelayOutlastsARestartOfTheTimer) {
  read_batch(kBatchCharge, kStartTime);
  EXPECT_EQ(policy_.get_queue_delay(kStartTime + 80ms), 80ms);

  read_batch(kBatchCharge, kStartTime + 90ms);
  EXPECT_EQ(policy_.get_queue_delay(kStartTime + 91ms), 90ms);

  read_batch(kBatchCharge, kStartTime + 100ms);
  EXPECT_EQ(policy_.get_queue_delay(kStartTime + 101ms), 10ms);

  read_batch(0, kStartTime + 102ms);
  EXPECT_EQ(policy_.get_queue_delay(kStartTime + 200ms), 0ms);
}

TEST_F(ReceiveQueuePolicyTest, ExpiresWhileMessagesOlderThanTheTimerAreUnread) {
  read_batch(2 * kBatchCharge, kStartTime);
  read_batch(kBatchCharge, kStartTime + 100ms);

  EXPECT_FALSE(policy_.has_expired(kStartTime + kBacklogTimeout));
  EXPECT_TRUE(policy_.has_expired(kStartTime + kBacklogTimeout + 1ns));
  EXPECT_EQ(query_count_, 1);
}

TEST_F(ReceiveQueuePolicyTest, RestartsTheTimerOnceTheOlderMessagesAreRead) {
  const MonotonicTime restart_time = kStartTime + 100ms;
  read_batch(kBatchCharge, kStartTime);
  read_batch(kBatchCharge, restart_time);

  EXPECT_FALSE(policy_.has_expired(restart_time + kBacklogTimeout));
  EXPECT_TRUE(policy_.has_expired(restart_time + kBacklogTimeout + 1ns));
}

TEST_F(ReceiveQueuePolicyTest, SmallDiscardEndsTheBacklogAndKeepsTheBufferSize) {
  read_batch(kNormalBufferSize, kStartTime);
  policy_.record_discard(ReceiveQueuePolicy::kFloodDatagramCount - 1, kStartTime);

  EXPECT_FALSE(policy_.has_backlog());
  EXPECT_EQ(policy_.get_buffer_size(), kNormalBufferSize);
}

TEST_F(ReceiveQueuePolicyTest, FloodEndsAfterItsTimeoutDespiteAShortQueue) {
  start_flood();

  read_batch(kFloodBufferSize - 1, kStartTime + kFloodTimeout);
  EXPECT_EQ(policy_.get_buffer_size(), kFloodBufferSize);
  read_batch(kFloodBufferSize - 1, kStartTime + kFloodTimeout + 1ns);
  EXPECT_EQ(policy_.get_buffer_size(), kNormalBufferSize);
}

TEST_F(ReceiveQueuePolicyTest, HalfFullQueueProlongsAFlood) {
  start_flood();
  read_batch(kFloodBufferSize, kStartTime + 1s);

  read_batch(0, kStartTime + 1s + kFloodTimeout);
  EXPECT_EQ(policy_.get_buffer_size(), kFloodBufferSize);
  read_batch(0, kStartTime + 2s + kFloodTimeout);
  EXPECT_EQ(policy_.get_buffer_size(), kNormalBufferSize);
}

TEST_F(ReceiveQueuePolicyTest, AnyDiscardProlongsAFlood) {
  start_flood();
  policy_.record_discard(1, kStartTime + 1s);

  read_batch(0, kStartTime + 1s + kFloodTimeout);
  EXPECT_EQ(policy_.get_buffer_size(), kFloodBufferSize);
}

}  // namespace
}  // namespace blocknat
