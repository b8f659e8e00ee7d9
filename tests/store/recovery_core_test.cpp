#include "store/recovery_core.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace blocknat::store {
namespace {

using proto::RecoveryStatus;
using testing::HasSubstr;

constexpr std::uint64_t kEpoch = 5 * kEpochStride;
constexpr std::uint64_t kOwnIndex = 100;
constexpr LogHead kHead{.epoch = kEpoch, .sequence = 40, .hash = 0x123456789abcdef0};

/// Drives controller "a" of the cluster a, b, c. It starts stopped, with a log.
class RecoveryCoreTest : public testing::Test, RecoveryActions {
 protected:
  void SetUp() override { core.handle_member_stopped(LogPosition{kEpoch, 1, kOwnIndex}, time); }

  RecoveryStatus build_stopped_status(std::optional<std::uint64_t> index) {
    RecoveryStatus status;
    status.set_format_version(sent_status.format_version());
    status.set_controller_list_hash(sent_status.controller_list_hash());
    status.set_sequence(++peer_sequence);
    status.set_phase(RecoveryStatus::STOPPED);
    status.set_promised_epoch(core.get_promised_epoch());
    status.set_round_token(sent_status.round_token());
    if (index) {
      status.mutable_log_position()->set_epoch(kEpoch);
      status.mutable_log_position()->set_term(1);
      status.mutable_log_position()->set_index(*index);
    }
    return status;
  }

  RecoveryStatus build_voting_status(bool admits_all) {
    RecoveryStatus status = build_stopped_status(std::nullopt);
    status.set_phase(RecoveryStatus::VOTING);
    status.set_has_quorum(true);
    status.set_admits_all(admits_all);
    return status;
  }

  void report_log(const std::string& name, std::optional<std::uint64_t> index) {
    core.handle_peer_status(name, build_stopped_status(index), time);
  }

  /// Leaves the core seeding with the promise of "b" alone.
  void seed_with_bare_majority() {
    report_log("b", kOwnIndex);
    time += 500ms;
    report_log("b", kOwnIndex);
    report_log("b", kOwnIndex);
    core.handle_seed_ready({kHead, {"x", "y", "z"}}, time);
    ASSERT_EQ(core.get_phase(), RecoveryStatus::SEEDING);
  }

  std::vector<BorderRecoveryReport> build_promising_borders() const {
    const std::uint64_t epoch = core.get_promised_epoch();
    const std::uint64_t token = core.get_store_status({}, false).round_token;
    return {{"x", epoch, kHead, true, kHead, 1, token},
            {"y", epoch, kHead, true, kHead, 2, token},
            {"z", epoch, kHead, true, kHead, 3, token}};
  }

  /// Answers both rounds for "b" and the borders. `change_last_border` edits the reports of "z".
  void answer_rounds(const std::function<void(BorderRecoveryReport&)>& change_last_border) {
    for (int round = 0; round < 2; ++round) {
      std::vector<BorderRecoveryReport> borders = build_promising_borders();
      change_last_border(borders.back());
      core.handle_recovery_reports(borders, time);
      report_log("b", kOwnIndex);
    }
  }

  std::string get_wait_reason() const { return core.get_store_status({}, false).wait_reason; }

  MonotonicTime time{1s};
  RecoveryStatus sent_status;
  std::uint64_t peer_sequence = 0;
  bool is_disk_writable = true;
  bool is_seed_forced = false;
  std::vector<AppendRequest> seed_extension;
  std::shared_ptr<const RestoredLog> seed_replacement;
  RecoveryCore core{{.name = "a", .controller_names = {"a", "b", "c"}, .promised_epoch = kEpoch},
                    *this};

