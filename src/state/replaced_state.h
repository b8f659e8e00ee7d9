// What a restore or a forced cold start takes over from the state that it replaces (S4).
#pragma once

#include <vector>

#include "protocol/control.pb.h"
#include "state/cluster_state.h"

namespace blocknat {

/// The shortest probation of every address if the replaced history is not known. It covers each
/// gateway whose `reuse_delay` plus UDP or ICMP timeout is no longer.
inline constexpr Duration kUnknownHistoryProbation = 10min;

/// Returns the revision of the state from which `state` has its border members.
Revision get_membership_revision(const ClusterState& state);

/// The probations of the result last as long as the flows and holds of `state` may. It has no
/// long holds.
proto::StateSummary summarize_state(const ClusterState& state);

/// Gives every address of `leases`, and each one that is added later, kUnknownHistoryProbation.
void add_unknown_history_probations(const LeaseMap& leases, proto::ProbationDurations& durations);

/// Returns the records that give `state` the `membership` and the `inheritance` of a replaced
/// state. Those members may forward the replaced leases, so the fences need their quorum (S7, S8).
/// Each keeps its underlay endpoint, also in its declaration. The leader later changes the
/// membership to the declared borders as usual.
std::vector<proto::LogRecord> plan_inheritance(const ClusterState& state,
                                               proto::BorderMembership membership,
                                               proto::Inheritance inheritance);

}  // namespace blocknat
