#include "controller/fencing/membership_verifier.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "controller/fencing/fence_barrier.h"
#include "state/permit_rules.h"
#include "state/replaced_state.h"

namespace blocknat::controller {
namespace {

/// Returns how many members must show their previous states. The first members
/// are chosen without rounds, so only a border's state can show that there were any.
int count_required_summaries(const proto::BorderMembership& membership) {
  return std::clamp(count_skippable_borders(membership) + 2, 1,
                    std::max(membership.members_size(), 1));
}

}  // namespace

MembershipVerifier::Evidence MembershipVerifier::collect_evidence() const {
  const proto::BorderMembership& own_membership = view_.get_state().get_border_membership();
  const bool is_source_current = own_membership.verification().is_source_current();
  Evidence evidence{.membership = &own_membership};
  Revision newest_revision = get_membership_revision(view_.get_state());
  for (const auto& [name, border] : view_.borders.get_records()) {
    const proto::StateSummary& summary = border.report.replaced_state();
    const Revision revision = from_proto(summary.revision());
    // At an equal revision, the summary lacks the declarations since the RevokeAll, as it should.
    if (!summary.membership().members().empty() && !revision.is_before(newest_revision)) {
      newest_revision = revision;
      evidence.membership = &summary.membership();
    }
  }
  for (const proto::Border& member : evidence.membership->members()) {
    const BorderRecord* border = view_.borders.find_record(member.name());
    if (border == nullptr || !border->report.replaced_state().is_confirmed()) {
      evidence.missing_names.push_back(member.name());
    }
  }
  const int member_count = evidence.membership->members_size();
  evidence.has_quorum = is_source_current || member_count - std::ssize(evidence.missing_names) >=
                                                 count_required_summaries(*evidence.membership);
  return evidence;
}

std::vector<std::string> MembershipVerifier::list_lagging_members(
    const Evidence& evidence, MonotonicTime current_time) const {
  std::vector<std::string> names;
  for (const proto::Border& member : evidence.membership->members()) {
    const BorderRecord* border = view_.borders.find_heard_record(member.name(), current_time);
    if (border != nullptr &&
        border->report.applied_revision().epoch() < view_.get_state().get_revoke_all_epoch()) {
      names.push_back(member.name());
    }
  }
  return names;
}

void MembershipVerifier::plan_verification(MonotonicTime current_time) {
  if (const BorderEntry* source = find_hold_source(current_time)) {
    copy_long_holds(source->second.report);
    return;
  }
  // A lagging member may know of a longer timeout, or of a change just after the quorum read.
  if (const Evidence evidence = collect_evidence();
      evidence.has_quorum && list_lagging_members(evidence, current_time).empty()) {
    end_verification(evidence);
  }
}

Status MembershipVerifier::confirm_unlisted_down(MonotonicTime current_time) {
  if (!is_verifying()) {
    return make_error("no restore or forced cold start is waiting for unlisted borders");
  }
  if (const BorderEntry* source = find_hold_source(current_time);
      source != nullptr && source->second.is_heard(current_time)) {
    return make_error("{} is still sending its long holds; repeat the request", source->first);
  }
  end_verification(collect_evidence());
  return {};
}

const MembershipVerifier::BorderEntry* MembershipVerifier::find_hold_source(
    MonotonicTime current_time) const {
  const proto::MembershipVerification& verification =
      view_.get_state().get_border_membership().verification();
  const auto is_source = [&](const BorderRecord& border) {
    return border.report.boot_id() == verification.hold_source_boot_id();
  };
  const auto is_copied = [&](const BorderRecord& border) {
    const proto::StateSummary& summary = border.report.replaced_state();
    return !from_proto(verification.source_revision()).is_before(from_proto(summary.revision())) ||
           summary.hold_count() <= (is_source(border) ? verification.copied_hold_count() : 0);
  };
  const auto get_rank = [&](const BorderEntry& entry) {
    const BorderRecord& border = entry.second;
    return std::tuple(from_proto(border.report.replaced_state().revision()).get_position(),
                      is_copied(border), border.is_heard(current_time), is_source(border));
  };
  const auto& records = view_.borders.get_records();
  const auto source = std::ranges::max_element(records, {}, get_rank);
  return source == records.end() || is_copied(source->second) ? nullptr : &*source;
}

void MembershipVerifier::copy_long_holds(const proto::BorderReport& report) {
  proto::LogRecord record;
  *record.mutable_border_membership() = view_.get_state().get_border_membership();
  proto::MembershipVerification& verification =
      *record.mutable_border_membership()->mutable_verification();
  const LongHoldMessages& holds = report.replaced_state().inheritance().long_holds();
  if (verification.hold_source_boot_id() != report.boot_id()) {
    verification.set_hold_source_boot_id(report.boot_id());
    verification.set_copied_hold_count(0);
  } else if (!holds.empty() &&
             report.replaced_state().first_hold_index() == verification.copied_hold_count()) {
    verification.set_copied_hold_count(verification.copied_hold_count() + holds.size());
    for (const proto::LongHold& hold : holds) {
      if (decode_long_hold(hold)) {
        *record.mutable_inheritance()->add_long_holds() = hold;
      }
    }
  } else {
    return;
  }
  builder_.stage_record(std::move(record));
}

proto::Inheritance MembershipVerifier::collect_inheritance() const {
  const LeaseMap& leases = view_.get_state().get_leases();
  proto::Inheritance inheritance;
  proto::ProbationDurations& durations = *inheritance.mutable_probations();
  std::map<std::uint64_t, std::set<std::uint32_t>> addresses_by_duration_ms;
  for (const auto& [name, border] : view_.borders.get_records()) {
    const proto::Inheritance& reported = border.report.replaced_state().inheritance();
    if (reported.are_addresses_bound()) {
      inheritance.set_are_addresses_bound(true);
    }
    if (reported.probations().has_new_address_duration_ms()) {
      durations.set_new_address_duration_ms(std::max(
          durations.new_address_duration_ms(), reported.probations().new_address_duration_ms()));
    }
    for (const proto::ProbationGroup& group : reported.probations().groups()) {
      for (const std::uint32_t address : group.addresses()) {
        const Duration known_duration = leases.get_probation_duration(Ipv4Address(address));
        if (std::cmp_greater(group.duration_ms(), to_milliseconds(known_duration))) {
          addresses_by_duration_ms[group.duration_ms()].insert(address);
        }
      }
    }
  }
  for (const auto& [duration_ms, addresses] : addresses_by_duration_ms) {
    proto::ProbationGroup& group = *durations.add_groups();
    group.set_duration_ms(duration_ms);
    group.mutable_addresses()->Add(addresses.begin(), addresses.end());
  }
  return inheritance;
}

void MembershipVerifier::end_verification(const Evidence& evidence) {
  proto::BorderMembership membership = *evidence.membership;
  membership.clear_verification();
  output_.log_event(
      fmt::format("the replaced state had {} border members", membership.members_size()));
  builder_.stage_records(
      plan_inheritance(view_.get_state(), std::move(membership), collect_inheritance()));
}

std::string MembershipVerifier::describe_wait(MonotonicTime current_time) const {
  if (const BorderEntry* source = find_hold_source(current_time)) {
    return fmt::format(
        "every block is waiting for {} to send its {} long holds. If it is lost, power off every "
        "border that is not a member, and run `blocknat border confirm-down --unlisted`",
        source->first, source->second.report.replaced_state().hold_count());
  }
  const Evidence evidence = collect_evidence();
  if (evidence.has_quorum) {
    return fmt::format("every block is waiting for {} to apply the restored state",
                       fmt::join(list_lagging_members(evidence, current_time), ", "));
  }
  std::vector<std::string> member_names;
  for (const proto::Border& member : evidence.membership->members()) {
    member_names.push_back(member.name());
  }
  return fmt::format(
      "every block is waiting, because the replaced state may have had more borders than [{}]: {} "
      "of these must show that state, and [{}] have not. Start them with their disks. If those are "
      "lost, apply your manifests, power off every other border, and run `blocknat border "
      "confirm-down --unlisted`",
      fmt::join(member_names, ", "), count_required_summaries(*evidence.membership),
      fmt::join(evidence.missing_names, ", "));
}

std::optional<Alert> MembershipVerifier::get_alert(MonotonicTime current_time) const {
  if (!is_verifying() || current_time - start_time_ < kFenceAlertDelay) {
    return std::nullopt;
  }
  return Alert{"FenceBlocked", describe_wait(current_time)};
}

}  // namespace blocknat::controller
