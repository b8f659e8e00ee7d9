#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

/// Like kSweepDelay, for a table with many flows.
constexpr Duration kBusySweepDelay = 7600ms;

class ExpiryTest : public TranslatorTest {
 protected:
  static constexpr std::size_t kFlowCount = 50000;

  ExpiryTest() {
    gateway.min_ports_per_vm = 64000;
    reset_translator();
    grant_blocks(1000);
    EXPECT_EQ(open_udp_flows(vm, kFlowCount).size(), kFlowCount);
  }

  /// Runs the timers for `duration`, and returns the most by which one call lowered `gauge`.
  std::int64_t measure_largest_decrease(std::uint64_t TranslatorCounters::* gauge,
                                        Duration duration) {
    std::int64_t largest_decrease = 0;
    const MonotonicTime end_time = current_time + duration;
    while (translator->get_next_deadline() <= end_time) {
      const std::uint64_t previous_value = get_counters().*gauge;
      current_time = translator->get_next_deadline();
      translator->handle_timeout(current_time);
      largest_decrease = std::max(
          largest_decrease, static_cast<std::int64_t>(previous_value - get_counters().*gauge));
    }
    return largest_decrease;
  }
};

TEST_F(ExpiryTest, SimultaneousExpiryRunsInSlicesAndFinishesOnTime) {
  EXPECT_LE(measure_largest_decrease(&TranslatorCounters::live_flow_count,
                                     gateway.udp_timeout + kBusySweepDelay),
            256 * flow::kFlowsPerBucket);
  EXPECT_EQ(get_counters().held_tuple_count, kFlowCount);
  EXPECT_LE(measure_largest_decrease(&TranslatorCounters::held_tuple_count,
                                     gateway.reuse_delay + kBusySweepDelay),
            256 * flow::kFlowsPerBucket);
  EXPECT_EQ(get_counters().held_tuple_count, 0U);
}

TEST_F(ExpiryTest, MemoryIsReturnedAfterABurstAndLongFlowsSurvive) {
  Connection connection = open_connection({vm});
  const std::size_t peak_usage = translator->get_memory_usage();
  gateway.min_ports_per_vm = 64;
  translator->set_gateway(gateway, current_time);
  advance_time(gateway.udp_timeout + gateway.reuse_delay + 30s);
  EXPECT_GT(peak_usage, 100 * translator->get_memory_usage());
  EXPECT_TRUE(send_from_server(connection, kTcpAck, 100));
  EXPECT_TRUE(send_from_client(connection, kTcpAck, 100));
}

using ShortTimeoutTest = TranslatorTest;

TEST_F(ShortTimeoutTest, IdleFlowCostsFewSweepsAndATimeoutStillEndsOnTime) {
  gateway.reuse_delay = gateway.udp_timeout = 1s;
  options.min_hold_duration = 2s;
  reset_translator();
  grant_blocks(1);
  open_connection({vm});
  advance_time(1s);

  int timeout_count = 0;
  for (const MonotonicTime end_time = current_time + 10s; current_time < end_time;
       ++timeout_count) {
    current_time = translator->get_next_deadline();
    translator->handle_timeout(current_time);
  }
  EXPECT_LT(timeout_count, 30);

  advance_time(400ms);
  ASSERT_TRUE(send_datagram(vm, 5000));
  advance_time(1050ms);
  EXPECT_EQ(get_counters().held_tuple_count, 1U);
  advance_time(1s);
  EXPECT_EQ(get_counters().held_tuple_count, 0U);
}

}  // namespace
}  // namespace blocknat::nat
