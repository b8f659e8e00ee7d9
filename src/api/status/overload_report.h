#pragma once

#include <map>
#include <string>
#include <vector>

#include "controller/interface/control_plane.h"

namespace blocknat::api {

/// The nodes whose overload has limited VMs within the last minute.
struct OverloadReport {
  /// From a node's name to the VMs that the hosts have limited for it, by their excess.
  using VmsByNode =
      std::map<std::string, std::multimap<std::uint64_t, std::string, std::greater<>>>;

  /// Adds the last report of `host`.
  void add_host(controller::ControlPlane& control_plane, const proto::Host& host);

  VmsByNode hosts;
  VmsByNode borders;
};

/// Returns "NODE (by VM, VM)" for each node, or only the names without `names_vms`.
std::vector<std::string> describe_overloads(const OverloadReport::VmsByNode& nodes, bool names_vms);

}  // namespace blocknat::api
