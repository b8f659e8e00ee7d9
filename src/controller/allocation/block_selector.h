#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/random.h"
#include "state/cluster_state.h"

namespace blocknat::controller {

/// Adds the free blocks of one address to a grant, the longest idle first, because a late packet
/// is least likely to arrive there. Each method stops when the grant has `total_count` blocks.
class BlockSelector {
 public:
  BlockSelector(const ClusterState& state, const AddressBlocks& blocks, Random& random)
      : state_(&state), blocks_(&blocks), first_index_(random.draw_below(blocks.blocks.size())) {}

  const AddressBlocks& get_blocks() const { return *blocks_; }

  /// Adds the ready blocks with the fewest tuples in long holds, and none with more than
  /// `max_tuple_count`. A floor must serve every destination.
  void add_floor_blocks(std::uint32_t total_count, std::uint32_t max_tuple_count,
                        proto::Grant& grant);
  void add_ready_blocks(std::uint32_t total_count, proto::Grant& grant) {
    add_blocks(/*needs_probation=*/false, total_count, grant);
  }
  void add_probation_blocks(std::uint32_t total_count, proto::Grant& grant) {
    add_blocks(/*needs_probation=*/true, total_count, grant);
  }

 private:
  /// The release order in the upper 16 bits, and the distance from `first_index_` in the lower.
  using Rank = std::uint32_t;

  /// Returns for each block the ports that its long holds reserve, added up over the holds. Empty
  /// if the address has no long hold.
  std::vector<std::uint32_t> count_held_tuples() const;
  std::vector<Rank> list_candidates(bool needs_probation) const;
  std::vector<Rank>& get_candidates(bool needs_probation);
  std::size_t get_block_index(Rank rank) const {
    return (first_index_ + (rank & UINT16_MAX)) % blocks_->blocks.size();
  }
  void add_blocks(bool needs_probation, std::uint32_t total_count, proto::Grant& grant);
  /// Moves the first `count` of `ranks` to `grant`.
  void take_candidates(std::vector<Rank>& ranks, std::ptrdiff_t count, proto::Grant& grant) const;

  const ClusterState* state_;
  const AddressBlocks* blocks_;
  /// Blocks that were never used are taken from this random position on.
  std::size_t first_index_;
  /// The blocks that have not been selected, by `needs_probation`. Listed on first use.
  std::array<std::optional<std::vector<Rank>>, 2> candidates_;
};

}  // namespace blocknat::controller
