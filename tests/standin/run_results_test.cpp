#include "sim/standin/report/run_results.h"

#include <gmock/gmock.h>

namespace blocknat::sim {
namespace {

TEST(RunResultsTest, LateExamplesOfOtherWorkersDoNotDisplaceAnEarlyOne) {
  RunResults results;
  for (int worker_index = 0; worker_index < 20; ++worker_index) {
    results.traffic.violations.add_example(&ViolationCounts::broken_flows, 12000, "late");
  }
  results.traffic.violations.add_example(&ViolationCounts::broken_flows, 900, "early");

  const ViolationLog violations = collect_violations(results);

  EXPECT_EQ(violations.examples.size(), 10);
  EXPECT_THAT(violations.examples, testing::Contains(testing::EndsWith("early")));
}

}  // namespace
}  // namespace blocknat::sim
