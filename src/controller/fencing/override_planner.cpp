#include "controller/fencing/override_planner.h"

#include <algorithm>

#include "base/check.h"
#include "state/replaced_state.h"
#include "store/cold_start.h"

namespace blocknat::controller {
namespace {

constexpr std::uint64_t kMinLeaseIdIncrement = std::uint64_t{1} << 51;

/// Returns whether `state` continues the history that had `epoch`. Epochs have a random part, so
/// another cluster's are different.
bool has_epoch(const ClusterState& state, std::uint64_t epoch) {
  return state.get_revision().epoch == epoch ||
         std::ranges::any_of(state.get_epoch_forks(), [&](const proto::EpochFork& fork) {
           return fork.fork_point().epoch() == epoch;
         });
}

/// Turns `backup` into the state that replaces `own_state`, which may be stale or empty unless it
/// `is_current`.
void inherit_state(const ClusterState& own_state, bool is_current, ClusterState& backup) {
  proto::StateSummary source = summarize_state(own_state);
  own_state.get_long_holds().export_holds(*source.mutable_inheritance()->mutable_long_holds());
  if (source.membership().members().empty() ||
      (!is_current && from_proto(source.revision()).is_before(get_membership_revision(backup)))) {
    *source.mutable_membership() = backup.get_border_membership();
    *source.mutable_revision() = to_proto(get_membership_revision(backup));
    // The backup's borders may never have run in this cluster.
    source.mutable_inheritance()->set_are_addresses_bound(false);
  }
  if (!has_epoch(own_state, backup.get_revision().epoch)) {
    add_unknown_history_probations(backup.get_leases(),
                                   *source.mutable_inheritance()->mutable_probations());
  }
  *source.mutable_membership()->mutable_verification()->mutable_source_revision() =
      source.revision();
  std::vector<proto::LogRecord> records =
      plan_inheritance(backup, source.membership(), source.inheritance());
  // The RevokeAll that follows resets the marker as well, but would keep its binding.
  proto::WitnessMarker& marker = *records.emplace(records.begin())->mutable_witness_marker() =
      backup.get_witness_marker();
  marker.set_settled(false);
  marker.clear_previous_witnesses();
  marker.set_keeps_addresses_bound(false);
  for (const proto::LogRecord& record : records) {
    BLOCKNAT_CHECK(backup.apply_record(record, nullptr).has_value());
  }
}

}  // namespace

bool OverridePlanner::prepare_override(bool is_current, ClusterState* backup, Random& random,
                                       MonotonicTime current_time) {
  const ClusterState& own_state = log_.get_head_state();
  const proto::BorderMembership& membership = own_state.get_border_membership();
  is_current = is_current && !own_state.get_history_loss() && history_.find_evidence() == nullptr &&
               (!membership.has_verification() || membership.verification().is_source_current());
  Revision revision = own_state.get_revision();
  bool is_history_known = is_current;
  if (backup != nullptr) {
    is_history_known = is_current && has_epoch(own_state, backup->get_revision().epoch);
    inherit_state(own_state, is_current, *backup);
    // A node that is at the backup's revision must not take its own state for the restored one.
    revision = backup->get_revision();
    revision.hash = random();
    backup->advance_revision(revision);
  }
  known_override_.reset();
  if (is_current) {
    known_override_ = {revision, own_state.get_revision().epoch,
                       current_time + store::kOverrideLifetime};
  }
  return is_history_known;
}

const Revision* OverridePlanner::find_override_revision(MonotonicTime current_time) const {
  const bool is_pending =
      known_override_ && current_time < known_override_->expiry_time &&
      log_.get_revealed_state().get_revoke_all_epoch() <=
          std::max(known_override_->replaced_epoch, known_override_->revision.epoch);
  return is_pending ? &known_override_->revision : nullptr;
}

void OverridePlanner::fill_status(proto::PeerStatus& status, MonotonicTime current_time) const {
  if (const Revision* revision = find_override_revision(current_time)) {
    *status.mutable_override_revision() = to_proto(*revision);
  }
}

bool OverridePlanner::is_history_known(MonotonicTime current_time) const {
  const auto is_in_last_epoch = [this](const Revision& revision) {
    return revision.epoch == log_.get_committed_revision().epoch &&
           log_.get_ancestry(revision) == Ancestry::Ancestor;
  };
  const Revision* own_revision = find_override_revision(current_time);
  return (own_revision != nullptr && is_in_last_epoch(*own_revision)) ||
         std::ranges::any_of(peers_.get_peers(), [&](const Peer& peer) {
           // The sender may be silent while it loads a large restored state.
           return peer.message_time &&
                  current_time - *peer.message_time < store::kOverrideLifetime &&
                  peer.status.has_override_revision() &&
                  is_in_last_epoch(from_proto(peer.status.override_revision()));
         });
}

std::vector<proto::LogRecord> OverridePlanner::plan_revocation(std::uint64_t epoch, Random& random,
                                                               MonotonicTime current_time) const {
  const ClusterState& state = log_.get_head_state();
  const bool is_known = is_history_known(current_time);
  std::vector<proto::LogRecord> records(2);
  proto::RevokeAll& revoke_all = *records[0].mutable_revoke_all();
  revoke_all.set_epoch(epoch);
  revoke_all.set_lease_id_increment(kMinLeaseIdIncrement + random.draw_below(kMinLeaseIdIncrement));
  revoke_all.set_is_history_known(is_known);
  proto::BorderMembership& membership = *records[1].mutable_border_membership() =
      state.get_border_membership();
  *membership.mutable_verification()->mutable_source_revision() =
      to_proto(get_membership_revision(state));
  membership.mutable_verification()->set_is_source_current(is_known);
  if (!is_known) {
    add_unknown_history_probations(state.get_leases(),
                                   *records[1].mutable_inheritance()->mutable_probations());
  }
  return records;
}

}  // namespace blocknat::controller
