#pragma once

#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/copy_on_write.h"
#include "base/hash.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/task_runner.h"
#include "base/time.h"
#include "protocol/log.pb.h"
#include "state/block_array.h"
#include "state/lease_owners.h"
#include "state/probation_set.h"
#include "state/resources/block_layout.h"

namespace blocknat {

std::string_view to_string(BlockState state);

struct BlockKey {
  Ipv4Address address;
  std::uint16_t first_port = 0;

  constexpr auto operator<=>(const BlockKey&) const = default;

  constexpr Endpoint get_endpoint() const { return {address, first_port}; }
  /// Returns the encoding that log records use.
  constexpr std::uint64_t to_integer() const {
    return std::uint64_t{address.get_value()} << 16 | first_port;
  }
  static constexpr BlockKey from_integer(std::uint64_t value) {
    return {.address = Ipv4Address(static_cast<std::uint32_t>(value >> 16)),
            .first_port = static_cast<std::uint16_t>(value)};
  }
};

/// The blocks of one public address.
struct AddressBlocks {
  Ipv4Address address;
  GatewayId gateway_id;
  std::uint32_t block_size = 0;
  std::uint32_t free_count = 0;
  /// The free blocks that need probation (S11).
  std::uint32_t probation_count = 0;
  /// The longest time for which a revoked UDP or ICMP flow and its hold could have lasted (S7). It
  /// never decreases, because a holder that is cut off keeps its old timeouts.
  Duration quarantine{};
  /// The gateway's last declared value.
  Duration reuse_delay{};
  /// The revoked blocks without a holder were quarantined in another gateway, not by a RevokeAll.
  bool has_moved_quarantine = false;
  BlockArray blocks;

  /// Returns nothing unless a block starts at `port`.
  std::optional<std::size_t> find_index(std::uint32_t port) const {
    if (port < kFirstLeasedPort || (port & (block_size - 1)) != 0) {
      return std::nullopt;
    }
    return (port - kFirstLeasedPort) >> std::countr_zero(block_size);
  }
  BlockKey get_key(std::size_t block_index) const {
    return {.address = address,
            .first_port = static_cast<std::uint16_t>(kFirstLeasedPort + block_index * block_size)};
  }
};

/// A leased or revoked block in the index by host.
struct HostBlock {
  LeaseId lease_id;
  /// The VM that owns the whole block, if there is one. See LeaseMap::get_owners.
  VmId vm_id;
  /// The following two members use its padding.
  [[no_unique_address]] BlockKey key;
  BlockState state = BlockState::Leased;
  /// The lease cut a quarantine short, so its release must start another (S7).
  bool is_reissued = false;
};
static_assert(sizeof(HostBlock) == 24, "a controller has two per lease");

/// The terms of a new lease.
struct LeaseTerms {
  LeaseId lease_id;
  HostId host_id;
  LeaseOwners owners;
  bool is_reissued = false;
  /// The block is leased, and changes its holder (S13). It counts as reissued too.
  bool is_transferred = false;
  /// Grant.former_vm_ids, if it has any.
  std::optional<LeaseOwners> former_owners;
};

/// Returns one leased block's term in the lease digest, which is the XOR of all terms.
constexpr std::uint64_t compute_lease_hash(BlockKey key, LeaseId lease_id, HostId host_id) {
  return combine_hashes(combine_hashes(key.to_integer(), lease_id.get_value()),
                        host_id.get_value());
}

/// What a Snapshot has of a LeaseMap.
struct LeaseEncoding {
  bool includes_owners = true;
  /// The order in which blocks were freed takes 2 bytes per block, and only a leader uses it.
  bool includes_release_order = false;
  /// See HostBlocksSnapshot.packed_blocks.
  bool is_packed = false;
};

struct DecodedHostBlocks;

/// The state of every block of every assigned address. Copies share the blocks of each address and
/// of each host until they change, so a change invalidates every Block and HostBlock reference.
class LeaseMap {
 public:
  using AddressMap = boost::unordered_flat_map<Ipv4Address, AddressBlocks>;

  /// `host_blocks` has the encoded elements of that field of `snapshot`. Fails if they and the
  /// addresses are inconsistent or do not match the digest.
  static Result<LeaseMap> import_snapshot(const proto::Snapshot& snapshot,
                                          std::span<const std::string_view> host_blocks,
                                          bool includes_owners, TaskRunner& runner);
  /// Exports everything but `host_blocks`.
  void export_snapshot(proto::Snapshot& snapshot, const LeaseEncoding& encoding) const;
  /// Returns a Snapshot with one of kParallelPartCount parts of `host_blocks`.
  std::string encode_host_blocks(const LeaseEncoding& encoding, std::size_t part_index) const;

