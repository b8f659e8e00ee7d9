#include "state/snapshot_transfer.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "tests/support/deferred_task_runner.h"

namespace blocknat {
namespace {

constexpr std::size_t kChunkBytes = 100;

ClusterState build_state() {
  ClusterState state;
  proto::LogRecord record;
  for (std::uint32_t uid = 1; uid <= 300; ++uid) {
    proto::Host& host = *record.mutable_resource_changes()->add_changes()->mutable_host();
    host.set_name(fmt::format("host-{}", uid));
    host.set_uid(uid);
  }
  EXPECT_TRUE(state.apply_record(record, nullptr));
  state.advance_revision({1, 1, 1});
  return state;
}

class SnapshotTransferTest : public testing::Test {
 protected:
  struct Source {
    std::string name;
    SnapshotSender sender;
    SnapshotCursor cursor;
    std::size_t sent_byte_count = 0;
  };

  /// One report of the receiver, and the chunks that answer it.
  void exchange_messages(Source& source, double loss_fraction = 0) {
    const proto::SnapshotProgress progress = receiver_.get_progress(time_);
    if (!random_.draw_bool(loss_fraction)) {
      source.cursor.record_progress(&progress, time_);
    }
    source.sender.update_snapshot(time_);
    if (source.sender.is_recipient_busy(source.cursor)) {
      return;
    }
    if (!source.sender.get_revision()) {
      source.sender.start_encoding(state_, time_);
    }
    while (const auto chunk = source.sender.take_chunk(source.cursor, time_)) {
      source.sent_byte_count += chunk->data().size();
      if (!snapshot_ && !random_.draw_bool(loss_fraction)) {
        snapshot_ = receiver_.add_chunk(source.name, *chunk, time_);
      }
    }
  }

  const ClusterState state_ = build_state();
  const std::string expected_snapshot_ = state_.encode_border_snapshot();
  DeferredTaskRunner runner_;
  Source first_{"first", {runner_, 1, kChunkBytes}};
  Source second_{"second", {runner_, 2, kChunkBytes}};
  SnapshotReceiver receiver_;
  std::optional<std::string> snapshot_;
  MonotonicTime time_{100s};
  Random random_{1};
};

TEST_F(SnapshotTransferTest, SendsEachByteOnceFromOneSourceHoweverLongThatTakes) {
  const MonotonicTime encoding_end_time = time_ + 1min;
  for (; !snapshot_ && time_ < encoding_end_time + 1min; time_ += 100ms) {
    if (time_ >= encoding_end_time) {
      runner_.run_tasks();
    }
    exchange_messages(first_);
    if (!snapshot_) {
      exchange_messages(second_);
    }
  }

  EXPECT_EQ(snapshot_, expected_snapshot_);
  EXPECT_EQ(first_.sent_byte_count, expected_snapshot_.size());
  EXPECT_FALSE(second_.sender.get_revision());
}

TEST_F(SnapshotTransferTest, CompletesThroughLoss) {
  for (const MonotonicTime end_time = time_ + 1min; !snapshot_ && time_ < end_time; time_ += 20ms) {
    exchange_messages(first_, /*loss_fraction=*/0.3);
    runner_.run_tasks();
  }

  EXPECT_EQ(snapshot_, expected_snapshot_);
}

TEST_F(SnapshotTransferTest, ChangesToAnotherSourceWhenTheFirstStops) {
  exchange_messages(first_);
  runner_.run_tasks();
  exchange_messages(first_);
  ASSERT_EQ(receiver_.get_progress(time_).received_bytes(), 3 * kChunkBytes);

  for (const MonotonicTime end_time = time_ + 1s; !snapshot_ && time_ < end_time; time_ += 10ms) {
    exchange_messages(second_);
    runner_.run_tasks();
  }

  EXPECT_EQ(snapshot_, expected_snapshot_);
}

TEST_F(SnapshotTransferTest, IgnoresAChunkBeyondItsTotal) {
  proto::SnapshotChunk chunk;
  chunk.set_transfer_id(1);
  chunk.set_total_bytes(3);
  chunk.set_data("four");
  EXPECT_FALSE(receiver_.add_chunk("first", chunk, time_));
  chunk.set_total_bytes(UINT64_MAX);
  EXPECT_FALSE(receiver_.add_chunk("first", chunk, time_));
  EXPECT_EQ(receiver_.get_progress(time_).received_bytes(), 0);
}

}  // namespace
}  // namespace blocknat
