#include "border/replication/replica.h"

#include "base/check.h"
#include "border/replication/state_file.h"

namespace blocknat::border {

Replica::Replica(std::string_view state_file, TaskRunner& runner) {
  const StateFileContents contents = decode_state_file(state_file);
  StateChanges changes;
  follower_.set_confirmed(!contents.is_unconfirmed);
  if (!contents.snapshot.empty() && follower_.apply_snapshot(contents.snapshot, changes, runner)) {
    for (const std::string_view entry : contents.entries) {
      const Revision previous = get_revision();
      changes = {};
      if (!follower_.apply_entry(entry, changes).value_or(false)) {
        recent_log_.clear();
        break;
      }
      recent_log_.append_entry(previous, entry);
    }
  }
  promised_epoch_ = contents.promised_epoch;
  has_disk_state_ = get_revision() != Revision();
  persister_ =
      StatePersister(state_file.substr(0, contents.valid_size), {get_revision(), promised_epoch_});
  persister_.set_unconfirmed(!has_disk_state_ || contents.is_unconfirmed);
}

void Replica::apply_state(ClusterState state, StateChanges& changes) {
  follower_.set_confirmed(!persister_.is_unconfirmed());
  if (get_revision().is_before(state.get_revision())) {
    follower_.replace_state(std::move(state), changes);
    recent_log_.clear();
    persister_.require_snapshot();
  } else if (!get_state().has_full_scope() && state.has_full_scope()) {
    complete_state(std::move(state));
  }
}

Status Replica::apply_entries(const google::protobuf::RepeatedPtrField<std::string>& entries,
                              StateChanges& changes) {
  follower_.set_confirmed(!persister_.is_unconfirmed());
  for (const std::string& entry : entries) {
    const Revision previous = get_revision();
    const Result<bool> is_applied = follower_.apply_entry(entry, changes);
    // A committed successor that does not apply proves that this copy has diverged. A new process
    // catches up under a new boot ID, which also restarts any fence rounds (S7).
    BLOCKNAT_CHECK(!get_revision().is_before(previous), "replica diverged at revision {}: {}",
                   to_string(previous), is_applied.error().message);
    BLOCKNAT_RETURN_IF_ERROR(is_applied);
    if (*is_applied) {
      recent_log_.append_entry(previous, entry);
      persister_.record_entry(entry);
    }
  }
  return {};
}

void Replica::complete_state(ClusterState state) {
  LogFollower follower;
  StateChanges replayed_changes;
  follower.replace_state(std::move(state), replayed_changes);
  while (follower.get_revision() != get_revision()) {
    const auto entries = recent_log_.list_entries_after(follower.get_revision());
    const auto apply_entry = [&](std::string_view entry) {
      return follower.apply_entry(entry, replayed_changes).value_or(false);
    };
    if (entries.empty() || !std::ranges::all_of(entries, apply_entry)) {
      return;
    }
  }
  follower_ = std::move(follower);
  persister_.record_scope_change();
}

}  // namespace blocknat::border
