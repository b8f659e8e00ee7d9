#pragma once

#include <boost/json/array.hpp>
#include <map>
#include <optional>
#include <string>

#include "state/cluster_state.h"

namespace blocknat::api {

/// Returns `status.failed_moves` of the VM.
boost::json::array encode_failed_moves(const ClusterState& state, const proto::Vm& vm);

/// A request to migrate all VMs of a host. Its repetition names no VM, but concerns the same moves.
struct HostMigration {
  std::string source;
  std::string destination;
};

/// Returns the move of `vm` that is only announced, but whose source has sealed it, or null.
const proto::Move* find_switched_move(const ClusterState& state, const proto::Vm& vm);
/// Says that the VM's flows and counters, which come from its declared host, are outdated.
std::string describe_switched_move(const proto::Move& move);

/// Finds the VMs whose flows a request has failed to move.
class MoveFailureFinder {
 public:
  /// `resources` is the state before the request is committed.
  MoveFailureFinder(const ResourceSet& resources, const proto::ApplyRequest& request,
                    const std::optional<HostMigration>& host_migration);

  /// Returns `failed_moves` of the response. `state` must include the request.
  boost::json::array list_failures(const ClusterState& state) const;

 private:
  struct RequestedMove {
    std::string source;
    std::string destination;
    /// ACTION_UNSPECIFIED for a declaration with another `host`.
    proto::VmMigration::Action action = proto::VmMigration::ACTION_UNSPECIFIED;
  };

  /// By the VM's name.
  std::map<std::string, RequestedMove> moves_;
  /// Present if the request repeats it.
  std::optional<HostMigration> repeated_migration_;
};

}  // namespace blocknat::api
