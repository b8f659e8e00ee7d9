#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

class ExpiryTest : public TranslatorTest {
 protected:
  static constexpr std::size_t kFlowCount = 20000;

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
  EXPECT_LE(
      measure_largest_decrease(&TranslatorCounters::live_flow_count, gateway.udp_timeout + 300ms),
      512);
  EXPECT_EQ(get_counters().held_tuple_count, kFlowCount);
  EXPECT_LE(
      measure_largest_decrease(&TranslatorCounters::held_tuple_count, gateway.reuse_delay + 300ms),
      512);
  EXPECT_EQ(get_counters().held_tuple_count, 0U);
}

TEST_F(ExpiryTest, BacklogShrinksHoweverManyFlowsOpenBetweenSlices) {
  current_time += gateway.udp_timeout + 1s;
  std::size_t new_flow_count = 0;
  for (int slice = 0; slice < 6; ++slice) {
    new_flow_count += open_udp_flows(vm, 3000, kOtherServer).size();
    translator->handle_timeout(current_time += 1ms);
  }
  EXPECT_EQ(get_counters().live_flow_count, new_flow_count);
}

}  // namespace
}  // namespace blocknat::nat
