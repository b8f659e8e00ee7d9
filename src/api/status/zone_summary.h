#pragma once

#include <span>
#include <string>
#include <vector>

#include "api/status/cluster_summary.h"

/// The state of each zone, and whether the region would survive its loss.
namespace blocknat::api {

struct NodeCounts {
  std::size_t total = 0;
  std::size_t connected = 0;
};

struct ZoneSummary {
  std::string name;
  NodeCounts controllers;
  NodeCounts borders;
  NodeCounts hosts;
  /// None of its nodes is connected, and the fault is not this controller's.
  bool is_down = false;
};

/// Returns the zones of all controllers, borders and hosts, in name order.
std::vector<ZoneSummary> summarize_zones(controller::ControlPlane& control_plane,
                                         std::span<const BorderSummary> borders);

/// The zone of each node, or an empty string.
struct ZoneLayout {
  std::vector<std::string> controllers;
  std::vector<std::string> borders;
  std::vector<std::string> hosts;
};

/// Returns the layout after `change_set`, which must be planned against the current state.
ZoneLayout get_zone_layout(const controller::ControlPlane& control_plane,
                           const proto::ResourceChangeSet& change_set = {});

/// Describes each way in which the loss of one zone would stop grants or reclamation.
std::vector<std::string> list_zone_risks(const ZoneLayout& layout);

}  // namespace blocknat::api
