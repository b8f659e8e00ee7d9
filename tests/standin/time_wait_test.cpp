// A NAT that gives every connection of one VM the same public tuple, and a server that closes
// first.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/standin/test_network.h"

namespace blocknat::sim {
namespace {

const Endpoint kPublicEndpoint{get_public_address(0), 60'000};

std::string make_traffic(const std::string& keys) {
  return "traffic: [{name: a, tenants: shop, vms: {count: 1}, rate: 5, close: server_fin" + keys +
         "}]\n";
}

bool reuse_tuple(Packet& packet) {
  if (packet.protocol == Protocol::Tcp) {
    packet.source = kPublicEndpoint;
  }
  return true;
}

TEST(TimeWaitTest, VmResetsTheOldSocketAndRetriesAtOnce) {
  TestNetwork network(make_traffic(""));
  network.outbound_filter = reuse_tuple;
  const TrafficStatistics& statistics = network.run_scenario();
  EXPECT_GT(statistics.events.time_wait_conflicts, 10);
  EXPECT_GT(statistics.events.time_wait_reuses, 10);
  EXPECT_EQ(statistics.classes[0].counts.established, statistics.classes[0].counts.offered);
  EXPECT_LT(statistics.classes[0].setup_us.get_quantile(0.9), 5000);
  EXPECT_THAT(statistics.violations.examples, testing::IsEmpty());
}

TEST(TimeWaitTest, ConnectionsFailIfTheServerProtectsTimeWait) {
  TestNetwork network(make_traffic(", tcp_rfc1337: true"));
  network.outbound_filter = reuse_tuple;
  EXPECT_GT(network.run_scenario().classes[0].counts.failed, 0);
}

TEST(TimeWaitTest, ServerAcceptsEveryShiftedSyn) {
  for (const std::string keys : {"", ", tcp_timestamps: false"}) {
    TestNetwork network(make_traffic(keys + ", tcp_rfc1337: true"));
    std::uint32_t sequence_shift = 0;
    std::uint32_t timestamp_shift = 0;
    network.outbound_filter = [&](Packet& packet) {
      if (packet.tcp_flags == kSyn) {
        sequence_shift = packet.tag.serial * 1000 - packet.sequence;
        timestamp_shift = packet.tag.serial * 1000 - packet.timestamp;
      }
      packet.sequence += sequence_shift;
      packet.timestamp += timestamp_shift;
      return reuse_tuple(packet);
    };
    network.inbound_filter = [&](Delivery& delivery) {
      delivery.packet.acknowledgment -= sequence_shift;
      delivery.packet.echoed_timestamp -= timestamp_shift;
      return true;
    };
    const TrafficStatistics& statistics = network.run_scenario();
    EXPECT_EQ(statistics.events.time_wait_reuses + 1, statistics.classes[0].counts.offered);
    EXPECT_EQ(statistics.events.retransmissions, 0);
    EXPECT_THAT(statistics.violations.examples, testing::IsEmpty());
  }
}

class TimeWaitTableTest : public testing::Test {
 protected:
  using Verdict = TimeWaitTable::Verdict;

  static Packet make_segment(std::uint32_t sequence, std::optional<std::uint32_t> timestamp) {
    return {.has_timestamps = timestamp.has_value(),
            .source = kPublicEndpoint,
            .destination = get_server_endpoint(0, Protocol::Tcp),
            .sequence = sequence,
            .timestamp = timestamp.value_or(0)};
  }

  /// Returns the verdict on a SYN at `tick`, after a FIN with sequence=100 and timestamp=50.
  Verdict send_syn(std::uint32_t sequence, std::optional<std::uint32_t> timestamp, Tick tick = 1) {
    table.enter_time_wait(make_segment(100, 50), 0);
    return table.handle_syn(make_segment(sequence, timestamp), tick, reply);
  }

  const Plan plan = make_test_plan(make_traffic(""));
  EventCounts events;
  TimeWaitTable table{plan, 1, events};
  Packet reply;
};

TEST_F(TimeWaitTableTest, TimestampTakesPrecedenceOverSequenceNumber) {
  EXPECT_EQ(send_syn(0, 51), Verdict::Accept);
  EXPECT_EQ(send_syn(102, 49), Verdict::Acknowledge);
  EXPECT_EQ(reply.acknowledgment, 101);
  EXPECT_EQ(reply.echoed_timestamp, 50);
  for (const std::optional<std::uint32_t> timestamp : {std::optional(50U), {}}) {
    EXPECT_EQ(send_syn(102, timestamp), Verdict::Accept);
    EXPECT_EQ(send_syn(101, timestamp), Verdict::Acknowledge);
  }
}

TEST_F(TimeWaitTableTest, OldTimestampRestartsTheTimerAndAcknowledgmentsAreRateLimited) {
  EXPECT_EQ(send_syn(0, 0, 60'000), Verdict::Accept);
  EXPECT_EQ(send_syn(0, 0, 59'999), Verdict::Acknowledge);
  EXPECT_EQ(table.handle_syn(make_segment(0, 0), 60'400, reply), Verdict::Drop);
  EXPECT_EQ(table.handle_syn(make_segment(0, 0), 100'000, reply), Verdict::Acknowledge);
}

}  // namespace
}  // namespace blocknat::sim
