#include "agent/border_selector.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "base/hash.h"

namespace blocknat::agent {
namespace {

/// Requires a candidate whose health is `worst_health` or better.
BorderSelection::Indexes rank_borders(std::span<const BorderCandidate> candidates,
                                      std::uint64_t rendezvous_key, BorderHealth worst_health) {
  std::vector<std::pair<std::uint64_t, std::uint16_t>> ranking;
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    if (candidates[index].health <= worst_health) {
      ranking.emplace_back(combine_hashes(rendezvous_key, candidates[index].id.get_value()), index);
    }
  }
  std::ranges::sort(ranking, std::greater());
  BorderSelection::Indexes indexes{};
  for (std::size_t slot = 0; slot < kSelectedBorderCount; ++slot) {
    indexes[slot] = ranking[slot % ranking.size()].second;
  }
  return indexes;
}

}  // namespace

std::string_view to_string(BorderHealth health) {
  constexpr std::array kNames = {"healthy",       "prefers_others", "lagging",
                                 "reported_down", "silent",         "not_forwarding"};
  return kNames.at(static_cast<std::size_t>(health));
}

void BorderSelector::select_borders(std::span<const BorderCandidate> candidates,
                                    std::uint64_t rendezvous_key) {
  if (candidates.empty()) {
    selection_ = {};
    return;
  }
  const BorderHealth best_health =
      std::ranges::min_element(candidates, {}, &BorderCandidate::health)->health;
  selection_.is_empty = false;
  selection_.preferred_indexes =
      rank_borders(candidates, rendezvous_key, BorderHealth::NotForwarding);
  selection_.indexes = best_health < BorderHealth::Silent
                           ? rank_borders(candidates, rendezvous_key, best_health)
                           : selection_.preferred_indexes;
  for (std::size_t slot = 0; slot < kSelectedBorderCount; ++slot) {
    selection_.endpoints[slot] = candidates[selection_.indexes[slot]].endpoint;
  }
}

}  // namespace blocknat::agent
