#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "state/lease_owners.h"

namespace blocknat::controller {

/// How the VMs of one gateway are spread over hosts, as far as that decides its floor.
class VmDistribution {
 public:
  /// Records that the number of the gateway's VMs on one host has changed.
  void update_host(std::uint32_t previous_vm_count, std::uint32_t vm_count) {
    host_count_ += (vm_count != 0 ? 1 : 0) - (previous_vm_count != 0 ? 1 : 0);
    for (std::uint32_t slice_count = 1; std::uint32_t& block_count : block_counts_) {
      block_count += (vm_count + slice_count - 1) / slice_count -
                     (previous_vm_count + slice_count - 1) / slice_count;
      slice_count *= 2;
    }
  }

  std::uint32_t get_host_count() const { return host_count_; }
  std::uint32_t get_vm_count() const { return block_counts_.front(); }
  /// Returns the blocks that give every VM one of `slice_count` slices, which is a power of two.
  std::uint64_t count_sliced_blocks(std::uint32_t slice_count) const {
    return block_counts_.at(std::countr_zero(slice_count));
  }

 private:
  std::uint32_t host_count_ = 0;
  std::array<std::uint32_t, std::bit_width(kMaxSliceCount)> block_counts_{};
};

}  // namespace blocknat::controller
