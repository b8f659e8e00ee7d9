#include "controller/allocation/block_selector.h"

#include <algorithm>
#include <utility>

namespace blocknat::controller {

std::vector<BlockSelector::Rank> BlockSelector::list_candidates(bool needs_probation) const {
  const std::uint32_t ready_count = blocks_.free_count - blocks_.probation_count;
  if ((needs_probation ? blocks_.probation_count : ready_count) == 0) {
    return {};
  }
  const BlockArray& blocks = blocks_.blocks;
  const bool is_mixed = blocks_.probation_count != 0 && ready_count != 0;
  std::vector<Rank> ranks(blocks.size());
  std::size_t rank_count = 0;
  for (std::size_t distance = 0, index = first_index_; distance < blocks.size(); ++distance) {
    ranks[rank_count] = Rank{blocks.get_release_order(index)} << 16U | distance;
    const bool is_excluded =
        is_mixed &&
        leases_.needs_probation(blocks_.get_key(index), blocks_.block_size) != needs_probation;
    rank_count += blocks.is_free(index) && !is_excluded ? 1 : 0;
    index = index + 1 == blocks.size() ? 0 : index + 1;
  }
  ranks.resize(rank_count);
  return ranks;
}

void BlockSelector::add_blocks(bool needs_probation, std::uint32_t total_count,
                               proto::Grant& grant) {
  if (std::cmp_greater_equal(grant.block_keys_size(), total_count)) {
    return;
  }
  std::optional<std::vector<Rank>>& ranks = candidates_[needs_probation ? 1 : 0];
  if (!ranks) {
    ranks = list_candidates(needs_probation);
  }
  const auto end = ranks->begin() + std::min<std::ptrdiff_t>(total_count - grant.block_keys_size(),
                                                             std::ssize(*ranks));
  std::partial_sort(ranks->begin(), end, ranks->end());
  for (auto rank = ranks->begin(); rank != end; ++rank) {
    const std::size_t index = (first_index_ + (*rank & UINT16_MAX)) % blocks_.blocks.size();
    grant.add_block_keys(blocks_.get_key(index).to_integer());
  }
  ranks->erase(ranks->begin(), end);
}

}  // namespace blocknat::controller
