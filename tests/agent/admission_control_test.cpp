#include "agent/overload/admission_control.h"

#include <gtest/gtest.h>

#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

class AdmissionControlTest : public testing::Test {
 public:
  AdmissionControlTest() {
    harness.start_with_lease();
    for (std::uint64_t lease_id = 2; lease_id <= 64; ++lease_id) {
      harness.add_lease(lease_id);
    }
    harness.commit();
  }

  /// Offers 1,000 new flows a second, and returns how many the agent has admitted.
  std::size_t offer_flows(Duration duration, bool has_backlog = false) {
    std::size_t admitted_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      admitted_count += harness.send_request(next_port++) ? 1 : 0;
      harness.core->get_admission().record_shared_read(
          {harness.current_time, harness.current_time, has_backlog}, [] { return 0U; });
      harness.advance_time(1ms);
    }
    return admitted_count;
  }

  void send_limit(Endpoint border, std::uint32_t limit, bool is_congested = true) {
    harness.deliver_frames([&](Bundler& bundler) {
      tunnel::append_control(bundler, border,
                             tunnel::FlowRateLimit{kHostId, limit, is_congested, light_limit});
    });
  }

  void congest_borders() {
    for (auto& [border, reply] : harness.border_replies) {
      reply.is_congested = true;
    }
    offer_flows(200ms);
    for (auto& [border, reply] : harness.border_replies) {
      reply.is_congested = false;
    }
  }

  /// Makes a border congested while the VM is idle, and applies a limit of 2.
  void start_low_limit() {
    harness.send_request(4000);
    for (auto& [border, reply] : harness.border_replies) {
      reply.is_congested = true;
    }
    offer_burst(0, 500ms);
  }

  /// Offers `flow_count` flows at once and waits. Returns how many the agent has admitted.
  std::size_t offer_burst(std::size_t flow_count, Duration pause) {
    std::size_t admitted_count = 0;
    for (std::size_t index = 0; index < flow_count; ++index) {
      admitted_count += harness.send_request(next_port++) ? 1 : 0;
    }
    for (Duration elapsed{}; elapsed < pause; elapsed += congestion::kSampleInterval) {
      harness.advance_time(congestion::kSampleInterval);
      send_limit(harness.tunneled_packets.front().border, 2, /*is_congested=*/true);
    }
    return admitted_count;
  }

  std::uint32_t light_limit = 16;
  AgentHarness harness;
  std::uint16_t next_port = 5000;
};

TEST_F(AdmissionControlTest, LastingBacklogRefusesNewFlowsAndKeepsExistingOnes) {
  const auto first_request = harness.send_request(4000);
  EXPECT_EQ(offer_flows(190ms, /*has_backlog=*/true), 190U);
  EXPECT_EQ(offer_flows(100ms), 100U);

  const std::size_t admitted_count = offer_flows(1s, /*has_backlog=*/true);

  EXPECT_LT(admitted_count, 500U);
  EXPECT_EQ(harness.vm_packets.size(), 1000 - admitted_count) << "each refusal must be explicit";
  EXPECT_TRUE(harness.send_reply(*first_request));
  harness.core->get_admission().record_shared_read({harness.current_time, harness.current_time},
                                                   [] { return 0U; });
  harness.advance_time(2s);
  EXPECT_EQ(offer_flows(100ms), 100U);
}

TEST_F(AdmissionControlTest, AppliesABordersLimitUntilThatBorderEndsIt) {
  congest_borders();
  const Endpoint border = harness.tunneled_packets.back().border;

  send_limit(border, 100);
  EXPECT_NEAR(offer_flows(500ms), 50, 6);
  send_limit(border, 0, /*is_congested=*/false);
  EXPECT_EQ(offer_flows(100ms), 100U);
}

TEST_F(AdmissionControlTest, LimitOfASilentBorderExpires) {
  congest_borders();
  send_limit(harness.tunneled_packets.back().border, 1);

  EXPECT_NEAR(offer_flows(1s), 1, 2);
  offer_flows(congestion::kSampleInterval);
  EXPECT_EQ(offer_flows(100ms), 100U);
}

