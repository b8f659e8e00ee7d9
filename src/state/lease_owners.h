#pragma once

#include <google/protobuf/repeated_field.h>

#include <algorithm>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <span>

#include "base/ids.h"

namespace blocknat {

inline constexpr std::uint32_t kMaxSliceCount = 8;

/// Lease.vm_ids: no VM, the one that owns the block, or the owner of each slice.
using LeaseOwners = boost::container::static_vector<VmId, kMaxSliceCount>;

/// Returns nothing if `vm_ids` is not a valid Lease.vm_ids.
inline std::optional<LeaseOwners> decode_owners(std::span<const std::uint64_t> vm_ids) {
  const bool has_owner = std::ranges::any_of(vm_ids, [](std::uint64_t id) { return id != 0; });
  if (!vm_ids.empty() &&
      (!has_owner || vm_ids.size() > kMaxSliceCount || !std::has_single_bit(vm_ids.size()))) {
    return std::nullopt;
  }
  LeaseOwners owners;
  for (const std::uint64_t vm_id : vm_ids) {
    owners.emplace_back(vm_id);
  }
  return owners;
}

using VmIdField = google::protobuf::RepeatedField<std::uint64_t>;

inline std::span<const std::uint64_t> to_span(const VmIdField& vm_ids) {
  return {vm_ids.data(), static_cast<std::size_t>(vm_ids.size())};
}

inline void append_owners(const LeaseOwners& owners, VmIdField& vm_ids) {
  for (const VmId vm_id : owners) {
    vm_ids.Add(vm_id.get_value());
  }
}

/// Removes the next `owner_count` entries from `vm_ids`, which holds the owners of several leases.
/// Returns nothing if they are missing or invalid.
inline std::optional<LeaseOwners> take_owners(std::span<const std::uint64_t>& vm_ids,
                                              std::size_t owner_count) {
  if (owner_count > vm_ids.size()) {
    return std::nullopt;
  }
  const auto owner_ids = vm_ids.first(owner_count);
  vm_ids = vm_ids.subspan(owner_count);
  return decode_owners(owner_ids);
}

}  // namespace blocknat
