// Borders whose process runs at another address than the declared one.

#include <gtest/gtest.h>

#include "state/permit_rules.h"
#include "tests/controller/test_region.h"

namespace blocknat::controller {
namespace {

constexpr std::uint32_t kProcessAddress = Ipv4Address(192, 168, 9, 9).get_value();

class BorderAddressTest : public testing::Test, protected TestRegion {
 protected:
  explicit BorderAddressTest(bool is_old_release = false) : TestRegion(is_old_release) {}

  void SetUp() override {
    manifest.set_prune(true);
    border_heard_hosts = {1, 2, 3, 4};
    run_for(2s);
    ASSERT_TRUE(has_established_witnesses());
  }

  bool has_established_witnesses() {
    return is_established(get_leader().get_state().get_witness_marker());
  }
  bool is_member() { return get_leader().get_state().find_member_border(border.name) != nullptr; }
  void delete_border() {
    manifest.mutable_borders()->RemoveLast();
    ASSERT_TRUE(apply_request(manifest).has_value());
    run_for(3s);
  }
  bool declare_process_address() {
    if (manifest.borders_size() == 2) {
      *manifest.add_borders() = declaration;
    }
    manifest.mutable_borders(2)->set_underlay_address(kProcessAddress);
    return apply_request(manifest).has_value();
  }

  TestBorder& border = borders.back();
  const proto::Border declaration = manifest.borders(2);
};

TEST_F(BorderAddressTest, BorderIsAdmittedOnlyOnceItsDeclarationIsCorrected) {
  border.report.set_drained(true);
  delete_border();
  ASSERT_FALSE(is_member());
  border.report.set_drained(false);
  border.report.set_underlay_address(kProcessAddress);
  run_for(1s);
  *manifest.add_borders() = declaration;
  ASSERT_TRUE(apply_request(manifest).has_value());
  run_for(3s);
  EXPECT_FALSE(is_member());

  EXPECT_TRUE(declare_process_address());
  EXPECT_TRUE(run_until([&] { return is_member(); }, 5s));
}

TEST_F(BorderAddressTest, DeletedMemberLeavesWhileAProcessAtAnotherAddressHasItsName) {
  border.report.set_underlay_address(kProcessAddress);
  border.receives_updates = false;
  border.report.set_caught_up(false);
  border.report.set_drained(false);
  ASSERT_FALSE(declare_process_address());

  delete_border();

  EXPECT_FALSE(is_member());
  EXPECT_TRUE(confirm_down({border.name}).has_value());
  run_for(3s);
  border.receives_updates = true;
  EXPECT_TRUE(declare_process_address());
  EXPECT_TRUE(run_until([&] { return is_member(); }, 5s));
}

TEST_F(BorderAddressTest, AddressStaysBoundAfterForcedColdStarts) {
  border.is_connected = false;
  for (const std::uint64_t epoch : {9, 10}) {
    log.epoch = log.forced_epoch = epoch;
    run_for(10s);
    ASSERT_FALSE(has_established_witnesses());

    EXPECT_FALSE(declare_process_address()) << "epoch=" << epoch;
  }
}

/// No witnesses are established before the nodes are upgraded.
class FirstBorderAddressTest : public BorderAddressTest {
 protected:
  FirstBorderAddressTest() : BorderAddressTest(/*is_old_release=*/true) {}

  void SetUp() override { ASSERT_FALSE(has_established_witnesses()); }
};

TEST_F(FirstBorderAddressTest, WrongAddressDoesNotBindAfterAForcedColdStart) {
  border.report.set_underlay_address(kProcessAddress);
  border_heard_hosts = {1, 2, 3, 4};
  old_nodes.clear();
  run_for(2s);
  ASSERT_TRUE(get_leader().get_state().get_witness_marker().has_position());
  log.epoch = log.forced_epoch = 9;
  run_for(10s);
  EXPECT_FALSE(has_established_witnesses());

  EXPECT_TRUE(declare_process_address());
  EXPECT_TRUE(run_until([&] { return has_established_witnesses(); }, 10s));
}

}  // namespace
}  // namespace blocknat::controller
