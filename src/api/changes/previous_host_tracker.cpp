#include "api/changes/previous_host_tracker.h"

#include <algorithm>
#include <utility>

namespace blocknat::api {

PreviousHostTracker::PreviousHostTracker(const ResourceSet& resources,
                                         const proto::ApplyRequest& request)
    : is_prune_(request.prune()) {
  const auto add_vm = [&](const std::string& name, bool is_deleted) {
    const proto::Vm* vm = resources.get_vms().find_by_name(name);
    named_vms_[name] = {is_deleted, vm != nullptr ? vm->generation() : 0};
  };
  for (const proto::Vm& vm : request.vms()) {
    add_vm(vm.name(), /*is_deleted=*/false);
  }
  for (const proto::VmSuspension& suspension : request.vm_suspensions()) {
    add_vm(suspension.name(), /*is_deleted=*/false);
  }
  for (const proto::VmMigration& migration : request.vm_migrations()) {
    add_vm(migration.name(), /*is_deleted=*/false);
    if (migration.action() == proto::VmMigration::ANNOUNCE) {
      announced_names_.insert(migration.name());
    }
  }
  for (const proto::ResourceReference& deletion : request.deletions()) {
    if (deletion.kind() == proto::RESOURCE_KIND_VM) {
      add_vm(deletion.name(), /*is_deleted=*/true);
    }
  }
  if (request.scope().has_host()) {
    scope_host_ = request.scope().host();
  }
}

std::vector<std::string> PreviousHostTracker::poll_pending_hosts(
    controller::ControlPlane& control_plane, const VmDepartures& departures,
    const Revision& revision) {
  // Only after the commit does a follower know every earlier move.
  if (!std::exchange(has_selected_hosts_, true)) {
    select_hosts(control_plane, departures, revision);
  }
  std::erase_if(pending_hosts_, [&](const auto& entry) {
    return !may_use_older_config(control_plane, entry.first, entry.second.revision);
  });
  std::vector<std::string> names;
  names.reserve(pending_hosts_.size());
  for (const auto& [host_id, host] : pending_hosts_) {
    names.push_back(host.name);
  }
  add_move_sources(control_plane.get_state(), names);
  return names;
}

void PreviousHostTracker::add_move_sources(const ClusterState& state,
                                           std::vector<std::string>& names) const {
  for (const auto& [move_id, move] : state.get_moves().get_moves()) {
    const std::string& host = move.source().host();
    const bool is_pending =
        move.is_declared() || move.is_cancelled()
            ? named_vms_.contains(move.source().name()) || host == emptied_host_
            : announced_names_.contains(move.source().name()) && !move.is_connected();
    if (is_pending && std::ranges::count(names, host) == 0) {
      names.push_back(host);
    }
  }
}

void PreviousHostTracker::select_hosts(controller::ControlPlane& control_plane,
                                       const VmDepartures& departures, const Revision& revision) {
  for (const auto& [vm_name, departure] : departures.get_departures()) {
    const auto vm = named_vms_.find(vm_name);
    // A declaration does not wait for the host of a deleted VM that had the same name.
    if (is_prune_ || (vm != named_vms_.end() && (vm->second.is_deleted || departure.is_move))) {
      add_host(departure.host_id, departure.host_name, departure.revision);
    }
  }
  const ResourceSet& resources = control_plane.get_state().get_resources();
  const Revision& checkpoint_revision = departures.get_checkpoint_revision();
  if (checkpoint_revision.is_before(revision) && !may_repeat_departure(resources)) {
    return;
  }
  // Any host that is behind the checkpoint may have lost the VM before it.
  for (const proto::Host& host : resources.get_hosts()) {
    if (!control_plane.get_host_status(HostId(host.uid())).has_current_config) {
      add_host(HostId(host.uid()), host.name(), checkpoint_revision);
    }
  }
}

bool PreviousHostTracker::may_repeat_departure(const ResourceSet& resources) const {
  return is_prune_ || std::ranges::any_of(named_vms_, [&](const auto& entry) {
           const auto& [name, named_vm] = entry;
           if (named_vm.is_deleted) {
             return named_vm.generation == 0;
           }
           // A VM of generation 1 has never moved.
           const proto::Vm* vm = resources.get_vms().find_by_name(name);
           return vm != nullptr && named_vm.generation > 1 &&
                  vm->generation() == named_vm.generation;
         });
}

void PreviousHostTracker::add_host(HostId host_id, const std::string& name,
                                   const Revision& revision) {
  if (scope_host_ && name != *scope_host_) {
    return;
  }
  PendingHost& host = pending_hosts_[host_id];
  host.name = name;
  if (host.revision.is_before(revision)) {
    host.revision = revision;
  }
}

}  // namespace blocknat::api
