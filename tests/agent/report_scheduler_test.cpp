#include "agent/control/report_scheduler.h"

#include <gtest/gtest.h>

namespace blocknat::agent {
namespace {

constexpr MonotonicTime kStartTime{100s};

class ReportSchedulerTest : public testing::Test {
 protected:
  ReportSchedulerTest() { scheduler.record_report({}, kStartTime); }

  Duration compute_report_delay(const RequestStatus& status) {
    scheduler.update_interval(status);
    return scheduler.get_report_deadline() - kStartTime;
  }

  ReportScheduler scheduler{1, kStartTime};
};

TEST_F(ReportSchedulerTest, KeepsImmediateReportUntilItIsSent) {
  scheduler.request_immediate_report();
  EXPECT_EQ(compute_report_delay({}), ReportScheduler::kMinReportInterval);

  scheduler.record_report({}, kStartTime);
  EXPECT_GT(compute_report_delay({}), ReportScheduler::kHeartbeatInterval);
}

TEST_F(ReportSchedulerTest, SpacesNewRequestUnlessPoolIsConstrained) {
  scheduler.set_report_spacing(600ms);
  scheduler.record_new_request();

  EXPECT_EQ(compute_report_delay({.has_request = true}), 600ms);
  EXPECT_EQ(compute_report_delay({.has_request = true, .has_constrained_pool = true}),
            ReportScheduler::kMinReportInterval);
}

TEST_F(ReportSchedulerTest, RetriesUrgentAndUnansweredRequestsWithoutSpacing) {
  scheduler.set_report_spacing(60s);

  EXPECT_EQ(compute_report_delay({.has_request = true}), ReportScheduler::kHeartbeatInterval);
  EXPECT_EQ(compute_report_delay({.has_request = true, .has_unanswered_request = true}),
            ReportScheduler::kSlowRetryInterval);
  EXPECT_EQ(compute_report_delay({.has_request = true, .is_urgent = true}),
            ReportScheduler::kRequestRetryInterval);
}

TEST_F(ReportSchedulerTest, KeepsHeartbeatPhaseAfterStall) {
  const MonotonicTime first_deadline = scheduler.get_heartbeat_deadline();

  scheduler.record_heartbeat(0s, first_deadline + 3500ms);

  EXPECT_EQ(scheduler.get_heartbeat_deadline(), first_deadline + 4s);
  EXPECT_EQ(compute_report_delay({}), ReportScheduler::kMinReportInterval);
}

TEST_F(ReportSchedulerTest, ReportWithoutStatisticsDoesNotPostponeThem) {
  const MonotonicTime first_time = kStartTime + ReportScheduler::kStatisticsInterval;
  const MonotonicTime second_time = first_time + ReportScheduler::kStatisticsInterval;
  ASSERT_TRUE(scheduler.are_statistics_due(first_time));
  scheduler.record_report({}, first_time);

  EXPECT_FALSE(scheduler.are_statistics_due(second_time - 1ms));
  scheduler.record_report({}, second_time - 1ms);
  EXPECT_TRUE(scheduler.are_statistics_due(second_time));
}

}  // namespace
}  // namespace blocknat::agent
