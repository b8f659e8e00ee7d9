#include "api/status/zone_summary.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "state/permit_rules.h"

namespace blocknat::api {
namespace {

std::map<std::string_view, int> count_by_zone(const std::vector<std::string>& zones) {
  std::map<std::string_view, int> counts;
  for (const std::string& zone : zones) {
    ++counts[zone];
  }
  return counts;
}

/// `changed_zones` has the zone of each changed node by UID, or nothing if it is deleted.
std::vector<std::string> list_node_zones(
    const auto& nodes, const std::map<std::uint64_t, std::optional<std::string>>& changed_zones) {
  std::vector<std::string> zones;
  for (const auto& node : nodes) {
    if (!changed_zones.contains(node.uid())) {
      zones.push_back(node.zone());
    }
  }
  for (const auto& [uid, zone] : changed_zones) {
    if (zone) {
      zones.push_back(*zone);
    }
  }
  return zones;
}

}  // namespace

std::vector<ZoneSummary> summarize_zones(controller::ControlPlane& control_plane,
                                         std::span<const BorderSummary> borders) {
  std::map<std::string, ZoneSummary> zones;
  const auto count_node = [&](const std::string& zone, NodeCounts ZoneSummary::* kind,
                              bool is_connected) {
    NodeCounts& counts = zones[zone].*kind;
    ++counts.total;
    counts.connected += is_connected ? 1 : 0;
  };
  const controller::ClusterStatus cluster = control_plane.get_cluster_status();
  for (const controller::ControllerStatus& member : cluster.controllers) {
    count_node(member.zone, &ZoneSummary::controllers, member.is_reachable);
  }
  std::set<std::string> uncertain_zones;
  for (const BorderSummary& border : borders) {
    count_node(border.border->zone(), &ZoneSummary::borders, border.report.is_connected);
    if (border.is_state_uncertain) {
      uncertain_zones.insert(border.border->zone());
    }
  }
  for (const proto::Host& host : control_plane.get_state().get_resources().get_hosts()) {
    if (!host.zone().empty()) {
      count_node(host.zone(), &ZoneSummary::hosts,
                 control_plane.get_host_status(HostId(host.uid())).is_connected);
    }
  }
  zones.erase("");
  std::vector<ZoneSummary> summaries;
  for (auto& [name, zone] : zones) {
    zone.name = name;
    zone.is_down = !cluster.leader.empty() && !uncertain_zones.contains(name) &&
                   zone.controllers.connected + zone.borders.connected + zone.hosts.connected == 0;
    summaries.push_back(std::move(zone));
  }
  return summaries;
}

ZoneLayout get_zone_layout(const controller::ControlPlane& control_plane,
                           const proto::ResourceChangeSet& change_set) {
  std::map<proto::ResourceKind, std::map<std::uint64_t, std::optional<std::string>>> changed_zones;
  for (const proto::ResourceChange& change : change_set.changes()) {
    if (change.has_border()) {
      changed_zones[proto::RESOURCE_KIND_BORDER][change.border().uid()] = change.border().zone();
    } else if (change.has_host()) {
      changed_zones[proto::RESOURCE_KIND_HOST][change.host().uid()] = change.host().zone();
    } else if (change.has_deletion()) {
      changed_zones[change.deletion().kind()].try_emplace(change.deletion().uid());
    }
  }
  const ResourceSet& resources = control_plane.get_state().get_resources();
  ZoneLayout layout{
      .borders =
          list_node_zones(resources.get_borders(), changed_zones[proto::RESOURCE_KIND_BORDER]),
      .hosts = list_node_zones(resources.get_hosts(), changed_zones[proto::RESOURCE_KIND_HOST])};
  for (const controller::ControllerStatus& member :
       control_plane.get_cluster_status().controllers) {
    layout.controllers.push_back(member.zone);
  }
  return layout;
}

std::vector<std::string> list_zone_risks(const ZoneLayout& layout) {
  std::vector<std::string> risks;
  for (const auto& [zone, count] : count_by_zone(layout.controllers)) {
    if (!zone.empty() && 2 * count >= std::ssize(layout.controllers)) {
      risks.push_back(fmt::format(
          "zone {} has {} of the {} controllers, so no block is granted while it is down; keep "
          "each zone below half",
          zone, count, layout.controllers.size()));
    }
  }
  const auto host_counts = count_by_zone(layout.hosts);
  for (const auto& [zone, count] : count_by_zone(layout.borders)) {
    if (zone.empty()) {
      continue;
    }
    if (!can_skip_zone(static_cast<int>(layout.borders.size()), count)) {
      risks.push_back(fmt::format(
          "zone {} has {} of the {} borders, so no revoked block is reclaimed while it is down; "
          "keep each zone below half",
          zone, count, layout.borders.size()));
    } else if (host_counts.contains(zone) && host_counts.size() < 3) {
      risks.push_back(fmt::format(
          "zone {} can have half of the witnesses or more, so no revoked block is reclaimed while "
          "it is down; declare hosts in at least three zones",
          zone));
    }
  }
  return risks;
}

}  // namespace blocknat::api
