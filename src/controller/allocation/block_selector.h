#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/random.h"
#include "state/lease_map.h"

namespace blocknat::controller {

/// Adds the free blocks of one address to a grant, the longest idle first, because a late packet
/// is least likely to arrive there. Each method stops when the grant has `total_count` blocks.
class BlockSelector {
 public:
  BlockSelector(const LeaseMap& leases, const AddressBlocks& blocks, Random& random)
      : leases_(leases), blocks_(blocks), first_index_(random.draw_below(blocks.blocks.size())) {}

  void add_ready_blocks(std::uint32_t total_count, proto::Grant& grant) {
    add_blocks(/*needs_probation=*/false, total_count, grant);
  }
  void add_probation_blocks(std::uint32_t total_count, proto::Grant& grant) {
    add_blocks(/*needs_probation=*/true, total_count, grant);
  }

 private:
  /// The release order in the upper 16 bits, and the distance from `first_index_` in the lower.
  using Rank = std::uint32_t;

  std::vector<Rank> list_candidates(bool needs_probation) const;
  void add_blocks(bool needs_probation, std::uint32_t total_count, proto::Grant& grant);

  const LeaseMap& leases_;
  const AddressBlocks& blocks_;
  /// Blocks that were never used are taken from this random position on.
  std::size_t first_index_;
  /// The blocks that have not been selected, by `needs_probation`. Listed on first use.
  std::array<std::optional<std::vector<Rank>>, 2> candidates_;
};

}  // namespace blocknat::controller
