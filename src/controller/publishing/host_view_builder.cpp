#include "controller/publishing/host_view_builder.h"

#include <algorithm>
#include <utility>

#include "controller/allocation/block_allocator.h"
#include "controller/allocation/retained_floors.h"
#include "controller/allocation/slice_planner.h"
#include "state/features.h"
#include "state/host_view.h"
#include "state/resources/source_rules.h"
#include "state/resources/vm_policy.h"

namespace blocknat::controller {
namespace {

template <typename Resource>
std::uint64_t hash_version(std::uint64_t digest, const Resource& resource) {
  return combine_hashes(combine_hashes(digest, resource.uid()), resource.generation());
}

/// Returns the declaration of the host of `move` that is not `host`.
const proto::Host& get_move_peer(const ResourceSet& resources, const proto::Move& move,
                                 const proto::Host& host) {
  const proto::Host* peer =
      resources.get_hosts().find_by_uid(get_peer_id(move, HostId(host.uid())).get_value());
  return peer != nullptr ? *peer : proto::Host::default_instance();
}

/// Returns the blocks that the source of `move` can seal, if `host` is its destination.
std::vector<const HostBlock*> list_source_blocks(const ClusterState& state, const proto::Move& move,
                                                 const proto::Host& host) {
  std::vector<const HostBlock*> blocks;
  if (move.destination().host_uid() != host.uid()) {
    return blocks;
  }
  const LeaseMap& leases = state.get_leases();
  for (const HostBlock& block : leases.get_host_blocks(HostId(move.source().host_uid()))) {
    if (block.state == BlockState::Leased &&
        std::ranges::count(leases.get_owners(block), VmId(move.source().attachment_id())) != 0) {
      blocks.push_back(&block);
    }
  }
  return blocks;
}

/// Returns HostConfig.failed_move_ids.
std::vector<std::uint64_t> list_failed_move_ids(const ClusterState& state,
                                                const proto::Host& host) {
  std::vector<std::uint64_t> move_ids;
  for (const proto::Move* move :
       state.get_moves().get_failed_moves().list_host_moves(HostId(host.uid()))) {
    if (move->awaits_long_holds() && move->destination().host_uid() == host.uid()) {
      move_ids.push_back(get_move_id(*move).get_value());
    }
  }
  return move_ids;
}

/// Sets the fields of `lease` that identify `block` and its owners.
void describe_block(const LeaseMap& leases, const HostBlock& block, proto::Lease& lease) {
  const AddressBlocks& address = *leases.find_address(block.key.address);
  lease.set_lease_id(block.lease_id.get_value());
  lease.set_gateway_id(address.gateway_id.get_value());
  lease.set_address(block.key.address.get_value());
  lease.set_first_port(block.key.first_port);
  lease.set_port_count(address.block_size);
  append_owners(leases.get_owners(block), *lease.mutable_vm_ids());
}

void add_lease(const ClusterState& cluster, const HostBlock& block, proto::Lease::State state,
               bool supports_long_holds, proto::AgentUpdate& update) {
  const LeaseMap& leases = cluster.get_leases();
  const AddressBlocks& address = *leases.find_address(block.key.address);
  proto::Lease& lease = *update.add_leases();
  describe_block(leases, block, lease);
  lease.set_state(state);
  lease.set_needs_probation(leases.needs_probation(block.key, address.block_size));
  lease.set_is_reissued(block.is_reissued);
  if (lease.needs_probation() || block.is_reissued) {
    // Nobody listens to a revoked or free block, so that time does not shorten the probation (S11).
    lease.set_probation_ms(to_milliseconds(std::max(
        {leases.get_probation_duration(address.address), address.quarantine, kMinHoldDuration})));
  }
  const LongHoldLedger& ledger = cluster.get_long_holds();
  ledger.get_holds().visit_holds(
      block.key.get_endpoint(), address.block_size, [&](const LongHold& hold) {
        append_long_hold(hold, ledger.get_clock(), *lease.mutable_long_holds());
      });
  if (!supports_long_holds) {
    // An agent of release 0.2.0 can only keep all UDP and ICMP flows off the block.
    for (const proto::LongHold& hold : lease.long_holds()) {
      lease.set_needs_probation(true);
      lease.set_probation_ms(std::max<std::uint64_t>(lease.probation_ms(), hold.remaining_ms()));
    }
  }
}

void append_hosts_above_floor(const Pool& pool, std::vector<HostId>& host_ids) {
  for (const auto& [host_id, host] : pool.get_hosts()) {
    if (host.blocks.leased_blocks > host.blocks.floor_blocks) {
      host_ids.push_back(host_id);
    }
  }
  for (const auto& [vm_id, vm] : pool.get_vms()) {
    if (vm.blocks.leased_blocks > vm.blocks.floor_blocks) {
      host_ids.push_back(vm.host_id);
    }
  }
}

proto::Lease::State get_lease_state(const ClusterState& state, const HostBlock& block) {
  const AddressUse use = state.get_address_use(block.key.address);
  if (block.state != BlockState::Leased || use == AddressUse::Withdrawn) {
    return proto::Lease::WITHDRAWN;
  }
  return use == AddressUse::Draining ||
                 (!block.vm_id.is_valid() && is_address_reserved(state, block.key.address))
             ? proto::Lease::DRAINING
             : proto::Lease::ACTIVE;
}

proto::ShareLimit make_share_limit(const Pool& pool, GatewayId gateway_id, VmId vm_id,
                                   std::optional<std::uint32_t> block_limit) {
  proto::ShareLimit limit;
  limit.set_gateway_id(gateway_id.get_value());
  limit.set_vm_id(vm_id.get_value());
  limit.set_light_vm_ports(compute_light_excess(pool.get_status()) * pool.get_block_size());
  if (block_limit) {
    limit.set_max_blocks(*block_limit);
  }
  return limit;
}

}  // namespace

void HostViewBuilder::visit_leases(HostId host_id, const auto& visit) {
  const std::span<const HostBlock> blocks = state_.get_leases().get_host_blocks(host_id);
  const LeaseId first_lease_id(state_.get_incarnation(host_id).number);
  std::vector<SlicedLease> sliced_leases = list_sliced_leases(state_, host_id);
  const std::vector<LeaseId> retained_ids = list_retained_floors(state_, pools_, host_id);
  for (auto block = std::ranges::lower_bound(blocks, first_lease_id, {}, &HostBlock::lease_id);
       block != blocks.end(); ++block) {
    bool is_superseded = false;
    if (!sliced_leases.empty() && sliced_leases.back().lease_id == block->lease_id) {
      is_superseded = sliced_leases.back().current_owners.empty();
      sliced_leases.pop_back();
    }
    if (std::ranges::binary_search(retained_ids, block->lease_id)) {
      visit(*block, proto::Lease::ACTIVE);
    } else {
      visit(*block, is_superseded ? proto::Lease::DRAINING : get_lease_state(state_, *block));
    }
  }
}

bool HostViewBuilder::apply_changes(const StateChanges& changes,
                                    std::vector<HostId>& changed_hosts) {
  pools_.apply_changes(changes);
  const bool affects_all_hosts = collect_changed_hosts(changes, changed_hosts);
  if (affects_all_hosts || !changes.gateways.empty() || !changes.addresses.empty()) {
    lease_digests_.clear();
  }
  for (const HostId host_id : changed_hosts) {
    lease_digests_.erase(host_id);
  }
  return affects_all_hosts;
}

bool HostViewBuilder::collect_changed_hosts(const StateChanges& changes,
                                            std::vector<HostId>& changed_hosts) {
  changed_pools_.insert(changes.gateways.begin(), changes.gateways.end());
  for (const auto& [previous, current] : changes.vms) {
    for (const proto::Vm* vm : {previous.get(), current.get()}) {
      if (vm != nullptr) {
        changed_pools_.emplace(vm->gateway_uid());
      }
    }
  }
  for (const BlockChange& change : changes.blocks) {
    changed_pools_.insert(change.gateway_id);
    if (changed_hosts.empty() || changed_hosts.back() != change.host_id) {
      changed_hosts.push_back(change.host_id);
    }
    invalidate_move_destinations(change, changed_hosts);
  }
  changed_hosts.insert(changed_hosts.end(), changes.long_hold_hosts.begin(),
                       changes.long_hold_hosts.end());
  if (changes.reloaded) {
    published_pools_.clear();
  }
  if (changes.reloaded || changes.borders_changed || changes.settings_changed ||
      changes.features_changed) {
    summaries_.clear();
    return true;
  }
  for (const HostId host_id : changes.hosts) {
    summaries_.erase(host_id);
    changed_hosts.push_back(host_id);
  }
  for (const GatewayId gateway_id : std::set(changes.gateways.begin(), changes.gateways.end())) {
    invalidate_gateway_hosts(gateway_id, changed_hosts);
  }
  return false;
}

void HostViewBuilder::invalidate_move_destinations(const BlockChange& change,
                                                   std::vector<HostId>& changed_hosts) {
  for (const proto::Move* move : state_.get_moves().list_host_moves(change.host_id)) {
    if (const HostId host_id(move->destination().host_uid());
        std::ranges::count(change.owners, VmId(move->source().attachment_id())) != 0) {
      summaries_.erase(host_id);
      changed_hosts.push_back(host_id);
    }
  }
}

bool HostViewBuilder::record_demand(HostId host_id, const proto::BlockDemand& demand,
                                    MonotonicTime current_time) {
  const GatewayId gateway_id(demand.gateway_id());
  const Ipv4Address rule_address(demand.rule_address());
  if (rule_address == Ipv4Address()
          ? !is_under_pressure(gateway_id)
          : get_pool_pressure(get_pool(gateway_id, rule_address).get_status()) ==
                PoolPressure::None) {
    return false;
  }
  pools_.record_demand(host_id, demand, current_time);
  changed_pools_.insert(gateway_id);
  return true;
}

void HostViewBuilder::collect_pool_changes(MonotonicTime current_time,
                                           std::vector<HostId>& changed_hosts) {
  for (const GatewayId gateway_id : pools_.expire_claims(current_time)) {
    changed_pools_.insert(gateway_id);
  }
  const std::uint64_t build_limit = pools_.get_build_count() + kMaxPoolBuildsPerStep;
  for (const GatewayId gateway_id : std::exchange(changed_pools_, {})) {
    // No host has been told of the other pools, which are built when the first one asks.
    const auto published = published_pools_.find(gateway_id);
    if (published == published_pools_.end()) {
      continue;
    }
    if (pools_.get_build_count() >= build_limit) {
      changed_pools_.insert(gateway_id);
      continue;
    }
    const Pool& pool = get_pool(gateway_id);
    if (pool.get_status().host_count == 0) {
      published_pools_.erase(gateway_id);
      continue;
    }
    const PublishedPool current{pool.get_status().floor_ports_per_vm,
                                get_pool_pressure(pool.get_status())};
    const PublishedPool previous = std::exchange(published->second, current);
    if (previous.floor_ports_per_vm != current.floor_ports_per_vm) {
      invalidate_gateway_hosts(gateway_id, changed_hosts);
    } else if (previous.pressure != current.pressure) {
      append_hosts_above_floor(pool, changed_hosts);
    }
  }
}

void HostViewBuilder::invalidate_gateway_hosts(GatewayId gateway_id,
                                               std::vector<HostId>& changed_hosts) {
  published_pools_.erase(gateway_id);
  for (const auto& [host_id, share] : get_pool(gateway_id).get_hosts()) {
    summaries_.erase(host_id);
    changed_hosts.push_back(host_id);
  }
  for (const auto& [move_id, move] : state_.get_moves().get_moves()) {
    if (GatewayId(move.source().gateway_uid()) == gateway_id) {
      for (const proto::Vm* vm : {&move.source(), &move.destination()}) {
        summaries_.erase(changed_hosts.emplace_back(vm->host_uid()));
      }
    }
  }
}

std::uint32_t HostViewBuilder::get_published_floor(GatewayId gateway_id) {
  auto iterator = published_pools_.find(gateway_id);
  if (iterator == published_pools_.end()) {
    const PoolStatus& status = get_pool(gateway_id).get_status();
    const PublishedPool published{status.floor_ports_per_vm, get_pool_pressure(status)};
    iterator = published_pools_.emplace(gateway_id, published).first;
  }
  return iterator->second.floor_ports_per_vm;
}

bool HostViewBuilder::build_update(const proto::Host& host, std::uint64_t agent_features,
                                   AgentBaseline& baseline, proto::AgentUpdate& update) {
  const HostId host_id(host.uid());
  const Incarnation incarnation = state_.get_incarnation(host_id);
  update.set_incarnation(incarnation.number);
  update.set_process_nonce(incarnation.process_nonce);
  update.set_enabled_features(state_.get_enabled_features());
  update.set_vm_leases_enabled(has_feature(state_.get_enabled_features(), Feature::VmLeases));
  const bool omits_restricted_vms = !has_feature(agent_features, Feature::GuestIds) &&
                                    has_restricted_vm(state_.get_resources(), host);
  // With another digest, the agent gets the omitted VMs once it is upgraded.
  update.set_config_digest(omits_restricted_vms ? ~get_config_digest(host) | 1
                                                : get_config_digest(host));
  if (std::exchange(baseline.config_digest, update.config_digest()) != update.config_digest()) {
    build_config(host, omits_restricted_vms, *update.mutable_config());
  }
  update.set_long_hold_batch_id(state_.get_long_holds().get_batch_id(host_id));
  add_leases(host_id, has_feature(agent_features, Feature::LongHolds), baseline, update);
  add_pool_flags(host, update);
  return update.has_config() || update.base_lease_digest() != update.lease_digest();
}

std::uint64_t HostViewBuilder::compute_lease_digest(HostId host_id) {
  if (const auto entry = lease_digests_.find(host_id); entry != lease_digests_.end()) {
    return entry->second;
  }
  std::uint64_t digest = kEmptyHostLeaseDigest;
  visit_leases(host_id, [&](const HostBlock& block, proto::Lease::State state) {
    digest ^= compute_host_lease_hash(block.lease_id, state);
  });
  if (state_.get_inactive_addresses().empty()) {
    lease_digests_.emplace(host_id, digest);
  }
  return digest;
}

const HostViewBuilder::ConfigSummary& HostViewBuilder::get_summary(const proto::Host& host) {
  const auto [iterator, inserted] = summaries_.try_emplace(HostId(host.uid()));
  ConfigSummary& summary = iterator->second;
  if (!inserted) {
    return summary;
  }
  const ResourceSet& resources = state_.get_resources();
  // After a restore, a UID and generation may name other contents than they did before.
  std::uint64_t digest = hash_version(
      combine_hashes(state_.get_revoke_all_epoch(), resources.get_settings().generation()), host);
  for (const proto::Border& border : state_.get_border_membership().members()) {
    digest = combine_hashes(hash_version(digest, border), border.drained() ? 1 : 0);
  }
  boost::container::flat_set<GatewayId> gateway_ids;
  for (const proto::Vm* vm : resources.list_vms(resources.get_host_vm_uids(host.uid()))) {
    digest = hash_policy(hash_version(digest, *vm), resources, *vm);
    gateway_ids.emplace(vm->gateway_uid());
    summary.vms.emplace_back(vm->gateway_uid(), vm->attachment_id());
  }
  std::ranges::sort(summary.vms);
  for (const proto::Move* move : state_.get_moves().list_host_moves(HostId(host.uid()))) {
    digest = combine_hashes(digest, hash_bytes(move->SerializeAsString()));
    digest = hash_policy(digest, resources, move->destination());
    digest = hash_version(digest, get_move_peer(resources, *move, host));
    for (const HostBlock* block : list_source_blocks(state_, *move, host)) {
      digest = combine_hashes(digest, block->lease_id.get_value());
    }
    gateway_ids.emplace(move->source().gateway_uid());
  }
  for (const std::uint64_t move_id : list_failed_move_ids(state_, host)) {
    digest = combine_hashes(digest, move_id);
  }
  for (const GatewayId gateway_id : gateway_ids) {
    const proto::Gateway& gateway = *resources.get_gateways().find_by_uid(gateway_id.get_value());
    digest = hash_policy(hash_version(digest, gateway), resources, gateway);
    digest = combine_hashes(digest, get_published_floor(gateway_id));
    for (const proto::SourceRule& rule : gateway.source_rules()) {
      summary.source_rules.emplace_back(gateway_id, get_rule_address(rule));
    }
  }
  summary.digest = digest | 1;
  summary.gateway_ids.assign(gateway_ids.begin(), gateway_ids.end());
  return summary;
}

void HostViewBuilder::build_config(const proto::Host& host, bool omits_restricted_vms,
                                   proto::HostConfig& config) {
  const ResourceSet& resources = state_.get_resources();
  *config.mutable_host() = host;
  *config.mutable_settings() = resources.get_settings();
  *config.mutable_borders() = state_.get_border_membership().members();
  for (const GatewayId gateway_id : get_summary(host).gateway_ids) {
    proto::GatewayConfig& gateway = *config.add_gateways();
    *gateway.mutable_gateway() =
        resolve_gateway(resources, *resources.get_gateways().find_by_uid(gateway_id.get_value()));
    const std::uint32_t max_ports = gateway.gateway().max_ports_per_vm();
    gateway.set_floor_ports_per_vm(
        std::min(get_published_floor(gateway_id), max_ports != 0 ? max_ports : UINT32_MAX));
  }
  for (const std::uint64_t vm_uid : resources.get_host_vm_uids(host.uid())) {
    const proto::Vm& vm = *resources.get_vms().find_by_uid(vm_uid);
    if (!omits_restricted_vms || !is_restricted(resources, vm)) {
      *config.add_vms() = resolve_vm(resources, vm);
    }
  }
  for (const proto::Move* move : state_.get_moves().list_host_moves(HostId(host.uid()))) {
    proto::HostMove& host_move = *config.add_moves();
    *host_move.mutable_move() = *move;
    *host_move.mutable_move()->mutable_source() = resolve_vm(resources, move->source());
    *host_move.mutable_move()->mutable_destination() = resolve_vm(resources, move->destination());
    *host_move.mutable_peer() = get_move_peer(resources, *move, host);
    for (const HostBlock* block : list_source_blocks(state_, *move, host)) {
      describe_block(state_.get_leases(), *block, *host_move.add_source_leases());
    }
  }
  for (const std::uint64_t move_id : list_failed_move_ids(state_, host)) {
    config.add_failed_move_ids(move_id);
  }
}

void HostViewBuilder::add_leases(HostId host_id, bool supports_long_holds, AgentBaseline& baseline,
                                 proto::AgentUpdate& update) {
  const std::uint64_t digest = compute_lease_digest(host_id);
  const bool is_unchanged = digest == baseline.lease_digest;
  update.set_lease_digest(digest);
  update.set_base_lease_digest(is_unchanged || baseline.leases ? baseline.lease_digest : 0);
  if (is_unchanged && baseline.leases) {
    return;
  }
  const auto previous_leases = std::move(baseline.leases).value_or(std::vector<LeaseSummary>());
  std::vector<LeaseSummary>& leases = baseline.leases.emplace();
  leases.reserve(state_.get_leases().get_host_blocks(host_id).size());
  baseline.lease_digest = digest;
  auto previous = previous_leases.begin();
  visit_leases(host_id, [&](const HostBlock& block, proto::Lease::State state) {
    for (; previous != previous_leases.end() && previous->lease_id < block.lease_id; ++previous) {
      update.add_removed_lease_ids(previous->lease_id.get_value());
    }
    leases.push_back({.lease_id = block.lease_id, .state = state});
    bool is_known = is_unchanged;
    if (previous != previous_leases.end() && previous->lease_id == block.lease_id) {
      is_known = previous->state == state;
      ++previous;
    }
    if (!is_known) {
      add_lease(state_, block, state, supports_long_holds, update);
    }
  });
  for (; previous != previous_leases.end(); ++previous) {
    update.add_removed_lease_ids(previous->lease_id.get_value());
  }
}

bool HostViewBuilder::is_under_pressure(GatewayId gateway_id) {
  const auto published = published_pools_.find(gateway_id);
  const bool is_current =
      published != published_pools_.end() && !changed_pools_.contains(gateway_id);
  return (is_current ? published->second.pressure
                     : get_pool_pressure(get_pool(gateway_id).get_status())) != PoolPressure::None;
}

void HostViewBuilder::add_pool_flags(const proto::Host& host, proto::AgentUpdate& update) {
  const HostId host_id(host.uid());
  const ConfigSummary& summary = get_summary(host);
  for (const GatewayId gateway_id : summary.gateway_ids) {
    if (state_.get_leases().has_probations() &&
        has_only_probation_blocks(state_.get_leases(), get_pool(gateway_id))) {
      update.add_probation_gateway_ids(gateway_id.get_value());
    }
    if (is_under_pressure(gateway_id)) {
      update.add_recalled_gateway_ids(gateway_id.get_value());
    } else if (!state_.get_history_loss()) {
      continue;
    }
    for (const auto& vm : std::ranges::equal_range(summary.vms, gateway_id, {},
                                                   &std::pair<GatewayId, VmId>::first)) {
      add_share_limit(host_id, gateway_id, vm.second, update);
    }
  }
  add_rule_pools(host_id, summary, update);
}

void HostViewBuilder::add_rule_pools(HostId host_id, const ConfigSummary& summary,
                                     proto::AgentUpdate& update) {
  for (const auto& [gateway_id, rule_address] : summary.source_rules) {
    const Pool& pool = get_pool(gateway_id, rule_address);
    proto::RulePoolStatus status;
    status.set_is_under_pressure(get_pool_pressure(pool.get_status()) != PoolPressure::None);
    status.set_lacks_ready_blocks(has_only_probation_blocks(state_.get_leases(), pool));
    if (status.ByteSizeLong() == 0 && !state_.get_history_loss()) {
      continue;
    }
    status.set_rule_address(rule_address.get_value());
    for (const auto& vm : std::ranges::equal_range(summary.vms, gateway_id, {},
                                                   &std::pair<GatewayId, VmId>::first)) {
      const BlockAllocator allocator(state_, pool, host_id, vm.second);
      status.set_is_denied(!allocator.can_grant_required_block());
      *status.mutable_limit() =
          make_share_limit(pool, gateway_id, vm.second, allocator.find_block_limit());
      *update.add_rule_pools() = status;
    }
  }
}

void HostViewBuilder::add_share_limit(HostId host_id, GatewayId gateway_id, VmId vm_id,
                                      proto::AgentUpdate& update) {
  const Pool& pool = get_pool(gateway_id);
  const BlockAllocator allocator(state_, pool, host_id, vm_id);
  const bool is_denied = !allocator.can_grant_required_block();
  const std::optional<std::uint32_t> block_limit = allocator.find_block_limit();
  if (is_denied) {
    update.add_denied_vm_ids(vm_id.get_value());
  }
  if (!state_.get_history_loss() && (is_denied || block_limit)) {
    *update.add_share_limits() = make_share_limit(pool, gateway_id, vm_id, block_limit);
  }
}

}  // namespace blocknat::controller
