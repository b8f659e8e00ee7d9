#include "api/changes/rollout_tracker.h"

#include <algorithm>
#include <span>
#include <utility>

#include "api/status/cluster_summary.h"
#include "state/resources/destination_policy.h"
#include "state/resources/vm_policy.h"

namespace blocknat::api {
namespace {

/// Returns whether the router still uses `drained`, because none of `borders` has a higher
/// priority.
bool keeps_traffic(const BorderSummary& drained, std::span<const BorderSummary> borders) {
  const auto has_higher_priority = [&](const BorderSummary& other) {
    const std::string& condition = other.health.condition();
    return condition == "healthy" ||
           (drained.health.has_routing_state() && !other.border->drained() &&
            other.health.routing_state() > drained.health.routing_state());
  };
  return drained.health.condition() == "drained" &&
         std::ranges::none_of(borders, has_higher_priority);
}

bool affects_every_host(const proto::ApplyRequest& request) {
  return request.prune() || request.has_settings() || !request.borders().empty() ||
         !request.border_drains().empty() ||
         std::any_of(
             request.deletions().begin(), request.deletions().end(),
             [](const auto& deletion) { return deletion.kind() == proto::RESOURCE_KIND_BORDER; });
}

/// Rules that `current` has already count too, because the request may repeat one that timed out.
bool imposes_rules(const proto::Gateway& declared, const proto::Gateway& current) {
  return !declared.denied_destinations().empty() || count_tenant_rules(declared) != 0 ||
         !declared.source_rules().empty() || !current.source_rules().empty() ||
         !includes_rules(declared.exempt_destinations(), current.exempt_destinations());
}

PolicyTargets collect_policy_targets(const proto::ApplyRequest& request) {
  PolicyTargets targets;
  for (const proto::Tenant& tenant : request.tenants()) {
    targets.add_resource(proto::RESOURCE_KIND_TENANT, tenant.name());
  }
  for (const proto::VmLimit& limit : request.vm_limits()) {
    targets.add_resource(proto::RESOURCE_KIND_VM_LIMIT, limit.name());
  }
  for (const proto::ResourceReference& deletion : request.deletions()) {
    targets.add_resource(deletion.kind(), deletion.name());
  }
  return targets;
}

}  // namespace

RolloutTracker::RolloutTracker(const ResourceSet& resources, const proto::ApplyRequest& request) {
  for (const proto::Vm& vm : request.vms()) {
    add_host(vm.host(), WaitPolicy::Always);
    declared_vm_hosts_.insert(vm.host());
  }
  for (const proto::VmMigration& migration : request.vm_migrations()) {
    add_vm_host(resources.get_vms().find_by_name(migration.name()), WaitPolicy::Never);
    add_host(migration.host(), WaitPolicy::Always);
    declared_vm_hosts_.insert(migration.host());
  }
  for (const proto::VmSuspension& suspension : request.vm_suspensions()) {
    add_vm_host(resources.get_vms().find_by_name(suspension.name()), WaitPolicy::Always);
    suspension_names_.push_back(suspension.name());
  }
  for (const proto::TenantSuspension& suspension : request.tenant_suspensions()) {
    for (const proto::Gateway* gateway : resources.list_tenant_gateways(suspension.name())) {
      add_gateway_hosts(resources, gateway, WaitPolicy::Always);
    }
  }
  for (const proto::Host& host : request.hosts()) {
    add_host(host.name(), WaitPolicy::Never);
  }
  for (const proto::BorderDrain& drain : request.border_drains()) {
    border_drains_[drain.name()] = drain.drained();
  }
  add_policy_hosts(resources, request);
  if (affects_every_host(request)) {
    const bool has_rules = !request.settings().denied_destinations().empty();
    for (const proto::Host& host : resources.get_hosts()) {
      add_host(host.name(), has_rules ? WaitPolicy::UntilFenced : WaitPolicy::Never);
    }
    return;
  }
  for (const proto::Gateway& gateway : request.gateways()) {
    add_gateway_hosts(resources, resources.get_gateways().find_by_name(gateway.name()),
                      WaitPolicy::Never);
  }
  for (const proto::AddressDrain& drain : request.address_drains()) {
    add_gateway_hosts(resources, resources.find_address_gateway(drain.address()),
                      WaitPolicy::Never);
  }
}

void RolloutTracker::add_policy_hosts(const ResourceSet& resources,
                                      const proto::ApplyRequest& request) {
  for (const proto::Gateway& gateway : request.gateways()) {
    if (const proto::Gateway* current = resources.get_gateways().find_by_name(gateway.name());
        current != nullptr && imposes_rules(gateway, *current)) {
      add_gateway_hosts(resources, current, WaitPolicy::UntilFenced);
    }
  }
  const PolicyTargets targets = collect_policy_targets(request);
  for (const proto::Gateway* gateway : targets.list_gateways(resources)) {
    add_gateway_hosts(resources, gateway, WaitPolicy::UntilFenced);
  }
  for (const proto::Vm* vm : targets.list_vms(resources)) {
    add_vm_host(vm, WaitPolicy::UntilFenced);
  }
}

bool RolloutTracker::is_host_pending(controller::ControlPlane& control_plane,
                                     const std::string& name, WaitPolicy policy,
                                     const Revision& revision) const {
  const ClusterState& state = control_plane.get_state();
  const proto::Host* host = state.get_resources().get_hosts().find_by_name(name);
  if (host == nullptr) {
    return false;
  }
  const HostId host_id(host->uid());
  const controller::HostStatus status = control_plane.get_host_status(host_id);
  if (status.is_connected) {
    return (status.is_opening_interfaces && declared_vm_hosts_.contains(name)) ||
           (!status.has_current_config && status.applied_revision.is_before(revision));
  }
  return policy == WaitPolicy::Always ||
         (policy == WaitPolicy::UntilFenced && !status.has_current_config &&
          std::ranges::any_of(
              state.get_leases().get_host_blocks(host_id),
              [](const HostBlock& block) { return block.state != BlockState::Quarantined; }));
}

void RolloutTracker::add_host(const std::string& name, WaitPolicy policy) {
  WaitPolicy& current_policy = pending_hosts_[name];
  current_policy = std::max(current_policy, policy);
}

void RolloutTracker::add_vm_host(const proto::Vm* vm, WaitPolicy policy) {
  if (vm != nullptr) {
    add_host(vm->host(), policy);
  }
}

void RolloutTracker::add_gateway_hosts(const ResourceSet& resources, const proto::Gateway* gateway,
                                       WaitPolicy policy) {
  if (gateway == nullptr) {
    return;
  }
  for (const std::uint64_t vm_uid : resources.get_gateway_vm_uids(gateway->uid())) {
    add_vm_host(resources.get_vms().find_by_uid(vm_uid), policy);
  }
}

std::vector<std::string> RolloutTracker::poll_pending_nodes(controller::ControlPlane& control_plane,
                                                            const Revision& revision) {
  // A follower may have learned of a VM, or of its move, only after the request arrived.
  for (const std::string& name : std::exchange(suspension_names_, {})) {
    add_vm_host(control_plane.get_state().get_resources().get_vms().find_by_name(name),
                WaitPolicy::Always);
  }
  std::vector<std::string> names;
  const std::vector<BorderSummary> borders = summarize_borders(control_plane);
  for (const BorderSummary& summary : borders) {
    const controller::BorderStatus& report = summary.report;
    bool is_pending = report.is_connected && report.applied_revision.is_before(revision);
    if (const auto drain = border_drains_.find(summary.border->name());
        drain != border_drains_.end()) {
      is_pending |= drain->second ? summary.state == "draining" || keeps_traffic(summary, borders)
                                  : summary.state != "up";
    }
    if (is_pending && names.size() < kMaxPendingNodeCount) {
      names.push_back(summary.border->name());
    }
  }
  for (auto host = pending_hosts_.begin();
       host != pending_hosts_.end() && names.size() < kMaxPendingNodeCount;) {
    if (is_host_pending(control_plane, host->first, host->second, revision)) {
      names.push_back(host->first);
      ++host;
    } else {
      host = pending_hosts_.erase(host);
    }
  }
  return names;
}

}  // namespace blocknat::api
