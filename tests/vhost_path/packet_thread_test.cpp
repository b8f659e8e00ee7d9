#include "vhost_path/forwarding/packet_thread.h"

#include <gtest/gtest.h>

#include "io/clock.h"
#include "tests/vhost_path/frontend.h"

namespace blocknat::vhost_path {
namespace {

bool wait_until(const std::function<bool()>& predicate) {
  for (const MonotonicTime deadline = get_monotonic_time() + 30s; !predicate();) {
    if (get_monotonic_time() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(100us);
  }
  return true;
}

/// An uplink whose one queue has empty frames.
class CountingNic final : public Nic {
 public:
  void add_frames(std::size_t count) {
    queued_count += count;
    eventfd_write(signal_.get(), 1);
  }

  bool watch_queue(std::size_t /*queue_index*/, QueueWatch watch) override {
    return watch.add_descriptor(signal_.get());
  }
  std::size_t receive_frames(std::size_t /*queue_index*/, std::span<Frame> frames,
                             PacketArena& /*arena*/) override {
    const std::size_t count = std::min(queued_count.load(), frames.size());
    std::ranges::fill(frames, Frame{});
    queued_count -= count;
    return count;
  }
  std::size_t send_frames(std::size_t /*queue_hint*/, std::span<const Frame> /*frames*/) override {
    return 0;
  }
  std::uint64_t get_link_generation() const override { return link_generation; }

  std::atomic<std::size_t> queued_count = 0;
  std::atomic<std::uint64_t> link_generation = 0;

 private:
  FileDescriptor signal_{eventfd(0, EFD_CLOEXEC)};
};

class PacketThreadTest : public testing::Test {
 protected:
  void start_thread(const FrameSource& source) {
    threads.add_thread(PacketThread::start(state, 0, [] { return Status(); }).value());
    const PacketThreads::Pause pause(threads);
    threads.add_nic(source, 0);
  }
  std::uint64_t get_count(FrameCounter counter) {
    const PacketThreads::Pause pause(threads);
    return FrameCounters(threads.get_threads().front()->get_counters())[counter];
  }
  /// Returns once the thread has forwarded a frame, so that no earlier stall affects it.
  void start_uplink() {
    state.uplinks = {{1, &uplink, &host}};
    start_thread({.nic = &uplink, .uplink = state.uplinks.data()});
    expect_forwarding();
  }
  void expect_forwarding() {
    host.take_frames();
    ASSERT_TRUE(wait_until([this] {
      uplink.add_frames(1);
      return wait_until([this] { return uplink.queued_count == 0; }) && !host.take_frames().empty();
    }));
  }

  Frontend frontend;
  CountingNic uplink;
  RecordingSink host;
  Guest guest{&*frontend.nic, &host};
  ForwardingState state;
  PacketThreads threads;
};

TEST_F(PacketThreadTest, MissesNoFrameOfAGuestThatKicksOnlyOnRequest) {
  constexpr std::uint32_t kRing = Frontend::kTransmitRing;
  ASSERT_TRUE(frontend.start_device(Frontend::kDefaultFeatures | kEventIndexFeature));
  frontend.write_descriptor(kRing, 0, {Frontend::kBufferAddress, 100});
  start_thread({.nic = &*frontend.nic, .guest = &guest});
  const std::atomic_ref event_index(frontend.view_memory<std::uint16_t>(
      Frontend::get_used_address(kRing) + 4 + 8 * Frontend::kRingSize));

  for (std::uint16_t position = 0; position < 1000; ++position) {
    frontend.publish_chain(kRing, 0);
    if (event_index == position) {
      eventfd_write(frontend.kick.get(), 1);
    }
    ASSERT_TRUE(wait_until([this] { return !host.take_frames().empty(); })) << position;
  }
}

TEST_F(PacketThreadTest, DiscardsTheRepliesThatWaitedForAStalledThread) {
  ASSERT_NO_FATAL_FAILURE(start_uplink());
  const std::uint64_t initial_count = get_count(FrameCounter::Stalled);
  {
    const PacketThreads::Pause pause(threads);
    host.take_frames();
    uplink.add_frames(1000);
    std::this_thread::sleep_for(kMaxStallDuration + 1ms);
  }

  ASSERT_TRUE(wait_until([&] { return get_count(FrameCounter::Stalled) >= initial_count + 1000; }));
  EXPECT_TRUE(host.take_frames().empty());
  expect_forwarding();
}

TEST_F(PacketThreadTest, DiscardsTheFramesOfANewlyAttachedRing) {
  ASSERT_NO_FATAL_FAILURE(start_uplink());
  const std::uint64_t initial_count = get_count(FrameCounter::Stalled);
  {
    const PacketThreads::Pause pause(threads);
    host.take_frames();
    ++uplink.link_generation;
    uplink.add_frames(100);
  }

  ASSERT_TRUE(wait_until([&] { return get_count(FrameCounter::Stalled) >= initial_count + 100; }));
  EXPECT_TRUE(host.take_frames().empty());
  expect_forwarding();
}

}  // namespace
}  // namespace blocknat::vhost_path
