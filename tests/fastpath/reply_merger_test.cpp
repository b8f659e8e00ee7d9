// A device that takes the interface index of a deleted pair's output end (N410).

#include "fastpath/agent/reply_merger.h"

#include <net/if.h>

#include "io/clock.h"
#include "io/device/virtual_links.h"
#include "io/script_runner.h"
#include "tests/fastpath/agent_under_test.h"

namespace blocknat::fastpath {
namespace {

constexpr const char* kOutputName = "bngrp0a010001";

class ReplyMergerTest : public ProgramTest {
 protected:
  void SetUp() override {
    ProgramTest::SetUp();
    if (!IsSkipped()) {
      agent.emplace(Backend::Kernel, nat::GatewayConfig{.id = GatewayId(1)});
    }
  }
  void TearDown() override {
    agent.reset();
    ProgramTest::TearDown();
  }

  /// Reports a stalled pair, and returns the index of its successor's output end.
  unsigned replace_pair() {
    auto& settings = agent->get_programs().get_array<ProgramSettings>("program_settings").front();
    settings.needs_merger = 1;
    settings.merger_wait_start_ns = 1;
    EventLoop loop;
    WorkerThread worker(loop);
    agent->fast_path->get_reply_merger()->check_demand(worker, current_time_ += 1min);
    worker.submit_job([] { return true; }, [&](bool) { loop.stop(); });
    loop.run();
    EXPECT_TRUE(wait_until([&] { return flow::load_shared(settings.merger_index) != 0; }));
    return if_nametoindex(kOutputName);
  }

  static void replace_with_foreign_device(unsigned interface_index) {
    ASSERT_TRUE(delete_link(interface_index));
    ASSERT_TRUE(run_script(
        {"ip", "-batch"},
        fmt::format("link add other index {} type veth peer name peer index 77", interface_index)));
  }

  std::optional<AgentUnderTest> agent;

 private:
  MonotonicTime current_time_ = get_monotonic_time();
};

TEST_F(ReplyMergerTest, KeepsTheProgramOfAVmThatHasTakenTheIndex) {
  const unsigned index = replace_pair();
  ASSERT_NO_FATAL_FAILURE(replace_with_foreign_device(index));
  agent->fast_path->attach_vm(
      {.vm_id = VmId(1), .interface_index = index, .mtu = 1500, .gateway = &agent->get_gateway(0)});

  EXPECT_NE(replace_pair(), index);

  const std::string pin_name = fmt::format("{}-{}-{}", has_tcx() ? "tcx" : "clsact", index,
                                           static_cast<unsigned>(Hook::Ingress));
  EXPECT_TRUE(agent->get_pins().find_object(pin_name).is_valid());
}

TEST_F(ReplyMergerTest, ProgramPassesTheFramesOfAnotherDevice) {
  const unsigned index = replace_pair();
  const auto count_drops_after_frame = [&] {
    run_program(agent->get_programs(), "deliver_merged", index,
                {.destination = {}, .packet = make_datagram(kBorder, kLocalUnderlay)});
    return agent->read_program_counters().dropped_packets;
  };
  ASSERT_EQ(count_drops_after_frame(), 1U);

  ASSERT_NO_FATAL_FAILURE(replace_with_foreign_device(index));

  EXPECT_EQ(count_drops_after_frame(), 1U);
}

}  // namespace
}  // namespace blocknat::fastpath
