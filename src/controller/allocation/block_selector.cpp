#include "controller/allocation/block_selector.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace blocknat::controller {

std::vector<std::uint32_t> BlockSelector::count_held_tuples() const {
  std::vector<std::uint32_t> tuple_counts;
  const auto count_hold = [&](const LongHold& hold) {
    tuple_counts.resize(blocks_->blocks.size());
    for (std::uint32_t offset = 0; offset < LongHold::kGroupSize; offset += blocks_->block_size) {
      const auto port = static_cast<std::uint16_t>(hold.group_endpoint.port + offset);
      tuple_counts[(port - kFirstLeasedPort) / blocks_->block_size] +=
          std::popcount(hold.port_bits & LongHold::make_port_bits(port, blocks_->block_size));
    }
  };
  state_->get_long_holds().get_holds().visit_holds({blocks_->address, kFirstLeasedPort},
                                                   kLeasedPortsPerAddress, count_hold);
  return tuple_counts;
}

std::vector<BlockSelector::Rank> BlockSelector::list_candidates(bool needs_probation) const {
  const std::uint32_t ready_count = blocks_->free_count - blocks_->probation_count;
  if ((needs_probation ? blocks_->probation_count : ready_count) == 0) {
    return {};
  }
  const BlockArray& blocks = blocks_->blocks;
  const bool is_mixed = blocks_->probation_count != 0 && ready_count != 0;
  std::vector<Rank> ranks(blocks.size());
  std::size_t rank_count = 0;
  for (std::size_t distance = 0, index = first_index_; distance < blocks.size(); ++distance) {
    ranks[rank_count] = Rank{blocks.get_release_order(index)} << 16U | distance;
    const bool is_excluded =
        is_mixed && state_->get_leases().needs_probation(blocks_->get_key(index),
                                                         blocks_->block_size) != needs_probation;
    rank_count += blocks.is_free(index) && !is_excluded ? 1 : 0;
    index = index + 1 == blocks.size() ? 0 : index + 1;
  }
  ranks.resize(rank_count);
  return ranks;
}

std::vector<BlockSelector::Rank>& BlockSelector::get_candidates(bool needs_probation) {
  std::optional<std::vector<Rank>>& ranks = candidates_[needs_probation ? 1 : 0];
  if (!ranks) {
    ranks = list_candidates(needs_probation);
  }
  return *ranks;
}

void BlockSelector::add_floor_blocks(std::uint32_t total_count, std::uint32_t max_tuple_count,
                                     proto::Grant& grant) {
  if (std::cmp_greater_equal(grant.block_keys_size(), total_count)) {
    return;
  }
  const std::vector<std::uint32_t> tuple_counts = count_held_tuples();
  const auto get_order = [&](Rank rank) {
    return std::pair(tuple_counts.empty() ? 0 : tuple_counts[get_block_index(rank)], rank);
  };
  std::vector<Rank>& ranks = get_candidates(/*needs_probation=*/false);
  const auto end = ranks.begin() + std::min<std::ptrdiff_t>(total_count - grant.block_keys_size(),
                                                            std::ssize(ranks));
  std::ranges::partial_sort(ranks, end, {}, get_order);
  const auto is_allowed = [&](Rank rank) { return get_order(rank).first <= max_tuple_count; };
  take_candidates(ranks, std::count_if(ranks.begin(), end, is_allowed), grant);
}

void BlockSelector::add_blocks(bool needs_probation, std::uint32_t total_count,
                               proto::Grant& grant) {
  if (std::cmp_greater_equal(grant.block_keys_size(), total_count)) {
    return;
  }
  std::vector<Rank>& ranks = get_candidates(needs_probation);
  const std::ptrdiff_t count =
      std::min<std::ptrdiff_t>(total_count - grant.block_keys_size(), std::ssize(ranks));
  std::ranges::partial_sort(ranks, ranks.begin() + count);
  take_candidates(ranks, count, grant);
}

void BlockSelector::take_candidates(std::vector<Rank>& ranks, std::ptrdiff_t count,
                                    proto::Grant& grant) const {
  for (const Rank rank : std::span(ranks).first(count)) {
    grant.add_block_keys(blocks_->get_key(get_block_index(rank)).to_integer());
  }
  ranks.erase(ranks.begin(), ranks.begin() + count);
}

}  // namespace blocknat::controller
