#include "controller/leader/host_requests.h"

#include <algorithm>

#include "controller/allocation/block_allocator.h"
#include "controller/leader/move_planner.h"

namespace blocknat::controller {
namespace {

// These limits keep entries small, so that one host's burst adds little to another's latency.
constexpr std::uint32_t kMaxGrantsPerDemand = 512;
constexpr std::uint32_t kMaxGrantsPerRequest = 2048;
constexpr int kMaxReleasesPerRequest = 2048;

/// S0: the compare-and-swap on the incarnation.
bool can_register(const Incarnation& incarnation, const proto::AgentReport& report) {
  return report.has_expected_incarnation() && report.process_nonce() != 0 &&
         report.expected_incarnation() == incarnation.number &&
         report.process_nonce() != incarnation.process_nonce && report.incarnation() == 0;
}

/// The holder of a reissued, transferred or sealed block does not know all of its flows.
bool is_revoked_by_release(const HostBlock& block, const proto::ReleasedLease& lease) {
  return block.is_reissued || lease.needs_revocation();
}

/// Returns the block if `lease` names one that the host can release.
const HostBlock* find_released_block(const LeaseMap& leases, HostId host_id,
                                     const proto::ReleasedLease& lease) {
  const HostBlock* block = leases.find_host_block(host_id, LeaseId(lease.lease_id()));
  const bool is_released = block != nullptr && (!is_revoked_by_release(*block, lease) ||
                                                block->state == BlockState::Leased);
  return is_released ? block : nullptr;
}

BlockAllocator make_allocator(const ClusterState& state, const Pool& pool, HostId host_id,
                              const proto::BlockDemand& demand) {
  return {state, pool, host_id, VmId(demand.vm_id())};
}

/// Returns the report's demands, first those of the VMs that release a block into their pool.
/// Otherwise other VMs could get all slices of a floor block, and its owner none.
std::vector<const proto::BlockDemand*> order_demands(const ClusterState& state, HostId host_id,
                                                     const proto::AgentReport& report) {
  std::set<VmId> releasing_vm_ids;
  for (const proto::ReleasedLease& lease : report.released_leases()) {
    const HostBlock* block = find_released_block(state.get_leases(), host_id, lease);
    if (block != nullptr && block->vm_id.is_valid() && block->state == BlockState::Leased &&
        state.get_address_use(block->key.address) == AddressUse::Active) {
      releasing_vm_ids.insert(block->vm_id);
    }
  }
  std::vector<const proto::BlockDemand*> demands;
  for (const bool is_releasing : {true, false}) {
    for (const proto::BlockDemand& demand : report.demands()) {
      if (releasing_vm_ids.contains(VmId(demand.vm_id())) == is_releasing) {
        demands.push_back(&demand);
      }
    }
  }
  return demands;
}

void plan_registration(EntryBuilder& builder, HostId host_id, const proto::AgentReport& report) {
  const Incarnation incarnation = builder.get_state().get_incarnation(host_id);
  if (!can_register(incarnation, report)) {
    return;
  }
  proto::LogRecord record;
  proto::Registration& registration = *record.mutable_registration();
  registration.set_host_id(host_id.get_value());
  registration.set_process_nonce(report.process_nonce());
  registration.set_predecessor_dead(report.dead_process_nonce() == incarnation.process_nonce);
  builder.stage_record(std::move(record));
}

std::size_t plan_releases(EntryBuilder& builder, HostId host_id, const proto::AgentReport& report) {
  std::set<BlockKey> keys;
  proto::BlockList ready_blocks;
  proto::BlockList probation_blocks;
  probation_blocks.set_needs_probation(true);
  proto::BlockList revoked_blocks;
  for (const proto::ReleasedLease& lease : report.released_leases()) {
    // Only the incarnation that held a lease knows that its holds have ended (S6).
    const HostBlock* block = find_released_block(builder.get_state().get_leases(), host_id, lease);
    if (block != nullptr && lease.lease_id() > report.incarnation() &&
        keys.insert(block->key).second) {
      proto::BlockList& free_blocks = lease.needs_probation() ? probation_blocks : ready_blocks;
      (is_revoked_by_release(*block, lease) ? revoked_blocks : free_blocks)
          .add_block_keys(block->key.to_integer());
    }
  }
  builder.stage_transition(std::move(ready_blocks), BlockState::Free);
  builder.stage_transition(std::move(probation_blocks), BlockState::Free);
  builder.stage_transition(std::move(revoked_blocks), BlockState::Fencing);
  return keys.size();
}

/// Returns the number of blocks that were granted.
std::uint32_t plan_demand(EntryBuilder& builder, HostId host_id, const proto::BlockDemand& demand,
                          std::uint32_t max_count, Random& random) {
  std::uint32_t grant_count = 0;
  for (bool may_have_more = true; may_have_more;) {
    proto::LogRecord record;
    const proto::Grant& grant = *record.mutable_grant() =
        make_allocator(
            builder.get_state(),
            builder.get_pool(GatewayId(demand.gateway_id()), Ipv4Address(demand.rule_address())),
            host_id, demand)
            .plan_grant(demand, max_count - grant_count, random);
    if (grant.block_keys().empty()) {
      break;
    }
    may_have_more = grant.reissued() || grant.vm_ids_size() > 1;
    grant_count += grant.block_keys_size();
    builder.stage_record(std::move(record));
  }
  return grant_count;
}

std::size_t plan_grants(EntryBuilder& builder, HostId host_id, const proto::AgentReport& report,
                        Random& random) {
  // No VM's burst uses up the limit of its neighbours.
  const std::uint32_t max_count =
      std::min(kMaxGrantsPerDemand, kMaxGrantsPerRequest / std::max(report.demands_size(), 1));
  std::size_t grant_count = 0;
  for (const proto::BlockDemand& demand : report.demands()) {
    grant_count += plan_demand(builder, host_id, demand, max_count, random);
  }
  return grant_count;
}

bool is_from_incarnation(const Incarnation& incarnation, const proto::AgentReport& report) {
  return incarnation.number != 0 && report.incarnation() == incarnation.number &&
         report.process_nonce() == incarnation.process_nonce;
}

}  // namespace

std::optional<proto::HostRequest> extract_host_request(const ClusterState& revealed_state,
                                                       HostViewBuilder& views, HostId host_id,
                                                       const proto::AgentReport& report) {
  const Incarnation incarnation = revealed_state.get_incarnation(host_id);
  proto::AgentReport extract;
  if (can_register(incarnation, report)) {
    extract.set_expected_incarnation(report.expected_incarnation());
    extract.set_dead_process_nonce(report.dead_process_nonce());
  } else if (is_from_incarnation(incarnation, report)) {
    for (const proto::ReleasedLease& lease : report.released_leases()) {
      if (extract.released_leases_size() < kMaxReleasesPerRequest &&
          find_released_block(revealed_state.get_leases(), host_id, lease) != nullptr) {
        *extract.add_released_leases() = lease;
      }
    }
    for (const proto::MoveReport& move : report.moves()) {
      if (is_move_report_due(revealed_state, host_id, move)) {
        *extract.add_moves() = move;
      }
    }
    if (has_new_long_holds(revealed_state, host_id, report)) {
      extract.set_long_hold_batch_id(report.long_hold_batch_id());
      *extract.mutable_long_holds() = report.long_holds();
    }
    for (const proto::BlockDemand* demand : order_demands(revealed_state, host_id, report)) {
      const Pool& pool =
          views.get_pool(GatewayId(demand->gateway_id()), Ipv4Address(demand->rule_address()));
      const BlockAllocator allocator = make_allocator(revealed_state, pool, host_id, *demand);
      if (extract.demands_size() < kMaxDemandsPerRequest &&
          (!extract.released_leases().empty() || allocator.can_grant_toward(*demand))) {
        // The leader's own pools have no claims.
        *extract.add_demands() = allocator.limit_demand(*demand);
      }
    }
  }
  if (extract.ByteSizeLong() == 0) {
    return std::nullopt;
  }
  extract.set_process_nonce(report.process_nonce());
  extract.set_report_sequence(report.report_sequence());
  extract.set_incarnation(report.incarnation());
  proto::HostRequest request;
  request.set_host_id(host_id.get_value());
  *request.mutable_report() = std::move(extract);
  return request;
}

std::size_t plan_host_request(EntryBuilder& builder, LongHoldPlanner& long_holds,
                              const proto::HostRequest& request, Random& random,
                              MonotonicTime current_time) {
  const ClusterState& state = builder.get_state();
  const HostId host_id(request.host_id());
  const proto::AgentReport& report = request.report();
  if (is_from_incarnation(state.get_incarnation(host_id), report)) {
    const std::size_t hold_count = long_holds.plan_batch(host_id, report, current_time);
    const std::size_t release_count = plan_releases(builder, host_id, report);
    return hold_count + release_count + plan_grants(builder, host_id, report, random);
  }
  if (state.get_resources().get_hosts().find_by_uid(request.host_id()) != nullptr) {
    plan_registration(builder, host_id, report);
  }
  return 0;
}

}  // namespace blocknat::controller
