#pragma once

#include <cstdint>

#include "agent/nat/tables/hash_index.h"
#include "agent/nat/tables/paged_map.h"
#include "agent/nat/tables/port_bitmap.h"
#include "packet/headers.h"

namespace blocknat::nat {

using PoolIndex = std::uint16_t;

/// A remote endpoint as one gateway on this host sees it.
struct DestinationKey {
  Endpoint remote;
  PoolIndex pool_index = 0;
  IpProtocol protocol{};

  bool operator==(const DestinationKey&) const = default;
};

/// The tuples, live or held, toward one DestinationKey.
struct alignas(32) Destination {
  std::uint32_t remote_address = 0;
  std::uint16_t remote_port = 0;
  PoolIndex pool_index = 0;
  [[no_unique_address]] PortBitmap ports;
  /// 0 in a free entry.
  IpProtocol protocol{};
  std::uint32_t tuple_count = 0;
  /// The sum over VMs of the tuples above the VM's floor.
  std::uint32_t excess_count = 0;
  /// Most destinations have one VM, whose first 65,535 tuples are counted inline.
  std::uint16_t first_vm_tuple_count = 0;
  VmIndex first_vm_index = 0;

  bool is_in_use() const { return protocol != IpProtocol{}; }
  DestinationKey get_key() const {
    return {{Ipv4Address(remote_address), remote_port}, pool_index, protocol};
  }
};
static_assert(sizeof(Destination) == 32);

/// Identifies the tuples of one VM toward one destination.
struct CountKey {
  std::uint32_t destination_index = kNoIndex;
  VmIndex vm_index = 0;

  bool operator==(const CountKey&) const = default;
};

struct CountKeyHasher {
  KeyHasher hasher;

  std::uint64_t operator()(CountKey key) const {
    return hasher(key.destination_index, key.vm_index);
  }
};

class DestinationTable {
 public:
  explicit DestinationTable(std::uint64_t seed)
      : hasher_(seed), other_vm_counts_({KeyHasher(mix_bits(seed))}) {}

  Destination& operator[](std::uint32_t index) { return destinations_[index]; }
  const Destination& operator[](std::uint32_t index) const { return destinations_[index]; }

  std::uint64_t hash_key(const DestinationKey& key) const {
    return hasher_(std::uint64_t{key.remote.address.get_value()} << 16 | key.remote.port,
                   std::uint64_t{key.pool_index} << 8 | static_cast<std::uint8_t>(key.protocol));
  }
  const HashIndex& get_index() const { return index_; }

  /// Returns the index of the destination, or kNoIndex.
  [[gnu::always_inline]] std::uint32_t find_destination(const DestinationKey& key) const {
    return index_.find_index(
        hash_key(key), [&](std::uint32_t index) { return destinations_[index].get_key() == key; });
  }

  /// Prefetches the count of a VM other than the destination's first.
  void prefetch_count(std::uint32_t index, VmIndex vm_index) const {
    __builtin_prefetch(other_vm_counts_.locate_entry({index, vm_index}));
  }
  std::uint32_t get_next_index() const { return destinations_.get_next_index(); }

  std::uint32_t insert_destination(const DestinationKey& key, VmIndex first_vm_index);
  /// The destination has no tuples.
  void erase_destination(std::uint32_t index);

  [[gnu::always_inline]] std::uint32_t get_vm_tuple_count(std::uint32_t index,
                                                          VmIndex vm_index) const {
    const Destination& destination = destinations_[index];
    const std::uint32_t inline_count =
        destination.first_vm_index == vm_index ? destination.first_vm_tuple_count : 0;
    if (destination.first_vm_index == vm_index && inline_count != UINT16_MAX) {
      return inline_count;
    }
    const std::uint32_t* const other_count = other_vm_counts_.find_value({index, vm_index});
    return inline_count + (other_count == nullptr ? 0 : *other_count);
  }

  /// Count one tuple of a VM whose floor is `floor`.
  void increment_counts(std::uint32_t index, VmIndex vm_index, std::uint32_t floor);
  void decrement_counts(std::uint32_t index, VmIndex vm_index, std::uint32_t floor);

  /// Calls `visit(destination_index, vm_index, tuple_count)` for each nonzero count.
  template <typename Visitor>
  void visit_vm_counts(Visitor visit) const {
    for (std::uint32_t index = 0; index < get_index_limit(); ++index) {
      if (const Destination& destination = destinations_[index];
          destination.first_vm_tuple_count != 0) {
        visit(index, destination.first_vm_index,
              get_vm_tuple_count(index, destination.first_vm_index));
      }
    }
    other_vm_counts_.visit_entries([&](CountKey key, std::uint32_t count) {
      if (key.vm_index != destinations_[key.destination_index].first_vm_index) {
        visit(key.destination_index, key.vm_index, count);
      }
    });
  }

  std::uint32_t get_index_limit() const { return destinations_.get_index_limit(); }
  std::size_t get_memory_usage() const;

 private:
  KeyHasher hasher_;
  HashIndex index_;
  Slab<Destination, &Destination::remote_address> destinations_;
  PagedMap<CountKey, std::uint32_t, CountKeyHasher> other_vm_counts_;
};

[[gnu::always_inline]] inline void DestinationTable::increment_counts(std::uint32_t index,
                                                                      VmIndex vm_index,
                                                                      std::uint32_t floor) {
  Destination& destination = destinations_[index];
  const bool is_first_vm = destination.first_vm_index == vm_index;
  const std::uint32_t vm_tuple_count =
      is_first_vm && destination.first_vm_tuple_count != UINT16_MAX
          ? ++destination.first_vm_tuple_count
          : ++other_vm_counts_[{index, vm_index}] + (is_first_vm ? UINT16_MAX : 0);
  ++destination.tuple_count;
  destination.excess_count += vm_tuple_count > floor;
}

[[gnu::always_inline]] inline void DestinationTable::decrement_counts(std::uint32_t index,
                                                                      VmIndex vm_index,
                                                                      std::uint32_t floor) {
  Destination& destination = destinations_[index];
  const bool is_first_vm = destination.first_vm_index == vm_index;
  std::uint32_t previous_count = is_first_vm ? destination.first_vm_tuple_count : 0;
  std::uint32_t* const other_count = is_first_vm && previous_count != UINT16_MAX
                                         ? nullptr
                                         : other_vm_counts_.find_value({index, vm_index});
  if (other_count == nullptr) {
    --destination.first_vm_tuple_count;
  } else if (previous_count += *other_count; --*other_count == 0) {
    other_vm_counts_.erase_key({index, vm_index});
  }
  --destination.tuple_count;
  destination.excess_count -= previous_count > floor;
}

}  // namespace blocknat::nat
