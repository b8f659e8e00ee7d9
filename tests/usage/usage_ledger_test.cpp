#include "agent/control/usage_ledger.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace blocknat::agent {
namespace {

using testing::ElementsAre;

class UsageLedgerTest : public testing::Test {
 protected:
  UsageLedgerTest() {
    declare_gateway("acme");
    sample_after(0s);
  }

  void declare_gateway(const std::string& tenant) {
    config.Clear();
    proto::Gateway& gateway = *config.add_gateways()->mutable_gateway();
    gateway.set_uid(1);
    gateway.set_tenant(tenant);
    gateway.set_name("shop");
  }

  void sample_after(Duration duration, std::uint64_t flow_count = 0) {
    if (flow_count != 0) {
      vms.at(0).counts[0] += flow_count;
    }
    time.unix_ms += to_milliseconds(duration);
    time.boot_time += duration;
    ledger.record_sample(vms, config, time);
  }

  /// Returns "HOUR TENANT=FLOWS... [final] [gap]" for each period.
  std::vector<std::string> describe_periods() const {
    std::vector<std::string> lines;
    for (const proto::UsagePeriod& period : ledger.get_state().periods()) {
      std::string& line = lines.emplace_back(std::to_string(period.hour()));
      for (const auto& [key, counts] : decode_usage(period.gateways())) {
        line += fmt::format(" {}={}", key.tenant, counts[0]);
      }
      line.append(period.is_final() ? " final" : "").append(period.has_gap() ? " gap" : "");
    }
    return lines;
  }

  proto::HostConfig config;
  std::vector<VmTraffic> vms{{.state_id = 7, .gateway_uid = 1}};
  UsageLedger::Time time{.unix_ms = 101 * kMillisecondsPerHour - 10'000, .boot_time = 1h};
  UsageLedger ledger{"host-0", 1};
};

TEST_F(UsageLedgerTest, SplitsTrafficAtTheEndOfAnHour) {
  sample_after(5s, 3);
  EXPECT_EQ(ledger.get_time_to_next_hour(time.unix_ms), 5s);
  sample_after(5s, 4);
  sample_after(5s, 5);
  EXPECT_THAT(describe_periods(), ElementsAre("100 acme=7 final", "101 acme=5"));
}

TEST_F(UsageLedgerTest, SuccessorCountsWhatFollowedTheLastSample) {
  sample_after(1s, 3);
  ledger = UsageLedger("host-0", 2, ledger.get_state());
  sample_after(1s, 4);
  EXPECT_THAT(describe_periods(), ElementsAre("100 acme=7"));
}

TEST_F(UsageLedgerTest, TrafficOfAnUnknownHourGivesEveryCandidateAGap) {
  sample_after(90min, 4);
  EXPECT_THAT(describe_periods(),
              ElementsAre("100 acme=4 final gap", "101 acme=0 final gap", "102 acme=0 gap"));
}

TEST_F(UsageLedgerTest, IdleDowntimeLeavesNoGap) {
  sample_after(90min);
  EXPECT_THAT(describe_periods(),
              ElementsAre("100 acme=0 final", "101 acme=0 final", "102 acme=0"));
}

TEST_F(UsageLedgerTest, KeepsTheTrafficOfARemovedVmAndGateway) {
  config.Clear();
  sample_after(1s, 3);
  sample_after(1s, 4);
  vms = {{.state_id = 8, .gateway_uid = 1}};
  declare_gateway("acme");
  sample_after(1s, 9);
  EXPECT_THAT(describe_periods(),
              ElementsAre("100 acme=3 final", "100 acme=4 final", "100 acme=9"));
}

TEST_F(UsageLedgerTest, ReusedGatewayUidGetsOnlyLaterTraffic) {
  declare_gateway("globex");
  sample_after(1s, 3);
  sample_after(1s, 4);
  EXPECT_THAT(describe_periods(), ElementsAre("100 acme=3 globex=4"));
}

TEST_F(UsageLedgerTest, RebootEndsTheOpenPeriodWithAGap) {
  sample_after(1s, 3);
  vms = {{.state_id = 8, .gateway_uid = 1}};
  ledger.restart_counting(ledger.get_durable_state(), {});
  sample_after(1s);
  sample_after(1s, 4);
  EXPECT_THAT(describe_periods(), ElementsAre("100 acme=3 final gap", "100 acme=4"));
}

TEST_F(UsageLedgerTest, DoesNotCountTheTrafficFromBeforeAnUpgrade) {
  vms[0].counts[0] = 1000;
  ledger.restart_counting({}, vms);
  sample_after(1s, 3);
  sample_after(1s, 4);
  EXPECT_THAT(describe_periods(), ElementsAre("100 acme=7 gap"));
}

TEST_F(UsageLedgerTest, ForgetsOnlyFinalPeriodsThatAreReplicated) {
  sample_after(10s, 3);
  proto::UsageReceipt receipt;
  ledger.handle_receipt(receipt, time.unix_ms);
  const proto::UsageReport report = ledger.make_report(time.unix_ms);
  ASSERT_EQ(report.periods_size(), 2);
  for (const proto::UsagePeriod& period : report.periods()) {
    receipt.add_replicated_period_ids(period.id());
  }
  ledger.handle_receipt(receipt, time.unix_ms);
  EXPECT_THAT(describe_periods(), ElementsAre("101 acme=0"));
}

TEST_F(UsageLedgerTest, FollowsTheControllersClockUnlessTheReceiptIsLate) {
  proto::UsageReceipt receipt;
  receipt.set_time_unix_ms(500 * kMillisecondsPerHour);
  receipt.set_report_time_unix_ms(time.unix_ms - 30'000);
  ledger.handle_receipt(receipt, time.unix_ms);
  sample_after(1s);
  EXPECT_THAT(describe_periods(), ElementsAre("100 acme=0"));

  receipt.set_report_time_unix_ms(time.unix_ms - 5);
  ledger.handle_receipt(receipt, time.unix_ms);
  sample_after(1s);
  EXPECT_THAT(describe_periods(), ElementsAre("100 acme=0 final", "500 acme=0"));
}

}  // namespace
}  // namespace blocknat::agent
