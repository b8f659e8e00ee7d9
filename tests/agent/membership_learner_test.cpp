#include "agent/paths/membership_learner.h"

#include <gtest/gtest.h>

#include "state/membership_digest.h"
#include "state/resources/underlay.h"
#include "tests/support/recording_sink.h"

namespace blocknat::agent {
namespace {

constexpr Endpoint kKnownBorder{Ipv4Address(10, 0, 0, 1), 6081};
constexpr Endpoint kAddedBorder{Ipv4Address(10, 0, 0, 2), 6081};

class MembershipLearnerTest : public testing::Test {
 protected:
  MembershipLearnerTest() {
    declare_node(*config_.add_borders(), "known", kKnownBorder);
    config_.mutable_borders(0)->set_uid(1);
    learner_.set_membership(config_, {1, 10});
  }

  /// Returns the number of queries that a probe reply causes.
  std::size_t count_queries(Ipv4Address source, std::uint32_t digest, std::uint64_t sequence) {
    time_ += 1s;
    learner_.handle_probe_reply(source, {.revision = {1, sequence}, .membership_digest = digest},
                                time_);
    bundler_.flush();
    return std::exchange(sink_.datagrams, {}).size();
  }

  std::optional<proto::HostConfig> add_member(std::uint32_t uid, std::uint16_t member_count,
                                              std::uint64_t sequence) {
    return learner_.add_member({.border_id = BorderId(uid),
                                .underlay = uid == 1 ? kKnownBorder : kAddedBorder,
                                .member_count = member_count,
                                .revision = {1, sequence}});
  }

  RecordingSink sink_;
  Bundler bundler_{sink_};
  MembershipLearner learner_{bundler_};
  proto::HostConfig config_;
  MonotonicTime time_{100s};
};

TEST_F(MembershipLearnerTest, AsksOnlyAKnownBorderWithAnotherNewerMembership) {
  const std::uint32_t digest = compute_membership_digest(config_.borders());
  EXPECT_EQ(count_queries(kKnownBorder.address, digest, 11), 0U);
  EXPECT_EQ(count_queries(kKnownBorder.address, 0, 11), 0U);
  EXPECT_EQ(count_queries(kKnownBorder.address, digest + 2, 10), 0U);
  EXPECT_EQ(count_queries(kAddedBorder.address, digest + 2, 11), 0U);
  EXPECT_EQ(count_queries(kKnownBorder.address, digest + 2, 11), 1U);
}

TEST_F(MembershipLearnerTest, ReturnsOnlyAllMembersOfOneNewerRevision) {
  EXPECT_FALSE(add_member(2, 1, 10));
  EXPECT_FALSE(add_member(2, 0, 11));
  EXPECT_FALSE(add_member(1, 2, 11));
  EXPECT_FALSE(add_member(2, 2, 12));
  EXPECT_FALSE(add_member(2, 2, 12));

  const proto::HostConfig config = add_member(1, 2, 12).value_or(proto::HostConfig());
  ASSERT_EQ(config.borders_size(), 2);
  EXPECT_EQ(config.borders(0).name(), "known");
  EXPECT_EQ(get_underlay(config.borders(1)), kAddedBorder);
}

}  // namespace
}  // namespace blocknat::agent
