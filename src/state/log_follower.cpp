#include "state/log_follower.h"

#include "state/replaced_state.h"

namespace blocknat {

Result<bool> LogFollower::apply_snapshot(std::string_view encoded_snapshot, StateChanges& changes) {
  BLOCKNAT_ASSIGN_OR_RETURN(state,
                            ClusterState::decode_snapshot(encoded_snapshot, StateScope::Border));
  if (!get_revision().is_before(state.get_revision())) {
    return false;
  }
  if (state.get_revoke_all_epoch() != state_.get_revoke_all_epoch()) {
    save_replaced_state();
  }
  state_ = std::move(state);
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
  return true;
}

const proto::StateSummary* LogFollower::find_replaced_state() const {
  return replaced_state_ && state_.get_border_membership().has_verification() ? &*replaced_state_
                                                                              : nullptr;
}

void LogFollower::save_replaced_state() {
  // An unverified state has granted nothing, and knows less than the one before it.
  const bool is_verified = !state_.get_border_membership().has_verification();
  if (get_revision() != Revision() && (is_verified || !replaced_state_)) {
    replaced_state_ = summarize_state(state_);
    replaced_state_->set_is_confirmed(is_confirmed_ && is_verified);
  }
}

}  // namespace blocknat