  /// The iteration order is unspecified.
  const AddressMap& get_addresses() const { return addresses_; }
  const AddressBlocks* find_address(Ipv4Address address) const;
  /// Returns null unless `key` is the start of a block of an assigned address.
  const Block* find_block(BlockKey key) const;
  /// Returns true if the block's lease, or the next one of a free block, starts with a probation.
  bool needs_probation(BlockKey key, std::uint32_t block_size) const {
    return probations_.contains_any_port(key.get_endpoint(), block_size);
  }
  Duration get_probation_duration(Ipv4Address address) const {
    return probations_.get_duration(address);
  }
  const ProbationSet& get_probations() const { return probations_; }
  bool has_probations() const { return !probations_.is_empty(); }
  /// True once history was lost, or the marks of a removed address were discarded.
  bool do_new_addresses_need_probation() const { return probations_.includes_new_addresses(); }
  /// Starts loading the blocks into the CPU cache.
  void prefetch_blocks(const google::protobuf::RepeatedField<std::uint64_t>& block_keys) const;
  /// Returns the leased and revoked blocks of a host, sorted by lease ID.
  std::span<const HostBlock> get_host_blocks(HostId host_id) const;
  const HostBlock* find_host_block(HostId host_id, LeaseId lease_id) const;
  LeaseOwners get_owners(const HostBlock& block) const;
  LeaseOwners get_owners(const Block& block) const;
  bool has_slices() const { return !slice_owners_.is_empty(); }
  std::vector<BlockKey> list_leased_blocks(HostId host_id) const;
  /// Returns the blocks that are fencing or quarantined.
  std::vector<BlockKey> list_revoked_blocks() const;
  std::size_t get_revoked_count() const { return revoked_count_; }
  /// Returns the number of blocks that are still revoked by a RevokeAll.
  std::size_t get_unowned_count() const { return unowned_count_; }
  /// Returns the number of leased and revoked blocks that have a holder and no owner.
  std::size_t get_ownerless_count() const { return ownerless_count_; }
  std::size_t get_leased_count() const { return leased_count_; }
  std::size_t get_fencing_count() const { return fencing_count_; }
  std::uint64_t get_digest() const { return digest_; }

  /// Moves `address` to a gateway, or removes it if `gateway_id` is invalid. Fails unless all of
  /// its blocks are free.
  Status assign_address(Ipv4Address address, GatewayId gateway_id, std::uint32_t block_size);
  /// Lengthens the probation of the ports of `address` that need one to at least `duration`.
  void extend_probation(Ipv4Address address, Duration duration) {
    probations_.extend_duration(address, duration);
  }
  void update_delays(Ipv4Address address, Duration quarantine, Duration reuse_delay);
  /// Quarantines the blocks of a newly assigned address that overlap `ports`, which the previous
  /// gateway had quarantined for `quarantine`. Returns those that were free.
  std::vector<BlockKey> quarantine_moved_ports(BlockKey ports, std::uint32_t port_count,
                                               Duration quarantine);
  /// Fails unless the block is free, or with `is_reissued`, quarantined with the same or the former
  /// owners. The lease ID must be above every lease ID of the host.
  Status grant_block(BlockKey key, const LeaseTerms& terms);
  /// Fails unless the transition is one of leased -> fencing -> quarantined, or to free. A block
  /// that becomes free needs a `probation` of that length, or none.
  Status change_block_state(BlockKey key, BlockState state, std::optional<Duration> probation);
  /// Makes every block fencing, with no holder. Unless `is_history_known`, addresses that are added
  /// later need probation.
  void revoke_all_blocks(bool is_history_known);
  /// Gives all ports of each address of `durations`, assigned or not, at least that probation.
  void inherit_probations(const proto::ProbationDurations& durations);

 private:
  struct BlockPosition {
    AddressBlocks& address;
    std::size_t index;
  };

  Status create_free_blocks(Ipv4Address address, GatewayId gateway_id, std::uint32_t block_size);
  std::optional<BlockPosition> find_position(BlockKey key);
  void add_to_totals(const BlockPosition& position);
  void remove_from_totals(const BlockPosition& position);
  void set_block_state(const BlockPosition& position, BlockState state);
  Status occupy_block(BlockKey key, const LeaseTerms& terms, BlockState state);
  void update_host_index(const Block& block, BlockState state);
  Status import_address(const proto::AddressSnapshot& snapshot);
  /// Occupies the blocks of `hosts` in one of kParallelPartCount disjoint sets of addresses,
  /// without updating the totals. Returns their digest.
  Result<std::uint64_t> import_blocks(std::span<const DecodedHostBlocks> hosts,
                                      std::size_t part_index);
  Status import_host_index(DecodedHostBlocks& host, std::uint64_t next_lease_id);

  AddressMap addresses_;
  ProbationSet probations_;
  boost::unordered_flat_map<HostId, CopyOnWrite<std::vector<HostBlock>>> host_blocks_;
  ShardedMap<LeaseId, LeaseOwners> slice_owners_;
  /// Has no zero counts.
  std::map<Ipv4Address, std::uint32_t> revoked_counts_;
  std::size_t revoked_count_ = 0;
  std::size_t unowned_count_ = 0;
  std::size_t ownerless_count_ = 0;
  std::size_t leased_count_ = 0;
  std::size_t fencing_count_ = 0;
  std::uint64_t digest_ = 0;
};

}  // namespace blocknat
