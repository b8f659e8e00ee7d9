#pragma once

#include <cstdint>
#include <memory_resource>
#include <vector>

#include "base/ids.h"

namespace blocknat::nat {

class Vm;

/// Maps a lease to a VM, for inbound packets. Unlike a library's hash table, it can prefetch a
/// lookup, which then needs one cache line. It uses linear probing, and is at most half full.
class LeaseOwnerIndex {
 public:
  explicit LeaseOwnerIndex(std::pmr::memory_resource* memory) : entries_(kMinSize, memory) {}

  void prefetch_owner(LeaseId lease_id) const { __builtin_prefetch(&entries_[get_home(lease_id)]); }
  Vm* find_owner(LeaseId lease_id) const { return entries_[find_index(lease_id)].vm; }
  /// A null `vm` removes the lease.
  void set_owner(LeaseId lease_id, Vm* vm);

 private:
  static constexpr std::uint32_t kMinSize = 64;

  struct Entry {
    LeaseId lease_id;
    /// Null if the entry is free.
    Vm* vm = nullptr;
  };

  std::uint32_t get_home(LeaseId lease_id) const {
    return lease_id.get_value() * 0x9e3779b97f4a7c15 >> 32 & mask_;
  }
  /// Returns the lease's entry, or the free one that it would get.
  std::uint32_t find_index(LeaseId lease_id) const {
    std::uint32_t index = get_home(lease_id);
    while (entries_[index].lease_id != lease_id && entries_[index].vm != nullptr) [[unlikely]] {
      index = (index + 1) & mask_;
    }
    return index;
  }
  void remove_entry(std::uint32_t index);

  std::pmr::vector<Entry> entries_;
  std::uint32_t mask_ = kMinSize - 1;
  std::uint32_t lease_count_ = 0;
};

}  // namespace blocknat::nat
