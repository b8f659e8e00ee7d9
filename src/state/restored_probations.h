#pragma once

#include "base/result.h"
#include "protocol/control.pb.h"
#include "protocol/log.pb.h"
#include "state/lease_map.h"

namespace blocknat {

/// Returns how long the flows and holds of each address that `leases` knows may last.
proto::ProbationDurations collect_probation_durations(const LeaseMap& leases);

/// Gives every address of `replaced_durations` a probation of at least that length in `backup`
/// (S11). The backup may have shorter timeouts, or lack the address.
Status inherit_probations(const proto::ProbationDurations& replaced_durations,
                          proto::Snapshot& backup);

}  // namespace blocknat
