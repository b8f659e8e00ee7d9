#include "api/usage_cache.h"

#include <gtest/gtest.h>

namespace blocknat::api {
namespace {

std::uint64_t rank_vm(std::uint64_t refusal_count, Duration age) {
  proto::VmUsage usage;
  (*usage.mutable_refusals())["pool_exhausted"] = refusal_count;
  usage.set_last_refusal_age_ms(to_milliseconds(age));
  return rank_refusals(usage);
}

TEST(RefusalRankTest, PutsCurrentRefusalsBeforeOldOnes) {
  EXPECT_GT(rank_vm(2, 50s), rank_vm(1, 1s));
  EXPECT_GT(rank_vm(1, 1s), rank_vm(1'000'000, 2min));
  EXPECT_GT(rank_vm(1, 2min), rank_refusals({}));
}

}  // namespace
}  // namespace blocknat::api
