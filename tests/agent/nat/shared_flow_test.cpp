// Several CPUs translate segments of one flow at the same time.

#include <atomic>
#include <thread>

#include "agent/flow/tracking.h"
#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

using flow::Direction;

class SharedFlowTest : public TranslatorTest {
 protected:
  SharedFlowTest() : TranslatorTest(/*is_shared=*/true) {
    grant_blocks(1);
    connection = open_connection({vm});
    view = {store->find_state(vm), {store->find_table(vm, 0), store->find_table(vm, 1)}};
  }

  /// Returns the context of a segment `offset` bytes after its sender's next sequence number, with
  /// a copy of the flow as it is now.
  template <Direction PacketDirection>
  flow::Context find_flow(std::uint32_t offset, std::uint32_t length, std::uint8_t flags) const {
    constexpr bool kIsOutbound = PacketDirection == Direction::Outbound;
    const Endpoint local = kIsOutbound ? connection.client : connection.public_endpoint;
    const std::uint32_t sequence =
        offset + (kIsOutbound ? connection.client_sequence : connection.server_sequence);
    flow::Context context{
        .view = &view,
        .time_ns = static_cast<std::uint64_t>(current_time.time_since_epoch().count()),
        .lease_id = find_lease(connection.public_endpoint).get_value(),
        .key = {local.address.get_value(), kServer.address.get_value(), local.port, kServer.port,
                IpProtocol::Tcp},
        .segment = {sequence, sequence + length,
                    kIsOutbound ? connection.server_sequence : connection.client_sequence,
                    connection.window, flags}};
    EXPECT_TRUE(flow::find_flow<PacketDirection>(context, *view.state));
    return context;
  }

  /// A kernel program would pass a contended packet to the agent.
  template <Direction PacketDirection>
  flow::Verdict track_packet(flow::Context context) const {
    flow::Verdict verdict = flow::Verdict::Contended;
    while (verdict == flow::Verdict::Contended) {
      verdict = flow::track_packet<PacketDirection>(context, *view.state);
    }
    return verdict;
  }

  flow::Flow copy_flow() const { return find_flow<Direction::Outbound>(0, 0, kTcpAck).flow; }

  /// One CPU copies the flow for a segment, and another records the next one and a FIN first.
  template <Direction PacketDirection>
  void overtake_segment() {
    flow::Context earlier = find_flow<PacketDirection>(0, 1000, kTcpAck);
    EXPECT_EQ(
        track_packet<PacketDirection>(find_flow<PacketDirection>(1000, 1001, kTcpAck | kTcpFin)),
        flow::Verdict::Forward);
    EXPECT_EQ(flow::update_flow<PacketDirection>(earlier), flow::Verdict::Contended);
    EXPECT_EQ(track_packet<PacketDirection>(earlier), flow::Verdict::Forward);
  }

  Connection connection;
  flow::TableView view;
};

TEST_F(SharedFlowTest, OvertakenSegmentLowersNoSequenceNumberAndLosesNoFin) {
  overtake_segment<Direction::Inbound>();
  EXPECT_EQ(copy_flow().remote_end, connection.server_sequence + 2001);
  overtake_segment<Direction::Outbound>();
  EXPECT_EQ(copy_flow().vm_end, connection.client_sequence + 2001);
  connection.client_sequence += 2001;
  connection.server_sequence += 2001;
  EXPECT_TRUE(send_from_client(connection, kTcpAck));
  EXPECT_TRUE(send_from_server(connection, kTcpAck));
  EXPECT_EQ(get_counters().live_flow_count, 0U);
}

TEST_F(SharedFlowTest, DelayedCpuDoesNotChangeTheNextFlowInTheRecord) {
  flow::Context delayed = find_flow<Direction::Inbound>(0, 1000, kTcpAck);
  ASSERT_TRUE(send_from_client(connection, kTcpRst));
  connection = open_connection(
      {.vm_index = vm, .client_sequence = 0x12345678, .server_sequence = 0x9abcdef0});
  EXPECT_EQ(flow::update_flow<Direction::Inbound>(delayed), flow::Verdict::Contended);
  EXPECT_EQ(copy_flow().remote_end, connection.server_sequence);
}

TEST_F(SharedFlowTest, NewSynThatLosesItsCommitStillRestartsTheConnection) {
  constexpr std::uint32_t kOffset = 0x12345678;
  flow::Context syn = find_flow<Direction::Outbound>(kOffset, 1, kTcpSyn);
  ASSERT_TRUE(send_from_server(connection, kTcpAck));
  EXPECT_EQ(flow::update_flow<Direction::Outbound>(syn), flow::Verdict::Contended);
  EXPECT_EQ(track_packet<Direction::Outbound>(syn), flow::Verdict::Forward);
  connection.client_sequence += kOffset + 1;
  connection.server_sequence = 0x9abcdef0;
  EXPECT_TRUE(send_from_server(connection, kTcpSyn | kTcpAck));
  EXPECT_TRUE(send_from_server(connection, kTcpAck, 100));
}

TEST_F(SharedFlowTest, NoSequenceNumberGoesBackOnFourThreads) {
  constexpr std::uint32_t kSegmentCount = 60000;
  std::atomic<std::uint32_t> offsets[2] = {};
  const auto send_segments = [&]<Direction PacketDirection> {
    constexpr bool kIsOutbound = PacketDirection == Direction::Outbound;
    for (std::uint32_t offset = 0; (offset = offsets[kIsOutbound]++) < kSegmentCount;) {
      const flow::Context context = find_flow<PacketDirection>(offset, 1, kTcpAck);
      ASSERT_EQ(track_packet<PacketDirection>(context), flow::Verdict::Forward);
      const flow::Flow flow = copy_flow();
      ASSERT_FALSE(
          is_sequence_after(context.segment.end, kIsOutbound ? flow.vm_end : flow.remote_end));
    }
  };
  {
    std::vector<std::jthread> threads;
    for (int index = 0; index < 2; ++index) {
      threads.emplace_back([&] { send_segments.operator()<Direction::Outbound>(); });
      threads.emplace_back([&] { send_segments.operator()<Direction::Inbound>(); });
    }
  }
  EXPECT_EQ(copy_flow().vm_end, connection.client_sequence + kSegmentCount);
  EXPECT_EQ(copy_flow().remote_end, connection.server_sequence + kSegmentCount);
}

}  // namespace
}  // namespace blocknat::nat
