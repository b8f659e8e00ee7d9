#pragma once

#include <set>
#include <span>
#include <string>

#include "api/status/cluster_summary.h"

namespace blocknat::api {

/// What the borders have dropped within the last minute that may have been for one VM.
struct BorderDrops {
  std::vector<std::string> overloaded_borders;
  /// The senders of fragmented UDP datagrams without a checksum to the VM's ports.
  std::set<Endpoint> unverifiable_sources;
};

BorderDrops collect_border_drops(const LeaseMap& leases, const proto::Vm& vm,
                                 std::span<const BorderSummary> borders);

}  // namespace blocknat::api
