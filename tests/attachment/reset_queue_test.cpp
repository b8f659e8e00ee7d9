#include "attachment/reset_queue.h"

#include <gtest/gtest.h>

#include "attachment/departed_resets.h"
#include "packet/build.h"

namespace blocknat::attachment {
namespace {

constexpr MacAddress kFirstAddress{0x06, 0, 0, 0, 0, 1};
constexpr MacAddress kSecondAddress{0x06, 0, 0, 0, 0, 2};

std::vector<std::uint8_t> make_segment(std::uint8_t flags = kTcpRst | kTcpAck) {
  std::array<std::uint8_t, 64> buffer;
  const auto packet = build_tcp_packet(
      buffer, {{Ipv4Address(0xc6336401), 443}, {Ipv4Address(0x0a000005), 40000}, 7, 9, flags});
  return {packet.begin(), packet.end()};
}

TEST(ResetQueueTest, GuestWithAnIdGetsItsResetsOnAnyDevice) {
  ResetQueue queue;
  queue.add_packet(make_segment(kTcpAck), {});
  queue.add_packet(make_segment(), {});

  EXPECT_EQ(queue.build_packets(kSecondAddress, 10),
            std::vector<std::vector<std::uint8_t>>{make_segment()});
  EXPECT_EQ(queue.build_packets(kSecondAddress, 10).size(), 1);
  queue.remove_resets(1);
  EXPECT_FALSE(queue.has_deliverable_resets());
}

TEST(ResetQueueTest, OtherGuestGetsItsResetsOnlyAfterAMoveAndByItsAddress) {
  ResetQueue source;
  source.add_packet(make_segment(), kSecondAddress);
  source.add_packet(make_segment(), kFirstAddress);
  EXPECT_TRUE(source.build_packets(kFirstAddress, 10).empty());

  for (const MacAddress& station : {kFirstAddress, kSecondAddress}) {
    ResetQueue destination;
    destination.add_moved_resets(source.get_resets());
    const int packet_count = station == kFirstAddress ? 1 : 0;
    ASSERT_EQ(destination.build_packets(station, 10).size(), packet_count);
    destination.remove_resets(packet_count);
    EXPECT_FALSE(destination.has_deliverable_resets());
  }
}

TEST(ResetQueueTest, QueueAndDepartedResetsAreBounded) {
  ResetQueue queue;
  for (int count = 0; count <= ResetQueue::kMaxResetCount; ++count) {
    queue.add_packet(make_segment(), {});
  }
  queue.add_moved_resets(proto::GuestResets(queue.get_resets()));
  ASSERT_EQ(queue.get_resets().resets_size(), ResetQueue::kMaxResetCount);

  DepartedResets departed;
  constexpr std::uint64_t kLastId = DepartedResets::kMaxResetCount / ResetQueue::kMaxResetCount + 1;
  for (std::uint64_t id = 1; id <= kLastId; ++id) {
    departed.add_resets(VmId(id), queue.get_resets(), MonotonicTime());
  }
  EXPECT_TRUE(departed.get_resets(VmId(1)).resets().empty());
  EXPECT_FALSE(departed.get_resets(VmId(2)).resets().empty());
  departed.add_resets(VmId(1), {}, MonotonicTime(DepartedResets::kRetention));
  EXPECT_TRUE(departed.get_resets(VmId(kLastId)).resets().empty());
}

}  // namespace
}  // namespace blocknat::attachment
