#include "agent/control/refusal_times.h"

#include <gtest/gtest.h>

#include "agent/control/usage_reporter.h"
#include "packet/build.h"
#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

class RefusalTimesTest : public testing::Test, public AgentHarness {};

TEST_F(RefusalTimesTest, DatesAReasonThatAnotherOneHasFollowed) {
  start_with_lease();
  const auto refuse_private_destination = [this] {
    std::array<std::uint8_t, 100> buffer{};
    const std::array packets = {
        build_udp_packet(buffer, {kVmAddress, 4000}, {{10, 1, 2, 3}, 9}, {})};
    core->handle_device_packets(kVmId, packets, current_time);
  };
  refuse_private_destination();
  advance_time(70s);
  committed.mutable_config()->mutable_vms(0)->set_suspended(true);
  commit();
  ASSERT_FALSE(send_request(4001));
  const auto get_interval = [this] {
    const proto::VmUsage usage = list_vm_usage(get_host().get_components(), current_time).at(0);
    EXPECT_EQ(usage.last_refusal_reason(), "vm_suspended");
    return usage.earlier_refusal_ms().at("forbidden_destination") * 1ms;
  };
  EXPECT_GE(get_interval(), 70s);

  committed.mutable_config()->mutable_vms(0)->set_suspended(false);
  commit();
  refuse_private_destination();
  committed.mutable_config()->mutable_vms(0)->set_suspended(true);
  commit();
  ASSERT_FALSE(send_request(4002));
  EXPECT_LT(get_interval(), 10s);
}

TEST_F(RefusalTimesTest, DatesTheLastPacketFromAnUndeclaredAddress) {
  start_with_lease();
  advance_time(10s);
  const auto get_usage = [this] {
    return list_vm_usage(get_host().get_components(), current_time).at(0);
  };
  EXPECT_FALSE(get_usage().has_last_spoofed_age_ms());
  for (int round = 0; round < 2; ++round) {
    std::array<std::uint8_t, 100> buffer{};
    const std::array packets = {build_udp_packet(buffer, {{10, 0, 0, 99}, 4000}, kServer, {})};
    core->handle_device_packets(kVmId, packets, current_time);
    ASSERT_TRUE(get_usage().has_last_spoofed_age_ms());
    EXPECT_EQ(get_usage().last_spoofed_age_ms(), 0U);
    advance_time(70s);
    EXPECT_GE(get_usage().last_spoofed_age_ms(), 60'000U);
  }
}

}  // namespace
}  // namespace blocknat::agent
