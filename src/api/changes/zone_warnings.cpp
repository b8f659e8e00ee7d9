#include "api/changes/zone_warnings.h"

#include <algorithm>

#include "api/status/zone_summary.h"

namespace blocknat::api {

std::vector<std::string> list_zone_warnings(const controller::ControlPlane& control_plane,
                                            const proto::ResourceChangeSet& change_set) {
  const bool changes_nodes =
      std::ranges::any_of(change_set.changes(), [](const proto::ResourceChange& change) {
        return change.has_border() || change.has_host() ||
               change.deletion().kind() == proto::RESOURCE_KIND_BORDER ||
               change.deletion().kind() == proto::RESOURCE_KIND_HOST;
      });
  return changes_nodes ? list_zone_risks(get_zone_layout(control_plane, change_set))
                       : std::vector<std::string>();
}

}  // namespace blocknat::api