TEST_F(AdmissionControlTest, LowLimitRefusesNoFlowOfALightVm) {
  start_low_limit();
  ASSERT_EQ(harness.core->get_admission().get_border_limit(), 2);

  for (int round = 0; round < 5; ++round) {
    EXPECT_EQ(offer_burst(30, 2s), 30U) << "a stall has bunched the flows of two seconds";
  }
  for (int round = 0; round < 100; ++round) {
    EXPECT_EQ(offer_burst(3, 200ms), 3U);
  }
}

TEST_F(AdmissionControlTest, LightVmKeepsItsBurstWhenTheLimitFalls) {
  start_low_limit();
  harness.advance_time(congestion::kSampleInterval);
  send_limit(harness.tunneled_packets.front().border, 1000);

  EXPECT_EQ(offer_burst(1, 100ms), 1U);
  EXPECT_EQ(offer_burst(30, 0s), 30U);
}

TEST_F(AdmissionControlTest, VmThatExceedsTheLightLimitGetsTheLowLimitUntilItPauses) {
  start_low_limit();

  EXPECT_EQ(offer_burst(100, 500ms), 33U);
  EXPECT_EQ(offer_burst(8, 2500ms), 1U);
  EXPECT_EQ(offer_burst(30, 0s), 30U);
}

TEST_F(AdmissionControlTest, VmWhoseSynsWereDroppedGetsNoBurst) {
  start_low_limit();
  harness.core->update_limits([&](const flow::VmState& state, flow::VmLimits& /*limits*/) {
    harness.core->get_admission().attribute_dropped_syns(VmId(state.vm_id), 100);
  });
  offer_burst(0, 1s);

  EXPECT_EQ(offer_burst(30, 0s), 1U);
}

TEST_F(AdmissionControlTest, AppliesALoweredLightLimit) {
  light_limit = 4;
  start_low_limit();

  EXPECT_EQ(offer_burst(30, 0s), 5U);
}

TEST_F(AdmissionControlTest, IgnoresALimitThatItHasNotRequested) {
  send_limit(get_border_endpoint(1), 100);
  EXPECT_EQ(offer_flows(500ms), 500U);
}

/// Counts the passes over the VMs, each of which pauses a process with thousands of them.
class AdmissionCostTest : public testing::Test, public DatagramSink {
 public:
  void send_datagrams(std::span<const Datagram> /*datagrams*/) override {}

  void read_packets(Duration duration, bool has_backlog) {
    for (const MonotonicTime end_time = current_time + duration; current_time < end_time;) {
      current_time += 1ms;
      admission.record_shared_read({current_time, current_time, has_backlog}, [] { return 0U; });
      admission.handle_timeout(current_time);
    }
  }

  MonotonicTime current_time{1s};
  int pass_count = 0;
  Bundler tunnel{*this};
  AdmissionControl admission{[this](const nat::LimitUpdater& /*update*/) { ++pass_count; }, tunnel};
};

TEST_F(AdmissionCostTest, BriefBacklogsDoNotKeepItSampling) {
  read_packets(60ms, /*has_backlog=*/true);
  for (int round = 0; round < 100; ++round) {
    read_packets(15ms, /*has_backlog=*/false);
    read_packets(5ms, /*has_backlog=*/true);
  }
  EXPECT_LE(pass_count, 3);
}

TEST_F(AdmissionCostTest, ManyCongestedBordersCostOneMorePassPerSample) {
  for (std::uint32_t index = 1; index <= 16; ++index) {
    admission.record_border_congestion(get_border_endpoint(index), kHostId, current_time);
  }
  pass_count = 0;
  for (std::uint32_t index = 1; index <= 16; ++index) {
    admission.handle_border_limit(get_border_endpoint(index).address, {kHostId, 1000 - index, true},
                                  current_time);
  }
  EXPECT_EQ(admission.get_border_limit(), 984);
  EXPECT_EQ(pass_count, 1);
}

}  // namespace
}  // namespace blocknat::agent
