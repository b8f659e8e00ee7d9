#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "api/vm_departures.h"

namespace blocknat::api {

/// Tracks the hosts that have lost the VMs of a request, through it or through an earlier one, and
/// may still forward for them, or relay for their moves.
class PreviousHostTracker {
 public:
  /// `resources` is the state before the request is committed.
  PreviousHostTracker(const ResourceSet& resources, const proto::ApplyRequest& request);

  /// Also waits for the moves of other VMs from the host `name`.
  void await_all_moves(std::string name) { emptied_host_ = std::move(name); }
  /// Returns the names of those that have neither applied the loss nor been fenced. The state of
  /// `control_plane` must include `revision`, at which the request was committed.
  std::vector<std::string> poll_pending_hosts(controller::ControlPlane& control_plane,
                                              const VmDepartures& departures,
                                              const Revision& revision);

 private:
  struct NamedVm {
    bool is_deleted = false;
    /// Vm.generation before the request, or 0 if the VM was absent.
    std::uint64_t generation = 0;
  };
  struct PendingHost {
    std::string name;
    Revision revision;
  };

  void select_hosts(controller::ControlPlane& control_plane, const VmDepartures& departures,
                    const Revision& revision);
  void add_move_sources(const ClusterState& state, std::vector<std::string>& names) const;
  bool may_repeat_departure(const ResourceSet& resources) const;
  void add_host(HostId host_id, const std::string& name, const Revision& revision);

  std::map<std::string, NamedVm> named_vms_;
  /// The VMs whose announced destination must have heard their source.
  std::set<std::string> announced_names_;
  std::optional<std::string> emptied_host_;
  bool is_prune_;
  /// The only host that the request's scope includes.
  std::optional<std::string> scope_host_;
  bool has_selected_hosts_ = false;
  std::map<HostId, PendingHost> pending_hosts_;
};

}  // namespace blocknat::api
