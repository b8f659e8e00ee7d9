#include "api/vm_departures.h"

#include <algorithm>

namespace blocknat::api {
namespace {

constexpr std::size_t kMinCleanupThreshold = 1024;

/// Returns whether a VM that is no longer declared on the host has a lease there that is unfenced.
bool has_unfenced_lease(const ClusterState& state, HostId host_id) {
  const ResourceSet& resources = state.get_resources();
  const auto vms = resources.list_vms(resources.get_host_vm_uids(host_id.get_value()));
  const auto has_departed = [&](VmId vm_id) {
    return vm_id.is_valid() &&
           std::ranges::count(vms, vm_id.get_value(), &proto::Vm::attachment_id) == 0;
  };
  const LeaseMap& leases = state.get_leases();
  return std::ranges::any_of(leases.get_host_blocks(host_id), [&](const HostBlock& block) {
    return block.state != BlockState::Quarantined &&
           std::ranges::any_of(leases.get_owners(block), has_departed);
  });
}

}  // namespace

bool may_use_older_config(controller::ControlPlane& control_plane, HostId host_id,
                          const Revision& revision) {
  const ClusterState& state = control_plane.get_state();
  const controller::HostStatus status = control_plane.get_host_status(host_id);
  if (!status.applied_revision.is_before(revision)) {
    return false;
  }
  const bool is_declared =
      state.get_resources().get_hosts().find_by_uid(host_id.get_value()) != nullptr;
  // An equal config digest proves nothing: the last report may be from before the VM's arrival.
  return (is_declared && status.is_connected) || has_unfenced_lease(state, host_id);
}

VmDepartures::VmDepartures(controller::ControlPlane& control_plane)
    : control_plane_(control_plane) {
  handle_state_reloaded(control_plane.get_state());
  control_plane.add_state_observer(*this);
}

void VmDepartures::compare_states(const ClusterState& previous, const ClusterState& state) {
  const auto& vms = state.get_resources().get_vms();
  for (const proto::Vm& vm : previous.get_resources().get_vms()) {
    record_change(vm, vms.find_by_name(vm.name()), state.get_revision());
  }
}

void VmDepartures::handle_state_reloaded(const ClusterState& state) {
  checkpoint_revision_ = state.get_revision();
}

void VmDepartures::handle_entry_revealed(const DecodedEntry& entry, const StateChanges& changes,
                                         const ClusterState& /*state*/) {
  for (const auto& [previous, current] : changes.vms) {
    if (previous) {
      record_change(*previous, current.get(), entry.revision);
    }
  }
  if (departures_.size() > cleanup_threshold_) {
    erase_completed_departures();
  }
}

void VmDepartures::record_change(const proto::Vm& previous, const proto::Vm* vm,
                                 const Revision& revision) {
  if (vm == nullptr || vm->host_uid() != previous.host_uid()) {
    departures_.emplace(previous.name(), Departure{.host_id = HostId(previous.host_uid()),
                                                   .host_name = previous.host(),
                                                   .revision = revision,
                                                   .is_move = vm != nullptr});
  }
}

void VmDepartures::erase_completed_departures() {
  std::erase_if(departures_, [&](const auto& entry) {
    return !may_use_older_config(control_plane_, entry.second.host_id, entry.second.revision);
  });
  cleanup_threshold_ = std::max(kMinCleanupThreshold, 2 * departures_.size());
}

}  // namespace blocknat::api
