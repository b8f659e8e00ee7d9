#pragma once

#include <boost/json/array.hpp>
#include <map>
#include <string>

#include "state/cluster_state.h"

namespace blocknat::api {

/// Returns `status.failed_moves` of the VM.
boost::json::array encode_failed_moves(const ClusterState& state, const proto::Vm& vm);

/// Finds the VMs whose flows a request has failed to move.
class MoveFailureFinder {
 public:
  /// `resources` is the state before the request is committed.
  MoveFailureFinder(const ResourceSet& resources, const proto::ApplyRequest& request);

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
};

}  // namespace blocknat::api
