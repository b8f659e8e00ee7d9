#pragma once

#include <map>

#include "base/ids.h"
#include "protocol/log_position.h"

namespace blocknat::border {

/// For each host, a revision that includes every revocation of its leases. A host that has applied
/// it sends on no revoked lease, so it may get an egress permit (S12).
struct RevocationIndex {
  tunnel::LogPosition get_revision(HostId host_id) const {
    const auto entry = host_revisions.find(host_id);
    return entry != host_revisions.end() ? entry->second : snapshot_revision;
  }

  /// Covers the revocations that the border has not seen one by one.
  tunnel::LogPosition snapshot_revision;
  std::map<HostId, tunnel::LogPosition> host_revisions;
};

}  // namespace blocknat::border
