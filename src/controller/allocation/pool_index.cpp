#include "controller/allocation/pool_index.h"

#include "state/resources/source_rules.h"

namespace blocknat::controller {
namespace {

/// A larger factor reaches the fair share in fewer rounds, but recalls more than the VM may need.
constexpr std::uint32_t kClaimFactor = 4;
/// A claim lasts this long after the VM was denied a block or grew.
constexpr Duration kClaimDuration = 5s;

/// After a larger change, building the pools again is faster than updating them host by host.
constexpr std::size_t kMaxIncrementalVmChanges = 2000;

/// Counts blocks in a pool, with one update for each run of one VM's blocks.
class BlockCounter {
 public:
  /// `delta` is 1 to add the blocks, or -1 to remove them.
  BlockCounter(const LeaseMap& leases, Pool& pool, int delta)
      : leases_(leases), pool_(pool), delta_(delta) {}
  BlockCounter(const BlockCounter&) = delete;
  BlockCounter& operator=(const BlockCounter&) = delete;
  ~BlockCounter() { finish_run(); }

  void count_block(HostId host_id, const HostBlock& block) {
    if (run_ == nullptr || !block.vm_id.is_valid() || block.vm_id != run_->vm_id ||
        block.state != run_->state || host_id != host_id_) {
      finish_run();
      run_ = &block;
      host_id_ = host_id;
    }
    run_length_ += delta_;
  }

 private:
  void finish_run() {
    if (run_ != nullptr) {
      pool_.count_blocks(host_id_, leases_.get_owners(*run_), run_->state,
                         std::exchange(run_length_, 0));
    }
  }

