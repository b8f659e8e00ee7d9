#pragma once

#include "protocol/log.pb.h"
#include "state/revision.h"

namespace blocknat {

/// Gives `backup` the `replaced_membership` of the state at `replaced_revision`, unless that is
/// older or empty. Those borders may forward the replaced leases, so the fences need their quorum
/// (S7, S8). Each keeps its underlay endpoint, also in its declaration. The leader then changes the
/// membership to the declared borders as usual.
void inherit_border_membership(const Revision& replaced_revision,
                               const proto::BorderMembership& replaced_membership,
                               proto::Snapshot& backup);

}  // namespace blocknat
