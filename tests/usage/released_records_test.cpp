// A controller opens the usage records that a release wrote.

#include <gmock/gmock.h>

#include "tests/support/temporary_directory.h"
#include "usage/usage_store.h"

namespace blocknat::usage {
namespace {

using testing::ElementsAre;
using testing::Gt;

// The store has no clock, so these records never expire here.
TEST(ReleasedRecordsTest, StoreHasTheRecordedConnection) {
  const TemporaryDirectory directory;
  std::filesystem::copy("tests/formats/0.3.0/usage-records", directory.get_path());

  UsageStore store(directory.get_path() / "usage.sqlite", /*run_id=*/1);

  const LifetimeTotals totals = store.read_lifetime_totals();
  ASSERT_EQ(totals.size(), 1U);
  const UsageCounts& counts = totals.at({.tenant = "acme", .gateway = "shop"}).counts;
  constexpr std::uint64_t kSynSize = 40;
  EXPECT_THAT(counts, ElementsAre(1U, kSynSize * counts[3], 0U, Gt(0U), 0U));
  EXPECT_EQ(store.list_reporting_hosts(store.get_inherited_hour().value()).size(), 1U);
}

}  // namespace
}  // namespace blocknat::usage
