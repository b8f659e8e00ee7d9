#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "history/replay.h"
#include "state/cluster_state.h"

namespace blocknat::history {

struct FormerVm {
  proto::Vm vm;
  /// The last time at which the history shows the VM on the lease's host.
  std::int64_t end_unix_ms = 0;
};

/// A lease that covered the port, with the names that applied at that time.
struct LeaseMatch {
  std::uint16_t first_port = 0;
  std::uint32_t port_count = 0;
  HostId host_id;
  GatewayId gateway_id;
  std::string tenant;
  std::string gateway;
  std::string host;
  /// The VM that owns the port: see find_port_owner. It is the only candidate or former VM.
  std::optional<VmId> owner_id;
  /// The VMs that may have used the port, by attachment ID.
  std::map<std::uint64_t, proto::Vm> candidate_vms;
  /// The VMs that left the host or gateway earlier during the lease, by attachment ID. An agent
  /// that was cut off from the controllers went on serving them.
  std::map<std::uint64_t, FormerVm> former_vms;
  /// Set if the search for `former_vms` ended at this time, before it reached the lease's grant.
  std::optional<std::int64_t> search_start_unix_ms;
};
using LeaseMatches = std::map<LeaseId, LeaseMatch>;

std::set<HostId> list_holders(const LeaseMatches& matches);

struct LookupQuery {
  Endpoint endpoint;
  /// As in SearchInterval.
  std::int64_t start_unix_ms = 0;
  std::int64_t end_unix_ms = 0;
  bool is_history_current = true;

  SearchInterval get_interval() const { return {start_unix_ms, end_unix_ms, is_history_current}; }
};

struct LookupResult {
  LeaseMatches leases;
  /// The gaps that overlap the interval.
  std::vector<Gap> gaps;
};

/// Adds the lease that can send from `endpoint` in `state`, if any, to `matches`.
void match_lease(const ClusterState& state, Endpoint endpoint, LeaseMatches& matches);

/// Replays the segments of `directory` that overlap the interval. Blocks on I/O.
LookupResult look_up_leases(const std::filesystem::path& directory, const LookupQuery& query);

}  // namespace blocknat::history
