#include <gmock/gmock.h>

#include <numeric>

#include "tests/vhost_path/frontend.h"

namespace blocknat::vhost_path {
namespace {

using Bytes = std::vector<std::uint8_t>;
using Descriptor = Frontend::Descriptor;
using testing::HasSubstr;

constexpr std::uint32_t kHeaderSize = 12;

Bytes make_bytes(std::size_t size) {
  Bytes bytes(size);
  std::iota(bytes.begin(), bytes.end(), 1);
  return bytes;
}

std::string get_error(const Status& status) {
  return status ? "" : status.error().message;
}

class GuestNicTest : public testing::Test, protected Frontend {
 protected:
  Bytes read_memory(std::uint64_t address, std::size_t size) const {
    return {memory.get() + address, memory.get() + address + size};
  }
  void publish_buffer(std::uint32_t ring, std::uint16_t index, Descriptor descriptor) {
    write_descriptor(ring, index, descriptor);
    publish_chain(ring, index);
  }
  bool take_interrupt() const {
    eventfd_t count = 0;
    return eventfd_read(call.get(), &count) == 0;
  }
};

TEST_F(GuestNicTest, JoinsChainedAndIndirectBuffersOfAFrame) {
  ASSERT_TRUE(start_device());
  std::ranges::copy(make_bytes(100), memory.get() + 2000);
  write_descriptor(kTransmitRing, 1, {3000, 2 * sizeof(Descriptor), Descriptor::kIsIndirect});
  view_memory<Descriptor>(3000) = {2000, 30, Descriptor::kHasNext, 1};
  view_memory<Descriptor>(3016) = {2030, 70};
  publish_buffer(kTransmitRing, 0, {kBufferAddress, kHeaderSize, Descriptor::kHasNext, 1});

  EXPECT_EQ(receive_frames().at(0).bytes, make_bytes(100));
  EXPECT_TRUE(receive_frames().empty());
}

TEST_F(GuestNicTest, InvalidChainsYieldEmptyFramesAndAreNotFilled) {
  ASSERT_TRUE(start_device());
  for (const Descriptor& descriptor :
       std::vector<Descriptor>{{kMemorySize, 100},
                               {kMemorySize - 10, 100},
                               {UINT64_MAX - 10, 100},
                               {kBufferAddress, 0},
                               {kBufferAddress, 0, Descriptor::kHasNext, 0},
                               {kBufferAddress, 1, Descriptor::kHasNext, kRingSize},
                               {kMemorySize, 16, Descriptor::kIsIndirect},
                               {get_table_address(kTransmitRing), 16, Descriptor::kIsIndirect}}) {
    publish_buffer(kTransmitRing, 0, descriptor);
    publish_buffer(kReceiveRing, 0, descriptor);

    EXPECT_EQ(receive_frames().at(0).bytes, Bytes()) << descriptor.address;
    EXPECT_FALSE(deliver_frame({make_bytes(60)})) << descriptor.address;
  }
}

TEST_F(GuestNicTest, OversizedFrameIsEmpty) {
  ASSERT_TRUE(start_device());
  publish_buffer(kTransmitRing, 0, {kBufferAddress, UINT32_MAX});

  EXPECT_EQ(receive_frames().at(0).bytes, Bytes());
}

TEST_F(GuestNicTest, FrameStaysInsideBuffersThatAreShorterThanItsHeader) {
  ASSERT_TRUE(start_device());
  write_descriptor(kReceiveRing, 1, {3000, 1, Descriptor::kHasNext, 2});
  write_descriptor(kReceiveRing, 2, {4000, 1000});
  publish_buffer(kReceiveRing, 0, {2000, 1, Descriptor::kHasNext, 1});

  ASSERT_TRUE(deliver_frame({make_bytes(60)}));

  EXPECT_EQ(read_memory(2001, 1999), Bytes(1999));
  EXPECT_EQ(read_memory(4000 + kHeaderSize - 2, 60), make_bytes(60));
}

TEST_F(GuestNicTest, FillsSeveralBuffersOnlyIfTheyAreMergeable) {
  ASSERT_TRUE(start_device());
  publish_buffer(kReceiveRing, 0, {2000, 40});
  publish_buffer(kReceiveRing, 1, {2040, 100});
  EXPECT_FALSE(deliver_frame({make_bytes(60)}));

  ASSERT_TRUE(start_device(kDefaultFeatures | kMergeableBuffersFeature));
  ASSERT_TRUE(deliver_frame({make_bytes(60)}));
  EXPECT_EQ(view_memory<std::uint16_t>(2000 + sizeof(OffloadHeader)), 2);
  EXPECT_EQ(read_memory(2000 + kHeaderSize, 60), make_bytes(60));
}

TEST_F(GuestNicTest, DropsAFrameWithAnOffloadThatTheGuestHasNotAccepted) {
  ASSERT_TRUE(start_device(kDefaultFeatures | kGuestChecksumFeature));
  publish_buffer(kReceiveRing, 0, {2000, 100});

  EXPECT_FALSE(
      deliver_frame({make_bytes(60), {OffloadHeader::kNeedsChecksum, OffloadHeader::kSegmentTcp}}));
  EXPECT_TRUE(deliver_frame({make_bytes(60), {OffloadHeader::kNeedsChecksum}}));
}

TEST_F(GuestNicTest, InterruptsTheGuestAtItsEventIndex) {
  ASSERT_TRUE(start_device(kDefaultFeatures | kEventIndexFeature));
  view_memory<std::uint16_t>(get_available_address(kReceiveRing) + 4 + 2 * kRingSize) = 2;
  std::vector<bool> interrupts;

  for (std::uint16_t index = 0; index < 4; ++index) {
    publish_buffer(kReceiveRing, index, {2000, 100});
    ASSERT_TRUE(deliver_frame({make_bytes(60)}));
    interrupts.push_back(take_interrupt());
  }

  // The first one stands in for any that a previous back end has omitted.
  EXPECT_THAT(interrupts, testing::ElementsAre(true, false, true, false));
}

TEST_F(GuestNicTest, MarksTheWrittenPagesDirty) {
  const FileDescriptor log_file = create_memory_file(4);
  ASSERT_TRUE(send_message(MessageType::SetLogBase, {4, 0}, {log_file.get()}));
  EXPECT_EQ(receive_reply(), 0U);
  ASSERT_TRUE(start_device(kDefaultFeatures | kDirtyLogFeature));
  publish_buffer(kReceiveRing, 0, {3 * 4096 - 10, 10'000});

  ASSERT_TRUE(deliver_frame({make_bytes(60)}));

  std::uint32_t dirty_pages = 0;
  ASSERT_EQ(pread(log_file.get(), &dirty_pages, sizeof dirty_pages, 0), 4);
  EXPECT_EQ(dirty_pages, 0b1101U);
}

TEST_F(GuestNicTest, StoppedRingReportsItsPositionAndIsNotRead) {
  ASSERT_TRUE(start_device());
  publish_buffer(kTransmitRing, 0, {kBufferAddress, 100});
  ASSERT_EQ(receive_frames().size(), 1U);
  publish_chain(kTransmitRing, 0);

  ASSERT_TRUE(send_ring_value(MessageType::GetRingBase, kTransmitRing, 0));

  EXPECT_EQ(receive_reply(), std::uint64_t{1} << 32U | kTransmitRing);
  EXPECT_TRUE(receive_frames().empty());
}

TEST_F(GuestNicTest, RingWaitsToBeEnabledIfTheFrontendHasProtocolFeatures) {
  ASSERT_TRUE(start_device(kDefaultFeatures | kProtocolFeaturesFeature));
  publish_buffer(kTransmitRing, 0, {kBufferAddress, 100});
  EXPECT_TRUE(receive_frames().empty());

  ASSERT_TRUE(send_ring_value(MessageType::SetRingEnabled, kTransmitRing, 1));
  EXPECT_EQ(receive_frames().size(), 1U);
}

TEST_F(GuestNicTest, RingThatExtendsPastTheMemoryIsNotUsed) {
  ASSERT_TRUE(start_device());
  publish_buffer(kTransmitRing, 0, {kBufferAddress, 100});

  ASSERT_TRUE(send_message(MessageType::SetRingAddresses,
                           {kTransmitRing, get_table_address(kTransmitRing), kMemorySize - 16,
                            get_available_address(kTransmitRing), 0}));

  EXPECT_TRUE(receive_frames().empty());
}

TEST_F(GuestNicTest, SurvivesTheTruncationOfTheMemory) {
  ASSERT_TRUE(start_device());
  publish_buffer(kReceiveRing, 0, {8192, 100});
  ASSERT_EQ(ftruncate(memory_file.get(), 4096), 0);

  deliver_frame({make_bytes(60)});

  EXPECT_TRUE(receive_frames().empty());
  EXPECT_FALSE(deliver_frame({make_bytes(60)}));
}

TEST_F(GuestNicTest, AssemblesAMessageFromSingleBytes) {
  const MessageHeader header{.type = MessageType::GetFeatures};
  for (const std::uint8_t& byte : std::bit_cast<std::array<std::uint8_t, sizeof header>>(header)) {
    EXPECT_EQ(receive_reply(), std::nullopt);
    send_bytes({&byte, 1});
    ASSERT_TRUE(nic->handle_messages());
  }
  EXPECT_EQ(receive_reply(), kOfferedFeatures);
}

TEST_F(GuestNicTest, StopsWhenTheFrontendClosesTheSocket) {
  ASSERT_TRUE(start_device());
  publish_buffer(kReceiveRing, 0, {2000, 100});

  socket.reset();

  EXPECT_THAT(get_error(nic->handle_messages()), HasSubstr("has closed"));
  EXPECT_FALSE(deliver_frame({make_bytes(60)}));
}

TEST_F(GuestNicTest, FailsInsteadOfWaitingForAFrontendThatReadsNoReply) {
  Status status;
  for (int count = 0; count < 100'000 && status; ++count) {
    status = send_message(MessageType::GetFeatures);
  }
  EXPECT_THAT(get_error(status), HasSubstr("cannot send a reply"));
}

TEST(GuestNicMessageTest, RejectsInvalidMessages) {
  using enum MessageType;
  const FileDescriptor file = Frontend::create_memory_file(4096);
  const FileDescriptor event(eventfd(0, EFD_CLOEXEC));
  const std::vector<
      std::tuple<MessageType, std::vector<std::uint64_t>, std::vector<int>, const char*>>
      cases{{MessageType{99}, {}, {}, "not supported"},
            {SetOwner, std::vector<std::uint64_t>(100), {}, "payload_size=800"},
            {SetOwner, {}, std::vector(9, file.get()), "more than 8 descriptors"},
            {SetFeatures, {1ULL << 34U}, {}, "not offered"},
            {SetMemoryTable, {2, 0, 4096, 0, 0}, {file.get()}, "region_count=2"},
            {SetMemoryTable, {1, 0, 8192, 0, 0}, {file.get()}, "does not fit"},
            {SetMemoryTable, {1, 0, 4096, 0, UINT64_MAX}, {file.get()}, "does not fit"},
            {SetMemoryTable, {1, 0, 4096, 0, 0}, {event.get()}, "not a file of tmpfs"},
            {SetLogBase, {1, 0}, {}, "no descriptor"},
            {SetRingSize, {3ULL << 32U}, {}, "ring_size=3"},
            {SetRingSize, {65536ULL << 32U}, {}, "ring_size=65536"},
            {SetRingBase, {32}, {}, "ring_index=32"},
            {SetRingKick, {0}, {}, "no eventfd"},
            {SetRingCall, {0}, {file.get()}, "not an eventfd"}};

  for (const auto& [type, words, descriptors, expected_error] : cases) {
    EXPECT_THAT(get_error(Frontend().send_message(type, words, descriptors)),
                HasSubstr(expected_error));
  }
}

}  // namespace
}  // namespace blocknat::vhost_path
