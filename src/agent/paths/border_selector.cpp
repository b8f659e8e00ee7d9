#include "agent/paths/border_selector.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <tuple>
#include <vector>

#include "base/hash.h"

namespace blocknat::agent {
namespace {

BorderHealth find_best_health(std::span<const BorderCandidate> candidates) {
  return std::ranges::min_element(candidates, {}, &BorderCandidate::health)->health;
}

/// Requires a candidate whose health is `worst_health` or better.
std::array<std::uint16_t, kRankedBorderCount> rank_borders(
    std::span<const BorderCandidate> candidates, std::uint64_t rendezvous_key,
    BorderHealth worst_health) {
  const auto is_usable = [=](const BorderCandidate& border) {
    return border.health <= worst_health;
  };
  const auto local_count = std::ranges::count_if(candidates, [&](const BorderCandidate& border) {
    return border.is_local && is_usable(border);
  });
  // Fewer borders would not carry the traffic of their whole zone.
  const bool stays_local =
      local_count != 0 &&
      2 * local_count >= std::ranges::count(candidates, true, &BorderCandidate::is_local);
  std::vector<std::tuple<bool, std::uint64_t, std::uint16_t>> ranking;
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    if (const BorderCandidate& border = candidates[index]; is_usable(border)) {
      ranking.emplace_back(stays_local && border.is_local,
                           combine_hashes(rendezvous_key, border.id.get_value()), index);
    }
  }
  std::ranges::sort(ranking, std::greater());
  std::array<std::uint16_t, kRankedBorderCount> indexes{};
  for (std::size_t slot = 0; slot < kRankedBorderCount; ++slot) {
    const std::size_t count =
        stays_local && slot < kSelectedBorderCount ? local_count : ranking.size();
    indexes[slot] = std::get<std::uint16_t>(ranking[slot % count]);
  }
  return indexes;
}

/// Replaces the standby routes with the healthiest usable borders other than `routes.front()`.
void assign_standby_routes(std::span<const BorderCandidate> candidates,
                           std::uint64_t rendezvous_key,
                           std::array<Endpoint, kRankedBorderCount>& routes) {
  std::vector<BorderCandidate> others;
  std::ranges::copy_if(candidates, std::back_inserter(others), [&](const BorderCandidate& border) {
    return border.endpoint != routes.front() && border.health < BorderHealth::ReportedDown;
  });
  if (others.empty()) {
    return;
  }
  const auto ranking = rank_borders(others, rendezvous_key, find_best_health(others));
  for (std::size_t slot = kSelectedBorderCount; slot < kRankedBorderCount; ++slot) {
    routes[slot] = others[ranking[slot - kSelectedBorderCount]].endpoint;
  }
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
  const BorderHealth best_health = find_best_health(candidates);
  selection_.is_empty = false;
  const auto preferred_ranking =
      rank_borders(candidates, rendezvous_key, BorderHealth::NotForwarding);
  const auto ranking = best_health < BorderHealth::Silent
                           ? rank_borders(candidates, rendezvous_key, best_health)
                           : preferred_ranking;
  std::copy_n(preferred_ranking.begin(), kSelectedBorderCount,
              selection_.preferred_indexes.begin());
  std::copy_n(ranking.begin(), kSelectedBorderCount, selection_.indexes.begin());
  for (std::size_t slot = 0; slot < kRankedBorderCount; ++slot) {
    selection_.endpoints[slot] = candidates[ranking[slot]].endpoint;
  }
  selection_.kernel_endpoints = selection_.endpoints;
  if (ranking[0] == ranking[1]) {
    assign_standby_routes(candidates, rendezvous_key, selection_.kernel_endpoints);
  }
}

}  // namespace blocknat::agent
