#include "protocol/wire_fields.h"
#include "state/cluster_state.h"
#include "state/features.h"
#include "state/snapshot_parts.h"

namespace blocknat {
namespace {

constexpr std::uint64_t kMaxNextLeaseId = std::uint64_t{1} << 63;
constexpr std::size_t kTypicalLeaseBytes = 8;
/// Space for the fields that encode_border_snapshot appends.
constexpr std::size_t kMaxOverrideBytes = 16;

std::size_t count_bytes(std::span<const std::string> parts) {
  std::size_t byte_count = 0;
  for (const std::string& part : parts) {
    byte_count += part.size();
  }
  return byte_count;
}

void move_parts(std::span<std::string> parts, std::string& bytes) {
  for (std::string& part : parts) {
    bytes += std::string(std::move(part));
  }
}

}  // namespace

Result<ClusterState> ClusterState::decode_snapshot(std::string_view encoded_snapshot,
                                                   StateScope scope, TaskRunner& runner) {
  BLOCKNAT_ASSIGN_OR_RETURN(parts, split_snapshot(encoded_snapshot));
  const proto::Snapshot& snapshot = parts.message;
  if (snapshot.next_lease_id() > kMaxNextLeaseId) {
    return make_error("snapshot has the invalid next_lease_id={}", snapshot.next_lease_id());
  }
  ClusterState state(snapshot.has_full_state() ? StateScope::Full : scope);
  const auto import_part = [&](std::size_t part_index) -> Status {
    if (part_index == 0) {
      return LeaseMap::import_snapshot(snapshot, parts.host_blocks, state.has_full_scope(), runner)
          .map([&](LeaseMap&& leases) { state.leases_ = std::move(leases); });
    }
    state.resources_ = ResourceSet(snapshot.resources());
    if (scope == StateScope::Border && state.has_full_scope()) {
      state.resources_.import_opaque_vms(parts.vms);
    }
    return scope == StateScope::Full ? state.resources_.import_vms(parts.vms, runner) : Status();
  };
  BLOCKNAT_RETURN_IF_ERROR(runner.run_fallible_parts(2, import_part));
  BLOCKNAT_RETURN_IF_ERROR(state.long_holds_.import_snapshot(snapshot));
  state.revision_ = from_proto(snapshot.revision());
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
  if (state.has_full_scope()) {
    state.recent_request_ids_.assign(snapshot.recent_request_ids().begin(),
                                     snapshot.recent_request_ids().end());
    BLOCKNAT_RETURN_IF_ERROR(state.moves_.import_snapshot(snapshot));
  }
  state.refresh_addresses();
  return state;
}

std::string ClusterState::encode_snapshot(StateScope scope, bool includes_release_order,
                                          TaskRunner& runner) const {
  proto::Snapshot snapshot;
  const bool is_full = scope == StateScope::Full;
  const bool has_owners = is_full && has_feature(get_enabled_features(), Feature::VmLeases);
  snapshot.set_format_version(has_owners ? kOwnersFormatVersion : kLogFormatVersion);
  const LeaseEncoding encoding{
      .includes_owners = is_full,
      .includes_release_order = includes_release_order,
      .is_packed = has_feature(get_enabled_features(), Feature::LongHolds)};
  if (encoding.is_packed) {
    snapshot.set_format_version(kLongHoldsFormatVersion);
  }
  *snapshot.mutable_revision() = to_proto(revision_);
  long_holds_.export_snapshot(snapshot);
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
  std::array<std::string, kParallelPartCount> host_blocks;
  std::array<std::string, kParallelPartCount> vms;
  runner.run_in_parallel(kParallelPartCount + 1, [&](std::size_t part_index) {
    if (part_index == kParallelPartCount) {
      leases_.export_snapshot(snapshot, encoding);
      *snapshot.mutable_resources() = resources_.export_snapshot_without_vms();
      return;
    }
    host_blocks[part_index] = leases_.encode_host_blocks(encoding, part_index);
    vms[part_index] = is_full ? resources_.encode_vms(part_index) : "";
  });
  const std::size_t vm_bytes = count_bytes(vms);
  std::string vms_header;
  append_field_header(proto::Snapshot::kResourcesFieldNumber, vm_bytes, vms_header);
  std::string bytes;
  bytes.reserve(snapshot.ByteSizeLong() + count_bytes(host_blocks) + vms_header.size() + vm_bytes +
                kMaxOverrideBytes);
  snapshot.AppendToString(&bytes);
  move_parts(host_blocks, bytes);
  bytes += vms_header;
  move_parts(vms, bytes);
  return bytes;
}

std::string ClusterState::encode_border_snapshot(TaskRunner& runner) const {
  std::string bytes = encode_snapshot(scope_, /*includes_release_order=*/false, runner);
  proto::Snapshot overrides;
  if (!has_feature(get_enabled_features(), Feature::LongHolds)) {
    overrides.set_format_version(kLogFormatVersion);
  }
  overrides.set_has_full_state(has_full_scope());
  overrides.AppendToString(&bytes);
  return bytes;
}

std::size_t ClusterState::estimate_snapshot_bytes() const {
  return (leases_.get_leased_count() + leases_.get_revoked_count()) * kTypicalLeaseBytes +
         resources_.estimate_vm_bytes();
}

}  // namespace blocknat
