#include "state/log_follower.h"

#include "state/permit_rules.h"
#include "state/replaced_state.h"

namespace blocknat {
namespace {

/// About 80 KB.
constexpr std::uint64_t kMaxHoldsPerReport = 2048;

}  // namespace

Result<bool> LogFollower::apply_snapshot(std::string_view encoded_snapshot, StateChanges& changes,
                                         TaskRunner& runner) {
  BLOCKNAT_ASSIGN_OR_RETURN(
      state, ClusterState::decode_snapshot(encoded_snapshot, StateScope::Border, runner));
  return replace_state(std::move(state), changes);
}

bool LogFollower::replace_state(ClusterState state, StateChanges& changes) {
  if (!get_revision().is_before(state.get_revision())) {
    return false;
  }
  if (state.get_revoke_all_epoch() != state_.get_revoke_all_epoch()) {
    save_replaced_state();
  }
  state_ = std::move(state);
  release_replaced_state();
  changes.reloaded = true;
  return true;
}

Result<bool> LogFollower::apply_entry(std::string_view encoded_entry, StateChanges& changes) {
  BLOCKNAT_ASSIGN_OR_RETURN(entry, decode_entry(encoded_entry));
  if (!entry.is_successor_of(get_revision())) {
    return false;
  }
  if (std::ranges::any_of(entry.entry.records(), &proto::LogRecord::has_revoke_all)) {
    save_replaced_state();
  }
  if (const Status status = state_.apply_entry(entry, &changes); !status) {
    state_ = ClusterState();
    changes.reloaded = true;
    return tl::make_unexpected(status.error());
  }
  release_replaced_state();
  return true;
}

std::optional<proto::StateSummary> LogFollower::describe_replaced_state(
    std::uint64_t boot_id) const {
  if (!state_.get_border_membership().has_verification()) {
    return std::nullopt;
  }
  std::optional<proto::StateSummary> summary = replaced_state_;
  const proto::MembershipVerification& verification = state_.get_border_membership().verification();
  if (summary && verification.hold_source_boot_id() == boot_id) {
    const std::uint64_t begin = std::min(verification.copied_hold_count(), summary->hold_count());
    const std::uint64_t end = std::min(begin + kMaxHoldsPerReport, summary->hold_count());
    summary->set_first_hold_index(begin);
    summary->mutable_inheritance()->mutable_long_holds()->Add(replaced_holds_.begin() + begin,
                                                              replaced_holds_.begin() + end);
  }
  return summary;
}

void LogFollower::release_replaced_state() {
  // A cold start can still discard the end of the verification, but not the rounds that follow it.
  if (replaced_state_ && is_established(state_.get_witness_marker())) {
    replaced_state_.reset();
    LongHoldMessages().Swap(&replaced_holds_);
  }
}

void LogFollower::save_replaced_state() {
  // An unverified state has granted nothing, and knows less than the one before it.
  const bool is_verified = !state_.get_border_membership().has_verification();
  if (get_revision() != Revision() && (is_verified || !replaced_state_)) {
    replaced_state_ = summarize_state(state_);
    replaced_state_->set_is_confirmed(is_confirmed_ && is_verified);
    replaced_holds_.Clear();
    state_.get_long_holds().export_holds(replaced_holds_);
    replaced_state_->set_hold_count(replaced_holds_.size());
  }
}

}  // namespace blocknat
