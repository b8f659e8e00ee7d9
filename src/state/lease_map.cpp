#include "state/lease_map.h"

#include <algorithm>
#include <bit>
#include <optional>

namespace blocknat {
namespace {

bool is_valid_transition(BlockState from, BlockState to) {
  return (to == BlockState::Free && from != BlockState::Free) ||
         (to == BlockState::Fencing && from == BlockState::Leased) ||
         (to == BlockState::Quarantined && from == BlockState::Fencing);
}

Status make_transition_error(BlockKey key, const Block* block, BlockState state) {
  return make_error("block {}:{} cannot change from {} to {}", to_string(key.address),
                    key.first_port, block != nullptr ? to_string(block->state) : "unassigned",
                    to_string(state));
}

}  // namespace

std::string_view to_string(BlockState state) {
  switch (state) {
    case BlockState::Free:
      return "free";
    case BlockState::Leased:
      return "leased";
    case BlockState::Fencing:
      return "fencing";
    case BlockState::Quarantined:
      return "quarantined";
  }
  return "invalid";
}

const AddressBlocks* LeaseMap::find_address(Ipv4Address address) const {
  const auto iterator = addresses_.find(address);
  return iterator == addresses_.end() ? nullptr : &iterator->second;
}

const Block* LeaseMap::find_block(BlockKey key) const {
  const AddressBlocks* blocks = find_address(key.address);
  if (blocks == nullptr) {
    return nullptr;
  }
  const auto index = blocks->find_index(key.first_port);
  return index ? &blocks->blocks[*index] : nullptr;
}

void LeaseMap::prefetch_blocks(
    const google::protobuf::RepeatedField<std::uint64_t>& block_keys) const {
  for (const std::uint64_t block_key : block_keys) {
    __builtin_prefetch(find_block(BlockKey::from_integer(block_key)));
  }
}

std::span<const HostBlock> LeaseMap::get_host_blocks(HostId host_id) const {
  const auto iterator = host_blocks_.find(host_id);
  return iterator == host_blocks_.end() ? std::span<const HostBlock>() : *iterator->second;
}

const HostBlock* LeaseMap::find_host_block(HostId host_id, LeaseId lease_id) const {
  const std::span<const HostBlock> blocks = get_host_blocks(host_id);
  const auto block = std::ranges::lower_bound(blocks, lease_id, {}, &HostBlock::lease_id);
  return block != blocks.end() && block->lease_id == lease_id ? &*block : nullptr;
}

LeaseOwners LeaseMap::get_owners(const HostBlock& block) const {
  if (block.vm_id.is_valid()) {
    return {block.vm_id};
  }
  const LeaseOwners* owners = slice_owners_.find_value(block.lease_id);
  return owners == nullptr ? LeaseOwners() : *owners;
}

LeaseOwners LeaseMap::get_owners(const Block& block) const {
  const HostBlock* host_block = find_host_block(block.host_id, block.lease_id);
  return host_block == nullptr ? LeaseOwners() : get_owners(*host_block);
}

std::vector<BlockKey> LeaseMap::list_leased_blocks(HostId host_id) const {
  std::vector<BlockKey> keys;
  for (const HostBlock& block : get_host_blocks(host_id)) {
    if (block.state == BlockState::Leased) {
      keys.push_back(block.key);
    }
  }
  return keys;
}

std::vector<BlockKey> LeaseMap::list_revoked_blocks() const {
  std::vector<BlockKey> keys;
  keys.reserve(revoked_count_);
  for (const auto& [address, revoked_count] : revoked_counts_) {
    const AddressBlocks& blocks = addresses_.at(address);
    for (std::size_t index = 0; index < blocks.blocks.size(); ++index) {
      if (blocks.blocks[index].state >= BlockState::Fencing) {
        keys.push_back(blocks.get_key(index));
      }
    }
  }
  return keys;
}

Status LeaseMap::assign_address(Ipv4Address address, GatewayId gateway_id,
                                std::uint32_t block_size) {
  const AddressBlocks* previous = find_address(address);
  if (previous != nullptr && previous->free_count != previous->blocks.size()) {
    return make_error("address {} cannot be reassigned: {} blocks are not free", to_string(address),
                      previous->blocks.size() - previous->free_count);
  }
  if (!gateway_id.is_valid()) {
    if (addresses_.erase(address) != 0) {
      probations_.handle_address_removed(address);
    }
    return {};
  }
  if (previous == nullptr) {
    probations_.handle_address_added(address);
  }
  return create_free_blocks(address, gateway_id, block_size);
}

Status LeaseMap::create_free_blocks(Ipv4Address address, GatewayId gateway_id,
                                    std::uint32_t block_size) {
  if (!is_valid_block_size(block_size)) {
    return make_error("address {} has invalid block_size={}", to_string(address), block_size);
  }
  const std::uint32_t block_count = kLeasedPortsPerAddress / block_size;
  AddressBlocks& blocks = addresses_[address] = {.address = address,
                                                 .gateway_id = gateway_id,
                                                 .block_size = block_size,
                                                 .free_count = block_count,
                                                 .blocks = BlockArray(block_count)};
  if (probations_.contains_address(address)) {
    for (std::size_t index = 0; index < block_count; ++index) {
      blocks.probation_count += needs_probation(blocks.get_key(index), block_size) ? 1 : 0;
    }
  }
  return {};
}

void LeaseMap::update_delays(Ipv4Address address, Duration quarantine, Duration reuse_delay) {
  if (const auto iterator = addresses_.find(address); iterator != addresses_.end()) {
    iterator->second.quarantine = std::max(iterator->second.quarantine, quarantine);
    iterator->second.reuse_delay = reuse_delay;
  }
}

std::vector<BlockKey> LeaseMap::quarantine_moved_ports(BlockKey ports, std::uint32_t port_count,
                                                       Duration quarantine) {
  AddressBlocks& blocks = addresses_.at(ports.address);
  blocks.has_moved_quarantine = true;
  blocks.quarantine = std::max(blocks.quarantine, quarantine);
  std::vector<BlockKey> keys;
  for (std::uint32_t port = ports.first_port & ~(blocks.block_size - 1);
       port < ports.first_port + port_count; port += blocks.block_size) {
    const BlockKey key{ports.address, static_cast<std::uint16_t>(port)};
    if (occupy_block(key, {}, BlockState::Quarantined)) {
      keys.push_back(key);
    }
  }
  return keys;
}

Status LeaseMap::grant_block(BlockKey key, const LeaseTerms& terms) {
  if (terms.is_transferred) {
    if (const Block* block = find_block(key);
        block == nullptr || block->state != BlockState::Leased) {
      return make_error("block {}:{} cannot be transferred: it is not leased",
                        to_string(key.address), key.first_port);
    }
    set_block_state(*find_position(key), BlockState::Free);
  } else if (terms.is_reissued) {
    const Block* block = find_block(key);
    if (block == nullptr || block->state != BlockState::Quarantined ||
        get_owners(*block) != terms.former_owners.value_or(terms.owners)) {
      return make_error(
          "block {}:{} cannot be reissued: it is not quarantined with the same owners",
          to_string(key.address), key.first_port);
    }
    const BlockPosition position = *find_position(key);
    // Owners need no further probation against their own flows, but a former guest may still run.
    if (terms.former_owners) {
      probations_.insert_ports(key.get_endpoint(), position.address.block_size,
                               position.address.quarantine);
    }
    set_block_state(position, BlockState::Free);
  }
  return occupy_block(key, terms, BlockState::Leased);
}

Status LeaseMap::change_block_state(BlockKey key, BlockState state,
                                    std::optional<Duration> probation) {
  const std::optional<BlockPosition> position = find_position(key);
  if (!position || !is_valid_transition(position->address.blocks[position->index].state, state)) {
    return make_transition_error(key, find_block(key), state);
  }
  if (state == BlockState::Free && probation) {
    probations_.insert_ports(key.get_endpoint(), position->address.block_size, *probation);
  } else if (state == BlockState::Free) {
    probations_.erase_ports(key.get_endpoint(), position->address.block_size);
  }
  set_block_state(*position, state);
  return {};
}

void LeaseMap::set_block_state(const BlockPosition& position, BlockState state) {
  const auto& [blocks, index] = position;
  remove_from_totals(position);
  update_host_index(blocks.blocks[index], state);
  blocks.blocks.set_state(index, state);
  if (state == BlockState::Free) {
    ++blocks.free_count;
    blocks.probation_count += needs_probation(blocks.get_key(index), blocks.block_size) ? 1 : 0;
  } else {
    add_to_totals(position);
  }
}

void LeaseMap::revoke_all_blocks(bool is_history_known) {
  AddressMap addresses = std::move(addresses_);
  ProbationSet probations = std::move(probations_);
  *this = LeaseMap();
  probations_ = std::move(probations);
  if (!is_history_known) {
    // The lost history may have had flows on any address.
    probations_.include_new_addresses(Duration::zero());
  }
  addresses_ = std::move(addresses);
  for (auto& [address, blocks] : addresses_) {
    blocks.free_count = 0;
    blocks.probation_count = 0;
    blocks.has_moved_quarantine = false;
    blocks.blocks = BlockArray(blocks.blocks.size());
    blocks.blocks.reserve_blocks(blocks.blocks.size());
    for (std::size_t index = 0; index < blocks.blocks.size(); ++index) {
      blocks.blocks.occupy_block(index, {.state = BlockState::Fencing});
      add_to_totals({blocks, index});
    }
  }
}

void LeaseMap::inherit_probations(const proto::ProbationDurations& durations) {
  // A snapshot stores a duration in 32 bits.
  const auto to_duration = [](std::uint64_t duration_ms) {
    return static_cast<std::uint32_t>(std::min<std::uint64_t>(duration_ms, UINT32_MAX)) * 1ms;
  };
  for (const proto::ProbationGroup& group : durations.groups()) {
    for (const std::uint32_t value : group.addresses()) {
      const Ipv4Address address(value);
      const bool was_known = probations_.contains_address(address);
      probations_.insert_address(address, to_duration(group.duration_ms()));
      if (const auto entry = addresses_.find(address); entry != addresses_.end()) {
        entry->second.probation_count = entry->second.free_count;
      } else if (!was_known) {
        probations_.handle_address_removed(address);
      }
    }
  }
  if (durations.has_new_address_duration_ms()) {
    probations_.include_new_addresses(to_duration(durations.new_address_duration_ms()));
  }
}

std::optional<LeaseMap::BlockPosition> LeaseMap::find_position(BlockKey key) {
  const auto entry = addresses_.find(key.address);
  const auto index =
      entry == addresses_.end() ? std::nullopt : entry->second.find_index(key.first_port);
  return index ? std::optional(BlockPosition{entry->second, *index}) : std::nullopt;
}

void LeaseMap::add_to_totals(const BlockPosition& position) {
  const BlockKey key = position.address.get_key(position.index);
  const Block& block = position.address.blocks[position.index];
  if (block.state == BlockState::Leased) {
    ++leased_count_;
    digest_ ^= compute_lease_hash(key, block.lease_id, block.host_id);
  } else {
    ++revoked_counts_[key.address];
    ++revoked_count_;
    unowned_count_ += block.host_id.is_valid() || position.address.has_moved_quarantine ? 0 : 1;
    fencing_count_ += block.state == BlockState::Fencing ? 1 : 0;
  }
}

void LeaseMap::remove_from_totals(const BlockPosition& position) {
  const BlockKey key = position.address.get_key(position.index);
  const Block& block = position.address.blocks[position.index];
  if (block.state == BlockState::Leased) {
    --leased_count_;
    digest_ ^= compute_lease_hash(key, block.lease_id, block.host_id);
  } else {
    if (--revoked_counts_.at(key.address) == 0) {
      revoked_counts_.erase(key.address);
    }
    --revoked_count_;
    unowned_count_ -= block.host_id.is_valid() || position.address.has_moved_quarantine ? 0 : 1;
    fencing_count_ -= block.state == BlockState::Fencing ? 1 : 0;
  }
}

Status LeaseMap::occupy_block(BlockKey key, const LeaseTerms& terms, BlockState state) {
  const std::optional<BlockPosition> position = find_position(key);
  if (!position || !position->address.blocks.is_free(position->index)) {
    return make_transition_error(key, find_block(key), state);
  }
  const auto& [blocks, index] = *position;
  blocks.blocks.occupy_block(index, {terms.lease_id, terms.host_id, state});
  --blocks.free_count;
  blocks.probation_count -= needs_probation(key, blocks.block_size) ? 1 : 0;
  add_to_totals(*position);
  if (terms.host_id.is_valid()) {
    ownerless_count_ += terms.owners.empty() ? 1 : 0;
    append_sparingly(host_blocks_[terms.host_id].get_mutable(),
                     {.lease_id = terms.lease_id,
                      .vm_id = terms.owners.size() == 1 ? terms.owners.front() : VmId(),
                      .key = key,
                      .state = state,
                      .is_reissued = terms.is_reissued});
  }
  if (terms.owners.size() > 1) {
    slice_owners_.set_value(terms.lease_id, terms.owners);
  }
  return {};
}

void LeaseMap::update_host_index(const Block& block, BlockState state) {
  const auto host = host_blocks_.find(block.host_id);
  if (host == host_blocks_.end()) {
    return;
  }
  std::vector<HostBlock>& blocks = host->second.get_mutable();
  const auto entry = std::ranges::lower_bound(blocks, block.lease_id, {}, &HostBlock::lease_id);
  if (state != BlockState::Free) {
    entry->state = state;
    return;
  }
  ownerless_count_ -= get_owners(*entry).empty() ? 1 : 0;
  slice_owners_.erase_key(block.lease_id);
  if (blocks.size() > 1) {
    blocks.erase(entry);
  } else {
    host_blocks_.erase(host);
  }
}

}  // namespace blocknat