  const LeaseMap& leases_;
  Pool& pool_;
  int delta_;
  HostId host_id_;
  const HostBlock* run_ = nullptr;
  int run_length_ = 0;
};

void count_host_blocks(const LeaseMap& leases, HostId host_id, int delta, Pool& pool) {
  BlockCounter counter(leases, pool, delta);
  for (const HostBlock& block : leases.get_host_blocks(host_id)) {
    if (pool.contains_address(block.key.address)) {
      counter.count_block(host_id, block);
    }
  }
}

/// Blocks with consecutive lease IDs on one host, which also follow each other in its index.
struct BlockRun {
  HostId host_id;
  LeaseId first_lease_id;
  std::size_t length = 0;
  /// The part of the host's index that has the first block.
  std::span<const HostBlock> candidates;
};

/// Narrows each `candidates` to one block. The binary searches advance together and without
/// branches, so that their cache misses overlap.
void locate_runs(const LeaseMap& leases, std::span<BlockRun> runs) {
  std::size_t max_size = 0;
  for (BlockRun& run : runs) {
    run.candidates = leases.get_host_blocks(run.host_id);
    max_size = std::max(max_size, run.candidates.size());
  }
  for (; max_size > 1; max_size -= max_size / 2) {
    for (BlockRun& run : runs) {
      const std::size_t half = run.candidates.size() / 2;
      const auto is_after =
          static_cast<std::size_t>(run.candidates[half].lease_id <= run.first_lease_id);
      run.candidates = run.candidates.subspan(is_after * half, run.candidates.size() - half);
      __builtin_prefetch(&run.candidates[run.candidates.size() / 2]);
    }
  }
}

void count_address_blocks(const LeaseMap& leases, const AddressBlocks& blocks, Pool& pool) {
  std::vector<BlockRun> runs;
  for (const Block& block : blocks.blocks.get_unordered_blocks()) {
    if (block.state == BlockState::Free || !block.host_id.is_valid()) {
      pool.count_blocks(HostId(), {}, block.state, 1);
      continue;
    }
    if (runs.empty() || runs.back().host_id != block.host_id ||
        runs.back().first_lease_id.get_value() + runs.back().length != block.lease_id.get_value()) {
      runs.push_back({.host_id = block.host_id, .first_lease_id = block.lease_id});
    }
    ++runs.back().length;
  }
  // Only the index by host has the owners.
  locate_runs(leases, runs);
  BlockCounter counter(leases, pool, 1);
  for (const BlockRun& run : runs) {
    for (const HostBlock& block : std::span(run.candidates.data(), run.length)) {
      counter.count_block(run.host_id, block);
    }
  }
}

}  // namespace

const Pool& PoolIndex::get_pool(GatewayId gateway_id, Ipv4Address rule_address) {
  auto entry = pools_.find(gateway_id);
  if (entry == pools_.end()) {
    const auto* gateway = state_.get_resources().get_gateways().find_by_uid(gateway_id.get_value());
    if (gateway == nullptr) {
      return empty_pool_;
    }
    entry = pools_.try_emplace(gateway_id).first;
    entry->second.push_back(build_pool(*gateway, {}));
    for (const proto::SourceRule& rule : gateway->source_rules()) {
      entry->second.push_back(build_pool(*gateway, get_rule_address(rule)));
    }
    build_count_ += entry->second.size();
  }
  const auto pool = std::ranges::find(entry->second, rule_address, &Pool::get_rule_address);
  return pool != entry->second.end() ? *pool : empty_pool_;
}

void PoolIndex::apply_changes(const StateChanges& changes) {
  if (changes.reloaded) {
    pools_.clear();
  }
  for (const GatewayId gateway_id : changes.gateways) {
    pools_.erase(gateway_id);
  }
  for (const BlockChange& change : changes.blocks) {
    const auto entry = pools_.find(change.gateway_id);
    if (entry == pools_.end()) {
      continue;
    }
    for (Pool& pool : entry->second) {
      if (pool.contains_address(change.key.address)) {
        pool.count_blocks(change.host_id, change.owners, change.previous_state, -1);
        pool.count_blocks(change.host_id, change.owners, change.state, 1);
      }
    }
  }
  apply_vm_changes(changes.vms);
}

void PoolIndex::apply_vm_changes(std::span<const VmChange> changes) {
  std::map<std::pair<GatewayId, HostId>, std::vector<VmId>> changed_vm_ids;
  for (const auto& [previous, current] : changes) {
    const bool is_same_attachment =
        previous && current && previous->attachment_id() == current->attachment_id();
    if (is_same_attachment && previous->host_uid() == current->host_uid() &&
        previous->gateway_uid() == current->gateway_uid()) {
      continue;
    }
    for (const proto::Vm* vm : {previous.get(), current.get()}) {
      if (vm == nullptr) {
        continue;
      }
      const GatewayId gateway_id(vm->gateway_uid());
      if (is_same_attachment || changes.size() > kMaxIncrementalVmChanges) {
        pools_.erase(gateway_id);
      } else {
        changed_vm_ids[{gateway_id, HostId(vm->host_uid())}].emplace_back(vm->attachment_id());
      }
    }
  }
  for (const auto& change : changed_vm_ids) {
    const auto entry = pools_.find(change.first.first);
    if (entry != pools_.end() && !std::ranges::all_of(entry->second, [&](Pool& pool) {
          return update_host(pool, entry->first, change.first.second, change.second);
        })) {
      pools_.erase(entry);
    }
  }
}

bool PoolIndex::update_host(Pool& pool, GatewayId gateway_id, HostId host_id,
                            std::span<const VmId> changed_vm_ids) const {
  const ResourceSet& resources = state_.get_resources();
  std::vector<VmId> vm_ids;
  for (const proto::Vm* vm : resources.list_vms(resources.get_host_vm_uids(host_id.get_value()))) {
    if (GatewayId(vm->gateway_uid()) == gateway_id) {
      vm_ids.emplace_back(vm->attachment_id());
    }
  }
  count_host_blocks(state_.get_leases(), host_id, -1, pool);
  if (!pool.replace_host_vms(*resources.get_gateways().find_by_uid(gateway_id.get_value()), host_id,
                             vm_ids, changed_vm_ids)) {
    return false;
  }
  count_host_blocks(state_.get_leases(), host_id, 1, pool);
  for (const VmId vm_id : vm_ids) {
    if (const auto claim = claims_.find({gateway_id, pool.get_rule_address(), vm_id});
        claim != claims_.end()) {
      pool.set_claim(vm_id, claim->second.claimed_excess);
    }
  }
  return true;
}

void PoolIndex::record_demand(HostId host_id, const proto::BlockDemand& demand,
                              MonotonicTime current_time) {
  const ClaimKey key{GatewayId(demand.gateway_id()), Ipv4Address(demand.rule_address()),
                     VmId(demand.vm_id())};
  const std::optional<SharingContext> context =
      get_pool(key.gateway_id, key.rule_address).find_context(host_id, key.vm_id);
  if (!context) {
    return;
  }
  const std::uint32_t held_excess = context->share.get_excess_blocks();
  const MonotonicTime end_time = current_time + kClaimDuration;
  if (context->count_leases() < demand.required_blocks() && !can_grant_required_block(*context)) {
    const std::uint32_t claimed_excess = kClaimFactor * std::max(held_excess, 1U);
    claims_[key] = {claimed_excess, held_excess, end_time};
    set_claim(key, claimed_excess);
  } else if (const auto claim = claims_.find(key);
             claim != claims_.end() && held_excess > claim->second.held_excess) {
    claim->second.held_excess = held_excess;
    claim->second.end_time = end_time;
  }
}

std::vector<GatewayId> PoolIndex::expire_claims(MonotonicTime current_time) {
  std::vector<GatewayId> gateway_ids;
  std::erase_if(claims_, [&](const auto& entry) {
    const auto& [key, claim] = entry;
    if (current_time >= claim.end_time) {
      set_claim(key, 0);
      gateway_ids.push_back(key.gateway_id);
    }
    return current_time >= claim.end_time;
  });
  return gateway_ids;
}

void PoolIndex::set_claim(const ClaimKey& key, std::uint32_t claimed_excess) {
  if (const auto entry = pools_.find(key.gateway_id); entry != pools_.end()) {
    for (Pool& pool : entry->second) {
      if (pool.get_rule_address() == key.rule_address) {
        pool.set_claim(key.vm_id, claimed_excess);
      }
    }
  }
}

Pool PoolIndex::build_pool(const proto::Gateway& gateway, Ipv4Address rule_address) const {
  const ResourceSet& resources = state_.get_resources();
  const LeaseMap& leases = state_.get_leases();
  Pool::VmPlacement placement;
  for (const proto::Vm* vm : resources.list_vms(resources.get_gateway_vm_uids(gateway.uid()))) {
    placement[HostId(vm->host_uid())].emplace_back(vm->attachment_id());
  }
  Pool pool(gateway, placement, rule_address);
  for (const std::uint32_t address : gateway.addresses()) {
    const AddressBlocks* blocks = leases.find_address(Ipv4Address(address));
    if (blocks == nullptr || state_.get_address_use(blocks->address) != AddressUse::Active ||
        find_rule_address(gateway, blocks->address) != rule_address) {
      continue;
    }
    pool.add_address(blocks->address, blocks->blocks.size());
    count_address_blocks(leases, *blocks, pool);
  }
  const GatewayId gateway_id(gateway.uid());
  for (auto claim = claims_.lower_bound({gateway_id, rule_address, VmId()});
       claim != claims_.end() && claim->first.gateway_id == gateway_id &&
       claim->first.rule_address == rule_address;
       ++claim) {
    pool.set_claim(claim->first.vm_id, claim->second.claimed_excess);
  }
  return pool;
}

}  // namespace blocknat::controller
