#pragma once

#include <cstdint>

#include "base/hash.h"
#include "protocol/resources.pb.h"

namespace blocknat {

/// Returns a nonzero hash of what an agent needs to know of `members`, a range of proto::Border.
std::uint32_t compute_membership_digest(const auto& members) {
  std::uint64_t digest = 0;
  for (const proto::Border& member : members) {
    digest += combine_hashes(
        combine_hashes(member.uid(), member.underlay_address()),
        combine_hashes(member.underlay_port(), static_cast<std::uint64_t>(member.drained())));
  }
  return static_cast<std::uint32_t>(digest) | 1U;
}

}  // namespace blocknat
