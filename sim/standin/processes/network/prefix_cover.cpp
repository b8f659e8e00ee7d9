#include "sim/standin/processes/network/prefix_cover.h"

#include <bit>

namespace blocknat::sim {

std::vector<std::pair<Ipv4Address, std::uint32_t>> compute_prefix_cover(
    const std::set<Ipv4Address>& included, const std::set<Ipv4Address>& excluded) {
  std::vector<std::pair<Ipv4Address, std::uint32_t>> prefixes;
  for (const Ipv4Address address : included) {
    prefixes.emplace_back(address, 32);
    // Merges the last two prefixes while their common prefix has no excluded address.
    while (prefixes.size() >= 2) {
      const std::uint32_t previous = prefixes[prefixes.size() - 2].first.get_value();
      const std::uint32_t length = std::countl_zero(previous ^ address.get_value());
      const auto host_mask = static_cast<std::uint32_t>(std::uint64_t{UINT32_MAX} >> length);
      const Ipv4Address first(previous & ~host_mask);
      const auto conflict = excluded.lower_bound(first);
      if (conflict != excluded.end() && conflict->get_value() <= (previous | host_mask)) {
        break;
      }
      prefixes.pop_back();
      prefixes.back() = {first, length};
    }
  }
  return prefixes;
}

}  // namespace blocknat::sim
