#include "base/identity_registry.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <limits>

namespace blocknat {
namespace {

TEST(IdentityRegistryTest, RevokesOnlyEarlierGenerationsOfTheSameRoleAndName) {
  IdentityRegistry registry;
  registry.merge_record({Role::Agent, "node", 2});
  EXPECT_TRUE(registry.is_revoked({.role = Role::Agent, .name = "node", .generation = 1}));
  EXPECT_FALSE(registry.is_revoked({.role = Role::Agent, .name = "node", .generation = 2}));
  EXPECT_FALSE(registry.is_revoked({.role = Role::Border, .name = "node"}));
  EXPECT_FALSE(registry.is_revoked({.role = Role::Agent, .name = "other"}));
}

constexpr std::int64_t kUnixMsIn2027 = 1'800'000'000'000;

TEST(IdentityRegistryTest, NextGenerationExceedsThatOfALostRevocation) {
  const std::uint32_t lost_generation = compute_next_generation(0, kUnixMsIn2027);
  EXPECT_GT(compute_next_generation(0, kUnixMsIn2027 + 1000), lost_generation);
}

TEST(IdentityRegistryTest, GenerationIncreasesWithAnyClock) {
  using Limits = std::numeric_limits<std::int64_t>;
  std::uint32_t generation = 0;
  for (const std::int64_t unix_ms : {Limits::min(), std::int64_t{0}, kUnixMsIn2027, kUnixMsIn2027,
                                     Limits::max(), Limits::max(), kUnixMsIn2027}) {
    const std::uint32_t next_generation = compute_next_generation(generation, unix_ms);
    EXPECT_GT(next_generation, generation) << "unix_ms=" << unix_ms;
    generation = next_generation;
  }
}

TEST(IdentityRegistryTest, ReplacementCountIncreasesWithEachOfFiveControllers) {
  IdentityRegistry registry;
  for (const char* name : {"a", "b", "c", "d", "e"}) {
    const std::uint32_t previous_count = registry.get_replacement_count();
    registry.merge_record({Role::Controller, name, compute_next_generation(0, kUnixMsIn2027)});
    EXPECT_GT(registry.get_replacement_count(), previous_count);
  }
}

TEST(IdentityRegistryTest, ConvergesInEveryMergeOrder) {
  const Ipv4Address original{1};
  const std::array records{IdentityRecord{Role::Controller, "a", 1, {original, Ipv4Address{4}}},
                           IdentityRecord{Role::Controller, "a", 2, {original, Ipv4Address{2}}},
                           IdentityRecord{Role::Controller, "a", 2, {original, Ipv4Address{3}}}};
  std::array order{0, 1, 2};
  do {
    IdentityRegistry registry;
    for (const int index : order) {
      registry.merge_record(records[index]);
    }
    EXPECT_EQ(registry.resolve_address(original), Ipv4Address{3});
    EXPECT_EQ(registry.resolve_address(Ipv4Address{9}), Ipv4Address{9});
  } while (std::ranges::next_permutation(order).found);
}

}  // namespace
}  // namespace blocknat
