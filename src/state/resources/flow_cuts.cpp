#include "state/resources/flow_cuts.h"

#include <algorithm>
#include <map>
#include <optional>

#include "base/hash.h"
#include "state/resources/destination_policy.h"
#include "state/resources/resource_kind.h"
#include "state/resources/underlay.h"
#include "state/resources/vm_prefixes.h"

namespace blocknat {
namespace {

bool deletes_every_border(const ResourceSet& previous, const proto::ResourceChangeSet& change_set) {
  std::size_t deleted_count = 0;
  for (const proto::ResourceChange& change : change_set.changes()) {
    if (change.has_border()) {
      return false;
    }
    deleted_count += change.deletion().kind() == proto::RESOURCE_KIND_BORDER ? 1 : 0;
  }
  return deleted_count > 0 && deleted_count == previous.get_borders().size() &&
         !previous.get_vms().empty();
}

std::int64_t get_drain_deadline(const proto::Gateway& gateway, std::uint32_t address) {
  for (const proto::AddressDrain& drain : gateway.draining_addresses()) {
    if (drain.address() == address) {
      return drain.deadline_unix_ms();
    }
  }
  return kNoDrainDeadline;
}

/// Returns the idle time from which a flow counts as cut, if the timeout is shorter than before.
std::optional<std::uint32_t> get_cut_idle_ms(std::uint32_t previous_ms, std::uint32_t timeout_ms) {
  if (timeout_ms >= previous_ms) {
    return std::nullopt;
  }
  return timeout_ms - std::min<std::int64_t>(timeout_ms, to_milliseconds(kIdleCutHorizon));
}

void add_timeout_cuts(const proto::Gateway& previous, const proto::Gateway& gateway,
                      FlowCuts& cuts) {
  proto::IdleFlowFilter filter;
  if (const auto idle_ms = get_cut_idle_ms(previous.tcp_established_timeout_ms(),
                                           gateway.tcp_established_timeout_ms())) {
    filter.set_tcp_established_idle_ms(*idle_ms);
  }
  if (const auto idle_ms = get_cut_idle_ms(previous.tcp_transitory_timeout_ms(),
                                           gateway.tcp_transitory_timeout_ms())) {
    filter.set_tcp_transitory_idle_ms(*idle_ms);
  }
  if (const auto idle_ms = get_cut_idle_ms(previous.udp_timeout_ms(), gateway.udp_timeout_ms())) {
    filter.set_udp_idle_ms(*idle_ms);
  }
  if (const auto idle_ms = get_cut_idle_ms(previous.icmp_timeout_ms(), gateway.icmp_timeout_ms())) {
    filter.set_icmp_idle_ms(*idle_ms);
  }
  if (filter.ByteSizeLong() != 0) {
    filter.set_gateway_id(gateway.uid());
    cuts.idle_flows.push_back(std::move(filter));
  }
}

void add_gateway_cuts(const proto::Gateway& previous, const proto::ResourceChange& change,
                      FlowCuts& cuts) {
  const proto::Gateway& gateway = change.gateway();
  for (const std::uint32_t address : previous.addresses()) {
    if (!std::binary_search(gateway.addresses().begin(), gateway.addresses().end(), address) ||
        get_drain_deadline(gateway, address) < get_drain_deadline(previous, address)) {
      cuts.removed_addresses.push_back(address);
    }
  }
  if (change.has_gateway()) {
    add_timeout_cuts(previous, gateway, cuts);
  }
}

void add_host_cuts(const ResourceSet& resources, const proto::Host& host, FlowCuts& cuts) {
  const proto::Host* previous = resources.get_hosts().find_by_uid(host.uid());
  if (previous == nullptr || get_underlay(*previous) == get_underlay(host)) {
    return;
  }
  for (const std::uint64_t vm_uid : resources.get_host_vm_uids(host.uid())) {
    cuts.ended_attachments.push_back(
        {resources.get_vms().find_by_uid(vm_uid)->attachment_id(), host.uid()});
  }
}

void add_tenant_cuts(const ResourceSet& resources, const proto::Tenant& tenant, FlowCuts& cuts) {
  const proto::Tenant* previous = resources.get_tenants().find_by_uid(tenant.uid());
  if (!tenant.suspended() || (previous != nullptr && previous->suspended())) {
    return;
  }
  for (const proto::Gateway* gateway : resources.list_tenant_gateways(tenant.name())) {
    for (const proto::Vm* vm : resources.list_vms(resources.get_gateway_vm_uids(gateway->uid()))) {
      cuts.ended_attachments.push_back({vm->attachment_id(), vm->host_uid()});
    }
  }
}

void add_rule_cuts(const ResourceSet& resources, const proto::ResourceChangeSet& change_set,
                   FlowCuts& cuts) {
  const DestinationRules& previous_rules = resources.get_settings().denied_destinations();
  const DestinationRules* region_rules = &previous_rules;
  std::map<std::uint32_t, const proto::Gateway*> gateways;
  for (const proto::ResourceChange& change : change_set.changes()) {
    if (change.has_settings()) {
      region_rules = &change.settings().denied_destinations();
    } else if (change.has_gateway()) {
      gateways[change.gateway().uid()] = &change.gateway();
    }
  }
  const bool has_new_region_rule =
      region_rules != &previous_rules && !includes_rules(previous_rules, *region_rules);
  if (has_new_region_rule) {
    for (const proto::Gateway& gateway : resources.get_gateways()) {
      gateways.emplace(gateway.uid(), &gateway);
    }
  }
  for (const auto& [gateway_uid, gateway] : gateways) {
    const proto::Gateway* previous = resources.get_gateways().find_by_uid(gateway_uid);
    if (previous != nullptr && (has_new_region_rule || may_deny_more(*previous, *gateway))) {
      proto::Gateway& rules = cuts.rule_gateways.emplace_back();
      rules.set_uid(gateway_uid);
      *rules.mutable_exempt_destinations() = gateway->exempt_destinations();
      *rules.mutable_tenant_rules() = gateway->tenant_rules();
    }
  }
  if (!cuts.rule_gateways.empty()) {
    cuts.region_rules.assign(region_rules->begin(), region_rules->end());
  }
}

}  // namespace

std::uint64_t FlowCuts::compute_digest() const {
  std::uint64_t digest = ended_attachments.size();
  for (const Attachment& attachment : ended_attachments) {
    digest = combine_hashes(digest, attachment.id);
  }
  for (const std::uint32_t address : removed_addresses) {
    digest = combine_hashes(digest, address);
  }
  for (const proto::IdleFlowFilter& filter : idle_flows) {
    digest = combine_hashes(digest, hash_bytes(filter.SerializeAsString()));
  }
  for (const proto::Gateway& gateway : rule_gateways) {
    digest = combine_hashes(digest, hash_bytes(gateway.SerializeAsString()));
  }
  for (const proto::DestinationRule& rule : region_rules) {
    digest = combine_hashes(digest, hash_bytes(rule.SerializeAsString()));
  }
  return deletes_every_border ? ~digest : digest;
}

FlowCuts find_flow_cuts(const ResourceSet& resources, const proto::ResourceChangeSet& change_set) {
  FlowCuts cuts{.deletes_every_border = deletes_every_border(resources, change_set)};
  for (const proto::ResourceChange& change : change_set.changes()) {
    if (is_vm_change(change)) {
      const proto::Vm* vm = resources.get_vms().find_by_uid(
          change.has_vm() ? change.vm().uid() : change.deletion().uid());
      // All flows of the VM are an upper bound for those of a removed prefix.
      if (vm != nullptr &&
          ((vm->attachment_id() != change.vm().attachment_id() &&
            vm->attachment_id() != change.vm().previous_attachment_id()) ||
           (change.vm().suspended() && !vm->suspended()) || removes_prefix(*vm, change.vm()))) {
        cuts.ended_attachments.push_back({vm->attachment_id(), vm->host_uid()});
      }
    } else if (change.has_gateway() || change.deletion().kind() == proto::RESOURCE_KIND_GATEWAY) {
      if (const proto::Gateway* gateway =
              resources.get_gateways().find_by_uid(get_change_target(change).uid())) {
        add_gateway_cuts(*gateway, change, cuts);
      }
    } else if (change.has_host()) {
      add_host_cuts(resources, change.host(), cuts);
    } else if (change.has_tenant()) {
      add_tenant_cuts(resources, change.tenant(), cuts);
    }
  }
  add_rule_cuts(resources, change_set, cuts);
  return cuts;
}

}  // namespace blocknat
