#pragma once

#include <optional>
#include <string>
#include <vector>

#include "controller/interface/control_plane.h"
#include "controller/nodes/cluster_view.h"

namespace blocknat::controller {

/// Returns the features that the log has not enabled. Each names a node that has not reported
/// support for it to this controller, if there is one.
std::vector<PendingFeature> list_pending_features(const ClusterView& view);

/// Returns the mask of the features that are enabled, or that a leader may enable now.
std::uint64_t compute_available_features(const ClusterView& view);

/// Names a host whose agent is not given some of its VMs, because it lacks Feature::GuestIds.
std::optional<Alert> find_outdated_agent_alert(const ClusterView& view);

/// Returns the release of a node that has sent `version`.
std::string get_release(const proto::NodeVersion& version);

}  // namespace blocknat::controller
