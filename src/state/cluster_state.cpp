#include "state/cluster_state.h"

#include <algorithm>

#include "base/check.h"
#include "state/features.h"
#include "state/member_addresses.h"
#include "state/resources/resource_kind.h"
#include "state/resources/vm_policy.h"

namespace blocknat {
namespace {

/// Added to the lease ID counter per new epoch. It exceeds the number of grants that a leader
/// commits ahead of the watermark, which are the only ones that a cold start can discard.
constexpr std::uint64_t kLeaseIdsPerEpoch = std::uint64_t{1} << 24;
constexpr std::uint64_t kMaxEpochIncrement = 1024;
constexpr std::uint64_t kMaxLeaseIdIncrement = std::uint64_t{1} << 52;
constexpr std::uint32_t kMinSkippedGatewayUids = 1 << 20;
constexpr std::uint64_t kMinSkippedVmUids = std::uint64_t{1} << 36;
constexpr std::size_t kMaxEpochForkCount = 256;
constexpr std::size_t kMaxRequestIdCount = 4096;

Duration get_quarantine(const proto::Gateway& gateway) {
  return std::chrono::milliseconds(std::max(gateway.udp_timeout_ms(), gateway.icmp_timeout_ms())) +
         std::chrono::milliseconds(gateway.reuse_delay_ms());
}

/// Adds the gateways and hosts whose policy the applied `change_set` may have changed.
void add_policy_changes(const ClusterState& state, const proto::ResourceChangeSet& change_set,
                        StateChanges& changes) {
  PolicyTargets targets;
  for (const proto::ResourceChange& change : change_set.changes()) {
    if (change.has_tenant() || change.has_vm_limit() || change.has_deletion()) {
      const proto::ResourceReference target = get_change_target(change);
      targets.add_resource(target.kind(), target.name());
    }
  }
  for (const proto::Gateway* gateway : targets.list_gateways(state.get_resources())) {
    changes.gateways.emplace_back(gateway->uid());
  }
  for (const proto::Vm* vm : targets.list_vms(state.get_resources())) {
    changes.hosts.emplace_back(vm->host_uid());
    for (const proto::Move* move : state.get_moves().list_vm_moves(vm->uid())) {
      changes.hosts.emplace_back(move->source().host_uid());
      changes.hosts.emplace_back(move->destination().host_uid());
    }
  }
}

}  // namespace

Status ClusterState::apply_entry(const DecodedEntry& entry, StateChanges* changes) {
  if (!entry.is_successor_of(revision_)) {
    return make_error("log entry {} is not the successor of revision {}", to_string(entry.revision),
                      to_string(revision_));
  }
  for (const proto::LogRecord& record : entry.entry.records()) {
    leases_.prefetch_blocks(record.has_grant() ? record.grant().block_keys()
                                               : record.free().block_keys());
  }
  for (const proto::LogRecord& record : entry.entry.records()) {
    BLOCKNAT_RETURN_IF_ERROR(apply_record(record, changes));
  }
  advance_revision(entry.revision);
  return {};
}

void ClusterState::advance_revision(const Revision& revision) {
  // The first entry of an epoch is a takeover and issues no lease ID.
  if (revision.epoch != revision_.epoch && revision_.sequence != 0) {
    if (epoch_forks_.size() >= kMaxEpochForkCount) {
      epoch_forks_.erase(epoch_forks_.begin());
    }
    proto::EpochFork& fork = epoch_forks_.emplace_back();
    fork.set_epoch(revision.epoch);
    *fork.mutable_fork_point() = to_proto(revision_);
    next_lease_id_ +=
        kLeaseIdsPerEpoch * std::min(revision.epoch - revision_.epoch, kMaxEpochIncrement);
  }
  revision_ = revision;
}

Status ClusterState::apply_record(const proto::LogRecord& record, StateChanges* changes) {
  StateChanges discarded_changes;
  StateChanges& output = changes != nullptr ? *changes : discarded_changes;
  switch (record.record_case()) {
    case proto::LogRecord::kTakeover:
      output.features_changed |= record.takeover().enabled_features() != get_enabled_features();
      leader_ = record.takeover();
      return {};
    case proto::LogRecord::kResourceChanges:
      apply_resource_changes(record.resource_changes(), output);
      return {};
    case proto::LogRecord::kRegistration:
      return apply_registration(record.registration(), output);
    case proto::LogRecord::kAddressAssignment:
      return apply_assignment(record.address_assignment(), output);
    case proto::LogRecord::kGrant:
      return apply_grant(record.grant(), changes);
    case proto::LogRecord::kFree:
      return apply_transitions(record.free(), BlockState::Free, changes);
    case proto::LogRecord::kFence:
      return apply_transitions(record.fence(), BlockState::Fencing, changes);
    case proto::LogRecord::kQuarantine:
      return apply_transitions(record.quarantine(), BlockState::Quarantined, changes);
    case proto::LogRecord::kBorderMembership:
      border_membership_ = record.border_membership();
      output.borders_changed = true;
      return record.has_inheritance() ? apply_inheritance(record.inheritance()) : Status();
    case proto::LogRecord::kWitnessMarker:
      witness_marker_ = record.witness_marker();
      return {};
    case proto::LogRecord::kLongHolds:
      if (record.long_holds().has_batch()) {
        output.long_hold_hosts.emplace_back(record.long_holds().batch().host_id());
      }
      return long_holds_.apply_record(record.long_holds());
    case proto::LogRecord::kMoveUpdate:
      return has_full_scope()
                 ? moves_.apply_update(record.move_update(), revision_.sequence + 1, output.hosts)
                 : Status();
    case proto::LogRecord::kHistoryLoss:
      history_loss_ = record.history_loss().evidence();
      return {};
    case proto::LogRecord::kRevokeAll:
      apply_revoke_all(record.revoke_all(), output);
      return {};
    case proto::LogRecord::RECORD_NOT_SET:
      break;
  }
  return make_error("log record after revision {} has an unknown type", to_string(revision_));
}

const proto::Border* ClusterState::find_member_border(std::string_view name) const {
  for (const proto::Border& member : border_membership_.members()) {
    if (member.name() == name) {
      return &member;
    }
  }
  return nullptr;
}

Incarnation ClusterState::get_incarnation(HostId host_id) const {
  const auto iterator = incarnations_.find(host_id);
  return iterator == incarnations_.end() ? Incarnation{} : iterator->second;
}

AddressUse ClusterState::get_address_use(Ipv4Address address) const {
  const auto iterator = inactive_addresses_.find(address);
  return iterator == inactive_addresses_.end() ? AddressUse::Active : iterator->second;
}

bool ClusterState::can_reassign_address(const AddressBlocks& blocks, bool is_removal) const {
  if (blocks.free_count == blocks.blocks.size()) {
    return true;
  }
  return !is_removal && has_feature(get_enabled_features(), Feature::EarlyReclaim) &&
         leases_.get_unowned_count() == 0 &&
         std::ranges::none_of(blocks.blocks, [](const Block& block) {
           return block.state == BlockState::Leased || block.state == BlockState::Fencing;
         });
}

Duration ClusterState::get_quarantine_duration(BlockKey key) const {
  const AddressBlocks& blocks = *leases_.find_address(key.address);
  // The probation protects the flows that a RevokeAll has ended, but not those of another gateway.
  const bool ends_early =
      has_feature(get_enabled_features(), Feature::EarlyReclaim) &&
      (leases_.find_block(key)->host_id.is_valid() || !blocks.has_moved_quarantine);
  return ends_early ? blocks.reuse_delay : blocks.quarantine;
}

bool ClusterState::is_attached(HostId host_id, VmId vm_id) const {
  const auto has_id = [&](const proto::Vm* vm) { return VmId(vm->attachment_id()) == vm_id; };
  return std::ranges::any_of(resources_.list_vms(resources_.get_host_vm_uids(host_id.get_value())),
                             has_id) ||
         std::ranges::any_of(moves_.list_host_moves(host_id), [&](const proto::Move* move) {
           return has_id(&move->source()) || has_id(&move->destination());
         });
}

bool ClusterState::awaits_long_holds(BlockKey key) const {
  const Block& block = *leases_.find_block(key);
  const LeaseOwners owners = leases_.get_owners(block);
  return moves_.awaits_long_holds(block.host_id, {owners.data(), owners.size()});
}

void ClusterState::apply_resource_changes(const proto::ResourceChangeSet& change_set,
                                          StateChanges& changes) {
  if (change_set.request_id() != 0 && scope_ == StateScope::Full) {
    recent_request_ids_.push_back(change_set.request_id());
    if (recent_request_ids_.size() > kMaxRequestIdCount) {
      recent_request_ids_.pop_front();
    }
  }
  if (change_set.changes().empty()) {
    return;
  }
  const std::size_t previous_gateway_count = changes.gateways.size();
  for (const proto::ResourceChange& change : change_set.changes()) {
    if (is_vm_change(change)) {
      apply_vm_change(change, changes);
      continue;
    }
    changes.settings_changed |= change.has_settings();
    changes.borders_changed |= change.has_border();
    if (change.has_host()) {
      const HostId host_id = changes.hosts.emplace_back(change.host().uid());
      for (const proto::Move* move : moves_.list_host_moves(host_id)) {
        changes.hosts.push_back(get_peer_id(*move, host_id));
      }
      changes.host_declarations_changed = true;
    } else if (change.has_gateway()) {
      changes.gateways.emplace_back(change.gateway().uid());
    } else if (change.has_deletion()) {
      apply_deletion(change.deletion(), changes);
    }
    resources_.apply_change(change);
  }
  if (changes.gateways.size() != previous_gateway_count) {
    refresh_addresses();
  }
  add_policy_changes(*this, change_set, changes);
  if (changes.borders_changed) {
    refresh_border_members();
  }
}

void ClusterState::apply_vm_change(const proto::ResourceChange& change, StateChanges& changes) {
  if (scope_ == StateScope::Border) {
    return;
  }
  const std::string& name = change.has_vm() ? change.vm().name() : change.deletion().name();
  VmChange vm_change{.previous = resources_.get_vms().share_by_name(name)};
  resources_.apply_change(change);
  vm_change.current = resources_.get_vms().share_by_name(name);
  for (const proto::Vm* vm : {vm_change.previous.get(), vm_change.current.get()}) {
    if (vm != nullptr) {
      changes.hosts.emplace_back(vm->host_uid());
    }
  }
  if (vm_change.previous || vm_change.current) {
    changes.vms.push_back(std::move(vm_change));
  }
}

void ClusterState::apply_deletion(const proto::ResourceReference& deletion, StateChanges& changes) {
  if (deletion.kind() == proto::RESOURCE_KIND_BORDER) {
    changes.borders_changed = true;
  } else if (deletion.kind() == proto::RESOURCE_KIND_GATEWAY) {
    if (const auto* gateway = resources_.get_gateways().find_by_name(deletion.name())) {
      changes.gateways.emplace_back(gateway->uid());
    }
  } else if (deletion.kind() == proto::RESOURCE_KIND_HOST) {
    if (const auto* host = resources_.get_hosts().find_by_name(deletion.name())) {
      const HostId host_id(host->uid());
      revoke_host_leases(host_id, /*skip_rounds=*/false, changes);
      moves_.end_host_moves(host_id, changes.hosts);
      incarnations_.erase(host_id);
      long_holds_.forget_host(host_id);
      changes.hosts.push_back(host_id);
      changes.host_declarations_changed = true;
    }
  }
}

Status ClusterState::apply_registration(const proto::Registration& registration,
                                        StateChanges& changes) {
  if (resources_.get_hosts().find_by_uid(registration.host_id()) == nullptr) {
    return make_error("registration names undeclared host_id={}", registration.host_id());
  }
  const HostId host_id(registration.host_id());
  revoke_host_leases(host_id, registration.predecessor_dead(), changes);
  moves_.end_host_moves(host_id, changes.hosts);
  incarnations_[host_id] = {.number = next_lease_id_++,
                            .process_nonce = registration.process_nonce()};
  changes.hosts.push_back(host_id);
  return {};
}

Status ClusterState::apply_assignment(const proto::AddressAssignment& assignment,
                                      StateChanges& changes) {
  const Ipv4Address address(assignment.address());
  std::vector<BlockKey> quarantined_keys;
  std::uint32_t previous_block_size = 0;
  Duration previous_quarantine{};
  if (const AddressBlocks* previous = leases_.find_address(address);
      previous != nullptr && can_reassign_address(*previous, assignment.gateway_id() == 0)) {
    previous_block_size = previous->block_size;
    previous_quarantine = previous->quarantine;
    quarantined_keys = free_quarantined_blocks(*previous, changes);
    // The next gateway does not know this one's timeouts.
    leases_.extend_probation(address, previous->quarantine);
  }
  BLOCKNAT_RETURN_IF_ERROR(
      leases_.assign_address(address, GatewayId(assignment.gateway_id()), assignment.block_size()));
  for (const BlockKey ports : quarantined_keys) {
    for (const BlockKey key :
         leases_.quarantine_moved_ports(ports, previous_block_size, previous_quarantine)) {
      record_block_change(key, BlockState::Free, BlockState::Quarantined, &changes);
    }
  }
  inactive_addresses_.erase(address);
  changes.addresses.push_back(address);
  if (const AddressBlocks* blocks = leases_.find_address(address)) {
    refresh_address(*blocks);
    changes.gateways.push_back(blocks->gateway_id);
  }
  return {};
}

std::vector<BlockKey> ClusterState::free_quarantined_blocks(const AddressBlocks& blocks,
                                                            StateChanges& changes) {
  std::vector<BlockKey> keys;
  for (std::size_t index = 0; index < blocks.blocks.size(); ++index) {
    if (blocks.blocks[index].state == BlockState::Quarantined) {
      keys.push_back(blocks.get_key(index));
      BLOCKNAT_CHECK(change_block_state(keys.back(), BlockState::Free, &changes).has_value());
    }
  }
  return keys;
}

Status ClusterState::apply_grant(const proto::Grant& grant, StateChanges* changes) {
  const std::optional<LeaseOwners> owners = decode_owners(to_span(grant.vm_ids()));
  const std::optional<LeaseOwners> former_owners = decode_owners(to_span(grant.former_vm_ids()));
  if (!owners || !former_owners || !incarnations_.contains(HostId(grant.host_id()))) {
    return make_error("grant names unregistered host_id={}, or has invalid vm_ids",
                      grant.host_id());
  }
  LeaseTerms terms{.host_id = HostId(grant.host_id()),
                   .owners = scope_ == StateScope::Full ? *owners : LeaseOwners(),
                   .is_reissued = grant.reissued() || grant.transferred(),
                   .is_transferred = grant.transferred()};
  if (!former_owners->empty()) {
    terms.former_owners = scope_ == StateScope::Full ? *former_owners : LeaseOwners();
  }
  for (const std::uint64_t block_key : grant.block_keys()) {
    const BlockKey key = BlockKey::from_integer(block_key);
    if (terms.is_reissued) {
      record_block_change(key, std::nullopt, BlockState::Free, changes);
    }
    terms.lease_id = LeaseId(next_lease_id_++);
    BLOCKNAT_RETURN_IF_ERROR(leases_.grant_block(key, terms));
    record_block_change(key, BlockState::Free, BlockState::Leased, changes);
  }
  return {};
}

Status ClusterState::apply_transitions(const proto::BlockList& blocks, BlockState state,
                                       StateChanges* changes) {
  for (const std::uint64_t block_key : blocks.block_keys()) {
    BLOCKNAT_RETURN_IF_ERROR(change_block_state(BlockKey::from_integer(block_key), state, changes,
                                                blocks.needs_probation()));
  }
  return {};
}

void ClusterState::apply_revoke_all(const proto::RevokeAll& revoke_all, StateChanges& changes) {
  leases_.revoke_all_blocks(revoke_all.is_history_known());
  incarnations_.clear();
  moves_ = {};
  history_loss_.reset();
  witness_marker_.set_keeps_addresses_bound(are_addresses_bound(witness_marker_));
  // The lost history may have had other witnesses.
  witness_marker_.set_settled(false);
  witness_marker_.clear_previous_witnesses();
  const std::uint64_t increment = std::min(revoke_all.lease_id_increment(), kMaxLeaseIdIncrement);
  next_lease_id_ += increment;
  resources_.skip_uids(kMinSkippedGatewayUids + increment % kMinSkippedGatewayUids,
                       kMinSkippedVmUids + increment % kMinSkippedVmUids);
  revoke_all_epoch_ = revoke_all.epoch();
  changes.reloaded = true;
}

Status ClusterState::apply_inheritance(const proto::Inheritance& inheritance) {
  leases_.inherit_probations(inheritance.probations());
  if (inheritance.are_addresses_bound()) {
    witness_marker_.set_keeps_addresses_bound(true);
  }
  // An inherited member that is not declared has a UID from the replaced history.
  for (const auto* members :
       {&border_membership_.members(), &border_membership_.previous_members()}) {
    for (const proto::Border& member : *members) {
      const std::uint32_t last_uid = resources_.get_last_uids().border;
      resources_.skip_uids(std::max(last_uid, member.uid()) - last_uid, 0);
    }
  }
  return long_holds_.add_holds(inheritance.long_holds(), to_milliseconds(long_holds_.get_clock()));
}

Status ClusterState::change_block_state(BlockKey key, BlockState state, StateChanges* changes,
                                        bool needs_probation) {
  record_block_change(key, std::nullopt, state, changes);
  std::optional<Duration> probation;
  if (const Block* block = leases_.find_block(key);
      block != nullptr && (needs_probation || block->state != BlockState::Leased)) {
    probation = leases_.find_address(key.address)->quarantine;
  }
  return leases_.change_block_state(key, state, probation);
}

void ClusterState::record_block_change(BlockKey key, std::optional<BlockState> previous_state,
                                       BlockState state, StateChanges* changes) const {
  const Block* block = changes != nullptr ? leases_.find_block(key) : nullptr;
  if (block == nullptr) {
    return;
  }
  const AddressBlocks& blocks = *leases_.find_address(key.address);
  changes->blocks.push_back(
      {.key = key,
       .lease_id = block->lease_id,
       .host_id = block->host_id,
       .gateway_id = blocks.gateway_id,
       .block_size = static_cast<std::uint16_t>(blocks.block_size),
       .previous_state = previous_state.value_or(block->state),
       .state = state,
       .owners = scope_ == StateScope::Full ? leases_.get_owners(*block) : LeaseOwners()});
}

void ClusterState::revoke_host_leases(HostId host_id, bool skip_rounds, StateChanges& changes) {
  if (!incarnations_.contains(host_id)) {
    return;
  }
  for (const BlockKey key : leases_.list_leased_blocks(host_id)) {
    BLOCKNAT_CHECK(change_block_state(key, BlockState::Fencing, &changes).has_value());
    if (skip_rounds) {
      BLOCKNAT_CHECK(change_block_state(key, BlockState::Quarantined, &changes).has_value());
    }
  }
}

void ClusterState::refresh_address(const AddressBlocks& blocks) {
  const std::uint32_t address = blocks.address.get_value();
  const auto* gateway = resources_.get_gateways().find_by_uid(blocks.gateway_id.get_value());
  if (gateway != nullptr) {
    leases_.update_delays(blocks.address, get_quarantine(*gateway),
                          gateway->reuse_delay_ms() * 1ms);
  }
  if (gateway == nullptr ||
      !std::binary_search(gateway->addresses().begin(), gateway->addresses().end(), address)) {
    inactive_addresses_[blocks.address] = AddressUse::Withdrawn;
    return;
  }
  for (const proto::AddressDrain& drain : gateway->draining_addresses()) {
    if (drain.address() == address) {
      inactive_addresses_[blocks.address] = AddressUse::Draining;
    }
  }
}

void ClusterState::refresh_addresses() {
  inactive_addresses_.clear();
  for (const auto& [address, blocks] : leases_.get_addresses()) {
    refresh_address(blocks);
  }
}

void ClusterState::refresh_border_members() {
  for (proto::Border& member : *border_membership_.mutable_members()) {
    if (const auto* declared = resources_.get_borders().find_by_uid(member.uid())) {
      member = *declared;
    } else {
      member.set_drained(true);
    }
  }
}

}  // namespace blocknat
