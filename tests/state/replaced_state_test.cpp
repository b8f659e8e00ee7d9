#include "state/replaced_state.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace blocknat {
namespace {

constexpr Ipv4Address kCommonAddress{203, 0, 113, 1};
constexpr Ipv4Address kLaterAddress{203, 0, 113, 2};
constexpr Ipv4Address kRemovedAddress{203, 0, 113, 3};

/// Returns a state with `leases`, whose borders are declared and members, with the UIDs from 1.
ClusterState build_state(const std::vector<std::string>& names, const LeaseMap& leases = {}) {
  proto::Snapshot snapshot;
  snapshot.set_format_version(kLogFormatVersion);
  leases.export_snapshot(snapshot, {});
  proto::ResourceSnapshot& resources = *snapshot.mutable_resources();
  for (const std::string& name : names) {
    proto::Border& border = *resources.add_borders();
    border.set_name(name);
    border.set_uid(resources.borders_size());
    resources.set_last_border_uid(border.uid());
    *snapshot.mutable_border_membership()->add_members() = border;
  }
  return ClusterState::decode_snapshot(snapshot.SerializeAsString(), StateScope::Full).value();
}

/// The result has also passed through a snapshot.
ClusterState inherit_summary(const proto::StateSummary& summary, ClusterState state) {
  for (const auto& record : plan_inheritance(state, summary.membership(), summary.inheritance())) {
    EXPECT_TRUE(state.apply_record(record, nullptr));
  }
  return ClusterState::decode_snapshot(state.encode_snapshot(StateScope::Full), StateScope::Full)
      .value();
}

std::vector<std::string> describe_members(const ClusterState& state) {
  std::vector<std::string> members;
  for (const proto::Border& member : state.get_border_membership().members()) {
    members.push_back(
        fmt::format("{}:{}{}", member.name(), member.uid(), member.drained() ? " drained" : ""));
  }
  return members;
}

void add_address(LeaseMap& leases, Ipv4Address address, Duration quarantine) {
  ASSERT_TRUE(leases.assign_address(address, GatewayId(1), 1024));
  leases.update_delays(address, quarantine, 1s);
}

TEST(ReplacedStateTest, KeepsTheBordersThatWereAddedAfterTheBackup) {
  const ClusterState state =
      inherit_summary(summarize_state(build_state({"a", "b", "c"})), build_state({"a"}));

  EXPECT_THAT(describe_members(state), testing::ElementsAre("a:1", "b:2 drained", "c:3 drained"));
  EXPECT_EQ(state.get_resources().get_last_uids().border, 3);
}

TEST(ReplacedStateTest, MatchesBordersByName) {
  EXPECT_THAT(describe_members(inherit_summary(summarize_state(build_state({"x", "a"})),
                                               build_state({"a", "b"}))),
              testing::ElementsAre("a:1", "x:3 drained"));
}

TEST(ReplacedStateTest, KeepsTheEndpointOfABorderThatMovedAfterTheBackup) {
  proto::StateSummary summary = summarize_state(build_state({"a"}));
  proto::BorderMembership& replaced = *summary.mutable_membership();
  *replaced.mutable_previous_members() = replaced.members();
  replaced.mutable_previous_members(0)->set_underlay_address(6);
  replaced.mutable_members(0)->set_underlay_address(7);
  replaced.mutable_members(0)->set_underlay_port(8);

  const ClusterState state = inherit_summary(summary, build_state({"a"}));

  EXPECT_EQ(state.get_border_membership().previous_members(0).underlay_address(), 6);
  for (const proto::Border& border : {state.get_border_membership().members(0),
                                      *state.get_resources().get_borders().find_by_name("a")}) {
    EXPECT_EQ(border.underlay_address(), 7);
    EXPECT_EQ(border.underlay_port(), 8);
  }
}

TEST(ReplacedStateTest, EveryAddressKeepsTheTimeoutsOfTheReplacedState) {
  LeaseMap leases;
  add_address(leases, kCommonAddress, 5s);
  const ClusterState backup = build_state({}, leases);
  leases.update_delays(kCommonAddress, 1h, 1s);
  add_address(leases, kLaterAddress, 2h);
  add_address(leases, kRemovedAddress, 3h);
  const BlockKey key{kRemovedAddress, kFirstLeasedPort};
  ASSERT_TRUE(leases.grant_block(key, {LeaseId(1), HostId(1)}));
  ASSERT_TRUE(leases.change_block_state(key, BlockState::Free, 3h));
  ASSERT_TRUE(leases.assign_address(kRemovedAddress, GatewayId(), 0));

  const ClusterState state = inherit_summary(summarize_state(build_state({}, leases)), backup);

  const LeaseMap& restored = state.get_leases();
  EXPECT_EQ(restored.get_probation_duration(kCommonAddress), 1h);
  EXPECT_EQ(restored.get_probation_duration(kLaterAddress), 2h);
  EXPECT_EQ(restored.get_probation_duration(kRemovedAddress), 3h);
  EXPECT_EQ(restored.find_address(kCommonAddress)->quarantine, 5s);
}

}  // namespace
}  // namespace blocknat
