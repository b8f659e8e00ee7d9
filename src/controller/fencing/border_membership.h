#pragma once

#include <optional>

#include "controller/nodes/cluster_view.h"

namespace blocknat::controller {

/// Returns the next step from the border membership toward the declared borders (S8), if one is
/// possible now. An empty membership takes all declared borders at once. After that a step adds all
/// running borders, removes all that are drained or silent, and follows the zones' sizes. The step
/// is complete when every previous member, a removed one too, has passed the fence rounds or is
/// skipped.
std::optional<proto::BorderMembership> plan_membership_change(const ClusterView& view,
                                                              MonotonicTime current_time);

/// Returns the membership in which each member that was deleted and declared again at its endpoint
/// has its new declaration, if there is such a member. The nodes stay the same, so this needs no
/// rounds, and may happen during another step.
std::optional<proto::BorderMembership> plan_redeclarations(const ClusterState& state);

/// Fails if `changes` give another address to the name of a present or leaving member. The machine
/// at the old address may still forward, and another's reports would then complete fences (S7).
Status check_member_addresses(const ClusterState& state, const proto::ResourceChangeSet& changes);

}  // namespace blocknat::controller
