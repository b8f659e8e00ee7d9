#include "state/restored_membership.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace blocknat {
namespace {

/// Returns a snapshot whose borders are declared and members, with the UIDs from 1.
proto::Snapshot build_snapshot(std::uint64_t sequence, const std::vector<std::string>& names) {
  proto::Snapshot snapshot;
  *snapshot.mutable_revision() = to_proto({.epoch = 1, .sequence = sequence});
  proto::ResourceSnapshot& resources = *snapshot.mutable_resources();
  for (const std::string& name : names) {
    proto::Border& border = *resources.add_borders();
    border.set_name(name);
    border.set_uid(resources.borders_size());
    resources.set_last_border_uid(border.uid());
    *snapshot.mutable_border_membership()->add_members() = border;
  }
  return snapshot;
}

std::vector<std::string> restore_members(const proto::Snapshot& replaced, proto::Snapshot backup) {
  inherit_border_membership(from_proto(replaced.revision()), replaced.border_membership(), backup);
  std::vector<std::string> members;
  for (const proto::Border& member : backup.border_membership().members()) {
    members.push_back(
        fmt::format("{}:{}{}", member.name(), member.uid(), member.drained() ? " drained" : ""));
  }
  return members;
}

TEST(RestoredMembershipTest, KeepsTheBordersThatWereAddedAfterTheBackup) {
  EXPECT_THAT(restore_members(build_snapshot(9, {"a", "b", "c"}), build_snapshot(5, {"a"})),
              testing::ElementsAre("a:1", "b:2 drained", "c:3 drained"));
}

TEST(RestoredMembershipTest, MatchesBordersByName) {
  EXPECT_THAT(restore_members(build_snapshot(9, {"x", "a"}), build_snapshot(5, {"a", "b"})),
              testing::ElementsAre("a:1", "x:3 drained"));
}

TEST(RestoredMembershipTest, KeepsTheEndpointOfABorderThatMovedAfterTheBackup) {
  proto::BorderMembership replaced = build_snapshot(9, {"a"}).border_membership();
  *replaced.mutable_previous_members() = replaced.members();
  replaced.mutable_previous_members(0)->set_underlay_address(6);
  replaced.mutable_members(0)->set_underlay_address(7);
  replaced.mutable_members(0)->set_underlay_port(8);
  proto::Snapshot backup = build_snapshot(5, {"a"});

  inherit_border_membership({.epoch = 1, .sequence = 9}, replaced, backup);

  EXPECT_EQ(backup.border_membership().previous_members(0).underlay_address(), 6);
  for (const proto::Border& border :
       {backup.border_membership().members(0), backup.resources().borders(0)}) {
    EXPECT_EQ(border.underlay_address(), 7);
    EXPECT_EQ(border.underlay_port(), 8);
  }
}

TEST(RestoredMembershipTest, IgnoresAnOlderOrEmptyState) {
  const proto::Snapshot backup = build_snapshot(5, {"a"});
  EXPECT_THAT(restore_members(build_snapshot(4, {"b"}), backup), testing::ElementsAre("a:1"));
  EXPECT_THAT(restore_members(build_snapshot(9, {}), backup), testing::ElementsAre("a:1"));
}

}  // namespace
}  // namespace blocknat
