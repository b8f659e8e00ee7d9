#include <gtest/gtest.h>

#include "agent/agent_core.h"
#include "tests/agent/stub_environment.h"

namespace blocknat::agent {
namespace {

/// Hosts that all repeat their first report at `retry_time`.
class HostTimersTest : public testing::Test, public StubEnvironment, public DatagramSink {
 protected:
  static constexpr HostIndex kHostCount = 20;

  HostTimersTest() {
    for (HostIndex index = 0; index < kHostCount; ++index) {
      core.handle_session_open(index, start_time);
    }
    while (core.get_next_deadline() < retry_time) {
      core.handle_timeout(core.get_next_deadline());
    }
    report_count = 0;
  }

  void send_report(HostIndex /*host_index*/, const proto::AgentReport& /*report*/) override {
    ++report_count;
  }
  void send_datagrams(std::span<const Datagram> /*datagrams*/) override {}

  std::size_t report_count = 0;
  const MonotonicTime start_time{100s};
  const MonotonicTime retry_time = start_time + ReportScheduler::kSlowRetryInterval;
  AgentCore core{std::vector<HostOptions>(kHostCount), *this, *this, nullptr, start_time};
};

TEST_F(HostTimersTest, PacketsGetATurnAfterEachHost) {
  for (std::size_t call_count = 1; call_count <= kHostCount; ++call_count) {
    ASSERT_EQ(core.get_next_deadline(), retry_time);
    core.handle_timeout(retry_time);
    ASSERT_EQ(report_count, call_count);
  }
}

TEST_F(HostTimersTest, LateTimersCatchUp) {
  core.handle_timeout(retry_time + 40ms);

  EXPECT_EQ(report_count, kHostCount);
}

}  // namespace
}  // namespace blocknat::agent
