#include "store/border_state_request.h"

#include <gtest/gtest.h>

namespace blocknat::store {
namespace {

constexpr MonotonicTime kStartTime{1h};

/// The border's boot ID is its `sequence`.
BorderRecoveryReport build_recovery_report(std::uint64_t sequence) {
  BorderRecoveryReport recovery_report;
  recovery_report.applied_revision = {.epoch = 7, .sequence = sequence};
  recovery_report.boot_id = sequence;
  recovery_report.has_full_state = true;
  recovery_report.snapshot =
      std::make_shared<RestoredLog>(SeedContents{.head = recovery_report.applied_revision}, "");
  return recovery_report;
}

TEST(BorderStateRequestTest, WaitsForANewerBorderToConnect) {
  BorderStateRequest request(kStartTime);
  std::vector recovery_reports{build_recovery_report(5)};
  EXPECT_EQ(request.poll_state(recovery_reports, kStartTime + 1s).value(), nullptr);
  recovery_reports.push_back(build_recovery_report(9));

  EXPECT_EQ(request.poll_state(recovery_reports, kStartTime + 3s).value(),
            recovery_reports[1].snapshot);
  StoreStatus status;
  request.add_snapshot_request(status);
  EXPECT_EQ(status.snapshot_boot_id, 9);
}

TEST(BorderStateRequestTest, FailsInsteadOfUsingAnOlderState) {
  BorderStateRequest request(kStartTime);
  std::vector recovery_reports{build_recovery_report(5), build_recovery_report(9)};
  ASSERT_TRUE(request.poll_state(recovery_reports, kStartTime));
  recovery_reports.pop_back();

  EXPECT_EQ(request.poll_state(recovery_reports, kStartTime + 5s).value(), nullptr);
  EXPECT_FALSE(request.poll_state(recovery_reports, kStartTime + 30s));
}

TEST(BorderStateRequestTest, FailsSoonWithoutACompleteState) {
  std::vector recovery_reports{build_recovery_report(0), build_recovery_report(9)};
  recovery_reports[1].has_full_state = false;
  EXPECT_FALSE(BorderStateRequest(kStartTime).poll_state(recovery_reports, kStartTime + 3s));
}

}  // namespace
}  // namespace blocknat::store
