#include <algorithm>

#include "state/lease_map.h"
#include "state/snapshot_parts.h"

namespace blocknat {
namespace {

/// Calls `visit(address, host_id, run)` for each run of a host's blocks on one address of the part.
void visit_runs(std::span<const DecodedHostBlocks> hosts, std::size_t part_index,
                const auto& visit) {
  for (const DecodedHostBlocks& host : hosts) {
    for (auto first = host.blocks.begin(), end = first; first != host.blocks.end(); first = end) {
      const Ipv4Address address = first->key.address;
      end = std::find_if(first, host.blocks.end(),
                         [&](const HostBlock& block) { return block.key.address != address; });
      if (mix_bits(address.get_value()) % kParallelPartCount == part_index) {
        visit(address, host.host_id, std::span(first, end));
      }
    }
  }
}

std::string encode_unowned_states(const AddressBlocks& blocks) {
  std::string states;
  for (const Block& block : blocks.blocks) {
    states.push_back(static_cast<char>(block.host_id.is_valid() ? BlockState::Free : block.state));
  }
  return states;
}

}  // namespace

Result<LeaseMap> LeaseMap::import_snapshot(const proto::Snapshot& snapshot,
                                           std::span<const std::string_view> host_blocks,
                                           bool includes_owners, TaskRunner& runner) {
  LeaseMap map;
  BLOCKNAT_RETURN_IF_ERROR(map.probations_.import_snapshot(snapshot));
  std::vector<DecodedHostBlocks> hosts(host_blocks.size());
  const auto decode_part = [&](std::size_t part_index) -> Status {
    if (part_index == kParallelPartCount) {
      for (const proto::AddressSnapshot& address : snapshot.addresses()) {
        BLOCKNAT_RETURN_IF_ERROR(map.import_address(address));
      }
      return {};
    }
    for (auto [index, end] = get_part_range(hosts.size(), part_index); index < end; ++index) {
      BLOCKNAT_ASSIGN_OR_RETURN(host, decode_host_blocks(host_blocks[index], includes_owners));
      hosts[index] = std::move(host);
    }
    return {};
  };
  BLOCKNAT_RETURN_IF_ERROR(runner.run_fallible_parts(kParallelPartCount + 1, decode_part));
  std::array<std::uint64_t, kParallelPartCount> digests{};
  const auto import_part = [&](std::size_t part_index) {
    return map.import_blocks(hosts, part_index).map([&](std::uint64_t digest) {
      digests[part_index] = digest;
    });
  };
  BLOCKNAT_RETURN_IF_ERROR(runner.run_fallible_parts(kParallelPartCount, import_part));
  for (const std::uint64_t digest : digests) {
    map.digest_ ^= digest;
  }
  for (DecodedHostBlocks& host : hosts) {
    BLOCKNAT_RETURN_IF_ERROR(map.import_host_index(host, snapshot.next_lease_id()));
  }
  if (map.digest_ != snapshot.lease_digest()) {
    return make_error("snapshot has lease_digest={:016x}, but its leases give {:016x}",
                      snapshot.lease_digest(), map.digest_);
  }
  return map;
}

Status LeaseMap::import_address(const proto::AddressSnapshot& snapshot) {
  const Ipv4Address address(snapshot.address());
  if (snapshot.gateway_id() == 0 || addresses_.contains(address) ||
      snapshot.quarantine_ms() > std::uint64_t{1} << 34) {
    return make_error("snapshot has a repeated or invalid address {}", to_string(address));
  }
  BLOCKNAT_RETURN_IF_ERROR(
      create_free_blocks(address, GatewayId(snapshot.gateway_id()), snapshot.block_size()));
  update_delays(address, std::chrono::milliseconds(snapshot.quarantine_ms()),
                snapshot.reuse_delay_ms() * 1ms);
  AddressBlocks& blocks = addresses_.at(address);
  blocks.has_moved_quarantine = snapshot.has_moved_quarantine();
  if (!blocks.blocks.import_release_order(snapshot.release_order())) {
    return make_error("snapshot has an invalid release_order for address {}", to_string(address));
  }
  for (std::size_t index = 0; index < snapshot.unowned_states().size(); ++index) {
    const auto state = static_cast<BlockState>(snapshot.unowned_states()[index]);
    if (index >= blocks.blocks.size() || state == BlockState::Leased ||
        state > BlockState::Quarantined) {
      return make_error("snapshot has invalid unowned_states for address {}", to_string(address));
    }
    if (state != BlockState::Free) {
      BLOCKNAT_RETURN_IF_ERROR(occupy_block(blocks.get_key(index), {}, state));
    }
  }
  return {};
}

Result<std::uint64_t> LeaseMap::import_blocks(std::span<const DecodedHostBlocks> hosts,
                                              std::size_t part_index) {
  using Run = std::span<const HostBlock>;
  // The blocks of one address are occupied together, while its array is in the CPU cache.
  boost::unordered_flat_map<Ipv4Address, std::vector<std::pair<HostId, Run>>> address_runs;
  visit_runs(hosts, part_index, [&](Ipv4Address address, HostId host_id, Run run) {
    address_runs[address].emplace_back(host_id, run);
  });
  std::uint64_t digest = 0;
  for (const auto& [address, runs] : address_runs) {
    const auto entry = addresses_.find(address);
    if (entry == addresses_.end()) {
      return make_error("snapshot has leases on the unassigned address {}", to_string(address));
    }
    AddressBlocks& blocks = entry->second;
    std::size_t block_count = 0;
    for (const auto& [host_id, run] : runs) {
      __builtin_prefetch(run.data());
      block_count += run.size();
    }
    blocks.blocks.reserve_blocks(block_count);
    for (const auto& [host_id, run] : runs) {
      for (const HostBlock& block : run) {
        const std::optional<std::size_t> index = blocks.find_index(block.key.first_port);
        if (!index || !blocks.blocks.is_free(*index)) {
          return make_error("snapshot has an invalid or repeated block {}:{}", to_string(address),
                            block.key.first_port);
        }
        blocks.blocks.occupy_block(*index, {block.lease_id, host_id, block.state});
        --blocks.free_count;
        if (blocks.probation_count != 0 && needs_probation(block.key, blocks.block_size)) {
          --blocks.probation_count;
        }
        if (block.state == BlockState::Leased) {
          digest ^= compute_lease_hash(block.key, block.lease_id, host_id);
        }
      }
    }
  }
  return digest;
}

Status LeaseMap::import_host_index(DecodedHostBlocks& host, std::uint64_t next_lease_id) {
  if (host.blocks.empty()) {
    return {};
  }
  if (host.blocks.back().lease_id.get_value() >= next_lease_id ||
      host_blocks_.contains(host.host_id)) {
    return make_error("snapshot repeats host_id={}, or has a lease ID from next_lease_id={} on",
                      host.host_id.get_value(), next_lease_id);
  }
  ownerless_count_ += host.ownerless_count;
  leased_count_ += host.blocks.size() - host.revoked_keys.size();
  for (const BlockKey key : host.revoked_keys) {
    add_to_totals(*find_position(key));
  }
  for (const auto& [lease_id, owners] : host.slice_owners) {
    slice_owners_.set_value(lease_id, owners);
  }
  host_blocks_.emplace(host.host_id, CopyOnWrite(std::move(host.blocks)));
  return {};
}

void LeaseMap::export_snapshot(proto::Snapshot& snapshot, const LeaseEncoding& encoding) const {
  snapshot.set_lease_digest(digest_);
  probations_.export_snapshot(snapshot);
  for (const auto& [address, blocks] : addresses_) {
    proto::AddressSnapshot& output = *snapshot.add_addresses();
    output.set_address(address.get_value());
    output.set_gateway_id(blocks.gateway_id.get_value());
    output.set_block_size(blocks.block_size);
    output.set_quarantine_ms(to_milliseconds(blocks.quarantine));
    output.set_reuse_delay_ms(to_milliseconds(blocks.reuse_delay));
    output.set_has_moved_quarantine(blocks.has_moved_quarantine);
    if (unowned_count_ != 0 || (blocks.has_moved_quarantine && revoked_counts_.contains(address))) {
      output.set_unowned_states(encode_unowned_states(blocks));
    }
    if (encoding.includes_release_order) {
      output.set_release_order(blocks.blocks.export_release_order());
    }
  }
}

std::string LeaseMap::encode_host_blocks(const LeaseEncoding& encoding,
                                         std::size_t part_index) const {
  std::string bytes;
  for (const auto& [host_id, blocks] : host_blocks_) {
    if (host_id.get_value() % kParallelPartCount == part_index) {
      append_host_blocks(*this, host_id, encoding, bytes);
    }
  }
  return bytes;
}

}  // namespace blocknat
