#pragma once

#include <map>
#include <string>
#include <vector>

#include "controller/interface/control_plane.h"

namespace blocknat::api {

/// Records from the log which hosts have lost a VM, until they have applied that or are fenced. An
/// agent that is cut off from the controllers goes on forwarding for the VMs that it had.
class VmDepartures final : public controller::StateObserver {
 public:
  struct Departure {
    HostId host_id;
    std::string host_name;
    Revision revision;
    /// If false, the VM was deleted.
    bool is_move = false;
  };
  /// By VM name.
  using DepartureMap = std::multimap<std::string, Departure>;

  /// Registers the object as an observer of `control_plane`.
  explicit VmDepartures(controller::ControlPlane& control_plane);

  /// May include departures that are no longer pending.
  const DepartureMap& get_departures() const { return departures_; }
  /// Departures up to this revision may be missing, because the state came from a checkpoint.
  const Revision& get_checkpoint_revision() const { return checkpoint_revision_; }

  void compare_states(const ClusterState& previous, const ClusterState& state) override;
  void handle_state_reloaded(const ClusterState& state) override;
  void handle_entry_revealed(const DecodedEntry& entry, const StateChanges& changes,
                             const ClusterState& state) override;

 private:
  /// `vm` is nullptr if the VM is absent at `revision`.
  void record_change(const proto::Vm& previous, const proto::Vm* vm, const Revision& revision);
  void erase_completed_departures();

  controller::ControlPlane& control_plane_;
  DepartureMap departures_;
  Revision checkpoint_revision_;
  /// The size of `departures_` above which the next cleanup runs.
  std::size_t cleanup_threshold_ = 0;
};

/// Returns whether the host may still forward with a configuration from before `revision`.
bool may_use_older_config(controller::ControlPlane& control_plane, HostId host_id,
                          const Revision& revision);

}  // namespace blocknat::api
