#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <thread>

#include "io/device/tun_port.h"

namespace blocknat {
namespace {

/// A TunPort on one end of a socket pair.
class DevicePortTest : public testing::Test {
 protected:
  DevicePortTest() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    port = std::make_unique<TunPort>(FileDescriptor(descriptors[0]));
    peer.reset(descriptors[1]);
  }

  void queue_frames(std::size_t frame_count) const {
    std::array<std::uint8_t, 64> frame{};
    frame[sizeof(OffloadHeader)] = 0x45;
    for (std::size_t index = 0; index < frame_count; ++index) {
      ASSERT_EQ(write(peer.get(), frame.data(), frame.size()), frame.size());
    }
  }

  std::unique_ptr<TunPort> port;
  FileDescriptor peer;
};

TEST_F(DevicePortTest, DiscardsAnExpiredBacklogAndThenReceivesAgain) {
  queue_frames(100);
  const std::size_t received_count = port->receive_packets().size();
  ASSERT_LT(received_count, 100);
  std::this_thread::sleep_for(BacklogTimer::kMaxBacklogDuration + 1ms);

  EXPECT_TRUE(port->receive_packets().empty());
  EXPECT_EQ(port->get_counters().expired_count, 100 - received_count);
  queue_frames(3);
  EXPECT_EQ(port->receive_packets().size(), 3);
}

}  // namespace
}  // namespace blocknat
