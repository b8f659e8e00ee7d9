#include "store/cold_start.h"

#include <algorithm>
#include <tuple>

namespace blocknat::store {
namespace {

/// How long a cold start that already has its quorum waits for the remaining borders to connect.
constexpr Duration kBorderReportTimeout = 1s;

/// A border in an epoch before `source_epoch` can only be beyond a fork point (S4).
bool is_ahead(const LogHead& revision, const LogHead& head, std::uint64_t source_epoch) {
  return revision.epoch >= source_epoch &&
         std::tie(revision.epoch, revision.sequence) > std::tie(head.epoch, head.sequence);
}

/// An old disk may end with an uncommitted entry that another entry has replaced. A leader appends
/// only to a committed head, so the entries before `head` cannot differ. `hash_mask` selects the
/// known bits of `revision.hash`.
bool replaces_head(const LogHead& revision, std::uint64_t hash_mask, const LogHead& head,
                   std::uint64_t source_epoch) {
  return revision.epoch >= source_epoch && revision.epoch == head.epoch &&
         revision.sequence == head.sequence && ((revision.hash ^ head.hash) & hash_mask) != 0;
}

Status check_revision(std::string_view subject, const LogHead& revision, std::uint64_t hash_mask,
                      const LogHead& head, std::uint64_t source_epoch) {
  if (is_ahead(revision, head, source_epoch)) {
    return make_error(
        "{} has revision {}.{} but the freshest reachable log ends at {}.{}; start the "
        "controller that has the newer log",
        subject, revision.epoch, revision.sequence, head.epoch, head.sequence);
  }
  if (replaces_head(revision, hash_mask, head, source_epoch)) {
    return make_error(
        "{} has another entry at revision {}.{} than the freshest reachable log; start the "
        "controller that has the newer log",
        subject, head.epoch, head.sequence);
  }
  return {};
}

/// The promises of the nodes other than the seed's controller.
struct Promises {
  std::vector<EpochPromise> controllers;
  std::vector<EpochPromise> borders;
  /// The border members that have reported, with or without a promise.
  std::size_t border_report_count = 0;
};

/// Fails if a reachable node shows a revision that the seed lacks.
Result<Promises> collect_promises(const SeedContents& contents, const ColdStartEvidence& evidence) {
  Promises promises{.controllers = {evidence.peer_promises.begin(), evidence.peer_promises.end()}};
  for (const BorderRecoveryReport& recovery_report : evidence.recovery_reports) {
    BLOCKNAT_RETURN_IF_ERROR(check_revision("border " + recovery_report.name,
                                            recovery_report.applied_revision, UINT64_MAX,
                                            contents.head, evidence.source_epoch));
    BLOCKNAT_RETURN_IF_ERROR(check_revision(
        "an agent that probes border " + recovery_report.name, recovery_report.agent_revision,
        recovery_report.agent_revision.hash != 0 ? UINT32_MAX : 0, contents.head,
        evidence.source_epoch));
    if (std::ranges::count(contents.border_names, recovery_report.name) == 0) {
      continue;
    }
    ++promises.border_report_count;
    if (recovery_report.is_caught_up && recovery_report.promised_epoch == evidence.new_epoch) {
      promises.borders.push_back({recovery_report.boot_id, recovery_report.round_token});
    }
  }
  return promises;
}

Status check_quorum(const Promises& promises, std::size_t member_count, bool is_attested,
                    const ColdStartEvidence& evidence) {
  const std::size_t promise_count = promises.controllers.size() + 1;
  const std::size_t majority = evidence.controller_count / 2 + 1;
  const std::size_t supermajority = std::min(majority + 1, evidence.controller_count);
  const bool has_border_quorum = 3 * promises.borders.size() > 2 * member_count ||
                                 (is_attested && 2 * promises.borders.size() > member_count);
  if (promise_count < (has_border_quorum ? majority : supermajority)) {
    return make_error(
        "{} of {} controllers and {} of {} borders have promised epoch {}; required are {} "
        "controllers, or {} and more than two thirds of the borders, or more than half of them "
        "with the witnesses",
        promise_count, evidence.controller_count, promises.borders.size(), member_count,
        evidence.new_epoch, supermajority, majority);
  }
  const bool has_both_quorums = has_border_quorum && promise_count >= supermajority;
  if (!has_both_quorums && promises.border_report_count < member_count &&
      evidence.elapsed < kBorderReportTimeout) {
    return make_error("{} of {} borders have reported a revision", promises.border_report_count,
                      member_count);
  }
  return {};
}

}  // namespace

std::uint64_t draw_next_epoch(std::uint64_t highest_known_epoch, Random& random) {
  return (highest_known_epoch / kEpochStride + 1) * kEpochStride + random.draw_below(kEpochStride);
}

bool is_border_ahead(const LogHead& revision, const LogHead& head, std::uint64_t source_epoch) {
  return is_ahead(revision, head, source_epoch) ||
         replaces_head(revision, UINT64_MAX, head, source_epoch);
}

std::vector<AppendRequest> plan_seed_extension(const SeedContents& contents,
                                               std::span<const BorderEntry> entries) {
  std::vector<AppendRequest> appends;
  SeedContents extended = contents;
  for (const BorderEntry& entry : entries) {
    if (entry.previous_hash != extended.head.hash ||
        entry.head.sequence != extended.head.sequence + 1) {
      break;
    }
    extended.border_names = entry.border_names.value_or(extended.border_names);
    appends.push_back({extended.head, entry.head, entry.bytes, extended.border_names});
    extended.head = entry.head;
  }
  return appends;
}

Status ColdStartRounds::advance_rounds(const SeedContents& contents,
                                       const ColdStartEvidence& evidence, Random& random) {
  BLOCKNAT_ASSIGN_OR_RETURN(promises, collect_promises(contents, evidence));
  // The witnesses are asked in the second round.
  BLOCKNAT_RETURN_IF_ERROR(
      check_quorum(promises, contents.border_names.size(), /*is_attested=*/true, evidence));
  std::set<std::uint64_t> boot_ids;
  for (const auto* tier : {&promises.controllers, &promises.borders}) {
    std::ranges::transform(*tier, std::inserter(boot_ids, boot_ids.end()), &EpochPromise::boot_id);
  }
  if (!std::ranges::includes(first_round_boot_ids_, boot_ids)) {
    first_round_boot_ids_.merge(boot_ids);
    second_round_boot_ids_.clear();
    is_attested_ = false;
    round_token_ = random() | 1;
  }
  is_attested_ |=
      std::ranges::any_of(evidence.recovery_reports, [this](const BorderRecoveryReport& border) {
        return border.is_caught_up && border.attested_round_token == round_token_;
      });
  BLOCKNAT_RETURN_IF_ERROR(
      check_quorum(promises, contents.border_names.size(), is_attested_, evidence));
  // An answer is remembered, because a stale leader's token may replace this one at a border.
  const auto lacks_second_round = [this](const EpochPromise& promise) {
    if (promise.round_token == round_token_) {
      second_round_boot_ids_.insert(promise.boot_id);
    }
    return !second_round_boot_ids_.contains(promise.boot_id);
  };
  std::erase_if(promises.controllers, lacks_second_round);
  std::erase_if(promises.borders, lacks_second_round);
  if (!check_quorum(promises, contents.border_names.size(), is_attested_, evidence)) {
    return make_error("waiting for the nodes to repeat their promises of epoch {}",
                      evidence.new_epoch);
  }
  return {};
}

}  // namespace blocknat::store
