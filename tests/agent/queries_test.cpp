#include <gtest/gtest.h>

#include "protocol/statistics.h"
#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

class UsageReportTest : public testing::Test, public AgentHarness {
 protected:
  /// Adds VMs with the IDs from 100 on.
  void declare_vms(int count) {
    for (int index = 0; index < count; ++index) {
      proto::Vm& vm = *committed.mutable_config()->add_vms() = committed.config().vms(0);
      vm.set_attachment_id(100 + index);
      vm.set_interface(fmt::format("tap{}", index));
    }
  }

  /// Returns the statistics of the reports since the last clear of `reports`.
  std::optional<proto::HostUsage> find_last_usage() const {
    std::optional<proto::HostUsage> usage;
    for (const proto::AgentReport& report : reports) {
      if (!report.statistics().empty()) {
        EXPECT_LE(report.statistics().size(), kMaxStatisticsBytes);
        EXPECT_TRUE(usage.emplace().ParseFromString(report.statistics()));
      }
    }
    return usage;
  }

  proto::HostUsage wait_for_usage() {
    reports.clear();
    advance_time(ReportScheduler::kStatisticsInterval + 2s);
    return find_last_usage().value();
  }
};

TEST_F(UsageReportTest, HostWithoutTrafficSaysSo) {
  start_with_lease();
  const proto::HostUsage usage = wait_for_usage();
  EXPECT_TRUE(usage.is_complete());
  EXPECT_EQ(usage.vms_size(), 0);
}

TEST_F(UsageReportTest, IdleHostLacksABorderOnlyWhileAllStaySilent) {
  start_with_lease();
  advance_time(60s);
  EXPECT_FALSE(wait_for_usage().lacks_border());

  const auto replies = std::exchange(border_replies, {});
  EXPECT_FALSE(wait_for_usage().lacks_border());
  advance_time(30s);
  EXPECT_TRUE(wait_for_usage().lacks_border());

  for (reports.clear(); !find_last_usage();) {
    advance_time(100ms);
  }
  border_replies = replies;
  advance_time(3s);  // The next periodic statistics are not due yet.
  EXPECT_FALSE(find_last_usage().value().lacks_border());
}

TEST_F(UsageReportTest, ListsEveryVmOfACrowdedHost) {
  constexpr int kVmCount = 600;
  declare_vms(kVmCount);
  start_with_lease();
  for (int index = 0; index < kVmCount; ++index) {
    send_request(4000, VmId(100 + index));  // Refused, because the VM gets no block.
  }
  const proto::HostUsage usage = wait_for_usage();
  EXPECT_GT(usage.ByteSizeLong(), 16 << 10);
  EXPECT_TRUE(usage.is_complete());
  EXPECT_EQ(usage.vms_size(), kVmCount);
}

TEST_F(UsageReportTest, ReportAtItsSizeLimitIsIncomplete) {
  constexpr int kVmCount = 6000;
  declare_vms(kVmCount);
  start_with_lease();
  for (int index = 0; index < kVmCount; ++index) {
    send_request(4000, VmId(100 + index));
  }
  const proto::HostUsage usage = wait_for_usage();
  ASSERT_LT(usage.vms_size(), kVmCount);
  EXPECT_FALSE(usage.is_complete());
}

TEST_F(UsageReportTest, ListsAVmThatHasCountersButHasCreatedNoFlow) {
  start_with_lease();
  table_store->find_state(table_store->list_vms().at(0))->idle_expired_flows = 1;

  const proto::HostUsage usage = wait_for_usage();
  ASSERT_EQ(usage.vms_size(), 1);
  EXPECT_EQ(usage.vms(0).created_flows(), 0);
}

TEST_F(UsageReportTest, ReportsTheFinalCountersOfARemovedVmAtOnceAndForAWhile) {
  start_with_lease();
  ASSERT_TRUE(send_request(4000));
  reports.clear();
  committed.mutable_config()->clear_vms();
  commit();
  for (const proto::HostUsage& usage : {find_last_usage().value(), wait_for_usage()}) {
    ASSERT_EQ(usage.vms_size(), 1);
    EXPECT_EQ(usage.vms(0).outbound_packets(), 1);
    EXPECT_EQ(usage.vms(0).live_flows(), 0);
  }
  advance_time(UsageReporter::kFinalCounterRetention);
  EXPECT_EQ(wait_for_usage().vms_size(), 0);
}

/// kVmId has many flows, and the VM 100 has none.
class QueryBudgetTest : public UsageReportTest {
 protected:
  static constexpr std::uint32_t kFlowCount = 8000;

  void SetUp() override {
    declare_vms(1);
    committed.mutable_config()->mutable_gateways(0)->mutable_gateway()->set_udp_timeout_ms(600'000);
    committed.mutable_config()->mutable_gateways(0)->set_floor_ports_per_vm(200 * 64);
    start_with_lease();
    for (std::uint64_t lease_id = 2; lease_id <= 200; ++lease_id) {
      add_lease(lease_id);
    }
    commit();
    for (std::uint32_t index = 0; index < kFlowCount; ++index) {
      send_request(1024 + index);
      advance_time(1ms);
    }
    ASSERT_EQ(get_host().get_translator().get_counters().live_flow_count, kFlowCount);
    reports.clear();
  }

  static void add_query(proto::AgentUpdate& update, std::uint64_t query_id, VmId vm_id) {
    proto::DiagnosticsRequest request;
    request.set_vm_id(vm_id.get_value());
    request.set_max_flows(kFlowCount);
    request.set_max_destinations(10);
    proto::AgentQuery& query = *update.add_queries();
    query.set_query_id(query_id);
    query.set_request(request.SerializeAsString());
  }

  /// Returns the number of listed flows by query ID.
  std::map<std::uint64_t, int> get_results() const {
    std::map<std::uint64_t, int> flow_counts;
    for (const proto::AgentReport& report : reports) {
      for (const proto::AgentQueryResult& result : report.query_results()) {
        proto::DiagnosticsResponse response;
        EXPECT_TRUE(response.ParseFromString(result.response()));
        flow_counts[result.query_id()] = response.flows_size();
      }
    }
    return flow_counts;
  }
};

TEST_F(QueryBudgetTest, FloodOfCostlyQueriesIsLimitedAndDelaysNoCheapOne) {
  proto::AgentUpdate update = committed;
  for (std::uint64_t query_id = 1; query_id <= 100; ++query_id) {
    add_query(update, query_id, kVmId);
  }
  add_query(update, 101, VmId(100));
  deliver_update(update);
  EXPECT_TRUE(get_results().contains(101));
  advance_time(5s);
  EXPECT_EQ(get_results()[1], kFlowCount);
  EXPECT_LT(get_results().size(), 50);

  update = committed;
  add_query(update, 102, kVmId);
  deliver_update(update);
  advance_time(10ms);
  EXPECT_EQ(get_results()[102], kFlowCount);
}

}  // namespace
}  // namespace blocknat::agent
