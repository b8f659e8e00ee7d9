#include <gtest/gtest.h>

#include "tests/controller/test_region.h"

namespace blocknat::controller {
namespace {

constexpr Duration kPermitWait = get_permit_wait(kPermitDuration);

/// The number of borders, and how many of them fail permanently. Those are the last ones.
using BorderCounts = std::pair<int, int>;

class BorderMembershipTest : public testing::TestWithParam<BorderCounts>, protected TestRegion {
 protected:
  BorderMembershipTest() : TestRegion(/*is_old_release=*/false, GetParam().first + 1) {}

  /// Leaves one running border undeclared, as the spare.
  void SetUp() override {
    manifest.set_prune(true);
    spare_declaration_ = *manifest.borders().rbegin();
    borders.back().report.set_drained(true);
    delete_border(spare_declaration_.name());
    ASSERT_TRUE(lease_blocks(0, 2));
    agents[0].report.clear_demands();
    border_heard_hosts = {1, 2, 3, 4};
    run_for(2s);
    ASSERT_TRUE(is_converged());
    ASSERT_TRUE(get_leader().get_state().get_witness_marker().settled());
  }

  /// Returns the names of the failed borders, once a fence waits for them.
  std::vector<std::string> fail_borders() {
    std::vector<std::string> names;
    for (int index = GetParam().first - GetParam().second; index < GetParam().first; ++index) {
      borders[index].is_connected = false;
      names.push_back(borders[index].name);
    }
    restart_agent(0, /*proves_predecessor_dead=*/false);
    run_for(3s);
    EXPECT_EQ(get_leases().get_fencing_count(), 2);
    return names;
  }
  void apply_manifest() {
    EXPECT_TRUE(apply_request(manifest).has_value());
    run_for(200ms);
  }
  void delete_border(const std::string& name) {
    auto& declared = *manifest.mutable_borders();
    declared.erase(std::ranges::find(declared, name, &proto::Border::name));
    apply_manifest();
  }
  void declare_spare() {
    *manifest.add_borders() = spare_declaration_;
    apply_manifest();
  }
  /// Returns whether no block is fencing, and the declared borders are the settled members.
  bool is_converged() {
    const ClusterState& state = get_leader().get_state();
    const proto::BorderMembership& membership = state.get_border_membership();
    const auto is_declared = [&](const proto::Border& member) {
      return state.get_resources().get_borders().find_by_uid(member.uid()) != nullptr;
    };
    return get_leases().get_fencing_count() == 0 && membership.settled() &&
           membership.members_size() == manifest.borders_size() &&
           std::ranges::all_of(membership.members(), is_declared);
  }
  bool wait_for_convergence(Duration timeout) {
    return run_until([&] { return is_converged(); }, timeout);
  }
  void set_witnesses_reachable(bool is_reachable) {
    for (TestBorder& border : borders) {
      border.reaches_witnesses = is_reachable;
    }
  }

