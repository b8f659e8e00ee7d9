#include "agent/overload/flood_limiter.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <utility>

#include "base/random.h"
#include "packet/build.h"

namespace blocknat::agent {
namespace {

constexpr Ipv4Address kFloodedAddress(203, 0, 113, 1);
constexpr Ipv4Address kOtherAddress(203, 0, 113, 2);

struct Source {
  /// Port 0 stands for random ports.
  Endpoint destination;
  int packets_per_ms = 0;
  bool is_solicited = false;
  int sent_count = 0;
  int read_count = 0;
  int lost_count = 0;
};

/// A reader of `read_rate` packets per millisecond, behind the limits and a bounded queue.
class FloodLimiterTest : public testing::Test {
 public:
  static constexpr Duration kStep = 50us;
  static constexpr int kReadRate = 100;
  static constexpr std::size_t kQueueCapacity = 20000;

  void run_traffic(Duration duration) {
    for (Source& source : sources) {
      source.sent_count = source.read_count = source.lost_count = 0;
    }
    for (Duration elapsed{}; elapsed < duration; elapsed += kStep) {
      const auto scale_rate = [&](int packets_per_ms) {
        return packets_per_ms * (elapsed + kStep) / 1ms - packets_per_ms * elapsed / 1ms;
      };
      for (Source& source : sources) {
        for (int index = 0; index < scale_rate(source.packets_per_ms); ++index) {
          offer_packet(source);
        }
      }
      for (int index = 0; index < scale_rate(read_rate) && !queue.empty(); ++index) {
        read_packet();
      }
      if (queue.size() >= expiring_queue_size) {
        expired_count += std::exchange(queue, {}).size();
      }
      limiter.update_limits({queue.size(), expired_count}, current_time += kStep);
    }
  }

  void offer_packet(Source& source) {
    ++source.sent_count;
    const std::uint16_t port = source.destination.port != 0
                                   ? source.destination.port
                                   : static_cast<std::uint16_t>(1024 + source.sent_count % 60000);
    const auto limit = limiter.get_limits().find({source.destination.address, IpProtocol::Udp});
    const bool is_filtered =
        limit != limiter.get_limits().end() &&
        (limit->second.port == FloodLimit::kAllPorts || limit->second.port == port) &&
        !random.draw_bool(1.0 / (1U << limit->second.sampling_shift));
    if (!is_filtered && queue.size() < kQueueCapacity) {
      queue.emplace_back(&source, port);
    } else {
      ++source.lost_count;
    }
  }

  void read_packet() {
    const auto [source, port] = queue.front();
    queue.pop_front();
    ++source->read_count;
    limiter.record_packets(1);
    if (!source->is_solicited) {
      std::array<std::uint8_t, 64> buffer{};
      limiter.record_undelivered_packet(build_udp_packet(buffer, {Ipv4Address(198, 51, 100, 1), 53},
                                                         {source->destination.address, port}, {}));
    }
  }

