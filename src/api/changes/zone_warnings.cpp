#include "api/changes/zone_warnings.h"

#include <fmt/format.h>

#include <set>

#include "state/permit_rules.h"
#include "state/resources/zones.h"

namespace blocknat::api {

std::vector<std::string> list_zone_warnings(const ResourceSet& resources,
                                            const proto::ResourceChangeSet& change_set) {
  std::vector<proto::Border> borders;
  std::set<std::uint64_t> changed_uids;
  for (const proto::ResourceChange& change : change_set.changes()) {
    if (change.has_border()) {
      borders.push_back(change.border());
      changed_uids.insert(change.border().uid());
    } else if (change.deletion().kind() == proto::RESOURCE_KIND_BORDER) {
      changed_uids.insert(change.deletion().uid());
    }
  }
  if (changed_uids.empty()) {
    return {};
  }
  for (const proto::Border& border : resources.get_borders()) {
    if (!changed_uids.contains(border.uid())) {
      borders.push_back(border);
    }
  }
  std::vector<std::string> warnings;
  const int border_count = static_cast<int>(borders.size());
  for (const auto& [zone, count] : count_nodes_by_zone(borders)) {
    if (!can_skip_zone(border_count, count)) {
      warnings.push_back(fmt::format(
          "zone {} has {} of the {} borders, so no revoked block is reclaimed while it is down; "
          "keep each zone below half",
          zone, count, border_count));
    }
  }
  return warnings;
}

}  // namespace blocknat::api
