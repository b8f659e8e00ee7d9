#pragma once

#include "agent/nat/config.h"
#include "base/hash.h"

namespace blocknat::migration {

/// The bits of an alias that depend on the move alone.
inline constexpr std::uint64_t kAliasMoveMask = 0xffff;

/// Returns the ID under which the destination of a move uses a lease of the source. No border
/// accepts it.
constexpr LeaseId make_lease_alias(VmId move_id, std::uint64_t lease_id) {
  return LeaseId((combine_hashes(move_id.get_value(), lease_id) & ~kAliasMoveMask) |
                 (move_id.get_value() & kAliasMoveMask) | nat::kLeaseAliasFlag);
}

/// Returns false for the aliases of most other moves.
constexpr bool is_alias_of_move(LeaseId alias, VmId move_id) {
  return ((alias.get_value() ^ move_id.get_value()) & kAliasMoveMask) == 0;
}

}  // namespace blocknat::migration
