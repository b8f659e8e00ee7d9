#include "state/cluster_state.h"
#include "state/features.h"

namespace blocknat {
namespace {

constexpr std::uint64_t kMaxNextLeaseId = std::uint64_t{1} << 63;

}  // namespace

Result<ClusterState> ClusterState::decode_snapshot(std::string_view encoded_snapshot,
                                                   StateScope scope) {
  proto::Snapshot snapshot;
  if (!snapshot.ParseFromArray(encoded_snapshot.data(),
                               static_cast<int>(encoded_snapshot.size())) ||
      snapshot.next_lease_id() > kMaxNextLeaseId) {
    return make_error("snapshot of {} bytes is malformed", encoded_snapshot.size());
  }
  BLOCKNAT_RETURN_IF_ERROR(check_format_version(snapshot));
  if (snapshot.has_full_state()) {
    scope = StateScope::Full;
  } else if (scope == StateScope::Border) {
    snapshot.mutable_resources()->clear_vms();
    snapshot.clear_recent_request_ids();
    snapshot.clear_moves();
    for (proto::HostBlocksSnapshot& blocks : *snapshot.mutable_host_blocks()) {
      blocks.clear_owner_counts();
    }
  }
  BLOCKNAT_ASSIGN_OR_RETURN(leases, LeaseMap::import_snapshot(snapshot));
  ClusterState state(scope);
  state.leases_ = std::move(leases);
  BLOCKNAT_RETURN_IF_ERROR(state.long_holds_.import_snapshot(snapshot));
  state.revision_ = from_proto(snapshot.revision());
  state.resources_ = ResourceSet(snapshot.resources());
  for (const proto::IncarnationSnapshot& incarnation : snapshot.incarnations()) {
    state.incarnations_[HostId(incarnation.host_id())] = {
        .number = incarnation.incarnation(), .process_nonce = incarnation.process_nonce()};
  }
  state.next_lease_id_ = snapshot.next_lease_id();
  state.border_membership_ = snapshot.border_membership();
  state.witness_marker_ = snapshot.witness_marker();
  state.leader_ = snapshot.leader();
  state.epoch_forks_.assign(snapshot.epoch_forks().begin(), snapshot.epoch_forks().end());
  if (snapshot.has_history_loss()) {
    state.history_loss_ = snapshot.history_loss().evidence();
  }
  state.revoke_all_epoch_ = snapshot.revoke_all_epoch();
  state.recent_request_ids_.assign(snapshot.recent_request_ids().begin(),
                                   snapshot.recent_request_ids().end());
  BLOCKNAT_RETURN_IF_ERROR(state.moves_.import_snapshot(snapshot));
  state.refresh_addresses();
  return state;
}

std::string ClusterState::encode_snapshot(StateScope scope, bool includes_release_order) const {
  proto::Snapshot snapshot;
  const bool is_full = scope == StateScope::Full;
  const bool has_owners = is_full && has_feature(get_enabled_features(), Feature::VmLeases);
  snapshot.set_format_version(has_owners ? kOwnersFormatVersion : kLogFormatVersion);
  if (is_full && has_feature(get_enabled_features(), Feature::LongHolds)) {
    snapshot.set_format_version(kLongHoldsFormatVersion);
  }
  *snapshot.mutable_revision() = to_proto(revision_);
  long_holds_.export_snapshot(snapshot);
  leases_.export_snapshot(snapshot, /*includes_owners=*/is_full, includes_release_order);
  for (const auto& [host_id, incarnation] : incarnations_) {
    proto::IncarnationSnapshot& output = *snapshot.add_incarnations();
    output.set_host_id(host_id.get_value());
    output.set_incarnation(incarnation.number);
    output.set_process_nonce(incarnation.process_nonce);
  }
  snapshot.set_next_lease_id(next_lease_id_);
  *snapshot.mutable_border_membership() = border_membership_;
  if (witness_marker_.has_position() || witness_marker_.keeps_addresses_bound()) {
    *snapshot.mutable_witness_marker() = witness_marker_;
  }
  *snapshot.mutable_leader() = leader_;
  snapshot.mutable_epoch_forks()->Add(epoch_forks_.begin(), epoch_forks_.end());
  if (history_loss_) {
    snapshot.mutable_history_loss()->set_evidence(*history_loss_);
  }
  snapshot.set_revoke_all_epoch(revoke_all_epoch_);
  snapshot.set_is_history_known(revoke_all_epoch_ != 0 &&
                                !leases_.do_new_addresses_need_probation());
  if (is_full) {
    moves_.export_snapshot(snapshot);
    snapshot.mutable_recent_request_ids()->Add(recent_request_ids_.begin(),
                                               recent_request_ids_.end());
  }
  // The concatenation of encoded messages is the encoding of their merge.
  const EncodedResources& resources = get_encoded_resources();
  std::string bytes;
  const std::string_view vms = is_full ? resources.vms : std::string_view();
  bytes.reserve(snapshot.ByteSizeLong() + resources.without_vms.size() + vms.size());
  snapshot.AppendToString(&bytes);
  bytes.append(resources.without_vms).append(vms);
  return bytes;
}

std::string ClusterState::encode_border_snapshot() const {
  std::string bytes = encode_snapshot(scope_);
  proto::Snapshot overrides;
  overrides.set_format_version(kLogFormatVersion);
  overrides.set_has_full_state(has_full_scope());
  overrides.AppendToString(&bytes);
  return bytes;
}

const ClusterState::EncodedResources& ClusterState::get_encoded_resources() const {
  if (!encoded_resources_) {
    proto::Snapshot without_vms;
    *without_vms.mutable_resources() = resources_.export_snapshot_without_vms();
    // A message on an arena does not own added elements, so it can borrow the VMs without a copy.
    google::protobuf::Arena arena;
    auto& vms = *google::protobuf::Arena::CreateMessage<proto::Snapshot>(&arena);
    auto& borrowed_vms = *vms.mutable_resources()->mutable_vms();
    for (const proto::Vm& vm : resources_.get_vms()) {
      borrowed_vms.UnsafeArenaAddAllocated(const_cast<proto::Vm*>(&vm));
    }
    encoded_resources_ = std::make_shared<EncodedResources>(
        EncodedResources{without_vms.SerializeAsString(), vms.SerializeAsString()});
  }
  return *encoded_resources_;
}

}  // namespace blocknat