  int read_rate = kReadRate;
  std::size_t expiring_queue_size = kQueueCapacity + 1;
  std::uint64_t expired_count = 0;
  FloodLimiter limiter;
  std::vector<Source> sources;
  std::deque<std::pair<Source*, std::uint16_t>> queue;
  Random random{1};
  MonotonicTime current_time;
};

TEST_F(FloodLimiterTest, FloodToOnePortSparesTheOtherPortsOfItsAddress) {
  sources = {{{kFloodedAddress, 2000}, 20 * kReadRate}, {{kFloodedAddress, 2001}, 10, true}};
  run_traffic(1s);
  run_traffic(3s);

  EXPECT_EQ(sources[1].lost_count, 0);
}

TEST_F(FloodLimiterTest, FloodToAllPortsSparesAnAddressWithFewStrayPackets) {
  sources = {{{kFloodedAddress, 0}, 20 * kReadRate},
             {{kOtherAddress, 0}, 30, true},
             {{kOtherAddress, 0}, 2}};
  run_traffic(1s);
  run_traffic(3s);

  EXPECT_EQ(sources[1].lost_count, 0);
  EXPECT_GE(sources[0].read_count, 3000 * kReadRate / 4) << "the limit is tighter than necessary";
}

TEST_F(FloodLimiterTest, FloodsToManyAddressesSpareAnother) {
  sources = {{{kOtherAddress, 0}, 20, true}};
  for (std::uint8_t octet = 10; octet < 40; ++octet) {
    sources.push_back({{Ipv4Address(203, 0, 113, octet), 0}, octet});
  }
  run_traffic(1s);
  run_traffic(3s);

  EXPECT_EQ(sources[0].lost_count, 0);
}

TEST_F(FloodLimiterTest, SlowReaderLimitsAFloodThatMakesItsQueueExpire) {
  read_rate = 3;
  expiring_queue_size = 50 * std::size_t{47};
  sources = {{{kFloodedAddress, 0}, 50}};
  run_traffic(300ms);

  EXPECT_EQ(limiter.get_limits().size(), 1U);
}

TEST_F(FloodLimiterTest, SlowReaderLimitsAFloodBeforeItsQueueIsLong) {
  read_rate = 1;
  sources = {{{kFloodedAddress, 0}, 50}};
  run_traffic(60ms);

  EXPECT_EQ(limiter.get_limits().size(), 1U);
}

TEST_F(FloodLimiterTest, LimitStaysWhileTheQueueIsNotRead) {
  sources = {{{kFloodedAddress, 0}, 20 * kReadRate}};
  run_traffic(200ms);
  read_rate = 0;
  run_traffic(1s);

  EXPECT_EQ(limiter.get_limits().size(), 1U);
}

TEST_F(FloodLimiterTest, FloodYieldsToRepliesThatNeedMostOfTheCapacity) {
  sources = {{{kFloodedAddress, 0}, 5 * kReadRate}, {{kOtherAddress, 0}, 80, true}};
  run_traffic(2s);
  run_traffic(3s);

  EXPECT_EQ(sources[1].lost_count, 0);
}

TEST_F(FloodLimiterTest, LimitFollowsAFloodThatChangesItsPort) {
  sources = {{{kFloodedAddress, 2000}, 5 * kReadRate}, {{kOtherAddress, 0}, 10, true}};
  run_traffic(1s);
  sources[0].destination.port = 3000;
  run_traffic(1s);
  run_traffic(3s);

  EXPECT_EQ(sources[1].lost_count, 0);
}

TEST_F(FloodLimiterTest, PulsedFloodSparesAnotherAddress) {
  sources = {{{kFloodedAddress, 0}, 20 * kReadRate}, {{kOtherAddress, 0}, 10, true}};
  run_traffic(2s);
  for (const Duration pause : {100ms, 700ms, 300ms, 700ms}) {
    sources[0].packets_per_ms = 0;
    run_traffic(pause);
    sources[0].packets_per_ms = 20 * kReadRate;
    run_traffic(200ms);

    EXPECT_EQ(sources[1].lost_count, 0) << to_milliseconds(pause);
  }
}

TEST_F(FloodLimiterTest, LimitEndsWithinASecondOfTheFlood) {
  sources = {{{kFloodedAddress, 0}, 20 * kReadRate}};
  run_traffic(200ms);
  ASSERT_EQ(limiter.get_limits().size(), 1U);
  sources[0].packets_per_ms = 0;
  run_traffic(1s);

  EXPECT_TRUE(limiter.get_limits().empty());
}

TEST_F(FloodLimiterTest, LimitEndsWhenTheReaderCanReadTheWholeFlood) {
  sources = {{{kFloodedAddress, 0}, 2 * kReadRate}};
  run_traffic(200ms);
  ASSERT_EQ(limiter.get_limits().size(), 1U);
  sources[0].packets_per_ms = kReadRate / 2;
  run_traffic(1s);

  EXPECT_TRUE(limiter.get_limits().empty());
}

TEST_F(FloodLimiterTest, LimitEndsAlthoughStrayPacketsArriveInBursts) {
  sources = {{{kFloodedAddress, 0}, 20 * kReadRate}};
  run_traffic(1s);
  ASSERT_EQ(limiter.get_limits().size(), 1U);
  // The reader wakes only for the bursts, which need 3% of its capacity.
  for (Duration elapsed{}; elapsed < 6s; elapsed += 10ms) {
    for (int index = 0; index < 32; ++index) {
      offer_packet(sources[0]);
    }
    while (!queue.empty()) {
      read_packet();
    }
    limiter.update_limits({}, current_time += 10ms);
  }

  EXPECT_TRUE(limiter.get_limits().empty());
}

TEST_F(FloodLimiterTest, LastingFloodDoesNotSaturateAStarvedReaderAgain) {
  sources = {{{kFloodedAddress, 0}, 2 * kReadRate}};
  std::size_t max_queue_size = 0;
  // The reader wakes every 20 ms, for at most 200 packets.
  for (Duration elapsed{}; elapsed < 20s; elapsed += 20ms) {
    for (int index = 0; index < 20 * sources[0].packets_per_ms; ++index) {
      offer_packet(sources[0]);
    }
    for (int index = 0; index < 200 && !queue.empty(); ++index) {
      read_packet();
    }
    limiter.update_limits({queue.size()}, current_time += 20ms);
    max_queue_size = elapsed < 3s ? 0 : std::max(max_queue_size, queue.size());
  }

  EXPECT_EQ(limiter.get_limits().size(), 1U);
  EXPECT_EQ(max_queue_size, 0U);
}

TEST_F(FloodLimiterTest, FloodToAnotherAddressReplacesTheMaximumNumberOfLimits) {
  for (std::uint8_t octet = 10; sources.size() < FloodLimiter::kMaxLimitCount; ++octet) {
    sources.push_back({{Ipv4Address(203, 0, 113, octet), 0}, 20});
  }
  run_traffic(200ms);
  ASSERT_EQ(limiter.get_limits().size(), FloodLimiter::kMaxLimitCount);
  for (Source& source : sources) {
    source.destination.address = kFloodedAddress;
  }
  run_traffic(1s);

  EXPECT_EQ(limiter.get_limits().size(), 1U);
  EXPECT_TRUE(limiter.get_limits().contains({kFloodedAddress, IpProtocol::Udp}));
}

TEST_F(FloodLimiterTest, LimitsNoFloodThatTheReaderKeepsUpWith) {
  sources = {{{kFloodedAddress, 0}, kReadRate - 1}};
  run_traffic(1s);

  EXPECT_EQ(sources[0].lost_count, 0);
}

TEST_F(FloodLimiterTest, LimitsNothingWhileTheBacklogOfAStallDrains) {
  sources = {{{kFloodedAddress, 0}, kReadRate / 2}};
  for (int index = 0; index < 100 * kReadRate; ++index) {
    offer_packet(sources[0]);
  }
  run_traffic(1s);

  EXPECT_EQ(sources[0].lost_count, 0);
}

TEST_F(FloodLimiterTest, LimitsNothingWhenRepliesSaturateTheReader) {
  sources = {{{kFloodedAddress, 0}, kReadRate / 4}, {{kFloodedAddress, 0}, kReadRate, true}};
  for (int index = 0; index < 20; ++index) {
    run_traffic(FloodLimiter::kInterval);
    ASSERT_TRUE(limiter.get_limits().empty());
  }
}

}  // namespace
}  // namespace blocknat::agent
