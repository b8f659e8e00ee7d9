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

/// Binds the addresses of the members of `backup` if the state at `replaced_revision` had bound
/// them (`were_bound`), unless that state is older. The backup's own marker does not count: its
/// borders may never have run in this cluster.
void inherit_address_binding(const Revision& replaced_revision, bool were_bound,
                             proto::Snapshot& backup);

}  // namespace blocknat
