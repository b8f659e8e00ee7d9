#include "io/datagram/ring_transport.h"

#include <gtest/gtest.h>

namespace blocknat {
namespace {

using Payload = std::vector<std::uint8_t>;
using WriteResult = RingTransport::WriteResult;

constexpr Endpoint kPeer{{127, 0, 0, 1}, 7420};

class RingTransportTest : public testing::Test {
 public:
  WriteResult write_payload(Payload payload) {
    return writer->write_datagram({kPeer, payload}, current_time);
  }

  std::vector<Payload> read_payloads() {
    std::vector<Payload> payloads;
    reader->read_datagrams(current_time, [&](const Datagram& datagram) {
      payloads.emplace_back(datagram.bytes.begin(), datagram.bytes.end());
    });
    return payloads;
  }

  void offer_ring() {
    for (int count = 0; count < RingTransport::kOfferThreshold; ++count) {
      ASSERT_EQ(write_payload(Payload(4096)), WriteResult::NoRing);
    }
    ASSERT_EQ(wake_ups.size(), 1);
  }

  void deliver_wake_ups() {
    for (Payload& payload : std::exchange(wake_ups, {})) {
      EXPECT_TRUE(reader->handle_wake_up({kPeer, payload}));
    }
  }

  std::unique_ptr<RingTransport> make_transport() {
    return std::make_unique<RingTransport>([this](const Datagram& datagram) {
      wake_ups.emplace_back(datagram.bytes.begin(), datagram.bytes.end());
    });
  }

  void SetUp() override { offer_ring(); }

  MonotonicTime current_time{100s};
  std::vector<Payload> wake_ups;
  std::unique_ptr<RingTransport> writer = make_transport();
  std::unique_ptr<RingTransport> reader = make_transport();
};

TEST_F(RingTransportTest, PreservesBoundariesAndOrderAcrossBufferReuse) {
  deliver_wake_ups();
  for (std::size_t round = 0; round < DatagramRing::kSlotCount / 2; ++round) {
    const auto value = static_cast<std::uint8_t>(round);
    const std::vector<Payload> payloads = {Payload(1, value), Payload(kMaxDatagramSize, value + 1),
                                           Payload(round + 1, value + 2)};
    for (const Payload& payload : payloads) {
      ASSERT_EQ(write_payload(payload), WriteResult::Written);
    }
    ASSERT_EQ(read_payloads(), payloads);
  }
  EXPECT_TRUE(wake_ups.empty());
}

TEST_F(RingTransportTest, WakesAReaderUntilItPollsAgain) {
  deliver_wake_ups();
  read_payloads();
  ASSERT_FALSE(reader->is_polling());
  write_payload({1});
  write_payload({2});
  EXPECT_EQ(wake_ups.size(), 2) << "any one wake-up may be lost";

  EXPECT_EQ(read_payloads().size(), 2);
  EXPECT_TRUE(reader->is_polling());
  write_payload({3});
  EXPECT_EQ(wake_ups.size(), 2);
  current_time += 2 * RingTransport::kPollingPeriod;
  EXPECT_EQ(read_payloads().size(), 1);
}

TEST_F(RingTransportTest, RefusesAFullRingAndDiscardsOnlyOldDatagrams) {
  deliver_wake_ups();
  for (std::size_t count = 1; count < DatagramRing::kSlotCount; ++count) {
    write_payload({1});
  }
  current_time += 1s;
  EXPECT_EQ(write_payload({2}), WriteResult::Written);
  EXPECT_EQ(write_payload({3}), WriteResult::RingFull);

  EXPECT_EQ(reader->discard_datagrams(current_time), DatagramRing::kSlotCount - 1);
  EXPECT_EQ(read_payloads(), std::vector<Payload>{{2}});
}

TEST_F(RingTransportTest, ReportsABacklogBeyondOneBatch) {
  deliver_wake_ups();
  for (int count = 0; count < 40; ++count) {
    write_payload(Payload(kMaxDatagramSize));
  }
  const std::size_t first_count = read_payloads().size();
  EXPECT_TRUE(reader->has_backlog());
  EXPECT_EQ(first_count + read_payloads().size(), 40);
  EXPECT_FALSE(reader->has_backlog());
}

TEST_F(RingTransportTest, RecoversAfterEitherEndRestarts) {
  deliver_wake_ups();
  reader = make_transport();
  write_payload({1});
  current_time += 20ms;
  offer_ring();
  deliver_wake_ups();
  write_payload({2});
  EXPECT_EQ(read_payloads(), std::vector<Payload>{{2}});

  writer = make_transport();
  offer_ring();
  deliver_wake_ups();
  write_payload({3});
  EXPECT_EQ(read_payloads(), std::vector<Payload>{{3}});
}

TEST_F(RingTransportTest, IgnoresAnOfferWithAnotherNonce) {
  wake_ups.at(0).at(8) ^= 2U;
  deliver_wake_ups();
  EXPECT_EQ(write_payload({1}), WriteResult::NoRing);
  Payload link_record(24, 1);
  EXPECT_FALSE(reader->handle_wake_up({kPeer, link_record}));
}

}  // namespace
}  // namespace blocknat
