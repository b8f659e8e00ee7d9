#include "controller/allocation/address_reconciler.h"

#include <algorithm>

#include "state/permit_rules.h"
#include "state/resources/source_rules.h"

namespace blocknat::controller {
namespace {

constexpr std::size_t kMaxAssignmentsPerEntry = 8192;
/// The other addresses wait for later entries. It is below the size at which commands would wait.
constexpr std::size_t kMaxInactiveAddressBytes = std::size_t{128} << 10;

/// A null `gateway` removes the address.
proto::LogRecord make_assignment(std::uint32_t address, const proto::Gateway* gateway) {
  proto::LogRecord record;
  proto::AddressAssignment& assignment = *record.mutable_address_assignment();
  assignment.set_address(address);
  if (gateway != nullptr) {
    assignment.set_gateway_id(gateway->uid());
    assignment.set_block_size(gateway->block_size());
  }
  return record;
}

/// A reassignment erases the owners by which a failed move keeps its blocks quarantined (S13).
bool awaits_long_holds(const ClusterState& state, const AddressBlocks& blocks) {
  for (std::size_t index = 0; index < blocks.blocks.size(); ++index) {
    if (const BlockKey key = blocks.get_key(index);
        state.get_leases().find_block(key)->state == BlockState::Quarantined &&
        state.awaits_long_holds(key)) {
      return true;
    }
  }
  return false;
}

bool is_drain_complete(const LeaseMap& leases, const proto::AddressDrain& drain,
                       WallTime wall_time) {
  const AddressBlocks* blocks = leases.find_address(Ipv4Address(drain.address()));
  return wall_time.has_reached(drain.deadline_unix_ms()) || blocks == nullptr ||
         std::ranges::count(blocks->blocks, BlockState::Leased, &Block::state) == 0;
}

void plan_drain_completion(const LeaseMap& leases, const proto::Gateway& gateway,
                           WallTime wall_time, std::vector<proto::LogRecord>& records) {
  proto::Gateway updated = gateway;
  updated.clear_draining_addresses();
  for (const proto::AddressDrain& drain : gateway.draining_addresses()) {
    if (is_drain_complete(leases, drain, wall_time)) {
      remove_gateway_address(updated, drain.address());
    } else {
      *updated.add_draining_addresses() = drain;
    }
  }
  if (updated.draining_addresses_size() != gateway.draining_addresses_size()) {
    updated.set_generation(gateway.generation() + 1);
    proto::ResourceChangeSet& change_set = *records.emplace_back().mutable_resource_changes();
    change_set.set_actor("controller");
    change_set.set_time_unix_ms(wall_time.unix_ms);
    *change_set.add_changes()->mutable_gateway() = std::move(updated);
  }
}

/// Returns whether no border forwards a lease from before the last RevokeAll.
bool is_replaced_history_fenced(const ClusterState& state) {
  const LeaseMap& leases = state.get_leases();
  if (state.get_border_membership().has_verification()) {
    return false;
  }
  // Without a block to fence, only the first set of witnesses passes the rounds.
  return leases.get_addresses().empty()
             ? state.get_revoke_all_epoch() == 0 || is_established(state.get_witness_marker())
             : leases.get_unowned_count() == 0 || leases.get_fencing_count() == 0;
}

}  // namespace

std::vector<proto::LogRecord> AddressReconciler::plan_new_assignments(MonotonicTime current_time) {
  const ClusterState& state = view_.get_state();
  const LeaseMap& leases = state.get_leases();
  if (!fence_end_time_ && is_replaced_history_fenced(state)) {
    fence_end_time_ = current_time;
  }
  const bool has_quarantine_ended =
      state.get_revoke_all_epoch() == 0 ||
      (!leases.get_addresses().empty() && leases.get_unowned_count() == 0);
  std::vector<proto::LogRecord> records;
  has_waiting_addresses_ = !fence_end_time_;
  for (const proto::Gateway& gateway : state.get_resources().get_gateways()) {
    for (const std::uint32_t address : gateway.addresses()) {
      if (leases.find_address(Ipv4Address(address)) != nullptr) {
        continue;
      }
      const bool was_unused = !leases.do_new_addresses_need_probation() &&
                              !leases.get_probations().contains_address(Ipv4Address(address));
      const bool may_assign =
          fence_end_time_ && (has_quarantine_ended || was_unused ||
                              current_time - *fence_end_time_ >= gateway.reuse_delay_ms() * 1ms);
      has_waiting_addresses_ |= !may_assign;
      if (may_assign && records.size() < kMaxAssignmentsPerEntry) {
        records.push_back(make_assignment(address, &gateway));
      }
    }
  }
  return records;
}

std::vector<proto::LogRecord> AddressReconciler::plan_inactive_addresses(
    WallTime wall_time, MonotonicTime current_time) {
  const ClusterState& state = view_.get_state();
  const ResourceSet& resources = state.get_resources();
  std::vector<proto::LogRecord> records;
  std::set<GatewayId> draining_gateways;
  std::map<Ipv4Address, Withdrawal> withdrawals;
  std::size_t byte_count = 0;
  auto has_space = [&, measured_count = std::size_t{0}]() mutable {
    for (; measured_count < records.size(); ++measured_count) {
      byte_count += records[measured_count].ByteSizeLong();
    }
    return byte_count < kMaxInactiveAddressBytes;
  };
  for (const auto& [address, use] : state.get_inactive_addresses()) {
    if (!has_space()) {
      withdrawals.insert(withdrawals_.lower_bound(address), withdrawals_.end());
      break;
    }
    const AddressBlocks& blocks = *state.get_leases().find_address(address);
    const proto::Gateway* next_gateway = resources.find_address_gateway(address.get_value());
    if (use == AddressUse::Draining) {
      draining_gateways.insert(blocks.gateway_id);
    } else if (state.can_reassign_address(blocks, /*is_removal=*/next_gateway == nullptr) &&
               !awaits_long_holds(state, blocks)) {
      records.push_back(make_assignment(address.get_value(), next_gateway));
    } else {
      const Withdrawal new_withdrawal{state.get_revision(), current_time};
      const auto entry = withdrawals_.try_emplace(address, new_withdrawal).first;
      withdrawals.insert(*entry);
      plan_revocations(blocks, entry->second, current_time, records);
    }
  }
  withdrawals_ = std::move(withdrawals);
  for (const GatewayId gateway_id : draining_gateways) {
    if (!has_space()) {
      break;
    }
    plan_drain_completion(state.get_leases(),
                          *resources.get_gateways().find_by_uid(gateway_id.get_value()), wall_time,
                          records);
  }
  return records;
}

void AddressReconciler::plan_revocations(const AddressBlocks& blocks, const Withdrawal& withdrawal,
                                         MonotonicTime current_time,
                                         std::vector<proto::LogRecord>& records) const {
  const Duration elapsed = current_time - withdrawal.start_time;
  if (elapsed < view_.get_host_timeout()) {
    return;
  }
  // Inbound packets restart an agent's holds, so a holder that acknowledged may never release.
  const bool is_release_overdue = elapsed >= view_.get_host_timeout() + 2 * blocks.quarantine;
  proto::LogRecord record;
  for (std::size_t index = 0; index < blocks.blocks.size(); ++index) {
    const Block& block = blocks.blocks[index];
    if (block.state == BlockState::Leased &&
        (is_release_overdue ||
         view_.hosts.get_record(block.host_id).applied_revision.is_before(withdrawal.revision))) {
      record.mutable_fence()->add_block_keys(blocks.get_key(index).to_integer());
    }
  }
  if (record.has_fence()) {
    records.push_back(std::move(record));
  }
}

}  // namespace blocknat::controller
