#pragma once

#include <tl/expected.hpp>

#include "state/resources/address_pools.h"
#include "state/resources/move_table.h"
#include "state/resources/resource_set.h"

namespace blocknat {

/// Validates `request` against `resources` and returns the changes that satisfy it, with UIDs and
/// generations assigned. The change set is empty if `resources` already satisfies the request.
/// Without `prune`, the cost depends on the size of the request and of the hosts that it touches,
/// not on the size of the region. `rate_address` orders the addresses of a pool that no gateway
/// has.
tl::expected<proto::ResourceChangeSet, proto::ApplyError> plan_apply(
    const ResourceSet& resources, const proto::ApplyRequest& request,
    const MoveConditions& move_conditions = {}, const AddressRater& rate_address = {});

}  // namespace blocknat
