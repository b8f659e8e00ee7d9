#include "border/forwarding/table_installer.h"

#include <algorithm>
#include <bit>
#include <set>

#include "packet/address_class.h"
#include "state/resources/underlay.h"

namespace blocknat::border {
namespace {

constexpr std::size_t kAddressesPerAudit = 2;

std::uint32_t get_block_size(const SlotArray& slots) {
  return kLeasedPortsPerAddress / static_cast<std::uint32_t>(slots.size());
}

BlockKey get_block_key(Ipv4Address address, std::uint32_t block_size, std::size_t block_index) {
  return {address, static_cast<std::uint16_t>(kFirstLeasedPort + block_index * block_size)};
}

BlockRoute make_route(const FlatIndex<HostId, Endpoint>& host_underlays, const Block& block) {
  if (block.state != BlockState::Leased) {
    return block.state == BlockState::Free ? BlockRoute() : kRevokedRoute;
  }
  const Endpoint* underlay = host_underlays.find_value(block.host_id);
  return {block.lease_id, block.host_id, underlay != nullptr ? underlay->address : Ipv4Address()};
}

std::vector<std::pair<HostId, Endpoint>> list_host_underlays(const ClusterState& state) {
  std::vector<std::pair<HostId, Endpoint>> hosts;
  for (const proto::Host& host : state.get_resources().get_hosts()) {
    hosts.emplace_back(HostId(host.uid()), get_underlay(host));
  }
  return hosts;
}

/// Every range that is_public_unicast excludes is a union of /16 prefixes.
std::bitset<65536> compute_reserved_prefixes() {
  std::bitset<65536> prefixes;
  for (std::uint32_t prefix = 0; prefix < prefixes.size(); ++prefix) {
    prefixes[prefix] = !is_public_unicast(prefix << 16U);
  }
  return prefixes;
}

}  // namespace

void TableInstaller::install_changes(const ClusterState& state, const StateChanges& changes,
                                     TaskRunner& runner) {
  record_revocations(state, changes);
  const LeaseMap& leases = state.get_leases();
  if (changes.reloaded || changes.host_declarations_changed) {
    host_underlays_ = decltype(host_underlays_)(list_host_underlays(state));
  }
  if (changes.reloaded) {
    install_all_addresses(state, runner);
  }
  for (const Ipv4Address address : changes.addresses) {
    install_address(state, address);
  }
  if (changes.reloaded || !changes.addresses.empty() || changes.host_declarations_changed ||
      changes.borders_changed) {
    rebuild_index(state);
  }
  for (const BlockChange& change : changes.blocks) {
    install_block(state, change.key);
  }
  if (changes.host_declarations_changed) {
    for (const HostId host_id : std::set(changes.hosts.begin(), changes.hosts.end())) {
      for (const HostBlock& block : leases.get_host_blocks(host_id)) {
        install_block(state, block.key);
      }
    }
  }
}

std::size_t TableInstaller::audit_addresses(const ClusterState& state) {
  std::size_t repaired_count = 0;
  for (std::size_t step = 0; step < std::min(kAddressesPerAudit, slot_arrays_.size()); ++step) {
    const auto next = slot_arrays_.upper_bound(last_audited_address_);
    last_audited_address_ = (next == slot_arrays_.end() ? slot_arrays_.begin() : next)->first;
    repaired_count += install_address(state, last_audited_address_);
  }
  if (repaired_count != 0) {
    recompute_totals();
  }
  return repaired_count;
}

std::vector<InstalledLease> TableInstaller::list_leases() const {
  std::vector<InstalledLease> leases;
  for (const auto& [address, slots] : slot_arrays_) {
    const std::uint32_t block_size = get_block_size(*slots);
    for (std::size_t index = 0; index < slots->size(); ++index) {
      if (const BlockRoute route = (*slots)[index].load_route(); route.lease_id.is_valid()) {
        leases.push_back(
            {get_block_key(address, block_size, index), block_size, route.lease_id, route.host_id});
      }
    }
  }
  return leases;
}

void TableInstaller::record_revocations(const ClusterState& state, const StateChanges& changes) {
  const tunnel::LogPosition revision = state.get_revision().get_position();
  if (changes.reloaded) {
    revocations_ = std::make_shared<RevocationIndex>(RevocationIndex{revision});
    return;
  }
  std::shared_ptr<RevocationIndex> updated;
  for (const BlockChange& change : changes.blocks) {
    if (change.previous_state == BlockState::Leased && change.state != BlockState::Free) {
      if (updated == nullptr) {
        revocations_ = updated = std::make_shared<RevocationIndex>(*revocations_);
      }
      updated->host_revisions[change.host_id] = revision;
    }
  }
}

void TableInstaller::rebuild_index(const ClusterState& state) {
  static const std::bitset<65536> reserved_prefixes = compute_reserved_prefixes();
  auto table = std::make_shared<ForwardingTable>();
  table->special_prefixes = reserved_prefixes;
  std::vector<std::pair<Ipv4Address, ForwardingTable::AddressEntry>> addresses;
  for (const auto& [address, slots] : slot_arrays_) {
    const auto block_shift = static_cast<std::uint32_t>(std::countr_zero(get_block_size(*slots)));
    addresses.push_back({address, {slots->data(), block_shift}});
    table->slot_arrays.push_back(slots);
    table->special_prefixes.set(address.get_value() >> 16U);
  }
  table->addresses = decltype(table->addresses)(addresses);
  const auto hosts = list_host_underlays(state);
  for (const auto& [host_id, underlay] : hosts) {
    table->underlay_addresses.insert(underlay.address);
  }
  const auto has_first_port = [&](const auto& host) {
    return host.second.port == hosts[0].second.port;
  };
  if (!hosts.empty() && std::ranges::all_of(hosts, has_first_port)) {
    table->common_host_port = hosts[0].second.port;
  }
  table->host_underlays = decltype(table->host_underlays)(hosts);
  for (const proto::Border& member : state.get_border_membership().members()) {
    table->border_addresses.emplace(member.underlay_address());
    table->underlay_addresses.emplace(member.underlay_address());
  }
  for (const Ipv4Address address : table->underlay_addresses) {
    table->special_prefixes.set(address.get_value() >> 16U);
  }
  table_ = std::move(table);
}

void TableInstaller::install_all_addresses(const ClusterState& state, TaskRunner& runner) {
  const LeaseMap& leases = state.get_leases();
  for (const Ipv4Address address : table_->addresses.get_keys()) {
    remove_unfit_slots(address, leases.find_address(address));
  }
  std::vector<std::pair<const AddressBlocks*, std::shared_ptr<SlotArray>*>> addresses;
  for (const auto& [address, blocks] : leases.get_addresses()) {
    addresses.emplace_back(&blocks, &slot_arrays_[address]);
  }
  std::array<Totals, kParallelPartCount> differences;
  runner.run_in_parallel(kParallelPartCount, [&](std::size_t part_index) {
    Totals difference;
    for (auto [index, end] = get_part_range(addresses.size(), part_index); index < end; ++index) {
      install_slots(*addresses[index].first, *addresses[index].second, difference);
    }
    differences[part_index] = difference;
  });
  for (const Totals& difference : differences) {
    totals_.digest ^= difference.digest;
    totals_.lease_count += difference.lease_count;
  }
}

std::size_t TableInstaller::install_address(const ClusterState& state, Ipv4Address address) {
  const AddressBlocks* blocks = state.get_leases().find_address(address);
  remove_unfit_slots(address, blocks);
  return blocks == nullptr ? 0 : install_slots(*blocks, slot_arrays_[address], totals_);
}

void TableInstaller::remove_unfit_slots(Ipv4Address address, const AddressBlocks* blocks) {
  const auto existing = slot_arrays_.find(address);
  if (existing == slot_arrays_.end() ||
      (blocks != nullptr && blocks->blocks.size() == existing->second->size())) {
    return;
  }
  // Workers can still reach these slots through the previous index.
  SlotArray& slots = *existing->second;
  for (std::size_t index = 0; index < slots.size(); ++index) {
    install_route(slots[index], get_block_key(address, get_block_size(slots), index), {}, totals_);
  }
  slot_arrays_.erase(existing);
}

std::size_t TableInstaller::install_slots(const AddressBlocks& blocks,
                                          std::shared_ptr<SlotArray>& slots, Totals& totals) const {
  const bool is_new = slots == nullptr;
  if (is_new) {
    slots = make_slot_array(blocks.blocks.size());
  }
  std::size_t changed_count = 0;
  std::size_t index = 0;
  for (const Block& block : blocks.blocks) {
    if ((!is_new || block.state != BlockState::Free) &&
        install_route((*slots)[index], blocks.get_key(index), make_route(host_underlays_, block),
                      totals)) {
      ++changed_count;
    }
    ++index;
  }
  return changed_count;
}

void TableInstaller::install_block(const ClusterState& state, BlockKey key) {
  if (const Block* block = state.get_leases().find_block(key)) {
    install_route(*table_->find_slot({key.address, key.first_port}), key,
                  make_route(host_underlays_, *block), totals_);
  }
}

bool TableInstaller::install_route(BlockSlot& slot, BlockKey key, const BlockRoute& route,
                                   Totals& totals) {
  const BlockRoute previous = slot.load_route();
  if (previous == route) {
    return false;
  }
  if (previous.lease_id.is_valid()) {
    totals.digest ^= compute_lease_hash(key, previous.lease_id, previous.host_id);
    --totals.lease_count;
  }
  slot.store_route(route);
  if (route.lease_id.is_valid()) {
    totals.digest ^= compute_lease_hash(key, route.lease_id, route.host_id);
    ++totals.lease_count;
  }
  return true;
}

void TableInstaller::recompute_totals() {
  const std::vector<InstalledLease> leases = list_leases();
  totals_ = {.lease_count = leases.size()};
  for (const InstalledLease& lease : leases) {
    totals_.digest ^= compute_lease_hash(lease.key, lease.lease_id, lease.host_id);
  }
}

}  // namespace blocknat::border
