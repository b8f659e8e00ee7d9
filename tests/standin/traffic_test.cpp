#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "sim/standin/traffic/router.h"
#include "tests/standin/test_network.h"

namespace blocknat::sim {
namespace {

std::string make_traffic(const std::string& keys) {
  return "traffic: [{name: a, tenants: shop, rate: 100, " + keys + "}]\n";
}

TEST(TrafficTest, EveryKindOfConnectionPassesThroughACorrectNat) {
  for (const std::string keys :
       {"close: fin", "close: server_fin", "close: rst", "close: abandon", "protocol: udp",
        "protocol: icmp", "request_bytes: 3001, reply_bytes: 60000",
        "protocol: udp, reply_bytes: 1472", "reply_delay: 1500ms",
        "protocol: udp, reply_delay: 1500ms", "late_reply: {fraction: 1, after: 1s}"}) {
    for (const char* timing : {"", ", lifetime: {median: 1s, p99: 5s}, exchange_interval: 300ms"}) {
      SCOPED_TRACE(keys + timing);
      TestNetwork network(make_traffic(keys + timing));
      const TrafficStatistics& statistics = network.run_scenario();
      EXPECT_THAT(statistics.violations.examples, testing::IsEmpty());
      EXPECT_NEAR(statistics.classes[0].counts.offered, 1000, 100);
      EXPECT_EQ(statistics.classes[0].counts.established, statistics.classes[0].counts.offered);
      EXPECT_LE(statistics.classes[0].response_us.maximum, 1000);
      EXPECT_EQ(statistics.events.retransmissions, 0);
    }
  }
}

TEST(TrafficTest, DnsQueriesGoToPort53AndAreAnswered) {
  TestNetwork network(make_traffic("protocol: dns, destinations: {count: 100000}"));
  std::uint64_t query_count = 0;
  network.outbound_filter = [&](Packet& packet) {
    query_count += packet.destination.port == 53 ? 1 : 0;
    return true;
  };
  const TrafficStatistics& statistics = network.run_scenario();
  EXPECT_GT(query_count, 900);
  EXPECT_EQ(statistics.classes[0].counts.established, query_count);
  EXPECT_THAT(statistics.violations.examples, testing::IsEmpty());
}

TEST(TrafficTest, OverloadedWorkerBreaksNoFlowOfACorrectNat) {
  // The worker needs 200 us per packet, a quarter of the final rate of exchanges, and its socket
  // holds 4,096 replies.
  TestNetwork network(
      "traffic: [{name: a, tenants: shop, rate: 2000, protocol: udp, exchange_interval: 1s, "
      "lifetime: {median: 10m, p99: 20m}}]\n");
  std::int64_t packet_count = 0;
  network.step_callback = [&] { network.current_time += std::exchange(packet_count, 0) * 200us; };
  network.inbound_filter = [&](Delivery&) { return ++packet_count <= 4096; };
  const TrafficStatistics& statistics = network.run_scenario();
  EXPECT_THAT(statistics.violations.examples, testing::IsEmpty());
  EXPECT_EQ(statistics.events.retransmissions, 0);
  EXPECT_GT(statistics.classes[0].counts.established, 19000);
}

TEST(TrafficTest, ShortTcpConnectionHasSevenPackets) {
  TestNetwork network(make_traffic("stop: 9s"));
  const TrafficStatistics& statistics = network.run_scenario();
  EXPECT_EQ(statistics.events.vm_packets, 7 * statistics.classes[0].counts.established);
}

TEST(TrafficTest, RetransmitsOnScheduleAndThenFails) {
  const std::map<std::string, std::vector<Tick>> expected_ticks{{"tcp", {0, 1000, 3000, 7000}},
                                                                {"udp", {0, 1000, 2000}}};
  for (const auto& [protocol, expected] : expected_ticks) {
    TestNetwork network(make_traffic("protocol: " + protocol));
    std::vector<Tick> ticks;
    std::optional<Tick> first_tick;
    network.outbound_filter = [&](Packet& packet) {
      if (packet.tag.class_index == 0 && packet.tag.serial == 1) {
        first_tick = first_tick.value_or(packet.tag.observation);
        ticks.push_back(packet.tag.observation - *first_tick);
      }
      return false;
    };
    const ConnectionCounts& counts = network.run_scenario().classes[0].counts;
    EXPECT_EQ(ticks, expected);
    EXPECT_EQ(counts.failed, counts.offered);
  }
}

TEST(TrafficTest, ResetOfASynCountsAsRefused) {
  TestNetwork network(make_traffic("protocol: tcp"));
  network.inbound_filter = [](Delivery& delivery) {
    delivery.packet.kind = PacketKind::Rejection;
    delivery.packet.tcp_flags = kRst | kAck;
    return true;
  };
  const ConnectionCounts& counts = network.run_scenario().classes[0].counts;
  EXPECT_GT(counts.refused, 0);
  EXPECT_EQ(counts.refused, counts.offered);
}

TEST(TrafficTest, UnacceptableAcknowledgmentFromTheNatMakesTheVmRepeatItsSyn) {
  TestNetwork network(make_traffic("protocol: tcp"));
  std::set<std::uint32_t> challenged_serials;
  network.inbound_filter = [&](Delivery& delivery) {
    Packet& packet = delivery.packet;
    if ((packet.tcp_flags & kSyn) != 0 && challenged_serials.insert(packet.tag.serial).second) {
      packet.kind = PacketKind::Challenge;
      packet.tcp_flags = kAck;
      --packet.acknowledgment;
    }
    return true;
  };
  const TrafficStatistics& statistics = network.run_scenario();
  EXPECT_EQ(statistics.events.retransmissions, statistics.classes[0].counts.established);
  EXPECT_LT(statistics.classes[0].setup_us.maximum, 5000);
  EXPECT_THAT(statistics.violations.examples, testing::IsEmpty());
}

TEST(TrafficTest, IgnoredConnectionsCountAsUnanswered) {
  TestNetwork network(make_traffic("unanswered_fraction: 0.3"));
  const ConnectionCounts& counts = network.run_scenario().classes[0].counts;
  EXPECT_NEAR(counts.unanswered, 300, 60);
  EXPECT_EQ(counts.established + counts.unanswered, counts.offered);
}

TEST(TrafficTest, StoppedHostsOfferNothingAndBreakNoPromise) {
  for (const std::string action : {"kill", "pause"}) {
    TestNetwork network(make_traffic("lifetime: {median: 3s}, exchange_interval: 100ms") +
                        "faults: [{at: 2s, for: 5s, target: host, count: all, action: " + action +
                        "}]");
    network.outbound_filter = [&](Packet&) {
      EXPECT_TRUE(network.current_time < 2s || network.current_time >= 7s);
      return true;
    };
    const TrafficStatistics& statistics = network.run_scenario();
    EXPECT_NEAR(statistics.classes[0].counts.established, 475, 90);
    EXPECT_EQ(statistics.violations.counts, ViolationCounts{});
    EXPECT_EQ(statistics.reply_gap_ms.maximum, 0);
  }
}

TEST(TrafficTest, FlowsMustSurviveTheCrashOfTheirAgent) {
  TestNetwork network(make_traffic("lifetime: {median: 3s}, exchange_interval: 100ms") +
                      "faults: [{at: 2s, for: 1s, target: host, count: all, action: crash}]");
  network.inbound_filter = [&](Delivery& delivery) {
    if (network.current_time >= 2s && network.current_time < 3s) {
      delivery.packet.kind = PacketKind::Rejection;
    }
    return true;
  };
  EXPECT_GT(network.run_scenario().violations.counts.broken_flows, 100);
}

TEST(ArrivalProcessTest, OffersTheRateOnlyInsideBurstWindows) {
  const Plan plan = make_test_plan(make_traffic("start: 1s, burst: {every: 4s, for: 1s}"));
  ArrivalProcess arrivals(plan, 0, std::vector<bool>(plan.initial_vm_count, true), 1);
  int count = 0;
  while (arrivals.get_next_time() != Duration::max()) {
    for (const Arrival& arrival : arrivals.take_arrivals(1h)) {
      EXPECT_EQ(arrival.scheduled_time / 1s % 4, 1);
      ++count;
    }
  }
  EXPECT_NEAR(count, 300, 60);
}

TEST(ArrivalProcessTest, RaisesTheRateLinearlyDuringTheRamp) {
  const Plan plan = make_test_plan("warmup: 50s\nramp: 40s\n" + make_traffic("protocol: tcp"));
  ArrivalProcess arrivals(plan, 0, std::vector<bool>(plan.initial_vm_count, true), 1);
  std::array<int, 3> counts{};
  while (arrivals.get_next_time() != Duration::max()) {
    for (const Arrival& arrival : arrivals.take_arrivals(1h)) {
      ++counts.at(arrival.scheduled_time / 20s);
    }
  }
  EXPECT_NEAR(counts[0], 500, 100);
  EXPECT_NEAR(counts[1], 1500, 150);
  EXPECT_NEAR(counts[2], 2000, 200);
}

TEST(WeightedSamplerTest, DrawsEachIndexInProportionToItsWeight) {
  const std::vector<double> weights{50, 0, 30, 15, 4, 1};
  const WeightedSampler sampler(weights);
  Random random(1);
  std::vector<double> counts(weights.size());
  for (int draw = 0; draw < 1'000'000; ++draw) {
    ++counts[sampler.draw_index(random)];
  }
  for (std::size_t index = 0; index < weights.size(); ++index) {
    EXPECT_NEAR(counts[index] / 10'000, weights[index], weights[index] * 0.03);
  }
}

TEST(LifetimeDistributionTest, MatchesItsMedianP99AndTruncatedMean) {
  const LifetimeDistribution lifetimes({.lifetime = Lifetime{2s, 60s}});
  constexpr int kSampleCount = 200'000;
  Random random(1);
  Histogram histogram;
  double truncated_sum = 0;
  for (int index = 0; index < kSampleCount; ++index) {
    const Tick lifetime = lifetimes.draw_lifetime(random);
    histogram.record_value(lifetime);
    truncated_sum += std::min(lifetime / 1000.0, 10.0);
  }
  EXPECT_NEAR(histogram.get_quantile(0.5), 2000, 60);
  EXPECT_NEAR(histogram.get_quantile(0.99), 60'000, 3000);
  EXPECT_NEAR(truncated_sum / kSampleCount, lifetimes.compute_truncated_mean(10s), 0.05);
}

TEST(RouterTest, MovesOnlyTheFlowsOfASilentBorder) {
  Router router(3);
  const auto select_borders = [&](Duration current_time) {
    router.update_routes(current_time);
    std::vector<std::optional<std::size_t>> borders(100);
    for (std::size_t index = 0; index < borders.size(); ++index) {
      borders[index] = router.select_border({.destination = {Ipv4Address(index), 1}});
    }
    return borders;
  };
  router.handle_hello(0, link::HelloState::Up, 0ms);
  router.handle_hello(1, link::HelloState::Up, 50ms);
  router.handle_hello(2, link::HelloState::Up, 50ms);
  const auto before = select_borders(69ms);
  const auto after = select_borders(70ms);
  EXPECT_THAT(before, testing::IsSupersetOf({0U, 1U, 2U}));
  for (std::size_t index = 0; index < before.size(); ++index) {
    EXPECT_EQ(before[index] != after[index], before[index] == 0U);
  }
  router.handle_hello(0, link::HelloState::PreferOthers, 100ms);
  EXPECT_EQ(select_borders(100ms), after);
  EXPECT_THAT(select_borders(120ms), testing::Each(0U));
  EXPECT_EQ(select_borders(349ms), after);
  EXPECT_THAT(select_borders(350ms), testing::Each(0U));
  EXPECT_THAT(select_borders(400ms), testing::Each(std::nullopt));
}

}  // namespace
}  // namespace blocknat::sim
