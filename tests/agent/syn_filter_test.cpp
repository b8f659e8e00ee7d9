#include "agent/overload/syn_filter.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

#include "agent_runtime/socket_reader.h"
#include "base/random.h"
#include "io/clock.h"
#include "packet/headers.h"
#include "protocol/link.h"
#include "tests/agent/stub_environment.h"

namespace blocknat::agent {
namespace {

using Bytes = std::vector<std::uint8_t>;

Bytes make_record(IpProtocol protocol, std::uint8_t tcp_flags, std::uint32_t port_number,
                  std::size_t packet_size) {
  Bytes record(link::kRecordHeaderSize + std::max<std::size_t>(packet_size, 40));
  std::uint8_t* packet =
      link::write_header(record.data(), link::RecordKind::Packet, port_number, packet_size);
  view_header<Ipv4Header>(packet).version_and_length = kIpv4WithoutOptions;
  view_header<Ipv4Header>(packet).protocol = protocol;
  view_header<TcpHeader>(packet + sizeof(Ipv4Header)).flags = tcp_flags;
  record.resize(link::kRecordHeaderSize + packet_size);
  return record;
}

TEST(SynFilterTest, KeepsEveryOtherByteInOrder) {
  Random random(1);
  for (int round = 0; round < 1000; ++round) {
    Bytes input;
    Bytes expected;
    std::size_t syn_count = 0;
    for (std::uint32_t index = random.draw_below(12); index > 0; --index) {
      const IpProtocol protocol = random.draw_bool(0.8) ? IpProtocol::Tcp : IpProtocol::Udp;
      const std::uint8_t flags = std::array<std::uint8_t, 4>{
          kTcpSyn, kTcpSyn | kTcpAck, kTcpAck, kTcpFin | kTcpAck}[random.draw_below(4)];
      const std::size_t packet_size = random.draw_below(200);
      const Bytes record = make_record(protocol, flags, index, packet_size);
      input.insert(input.end(), record.begin(), record.end());
      if (protocol == IpProtocol::Tcp && flags == kTcpSyn && packet_size >= 40) {
        ++syn_count;
      } else {
        expected.insert(expected.end(), record.begin(), record.end());
      }
    }
    const std::size_t malformed_size = random.draw_below(20);
    input.insert(input.end(), malformed_size, 0xff);
    expected.insert(expected.end(), malformed_size, 0xff);
    Datagram datagram{{}, input};

    ASSERT_EQ(SynFilter().remove_syns(datagram, SynFilter::kMaxDelay + 1ms, {}), syn_count);
    ASSERT_EQ(Bytes(datagram.bytes.begin(), datagram.bytes.end()), expected);
  }
}

TEST(SynFilterTest, DropsTheSynsOfLightVmsOnlyIfTheyAreMany) {
  SynFilter filter;
  const auto count_drops = [&](std::uint32_t port_number, Duration queue_delay) {
    Bytes record = make_record(IpProtocol::Tcp, kTcpSyn, port_number, 40);
    Datagram datagram{{}, record};
    return filter.remove_syns(datagram, queue_delay, {});
  };
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(count_drops(1, SynFilter::kMaxHeavyDelay), 0U);
  }
  EXPECT_EQ(count_drops(1, SynFilter::kMaxDelay), 1U);
  EXPECT_EQ(filter.get_heavy_drop_counts(), (SynFilter::PortCounts{{1, 1}}));
  EXPECT_EQ(count_drops(2, 10s), 0U);
  for (std::uint32_t port_number = 3; port_number < 20; ++port_number) {
    ASSERT_EQ(count_drops(port_number, SynFilter::kMaxDelay), 0U);
  }
  EXPECT_EQ(count_drops(2, SynFilter::kMaxDelay + 1ms), 1U);
  EXPECT_TRUE(filter.get_heavy_drop_counts().empty());
}

/// A reader whose first batch takes longer than a SYN may wait.
class SlowReaderTest : public testing::Test {
 protected:
  static constexpr std::size_t kBatchSize = 4;

  static std::unique_ptr<DatagramSocket> open_socket() {
    return DatagramSocket::open(
               {.local = {Ipv4Address(127, 0, 0, 1), 0}, .receive_batch_size = kBatchSize})
        .value();
  }

  /// Returns the dropped SYNs, or nothing if the machine was so slow that the queue expired.
  static std::optional<std::uint64_t> count_dropped_syns(std::size_t batch_count) {
    EventLoop loop;
    StubEnvironment environment;
    const auto tunnel = open_socket();
    const auto link = open_socket();
    AgentCore core({}, environment, *tunnel, link.get(), get_monotonic_time());
    const MonotonicTime start_time = get_monotonic_time();
    for (MonotonicTime time = start_time - 1s; time < start_time; time += 1ms) {
      core.get_admission().record_shared_read({time, time, /*has_backlog=*/true},
                                              [] { return 0U; });
    }
    Bytes syn = make_record(IpProtocol::Tcp, kTcpSyn, 1, 40);
    tunnel->send_datagrams(
        std::vector(batch_count * kBatchSize, Datagram{link->get_local_endpoint(), syn}));
    Duration delay = SynFilter::kMaxHeavyDelay + 1ms;
    const SocketReader reader(loop, core, {*tunnel, link.get()}, 0s,
                              [&] { std::this_thread::sleep_for(std::exchange(delay, 0s)); });
    const DatagramCounters& counters = link->get_counters();
    EXPECT_TRUE(loop.run_until(
        [&] {
          return counters.received_count + counters.expired_count == batch_count * kBatchSize;
        },
        30s));
    return counters.expired_count == 0 ? std::optional(reader.query_link_drop_count())
                                       : std::nullopt;
  }
};

TEST_F(SlowReaderTest, DropsSynsBeforeTheQueueExpires) {
  std::optional<std::uint64_t> dropped_count;
  while (!dropped_count) {
    dropped_count = count_dropped_syns(/*batch_count=*/4);
  }

  EXPECT_GE(dropped_count, 3 * kBatchSize) << "every batch after the first has waited";
}

}  // namespace
}  // namespace blocknat::agent
