#include "border/forwarding/overload_guard.h"

#include <gtest/gtest.h>

#include <vector>

#include "packet/build.h"

namespace blocknat::border {
namespace {

using Bytes = std::vector<std::uint8_t>;

constexpr HostId kHeavyHost{1};
constexpr HostId kLightHost{2};

/// Returns a data frame with a DNS query if `port` is 53.
Bytes make_frame(HostId host_id, std::uint16_t port) {
  Bytes frame(tunnel::kDataHeaderSize + sizeof(Ipv4Header) + sizeof(UdpHeader));
  const tunnel::DataHeader header = tunnel::make_data_header(host_id.get_value(), 1);
  std::memcpy(frame.data(), &header, sizeof header);
  build_udp_packet(std::span(frame).subspan(sizeof header), {Ipv4Address(203, 0, 113, 1), 2000},
                   {Ipv4Address(198, 51, 100, 1), port}, {});
  return frame;
}

Bytes join_frames(const std::vector<Bytes>& frames) {
  Bytes bytes;
  for (const Bytes& frame : frames) {
    bytes.insert(bytes.end(), frame.begin(), frame.end());
  }
  return bytes;
}

class OverloadGuardTest : public testing::Test {
 public:
  /// The heavy host reports 1,000 new flows a second, and each has `packets_per_flow`.
  void run_worker(Duration duration, bool has_backlog, std::uint64_t packets_per_flow = 4) {
    for (Duration elapsed = 1ms; elapsed <= duration; elapsed += 1ms) {
      current_time += 1ms;
      filter_bytes(make_frame(kHeavyHost, 53));
      counters.outbound_packets.increment(packets_per_flow);
      kernel_packet_count += kernel_packets_per_millisecond;
      guard.record_read({current_time, current_time, has_backlog}, [] { return 0U; });
      if (elapsed % congestion::kSampleInterval == 0s) {
        answer = limits.answer_report({kHeavyHost, 1000, 1000, light_rate}, current_time);
        limits.record_packet_counts(kernel_packet_count, counters.outbound_packets.get_value(),
                                    current_time);
        guard.take_sample(current_time);
      }
    }
  }

  Bytes filter_bytes(Bytes bytes) {
    const Datagram filtered = guard.filter_datagram({{}, bytes});
    return {filtered.bytes.begin(), filtered.bytes.end()};
  }

  std::uint32_t light_rate = 0;
  std::uint64_t kernel_packets_per_millisecond = 0;
  std::uint64_t kernel_packet_count = 0;
  FlowRateLimits limits;
  ForwarderCounters counters;
  OverloadGuard guard{limits, counters, {}};
  tunnel::FlowRateLimit answer;
  MonotonicTime current_time{100s};
};

TEST_F(OverloadGuardTest, DropsOnlyFirstPacketsOfHeavySendersAndOnlyBehindABacklog) {
  const Bytes heavy_query = make_frame(kHeavyHost, 53);
  const Bytes rest = join_frames({make_frame(kHeavyHost, 443), make_frame(kLightHost, 53), {1, 2}});
  const Bytes bundle = join_frames({heavy_query, rest});

  run_worker(40ms, /*has_backlog=*/true);
  EXPECT_EQ(filter_bytes(bundle), bundle);
  run_worker(20ms, /*has_backlog=*/true);
  EXPECT_EQ(filter_bytes(bundle), rest);
  run_worker(1ms, /*has_backlog=*/false);
  EXPECT_EQ(filter_bytes(bundle), bundle);
}

TEST_F(OverloadGuardTest, DropsNoFirstPacketBesideAnInboundFlood) {
  const Bytes query = make_frame(kLightHost, 53);
  for (int index = 1; index <= 1000; ++index) {
    current_time += 1ms;
    counters.inbound_packets.increment(100);
    guard.record_read({current_time, current_time, /*has_backlog=*/true}, [] { return 0U; });
    if (index % 50 == 0) {
      guard.take_sample(current_time);
    }
    if (index % 10 == 0) {
      ASSERT_EQ(filter_bytes(query), query) << index;
    }
  }
}

TEST_F(OverloadGuardTest, LimitsNewFlowsOnlyDuringALastingBacklog) {
  run_worker(150ms, /*has_backlog=*/true);
  EXPECT_EQ(answer, (tunnel::FlowRateLimit{kHeavyHost, 0, /*is_congested=*/true}));
  run_worker(150ms, /*has_backlog=*/true);
  EXPECT_GT(answer.limit, 0U);
  EXPECT_LT(answer.limit, 1000U);
  run_worker(3s, /*has_backlog=*/false);
  EXPECT_EQ(answer, tunnel::FlowRateLimit{kHeavyHost});
}

TEST_F(OverloadGuardTest, LowersTheLightLimitOnlyIfLightVmsOpenMostFlows) {
  light_rate = 400;
  run_worker(1500ms, /*has_backlog=*/true);
  ASSERT_LT(answer.limit, 8U);
  EXPECT_EQ(answer.light_limit, 16U);
  light_rate = 900;
  run_worker(400ms, /*has_backlog=*/true);
  EXPECT_LT(answer.light_limit, 16U);
}

TEST_F(OverloadGuardTest, BacklogLimitsNoNewFlowWhileTheKernelForwardsMostPackets) {
  kernel_packets_per_millisecond = 5;
  run_worker(2s, /*has_backlog=*/true);
  EXPECT_EQ(answer, tunnel::FlowRateLimit{kHeavyHost});
  kernel_packets_per_millisecond = 3;
  run_worker(600ms, /*has_backlog=*/true);
  EXPECT_GT(answer.limit, 0U);
}

TEST(FlowRateLimitsTest, ManyHostsTakeTurnsToReport) {
  for (const auto& [host_count, max_report_rate] :
       {std::pair(500U, 10'000U), {3000, 10'000}, {10'000, 25'000}}) {
    FlowRateLimits limits;
    std::vector<int> next_samples(host_count);
    std::uint32_t report_count = 0;
    // Four seconds, of which the last two are counted.
    for (int sample = 0; sample < 80; ++sample) {
      const MonotonicTime current_time(100s + sample * congestion::kSampleInterval);
      for (std::uint32_t index = 0; index < host_count; ++index) {
        if (sample >= next_samples[index]) {
          next_samples[index] =
              sample + 1 +
              limits.answer_report({HostId(index + 1), 10, 100}, current_time).skipped_report_count;
          report_count += sample >= 40 ? 1 : 0;
        }
      }
      limits.record_sample(0, {}, current_time);
    }
    EXPECT_LE(report_count / 2, max_report_rate) << host_count;
    EXPECT_GE(report_count / 2, 2 * host_count) << host_count;
  }
}

TEST_F(OverloadGuardTest, BulkTrafficLimitsNoNewFlow) {
  run_worker(2s, /*has_backlog=*/true, /*packets_per_flow=*/100);
  EXPECT_EQ(answer.limit, 0U);
}

}  // namespace
}  // namespace blocknat::border