 private:
  void broadcast_status(const RecoveryStatus& status) override { sent_status = status; }
  bool save_promise(std::uint64_t /*epoch*/) override { return is_disk_writable; }
  void stop_member() override {}
  void start_seed(std::uint64_t /*epoch*/, bool is_forced) override { is_seed_forced = is_forced; }
  void extend_seed(std::vector<AppendRequest> appends) override { seed_extension = appends; }
  void replace_seed(std::shared_ptr<const RestoredLog> log) override { seed_replacement = log; }
  bool adopt_seed() override { return is_disk_writable; }
  void start_join(std::uint64_t /*epoch*/, const std::string& /*sponsor_name*/) override {}
};

TEST_F(RecoveryCoreTest, ReportsNothingAsDurableUntilItHasRejoined) {
  core.handle_peer_status("b", build_voting_status(true), time);
  ASSERT_EQ(core.get_phase(), RecoveryStatus::JOINING);
  EXPECT_EQ(core.get_store_status(kHead, false).local_head, LogHead{});
  core.handle_member_promoted(time);
  EXPECT_EQ(core.get_store_status(kHead, false).local_head, kHead);
}

TEST_F(RecoveryCoreTest, JoinsASingleSeedOnlyIfItCountedThisProcess) {
  core.handle_peer_status("b", build_voting_status(false), time);
  EXPECT_EQ(core.get_phase(), RecoveryStatus::STOPPED);
  RecoveryStatus status = build_voting_status(false);
  status.add_participant_boot_ids(sent_status.boot_id());
  core.handle_peer_status("b", status, time);
  EXPECT_EQ(core.get_phase(), RecoveryStatus::JOINING);
}

TEST_F(RecoveryCoreTest, DoesNotJoinAnEpochBelowItsPromise) {
  RecoveryStatus status = build_voting_status(true);
  status.set_promised_epoch(kEpoch - 1);
  core.handle_peer_status("b", status, time);
  EXPECT_EQ(core.get_phase(), RecoveryStatus::STOPPED);
  EXPECT_EQ(core.get_store_status({}, false).epoch, 0);
}

TEST_F(RecoveryCoreTest, StopsVotingWhenABorderHasPromisedALaterEpoch) {
  core.handle_peer_status("b", build_voting_status(true), time);
  core.handle_member_promoted(time);
  core.handle_recovery_reports({{.name = "x", .promised_epoch = kEpoch + 1}}, time);
  EXPECT_EQ(core.get_phase(), RecoveryStatus::STOPPING);
  EXPECT_FALSE(sent_status.has_log_position());
}

TEST_F(RecoveryCoreTest, SurvivorWaitsOnlyOnceForAControllerThatHasExited) {
  core.handle_peer_status("b", build_voting_status(true), time);
  core.handle_peer_status("c", build_voting_status(true), time);
  core.handle_member_promoted(time);
  core.handle_peer_disconnected("c", time);
  report_log("b", kOwnIndex);

  core.handle_timeout(time += 299ms);
  ASSERT_EQ(core.get_phase(), RecoveryStatus::VOTING);
  core.handle_timeout(time += 1ms);
  ASSERT_EQ(core.get_phase(), RecoveryStatus::STOPPING);
  core.handle_member_stopped(LogPosition{kEpoch, 1, kOwnIndex}, time);
  EXPECT_EQ(core.get_phase(), RecoveryStatus::SEEDING);
}

TEST_F(RecoveryCoreTest, IgnoresAPeerWithAnotherControllerList) {
  RecoveryStatus status = build_voting_status(true);
  status.set_controller_list_hash(1);
  core.handle_peer_status("b", status, time);
  core.handle_timeout(time);
  EXPECT_THAT(get_wait_reason(), HasSubstr("b has a different controller list"));
}

TEST_F(RecoveryCoreTest, DoesNotSeedWithoutADurablePromise) {
  is_disk_writable = false;
  report_log("b", kOwnIndex);
  report_log("c", kOwnIndex);
  EXPECT_EQ(core.get_phase(), RecoveryStatus::STOPPED);
  EXPECT_EQ(sent_status.promised_epoch(), kEpoch);
}

TEST_F(RecoveryCoreTest, OffersNoLogWhileItsDiskIsReadOnly) {
  is_disk_writable = false;
  report_log("b", kOwnIndex - 1);
  report_log("c", kOwnIndex - 1);
  EXPECT_FALSE(sent_status.has_log_position());

  is_disk_writable = true;
  time += 3s;
  core.handle_timeout(time);
  EXPECT_TRUE(sent_status.has_log_position());
}

TEST_F(RecoveryCoreTest, UsesANewerEpochWithoutJoiningItWhileItsDiskIsReadOnly) {
  is_disk_writable = false;
  RecoveryStatus status = build_voting_status(true);
  status.set_promised_epoch(kEpoch + kEpochStride);
  core.handle_peer_status("b", status, time);
  EXPECT_EQ(core.get_store_status({}, false).epoch, kEpoch + kEpochStride);
  EXPECT_EQ(core.get_phase(), RecoveryStatus::STOPPED);
  EXPECT_FALSE(sent_status.has_log_position());
}

TEST_F(RecoveryCoreTest, MajorityOfTheBordersNeedsTheWitnessesInTheSecondRound) {
  seed_with_bare_majority();
  const auto report_two_borders = [this](std::uint64_t attested_round_token) {
    std::vector<BorderRecoveryReport> borders = build_promising_borders();
    borders.back().is_caught_up = false;
    borders.front().attested_round_token = attested_round_token;
    core.handle_recovery_reports(borders, time);
    report_log("b", kOwnIndex);
  };
  report_two_borders(0);
  const std::uint64_t round_token = core.get_store_status({}, false).round_token;
  report_two_borders(round_token + 2);
  ASSERT_EQ(core.get_phase(), RecoveryStatus::SEEDING);
  report_two_borders(round_token);
  EXPECT_EQ(core.get_phase(), RecoveryStatus::VOTING);
}

TEST_F(RecoveryCoreTest, BareMajorityNeedsPromisesFromMoreThanTwoThirdsOfTheBorders) {
  seed_with_bare_majority();
  report_log("c", std::nullopt);
  answer_rounds([](BorderRecoveryReport& border) { border.promised_epoch = kEpoch; });
  answer_rounds([](BorderRecoveryReport& border) { border.is_caught_up = false; });
  answer_rounds([](BorderRecoveryReport& border) { border.name = "undeclared"; });
  ASSERT_EQ(core.get_phase(), RecoveryStatus::SEEDING);
  answer_rounds([](BorderRecoveryReport&) {});
  EXPECT_EQ(core.get_phase(), RecoveryStatus::VOTING);
  EXPECT_FALSE(core.is_established());
}

TEST_F(RecoveryCoreTest, WaitsWhileABorderOrAnAgentIsAheadOfTheSeed) {
  seed_with_bare_majority();
  answer_rounds([](BorderRecoveryReport& border) { ++border.applied_revision.sequence; });
  EXPECT_THAT(get_wait_reason(), HasSubstr("start: border z has revision 5000000.41"));
  answer_rounds([](BorderRecoveryReport& border) { ++border.agent_revision.sequence; });
  EXPECT_THAT(get_wait_reason(),
              HasSubstr("an agent that probes border z has revision 5000000.41"));
  EXPECT_EQ(core.get_phase(), RecoveryStatus::SEEDING);
}

TEST_F(RecoveryCoreTest, WaitsIfABorderHasAnotherEntryAtTheHeadOfTheSeed) {
  seed_with_bare_majority();
  answer_rounds([](BorderRecoveryReport& border) { ++border.applied_revision.hash; });
  EXPECT_THAT(get_wait_reason(), HasSubstr("border z has another entry at revision 5000000.40"));
  EXPECT_EQ(core.get_phase(), RecoveryStatus::SEEDING);
}

TEST_F(RecoveryCoreTest, WaitsIfAnAgentHasAnotherEntryAtTheHeadOfTheSeed) {
  seed_with_bare_majority();
  answer_rounds([](BorderRecoveryReport& border) { border.agent_revision.hash = 7; });
  EXPECT_THAT(get_wait_reason(), HasSubstr("an agent that probes border z has another entry"));
  ASSERT_EQ(core.get_phase(), RecoveryStatus::SEEDING);
  answer_rounds([](BorderRecoveryReport& border) { border.agent_revision.hash &= UINT32_MAX; });
  EXPECT_EQ(core.get_phase(), RecoveryStatus::VOTING);
}

TEST_F(RecoveryCoreTest, ComparesOnlyThePositionOfAnAgent) {
  seed_with_bare_majority();
  answer_rounds([](BorderRecoveryReport& border) { border.agent_revision.hash = 0; });
  EXPECT_EQ(core.get_phase(), RecoveryStatus::VOTING);
}

TEST_F(RecoveryCoreTest, RecoversTheEntriesOfABorderOnceNoControllerIsAbsent) {
  constexpr LogHead kBorderHead{.epoch = kEpoch, .sequence = 42, .hash = 2};
  std::uint64_t first_previous_hash = kHead.hash + 1;
  const auto add_entries = [&](BorderRecoveryReport& border) {
    border.applied_revision = kBorderHead;
    border.entries = {{first_previous_hash, {kEpoch, 41, 1}, "first", {{"y", "z"}}},
                      {1, kBorderHead, "second"}};
  };
  seed_with_bare_majority();
  answer_rounds(add_entries);
  EXPECT_EQ(core.get_store_status({}, false).requested_entries_after, std::nullopt);

  report_log("c", std::nullopt);
  EXPECT_EQ(core.get_store_status({}, false).requested_entries_after, kHead);
  ASSERT_TRUE(seed_extension.empty()) << "the entries are on another fork";

  first_previous_hash = kHead.hash;
  answer_rounds(add_entries);
  ASSERT_EQ(seed_extension.size(), 2);
  EXPECT_EQ(seed_extension[0].expected_head, kHead);
  EXPECT_THAT(seed_extension[1].border_names, testing::ElementsAre("y", "z"));
  ASSERT_EQ(core.get_phase(), RecoveryStatus::SEEDING);

  core.handle_seed_ready({kBorderHead, {"y", "z"}}, time);
  answer_rounds(add_entries);
  EXPECT_EQ(core.get_phase(), RecoveryStatus::VOTING);
}

TEST_F(RecoveryCoreTest, RecoversTheSnapshotOfABorderThatHasReplacedTheHeadOfTheSeed) {
  constexpr LogHead kBorderHead{.epoch = kEpoch, .sequence = kHead.sequence, .hash = 2};
  std::shared_ptr<const RestoredLog> snapshot;
  const auto add_snapshot = [&](BorderRecoveryReport& border) {
    border.applied_revision = kBorderHead;
    border.has_full_state = true;
    border.snapshot = snapshot;
  };
  seed_with_bare_majority();
  answer_rounds(add_snapshot);
  EXPECT_EQ(core.get_store_status({}, false).snapshot_boot_id, 0) << "a controller is absent";
  report_log("c", std::nullopt);
  EXPECT_EQ(core.get_store_status({}, false).snapshot_boot_id, 3);

  snapshot = std::make_shared<const RestoredLog>(SeedContents{{kEpoch, 39, 1}}, "older");
  answer_rounds(add_snapshot);
  ASSERT_EQ(seed_replacement, nullptr);

  snapshot = std::make_shared<const RestoredLog>(SeedContents{kBorderHead, {"z"}}, "newer");
  answer_rounds(add_snapshot);
  ASSERT_EQ(seed_replacement, snapshot);
  ASSERT_EQ(core.get_phase(), RecoveryStatus::SEEDING);

  core.handle_seed_ready(snapshot->contents, time);
  for (int round = 0; round < 2; ++round) {
    BorderRecoveryReport border = build_promising_borders().back();
    border.applied_revision = border.agent_revision = kBorderHead;
    core.handle_recovery_reports({border}, time);
    report_log("b", kOwnIndex);
  }
  EXPECT_EQ(core.get_phase(), RecoveryStatus::VOTING);
}

TEST_F(RecoveryCoreTest, CountsOnlyProcessesThatPromiseInBothRounds) {
  seed_with_bare_majority();
  answer_rounds([](BorderRecoveryReport& border) { border.round_token = 0; });
  std::uint64_t boot_id = 10;
  answer_rounds([&](BorderRecoveryReport& border) { border.boot_id = ++boot_id; });
  ASSERT_EQ(core.get_phase(), RecoveryStatus::SEEDING);
  answer_rounds([&](BorderRecoveryReport& border) { border.boot_id = boot_id; });
  EXPECT_EQ(core.get_phase(), RecoveryStatus::VOTING);
}

TEST_F(RecoveryCoreTest, AbandonsItsSeedWhenAFresherLogAppears) {
  seed_with_bare_majority();
  report_log("c", kOwnIndex + 1);
  EXPECT_EQ(core.get_phase(), RecoveryStatus::STOPPING);
}

TEST_F(RecoveryCoreTest, RelaysTheSeedThatCountsIt) {
  RecoveryStatus status = build_stopped_status(kOwnIndex + 1);
  status.set_phase(RecoveryStatus::SEEDING);
  core.handle_peer_status("b", status, time);
  EXPECT_FALSE(sent_status.has_seed_log_position());
  status.set_sequence(++peer_sequence);
  status.add_participant_boot_ids(sent_status.boot_id());
  core.handle_peer_status("b", status, time);
  EXPECT_EQ(sent_status.seed_log_position().index(), kOwnIndex + 1);
}

TEST_F(RecoveryCoreTest, DefersToASeedThatItCannotHear) {
  seed_with_bare_majority();
  core.handle_recovery_reports({{.name = "x", .promised_epoch = core.get_promised_epoch() + 1}},
                               time);
  core.handle_member_stopped(LogPosition{kEpoch, 1, kOwnIndex}, time);
  ASSERT_EQ(core.get_phase(), RecoveryStatus::STOPPED);

  const auto relay_seed = [this](std::uint64_t index) {
    RecoveryStatus status = build_stopped_status(kOwnIndex);
    *status.mutable_seed_log_position() = build_stopped_status(index).log_position();
    core.handle_peer_status("b", status, time += 10s);
  };
  relay_seed(kOwnIndex);
  EXPECT_EQ(core.get_phase(), RecoveryStatus::STOPPED);
  relay_seed(kOwnIndex - 1);
  EXPECT_EQ(core.get_phase(), RecoveryStatus::SEEDING);
}

TEST_F(RecoveryCoreTest, ReportsThatItHasLongHeardTooFewLogs) {
  EXPECT_FALSE(sent_status.lacks_majority());
  core.handle_timeout(time += 2s);
  EXPECT_TRUE(sent_status.lacks_majority());
  report_log("b", kOwnIndex + 1);
  EXPECT_FALSE(sent_status.lacks_majority());
}

TEST_F(RecoveryCoreTest, NeitherAwaitsNorCountsAFresherLogThatLacksAMajority) {
  const auto report_fresher_log = [this] {
    RecoveryStatus status = build_stopped_status(kOwnIndex + 1);
    status.set_lacks_majority(true);
    core.handle_peer_status("c", status, time);
  };
  report_fresher_log();
  seed_with_bare_majority();
  for (int round = 0; round < 2; ++round) {
    report_fresher_log();
    report_log("b", kOwnIndex);
  }
  EXPECT_THAT(get_wait_reason(), HasSubstr("2 of 3 controllers and 0 of 3 borders"));
  answer_rounds([](BorderRecoveryReport&) {});
  EXPECT_EQ(core.get_phase(), RecoveryStatus::VOTING);
}

TEST_F(RecoveryCoreTest, EmptyDiskNeverSeeds) {
  core.handle_member_stopped(std::nullopt, time);
  for (const char* name : {"b", "c"}) {
    RecoveryStatus status = build_stopped_status(kOwnIndex);
    status.set_lacks_majority(true);
    core.handle_peer_status(name, status, time);
  }
  EXPECT_EQ(core.get_phase(), RecoveryStatus::STOPPED);
}

TEST_F(RecoveryCoreTest, OverrideEndsOnceAnotherControllerHasServedIt) {
  ASSERT_TRUE(core.request_override(1'000'000, time));
  core.handle_member_stopped(LogPosition{kEpoch, 1, kOwnIndex}, time);
  ASSERT_TRUE(sent_status.requests_override());
  core.handle_peer_status("b", build_voting_status(true), time);
  ASSERT_EQ(core.get_phase(), RecoveryStatus::JOINING);
  EXPECT_FALSE(sent_status.requests_override());
}

TEST_F(RecoveryCoreTest, OverrideExceedsTheEpochOfTheRestoredLog) {
  constexpr std::uint64_t kRestoredEpoch = 90'000 * kEpochStride;
  ASSERT_TRUE(core.request_override(1'000'000, time, kRestoredEpoch));
  EXPECT_GT(core.get_promised_epoch(), kRestoredEpoch);
}

TEST_F(RecoveryCoreTest, OverrideWaitsForAMajorityAndExpires) {
  ASSERT_TRUE(core.request_override(1'000'000, time));
  core.handle_member_stopped(LogPosition{kEpoch, 1, kOwnIndex}, time);
  core.handle_timeout(time += 10s);
  EXPECT_EQ(core.get_phase(), RecoveryStatus::STOPPED);
  EXPECT_TRUE(sent_status.requests_override());
  core.handle_timeout(time += 50s);
  EXPECT_FALSE(sent_status.requests_override());
}

TEST_F(RecoveryCoreTest, ForcedSeedIsNotAdoptedOnceItsMajorityIsLost) {
  ASSERT_TRUE(core.request_override(1'000'000, time));
  core.handle_member_stopped(LogPosition{kEpoch, 1, kOwnIndex}, time);
  report_log("b", kOwnIndex);
  report_log("c", kOwnIndex);
  ASSERT_EQ(core.get_phase(), RecoveryStatus::SEEDING);
  ASSERT_TRUE(is_seed_forced);
  core.handle_peer_disconnected("b", time);
  core.handle_peer_disconnected("c", time);

  core.handle_seed_ready({kHead, {"x", "y", "z"}}, time);

  EXPECT_EQ(core.get_phase(), RecoveryStatus::STOPPING);
}

TEST_F(RecoveryCoreTest, IgnoresAnOverrideOfAnEpochBeforeItsLog) {
  RecoveryStatus status = build_stopped_status(kOwnIndex - 1);
  status.set_requests_override(true);
  status.set_promised_epoch(kEpoch - 1);
  core.handle_peer_status("c", status, time);
  report_log("b", kOwnIndex);
  ASSERT_EQ(core.get_phase(), RecoveryStatus::SEEDING);
  EXPECT_FALSE(is_seed_forced);
}

TEST_F(RecoveryCoreTest, SeedThatNoMajorityCanJoinWithholdsItsLog) {
  const auto report_phase = [this](const std::string& name, RecoveryStatus::Phase phase) {
    RecoveryStatus status = build_stopped_status(std::nullopt);
    status.set_phase(phase);
    core.handle_peer_status(name, status, time);
  };
  seed_with_bare_majority();
  answer_rounds([](BorderRecoveryReport&) {});
  for (const char* name : {"b", "c"}) {
    time += 10s;
    report_phase(name, RecoveryStatus::JOINING);
    ASSERT_EQ(core.get_phase(), RecoveryStatus::VOTING);
    report_phase(name, RecoveryStatus::STOPPING);
  }
  ASSERT_EQ(core.get_phase(), RecoveryStatus::STOPPING);
  core.handle_member_stopped(LogPosition{core.get_promised_epoch(), 2, kOwnIndex}, time);
  report_log("b", kOwnIndex);
  report_log("c", kOwnIndex);
  EXPECT_EQ(core.get_phase(), RecoveryStatus::STOPPED);
  EXPECT_FALSE(sent_status.has_log_position());
  core.handle_timeout(time += 5s);
  EXPECT_TRUE(sent_status.has_log_position());
}

TEST_F(RecoveryCoreTest, OverrideContinuesFromOneLogInAForcedEpoch) {
  ASSERT_TRUE(core.request_override(1'000'000, time));
  core.handle_member_stopped(LogPosition{kEpoch, 1, kOwnIndex}, time);
  report_log("b", std::nullopt);
  time += 5s;
  report_log("b", std::nullopt);
  core.handle_seed_ready({kHead, {"x"}}, time);
  EXPECT_TRUE(is_seed_forced);
  EXPECT_TRUE(sent_status.admits_all());
  EXPECT_FALSE(sent_status.requests_override());
  EXPECT_GT(core.get_promised_epoch(), 1000 * kEpochStride);
}

}  // namespace
}  // namespace blocknat::store
