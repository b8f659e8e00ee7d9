#include "sim/standin/traffic/statistics.h"

#include <cmath>
#include <numeric>

namespace blocknat::sim {

std::uint64_t Histogram::get_count() const {
  return std::reduce(buckets.begin(), buckets.end());
}

std::uint64_t Histogram::get_quantile(double fraction) const {
  const double rank = std::ceil(fraction * get_count());
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < buckets.size(); ++index) {
    count += buckets[index];
    if (count >= rank) {
      const std::size_t shift = index < 128 ? 0 : index / 64 - 1;
      return std::min(maximum, ((index - shift * 64 + 1) << shift) - 1);
    }
  }
  return 0;
}

void ViolationLog::add_example(std::uint64_t ViolationCounts::* kind, Tick tick,
                               std::string_view description) {
  visit_members<ViolationCounts>([&](auto member) {
    if (member.pointer == kind) {
      examples.push_back(
          fmt::format("{} {} ms after the start of traffic: {}", member.name, tick, description));
    }
  });
}

}  // namespace blocknat::sim
