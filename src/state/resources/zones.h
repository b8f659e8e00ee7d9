#pragma once

#include <map>
#include <string_view>

namespace blocknat {

/// `nodes` are borders or hosts, and outlive the result. Those without a zone are omitted.
std::map<std::string_view, int> count_nodes_by_zone(const auto& nodes) {
  std::map<std::string_view, int> counts;
  for (const auto& node : nodes) {
    if (!node.zone().empty()) {
      ++counts[node.zone()];
    }
  }
  return counts;
}

}  // namespace blocknat
