#include "controller/fencing/revoker.h"

#include <utility>

#include "controller/fencing/border_membership.h"
#include "controller/fencing/zone_confirmation.h"
#include "protocol/tunnel.h"
#include "state/permit_rules.h"
#include "state/resources/apply_error.h"

namespace blocknat::controller {
namespace {

constexpr Duration kSilenceCheckInterval = 250ms;

}  // namespace

Revoker::Revoker(ClusterView view, EntryBuilder& builder, ControllerOutput& output, Random& random,
                 const ControllerOptions& options, ConfigCheck has_current_config,
                 MonotonicTime current_time)
    : view_(view),
      builder_(builder),
      output_(output),
      options_(options),
      witnesses_(view, builder, output),
      barrier_(view, witnesses_, output, random, options),
      verifier_(view, builder, output, current_time),
      silence_monitor_(view, std::move(has_current_config), current_time),
      silence_check_time_(current_time) {
  for (const LeaseReference& lease :
       list_revoked_leases(view_.get_state().get_leases(), BlockState::Quarantined)) {
    start_quarantine(lease, current_time);
  }
}

void Revoker::plan_revocations(MonotonicTime current_time) {
  const LeaseMap& leases = view_.get_state().get_leases();
  // A quarantine starts only now that its record is committed.
  for (const BlockChange& change : builder_.take_quarantined_blocks()) {
    start_quarantine({.key = change.key, .lease_id = change.lease_id}, current_time);
  }
  abandoned_leases_.record_changes(builder_.take_changed_hosts());
  barrier_.track_silent_borders(current_time);
  witnesses_.track_borders(current_time);
  witnesses_.plan_durability(current_time);
  if (verifier_.is_verifying()) {
    verifier_.plan_verification(current_time);
    return;
  }
  // Blocks that wait for egress permits need no further rounds, and delay no membership change.
  if (fenced_blocks_.is_empty() || view_.is_membership_changing()) {
    advance_barrier(current_time);
  } else {
    change_membership(current_time);
  }
  if (auto membership = plan_redeclarations(view_.get_state())) {
    proto::LogRecord record;
    *record.mutable_border_membership() = std::move(*membership);
    builder_.stage_record(std::move(record));
  }
  builder_.stage_transition(fenced_blocks_.take_due_blocks(leases, current_time),
                            BlockState::Quarantined);
  end_quarantines(current_time);
  if (current_time >= silence_check_time_) {
    silence_check_time_ = current_time + kSilenceCheckInterval;
    fence_ownerless_leases();
    fence_abandoned_leases(kMaxFencesPerRecord - fence_silent_hosts(current_time), current_time);
  }
}

Status Revoker::confirm_borders_down(const std::vector<std::string>& names,
                                     MonotonicTime current_time) {
  if (names.empty()) {
    return verifier_.confirm_unlisted_down(current_time);
  }
  if (verifier_.is_verifying()) {
    return make_error("{}", verifier_.describe_wait(current_time));
  }
  for (const std::string& name : names) {
    // A deleted border takes part in the membership change that removes it.
    const auto& previous_members = view_.get_state().get_border_membership().previous_members();
    const auto previous = std::ranges::find(previous_members, name, &proto::Border::name);
    const proto::Border* member = previous != previous_members.end()
                                      ? &*previous
                                      : view_.get_state().find_member_border(name);
    if (member == nullptr) {
      return make_error("border {} is not a member", name);
    }
    if (view_.is_border_heard(*member, current_time)) {
      return make_error("border {} is not down: a controller or another border hears it", name);
    }
  }
  return barrier_.confirm_down(names, current_time);
}

std::optional<proto::ApplyError> Revoker::confirm_zone_down(const std::string& zone,
                                                            MonotonicTime current_time) {
  if (verifier_.is_verifying()) {
    return make_apply_error(proto::ApplyError::CONFLICT, verifier_.describe_wait(current_time));
  }
  return ZoneConfirmation{view_, options_, silence_monitor_, builder_, barrier_}.confirm_zone_down(
      zone, current_time);
}

std::vector<Alert> Revoker::get_alerts(MonotonicTime current_time) const {
  std::vector<Alert> alerts;
  for (const auto& alert : {verifier_.get_alert(current_time), barrier_.get_alert(current_time),
                            silence_monitor_.get_alert()}) {
    if (alert) {
      alerts.push_back(*alert);
    }
  }
  return alerts;
}

void Revoker::advance_barrier(MonotonicTime current_time) {
  const bool was_membership_changing = view_.is_membership_changing();
  if (const std::optional<BarrierResult> result =
          barrier_.advance_rounds(builder_.get_fence_serial(), current_time)) {
    apply_barrier_result(*result, current_time);
  }
  if (barrier_.is_idle()) {
    witnesses_.plan_witnesses(current_time);
  }
  if (!was_membership_changing && !barrier_.defers_membership_change(current_time)) {
    change_membership(current_time);
  }
}

void Revoker::apply_barrier_result(const BarrierResult& result, MonotonicTime current_time) {
  if (result.settles_witnesses) {
    witnesses_.settle_witnesses();
  }
  // No border gives these leases' holders an egress permit any more, but they may have one (S12).
  // A log that release 0.1.0 wrote may have direct_egress without has_had_direct_egress.
  const proto::Settings& settings = view_.get_state().get_resources().get_settings();
  for (const LeaseReference& lease : result.fenced_leases) {
    // The history that a RevokeAll has replaced may have had direct egress.
    const bool may_have_permit =
        settings.direct_egress() || settings.has_had_direct_egress() || !lease.lease_id.is_valid();
    const Duration permit_wait = may_have_permit ? tunnel::EgressPermit::kMaxLifetime : 0s;
    fenced_blocks_.add_lease(lease, current_time + permit_wait);
  }
  if (view_.is_membership_changing()) {
    proto::BorderMembership membership = view_.get_state().get_border_membership();
    membership.clear_previous_members();
    membership.clear_previous_skippable_count();
    membership.set_settled(true);
    output_.log_event(fmt::format("a fence may lack {} of the {} borders",
                                  count_skippable_borders(membership), membership.members_size()));
    stage_membership(std::move(membership));
  }
}

void Revoker::change_membership(MonotonicTime current_time) {
  auto membership = plan_membership_change(view_, current_time);
  if (!membership) {
    return;
  }
  output_.log_event(fmt::format("changing the border membership from {} to {} members",
                                view_.get_member_borders().size(), membership->members_size()));
  stage_membership(std::move(*membership));
}

void Revoker::stage_membership(proto::BorderMembership membership) {
  proto::LogRecord record;
  *record.mutable_border_membership() = std::move(membership);
  builder_.stage_record(std::move(record));
  barrier_.reset_rounds();
}

void Revoker::start_quarantine(const LeaseReference& lease, MonotonicTime current_time) {
  const ClusterState& state = view_.get_state();
  if (state.get_leases().find_block(lease.key) != nullptr) {
    quarantined_blocks_.add_lease(lease, current_time + state.get_quarantine_duration(lease.key));
  }
}

void Revoker::end_quarantines(MonotonicTime current_time) {
  const ClusterState& state = view_.get_state();
  const proto::BlockList due_blocks =
      quarantined_blocks_.take_due_blocks(state.get_leases(), current_time);
  proto::BlockList free_blocks;
  for (const std::uint64_t block_key : due_blocks.block_keys()) {
    const BlockKey key = BlockKey::from_integer(block_key);
    if (state.awaits_long_holds(key)) {
      quarantined_blocks_.add_lease(
          {.key = key, .lease_id = state.get_leases().find_block(key)->lease_id},
          current_time + kSilenceCheckInterval);
    } else {
      free_blocks.add_block_keys(block_key);
    }
  }
  builder_.stage_transition(std::move(free_blocks), BlockState::Free);
}

void Revoker::fence_ownerless_leases() {
  const LeaseMap& leases = view_.get_state().get_leases();
  if (!may_have_ownerless_leases_ || leases.get_ownerless_count() == 0) {
    return;
  }
  proto::BlockList blocks;
  for (const proto::Host& host : view_.get_state().get_resources().get_hosts()) {
    for (const HostBlock& block : leases.get_host_blocks(HostId(host.uid()))) {
      if (block.state == BlockState::Leased && !block.vm_id.is_valid() &&
          leases.get_owners(block).empty() &&
          std::cmp_less(blocks.block_keys_size(), kMaxFencesPerRecord)) {
        blocks.add_block_keys(block.key.to_integer());
      }
    }
  }
  may_have_ownerless_leases_ = !blocks.block_keys().empty();
  if (may_have_ownerless_leases_) {
    output_.log_event(fmt::format("revoking {} leases that release 0.1.0 granted without an owner",
                                  blocks.block_keys_size()));
    builder_.stage_transition(std::move(blocks), BlockState::Fencing);
  }
}

std::size_t Revoker::fence_silent_hosts(MonotonicTime current_time) {
  const ClusterState& state = view_.get_state();
  std::size_t remaining_count = kMaxFencesPerRecord;
  for (const HostId host_id : silence_monitor_.find_hosts_to_revoke(current_time)) {
    if (remaining_count == 0) {
      break;
    }
    const std::vector<BlockKey> keys = state.get_leases().list_leased_blocks(host_id);
    proto::BlockList blocks;
    for (const BlockKey key : std::span(keys).first(std::min(keys.size(), remaining_count))) {
      blocks.add_block_keys(key.to_integer());
    }
    remaining_count -= blocks.block_keys_size();
    output_.log_event(
        fmt::format("revoking {} leases of silent host {}", blocks.block_keys_size(),
                    state.get_resources().get_hosts().find_by_uid(host_id.get_value())->name()));
    builder_.stage_transition(std::move(blocks), BlockState::Fencing);
  }
  return kMaxFencesPerRecord - remaining_count;
}

void Revoker::fence_abandoned_leases(std::size_t max_count, MonotonicTime current_time) {
  proto::BlockList blocks = abandoned_leases_.find_blocks(max_count, current_time);
  if (!blocks.block_keys().empty()) {
    output_.log_event(fmt::format("revoking {} leases of VMs that have left silent hosts",
                                  blocks.block_keys_size()));
    builder_.stage_transition(std::move(blocks), BlockState::Fencing);
  }
}

}  // namespace blocknat::controller