  proto::Border spare_declaration_;
};

TEST_P(BorderMembershipTest, DeletingAndConfirmingEachBorderEndsTheWait) {
  for (const std::string& name : fail_borders()) {
    EXPECT_EQ(get_leases().get_fencing_count(), 2);
    delete_border(name);
    EXPECT_TRUE(confirm_down({name}).has_value());
  }
  EXPECT_TRUE(wait_for_convergence(5s));
}

TEST_P(BorderMembershipTest, ReplacementMayBeDeclaredBeforeTheDeletions) {
  const std::vector<std::string> names = fail_borders();
  declare_spare();
  run_for(5s);
  for (const std::string& name : names) {
    delete_border(name);
  }
  EXPECT_TRUE(confirm_down(names).has_value());
  EXPECT_TRUE(wait_for_convergence(5s));
}

TEST_P(BorderMembershipTest, DeletionAloneSkipsNoBorder) {
  const std::vector<std::string> names = fail_borders();
  EXPECT_FALSE(confirm_down(names).has_value());
  for (const std::string& name : names) {
    delete_border(name);
  }
  run_for(2 * kPermitWait);
  EXPECT_EQ(get_leases().get_fencing_count(), 2);
}

TEST_P(BorderMembershipTest, ConfirmationEndsWhenTheBorderIsHeardAgain) {
  const std::vector<std::string> names = fail_borders();
  borders[0].syncs_disk = false;
  for (const std::string& name : names) {
    delete_border(name);
  }
  run_for(2s);
  EXPECT_TRUE(confirm_down(names).has_value());
  for (const bool is_connected : {true, false}) {
    for (int index = GetParam().first - GetParam().second; index < GetParam().first; ++index) {
      borders[index].syncs_disk = false;
      borders[index].is_connected = is_connected;
    }
    run_for(2s);
  }
  borders[0].syncs_disk = true;
  run_for(2 * kPermitWait);
  EXPECT_EQ(get_leases().get_fencing_count(), 2);
}

TEST_P(BorderMembershipTest, DeletedBordersAreSkippedWithoutTheWitnesses) {
  set_witnesses_reachable(false);
  const std::vector<std::string> names = fail_borders();
  for (const std::string& name : names) {
    delete_border(name);
  }
  EXPECT_TRUE(confirm_down(names).has_value());
  EXPECT_TRUE(wait_for_convergence(3 * kPermitWait + 5s));
}

TEST_P(BorderMembershipTest, RetirementWithoutTheWitnessesWaitsUntilTheyHaveLostContact) {
  set_witnesses_reachable(false);
  const std::vector<std::string> names = fail_borders();
  for (const std::string& name : names) {
    delete_border(name);
  }
  run_for(kPermitWait);
  ASSERT_TRUE(confirm_down(names).has_value());

  run_for(kPermitWait - 1s);

  EXPECT_EQ(get_leases().get_fencing_count(), 2);
}

TEST_P(BorderMembershipTest, NameGetsAnotherAddressOnlyAfterItsMemberHasLeft) {
  const std::vector<std::string> names = fail_borders();
  proto::ApplyRequest replacement;
  replacement.add_borders()->CopyFrom(
      *std::ranges::find(manifest.borders(), names.front(), &proto::Border::name));
  replacement.mutable_borders(0)->set_underlay_address(spare_declaration_.underlay_address());
  const auto is_refused = [&] {
    const CommandOutcome outcome = apply_request(replacement);
    return !outcome && outcome.error().code() == proto::ApplyError::CONFLICT;
  };

  EXPECT_TRUE(is_refused());
  for (const std::string& name : names) {
    delete_border(name);
  }
  run_for(5s);
  EXPECT_TRUE(is_refused());

  ASSERT_TRUE(confirm_down(names).has_value());
  ASSERT_TRUE(wait_for_convergence(5s));
  EXPECT_TRUE(apply_request(replacement).has_value());
}

TEST_P(BorderMembershipTest, RollbackOfAPruneFencesAfterOneWaitForTheWitnesses) {
  set_witnesses_reachable(false);
  proto::ApplyRequest prune;
  prune.set_prune(true);
  *prune.mutable_settings() = manifest.settings();
  ASSERT_TRUE(apply_request(prune).has_value());
  for (TestBorder& border : borders) {
    border.report.set_drained(true);
    run_for(100ms);
  }
  apply_manifest();
  ASSERT_EQ(get_leases().get_fencing_count(), 2);
  run_for(200ms);
  for (const proto::Border& member : get_leader().get_state().get_border_membership().members()) {
    EXPECT_FALSE(member.drained()) << member.name();
  }
  EXPECT_TRUE(
      run_until([&] { return get_leases().get_fencing_count() == 0; }, kPermitWait + 1800ms));
  EXPECT_TRUE(wait_for_convergence(3 * kPermitWait));
}

INSTANTIATE_TEST_SUITE_P(Sizes, BorderMembershipTest,
                         testing::Values(BorderCounts(2, 1), BorderCounts(3, 2), BorderCounts(4, 2),
                                         BorderCounts(4, 3), BorderCounts(16, 6),
                                         BorderCounts(16, 15)));

}  // namespace
}  // namespace blocknat::controller
