#include "border_runtime/stall_guard.h"

#include <gtest/gtest.h>

#include <thread>

namespace blocknat::border {
namespace {

/// Stalls after each call, as a process does that receives SIGSTOP during a system call.
struct StallingSink final : DatagramSink {
  void send_datagrams(std::span<const Datagram> datagrams) override {
    sent_count += datagrams.size();
    std::this_thread::sleep_for(StallGuard::kMaxBatchGap + 1ms);
  }
  std::size_t get_bundle_limit(Endpoint /*destination*/) override { return 0; }

  std::size_t sent_count = 0;
};

TEST(StallGuardTest, DiscardsAndCountsTheRestOfABatchAfterAStall) {
  const std::vector<Datagram> datagrams(3 * DatagramSocket::kSendBatchSize);
  StallingSink sink;
  StallGuard guard;

  GuardedSink(sink, guard).send_datagrams(datagrams);

  EXPECT_EQ(sink.sent_count, DatagramSocket::kSendBatchSize);
  EXPECT_EQ(guard.take_discarded_count(), 2 * DatagramSocket::kSendBatchSize);
}

}  // namespace
}  // namespace blocknat::border
