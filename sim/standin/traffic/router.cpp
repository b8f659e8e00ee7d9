#include "sim/standin/traffic/router.h"

#include <utility>

#include "base/hash.h"

namespace blocknat::sim {

void Router::update_routes(Duration current_time) {
  std::uint64_t borders = 0;
  for (const Duration timeout : {link::kHelloSuspicionTimeout, link::kHelloTimeout}) {
    for (const auto state : link::kRoutedHelloStates) {
      borders = borders != 0 ? borders : find_borders(state, current_time - timeout);
    }
  }
  if (std::exchange(routed_borders_, borders) == borders) {
    return;
  }
  for (std::size_t bucket = 0; bucket < border_by_bucket_.size(); ++bucket) {
    std::uint64_t best_score = 0;
    for (std::size_t index = 0; index < borders_.size(); ++index) {
      const std::uint64_t score = combine_hashes(bucket, index);
      if ((borders >> index & 1) != 0 && score >= best_score) {
        best_score = score;
        border_by_bucket_[bucket] = index;
      }
    }
  }
}

std::optional<std::size_t> Router::select_border(const Packet& packet) const {
  if (routed_borders_ == 0) {
    return std::nullopt;
  }
  const std::uint64_t hash =
      combine_hashes(hash_value(packet.source), hash_value(packet.destination));
  return border_by_bucket_[hash % border_by_bucket_.size()];
}

std::uint64_t Router::find_borders(link::HelloState state, Duration min_hello_time) const {
  std::uint64_t borders = 0;
  for (std::size_t index = 0; index < borders_.size(); ++index) {
    if (borders_[index].state == state && borders_[index].hello_time > min_hello_time) {
      borders |= std::uint64_t{1} << index;
    }
  }
  return borders;
}

}  // namespace blocknat::sim
