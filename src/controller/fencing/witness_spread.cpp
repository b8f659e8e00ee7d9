#include "controller/fencing/witness_spread.h"

#include <algorithm>
#include <map>
#include <string_view>

#include "state/permit_rules.h"

namespace blocknat::controller {
namespace {

using ZoneCounts = std::map<std::string_view, int>;

ZoneCounts count_hosts(std::span<const proto::Host* const> hosts) {
  ZoneCounts counts;
  for (const proto::Host* host : hosts) {
    ++counts[host->zone()];
  }
  return counts;
}

/// Returns the most witnesses that one zone gets.
int find_zone_limit(const ZoneCounts& counts) {
  int limit = kMaxWitnessCount;
  for (; limit > 1; --limit) {
    int total_count = 0;
    for (const auto& [zone, count] : counts) {
      total_count += std::min(count, limit);
    }
    if (counts.size() < 3 ||
        limit <= count_skippable_witnesses(std::min<int>(total_count, kMaxWitnessCount))) {
      break;
    }
  }
  return limit;
}

}  // namespace

bool can_improve_witnesses(std::span<const proto::Host* const> witnesses) {
  const ZoneCounts counts = count_hosts(witnesses);
  if (witnesses.size() < kMaxWitnessCount) {
    return true;
  }
  const bool has_zones = counts.size() > 1 || !counts.contains("");
  return has_zones && std::ranges::any_of(counts, [](const auto& entry) {
           return entry.second > count_skippable_witnesses(kMaxWitnessCount);
         });
}

std::vector<const proto::Host*> spread_witnesses(std::span<const proto::Host* const> candidates) {
  const int zone_limit = find_zone_limit(count_hosts(candidates));
  // Each entry has a candidate's rank within its zone, and its index.
  std::vector<std::pair<int, std::size_t>> ranking;
  ZoneCounts counts;
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    if (const int rank = counts[candidates[index]->zone()]++; rank < zone_limit) {
      ranking.emplace_back(rank, index);
    }
  }
  std::ranges::sort(ranking);
  ranking.resize(std::min(ranking.size(), kMaxWitnessCount));
  std::ranges::sort(ranking, {}, [](const auto& entry) { return entry.second; });
  std::vector<const proto::Host*> witnesses;
  witnesses.reserve(ranking.size());
  for (const auto& [rank, index] : ranking) {
    witnesses.push_back(candidates[index]);
  }
  return witnesses;
}

}  // namespace blocknat::controller
