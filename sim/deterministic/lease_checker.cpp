#include "sim/deterministic/lease_checker.h"

#include "agent/nat/vm.h"
#include "base/check.h"
#include "sim/deterministic/world.h"

namespace blocknat::deterministic {
namespace {

/// The blocks of a predecessor that is proved dead are quarantined without such a record.
bool has_quarantine_record(const proto::LogEntry& entry, BlockKey key) {
  return std::ranges::any_of(entry.records(), [&](const proto::LogRecord& record) {
    return std::ranges::count(record.quarantine().block_keys(), key.to_integer()) > 0;
  });
}

bool has_transfer_record(const proto::LogEntry& entry, BlockKey key) {
  return std::ranges::any_of(entry.records(), [&](const proto::LogRecord& record) {
    return record.grant().transferred() &&
           std::ranges::count(record.grant().block_keys(), key.to_integer()) > 0;
  });
}

}  // namespace

void LeaseChecker::check_borders() {
  for (const BorderNode& border : world_.borders) {
    if (fenced_leases_.empty() || !border.is_forwarding()) {
      continue;
    }
    const border::TableInstaller& table = border.get_core().get_installed_table();
    if (std::exchange(checked_digests_[border.get_index()], table.get_digest()) ==
        table.get_digest()) {
      continue;
    }
    for (const border::InstalledLease& lease : table.list_leases()) {
      if (fenced_leases_.contains(lease.lease_id)) {
        world_.report_violation(
            "unfenced_border: {} at revision {} forwards lease {}", border.get_name(),
            to_string(border.get_core().get_state().get_revision()), lease.lease_id.get_value());
      }
    }
  }
}

void LeaseChecker::check_holders() {
  std::map<BlockKey, LeaseId> usable_leases;
  for (const HostNode& host : world_.hosts) {
    if (!host.is_alive()) {
      continue;
    }
    for (const nat::LeaseConfig& lease : host.get_agent().get_translator().list_leases()) {
      if (nat::is_lease_alias(lease.id)) {
        continue;
      }
      if (transferred_leases_.contains(lease.id)) {
        check_seal(host, lease);
        continue;
      }
      if (!lease_holders_.contains(lease.id) ||
          lease_holders_.at(lease.id) != host.get_agent().get_host_id()) {
        world_.report_violation("ungranted_lease: {} holds lease {}", host.get_name(),
                                lease.id.get_value());
      }
      const BlockKey key{lease.address, lease.first_port};
      if (!fenced_leases_.contains(lease.id) && !usable_leases.emplace(key, lease.id).second) {
        world_.report_violation("double_issued: leases {} and {} are held on one block",
                                usable_leases.at(key).get_value(), lease.id.get_value());
      }
    }
  }
}

void LeaseChecker::record_seals(const HostNode& host) {
  for (const auto& [lease_id, listed] : host.get_agent().get_view().get_leases()) {
    const nat::Lease* lease = host.get_agent().get_translator().get_leases().find_lease(lease_id);
    if (lease != nullptr && lease->was_sealed) {
      sealed_leases_.insert(lease_id);
    }
  }
}

void LeaseChecker::check_seal(const HostNode& host, const nat::LeaseConfig& lease) {
  const nat::Vm* vm = host.get_agent().get_translator().find_vm(lease.vm_ids.at(0));
  if (lease.state != nat::LeaseState::Withdrawn && vm != nullptr && !vm->is_frozen()) {
    world_.report_violation("unsealed_transfer: {} still translates on lease {}", host.get_name(),
                            lease.id.get_value());
  }
}

void LeaseChecker::check_outbound_packet(std::span<const std::uint8_t> bytes) {
  const std::optional<TaggedPacket> packet = decode_packet(bytes);
  if (!packet || packet->flow_id == 0) {
    return;
  }
  // A guest that migrates may use the lease of an earlier host.
  const std::vector<HostNode*>& hosts = world_.workload.list_hosts(packet->flow_id);
  const std::string& host_name = hosts.back()->get_name();
  LeaseId lease_id;
  for (const HostNode* host : hosts) {
    lease_id = std::max(lease_id, find_lease(host->get_name(), packet->source));
  }
  if (!lease_id.is_valid() || fenced_leases_.contains(lease_id)) {
    world_.report_violation("fenced_packet: {} sent from {} without a lease", host_name,
                            to_string(packet->source));
  }
}

void LeaseChecker::accept_loss_after(std::uint64_t sequence) {
  const auto first_lost = revealed_revisions_.upper_bound({restore_epochs_.size(), sequence});
  if (first_lost != revealed_revisions_.end()) {
    world_.count_event("forced cold starts whose controllers lack a revealed commit");
  }
  losable_revisions_ = {first_lost, revealed_revisions_.end()};
  revealed_revisions_.erase(first_lost, revealed_revisions_.end());
}

void LeaseChecker::accept_restore(std::uint64_t epoch, const store::LogHead& head) {
  restore_epochs_.insert(epoch);
  restored_hashes_.insert(head.hash);
}

void LeaseChecker::record_proposal(std::string_view encoded_entry) {
  const DecodedEntry decoded = decode_entry(encoded_entry).value();
  proposed_entries_.emplace(decoded.revision.hash, decoded);
  for (const proto::LogRecord& record : decoded.entry.records()) {
    for (const std::uint64_t key : record.fence().block_keys()) {
      for (const HostNode& host : world_.hosts) {
        if (world_.workload.may_revoke_host(host)) {
          justified_fences_[{host.get_name(), BlockKey::from_integer(key)}] =
              decoded.revision.sequence;
        }
      }
    }
  }
}

bool LeaseChecker::is_revocation_justified(LeaseId lease_id) const {
  const auto origin = lease_origins_.find(lease_id);
  if (origin == lease_origins_.end()) {
    return false;
  }
  const auto fence = justified_fences_.find(origin->second.block);
  return fence != justified_fences_.end() && fence->second > origin->second.sequence;
}

LeaseId LeaseChecker::find_lease(const std::string& host_name, Endpoint endpoint) {
  const std::vector<BlockChange>& grants = host_grants_[host_name];
  const auto grant = std::find_if(grants.rbegin(), grants.rend(), [&](const BlockChange& block) {
    const unsigned port_offset = endpoint.port - block.key.first_port;
    return block.key.address == endpoint.address && port_offset < block.block_size;
  });
  return grant == grants.rend() ? LeaseId() : grant->lease_id;
}

void LeaseChecker::handle_state_reloaded(const ClusterState& state) {
  std::vector<const DecodedEntry*> entries;
  for (auto entry = proposed_entries_.find(state.get_revision().hash);
       entry != proposed_entries_.end() &&
       entry->second.revision.sequence > checked_state_.get_revision().sequence;
       entry = proposed_entries_.find(entry->second.entry.previous_hash())) {
    entries.push_back(&entry->second);
  }
  if (!entries.empty() && entries.back()->is_successor_of(checked_state_.get_revision())) {
    ClusterState replayed_state = checked_state_;
    for (; !entries.empty(); entries.pop_back()) {
      StateChanges changes;
      BLOCKNAT_CHECK(replayed_state.apply_entry(*entries.back(), &changes).has_value());
      handle_entry_revealed(*entries.back(), changes, replayed_state);
    }
  }
  if (record_revision(state)) {
    checked_state_ = state;
  }
}

void LeaseChecker::handle_entry_revealed(const DecodedEntry& entry, const StateChanges& changes,
                                         const ClusterState& state) {
  if (!record_revision(state)) {
    return;
  }
  if (entry.is_successor_of(checked_state_.get_revision())) {
    BLOCKNAT_CHECK(checked_state_.apply_entry(entry, nullptr).has_value());
  } else {
    checked_state_ = state;
  }
  if (std::ranges::any_of(entry.entry.records(), &proto::LogRecord::has_revoke_all)) {
    world_.streams.forget_lost_streams();
  }
  record_interfaces(state);
  for (const BlockChange& change : changes.blocks) {
    world_.trace("revision {}: lease {} of host {} on {}:{} is {}", to_string(entry.revision),
                 change.lease_id.get_value(), change.host_id.get_value(),
                 to_string(change.key.address), change.key.first_port, to_string(change.state));
    if (change.state == BlockState::Leased) {
      record_grant(change, state.get_leases(), has_transfer_record(entry.entry, change.key));
      const std::string& host_name =
          state.get_resources().get_hosts().find_by_uid(change.host_id.get_value())->name();
      host_grants_[host_name].push_back(change);
      lease_origins_[change.lease_id] = {{host_name, change.key}, entry.revision.sequence};
    } else if (change.state == BlockState::Free && change.previous_state == BlockState::Leased) {
      world_.streams.record_release(change.lease_id);
      if (sealed_leases_.contains(change.lease_id) &&
          !has_transfer_record(entry.entry, change.key)) {
        world_.report_violation("freed_sealed_block: lease {} is released without a revocation",
                                change.lease_id.get_value());
      }
    } else if (change.state == BlockState::Quarantined &&
               has_quarantine_record(entry.entry, change.key)) {
      // After a forced cold start, `change` names no lease.
      fenced_leases_.insert(last_grants_[change.key].lease_id);
      checked_digests_.clear();
      world_.count_event("fenced leases");
    }
  }
}

bool LeaseChecker::record_revision(const ClusterState& state) {
  const Revision& revision = state.get_revision();
  check_probations(state);
  if (restored_hashes_.contains(revision.hash)) {
    return false;
  }
  const HistoryPosition position{
      std::distance(restore_epochs_.begin(), restore_epochs_.upper_bound(revision.epoch)),
      revision.sequence};
  const auto [known, is_new] = revealed_revisions_.emplace(position, revision);
  if (known->second != revision) {
    world_.report_violation("lost_commit: revision {} replaces the revealed revision {}",
                            to_string(revision), to_string(known->second));
  }
  if (state.get_history_loss()) {
    world_.report_violation("history_loss_alert: {}", *state.get_history_loss());
  }
  const auto losable = losable_revisions_.find(position);
  return is_new && (losable == losable_revisions_.end() || losable->second != revision);
}

void LeaseChecker::check_probations(const ClusterState& state) {
  Duration total{};
  state.get_leases().get_probations().visit_durations(
      [&](Ipv4Address /*address*/, Duration duration) { total += duration; });
  const Duration known_total =
      probation_durations_.emplace(state.get_revision().hash, total).first->second;
  if (known_total != total) {
    world_.report_violation("diverged_state: revision {} has probations of both {} and {}",
                            to_string(state.get_revision()), format_duration(known_total),
                            format_duration(total));
  }
}

void LeaseChecker::record_interfaces(const ClusterState& state) {
  const auto record_vm = [this](const proto::Vm& vm) {
    vm_interfaces_.try_emplace(VmId(vm.attachment_id()), vm.interface());
  };
  for (const proto::Vm& vm : state.get_resources().get_vms()) {
    record_vm(vm);
  }
  // The middle of two moves can own a lease without ever being declared.
  for (const auto& [move_id, move] : state.get_moves().get_moves()) {
    record_vm(move.destination());
  }
}

void LeaseChecker::check_same_guests(const BlockChange& grant, const LeaseOwners& previous_owners) {
  const auto has_same_guest = [&](VmId vm_id, VmId previous_id) {
    return !vm_id.is_valid() || vm_interfaces_[vm_id] == vm_interfaces_[previous_id];
  };
  if (!std::ranges::equal(grant.owners, previous_owners, has_same_guest)) {
    world_.report_violation("foreign_takeover: lease {} skips the quarantine of another guest",
                            grant.lease_id.get_value());
  }
}

void LeaseChecker::record_grant(const BlockChange& change, const LeaseMap& leases,
                                bool is_transfer) {
  if (!lease_holders_.emplace(change.lease_id, change.host_id).second) {
    world_.report_violation("double_issued: lease {} is granted again",
                            change.lease_id.get_value());
  }
  const BlockChange previous_grant = std::exchange(last_grants_[change.key], change);
  world_.count_event("grants");
  if (is_transfer) {
    transferred_leases_.insert(previous_grant.lease_id);
    world_.count_event("transferred blocks");
    return;
  }
  // A VM may get its own block back at once, and on another host for TCP.
  if (change.owners.empty() || change.owners != previous_grant.owners) {
    const HostBlock* block = leases.find_host_block(change.host_id, change.lease_id);
    const bool is_takeover = block != nullptr && block->is_reissued;
    if (is_takeover) {
      world_.count_event("blocks taken over on another host");
      check_same_guests(change, previous_grant.owners);
    }
    world_.internet.check_block_idle(change.key.get_endpoint(), change.block_size,
                                     leases.needs_probation(change.key, change.block_size)
                                         ? leases.get_probation_duration(change.key.address)
                                         : 0s,
                                     /*checks_tcp=*/!is_takeover);
  }
  if (previous_grant.host_id.is_valid() && previous_grant.host_id != change.host_id) {
    world_.count_event("blocks granted to another host");
  }
}

}  // namespace blocknat::deterministic
