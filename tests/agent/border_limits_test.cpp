#include "agent/overload/border_limits.h"

#include <gtest/gtest.h>

namespace blocknat::agent {
namespace {

constexpr Endpoint kBorder{Ipv4Address(10, 2, 0, 1), 6081};
constexpr HostId kHost{1};

struct RecordingSink final : DatagramSink {
  void send_datagrams(std::span<const Datagram> datagrams) override {
    for (const Datagram& datagram : datagrams) {
      payloads.emplace_back(datagram.bytes.begin(), datagram.bytes.end());
    }
  }
  std::size_t get_bundle_limit(Endpoint /*destination*/) override { return 0; }

  std::vector<std::vector<std::uint8_t>> payloads;
};

TEST(BorderLimitsTest, SkipsAsManyReportsAsTheBorderRequests) {
  RecordingSink sink;
  Bundler bundler(sink);
  tunnel::append_control(bundler, kBorder,
                         tunnel::FlowRateLimit{kHost, 50, true, 16, /*skipped_report_count=*/3});
  bundler.flush();
  std::vector<std::uint8_t> answer = std::exchange(sink.payloads, {}).at(0);
  BorderLimits limits(bundler);
  const MonotonicTime start_time(100s);
  limits.record_congestion(kBorder, kHost, start_time);
  limits.handle_limit(kBorder.address, tunnel::Frame(answer).get_flow_rate_limit(), start_time);

  for (int sample = 0; sample < 12; ++sample) {
    limits.send_reports({.highest_flow_rate = 100},
                        start_time + sample * congestion::kSampleInterval);
    bundler.flush();
  }

  EXPECT_EQ(sink.payloads.size(), 3U);
  EXPECT_EQ(limits.get_limit(), 50);
  EXPECT_EQ(limits.get_light_limit(), 16);
}

}  // namespace
}  // namespace blocknat::agent
