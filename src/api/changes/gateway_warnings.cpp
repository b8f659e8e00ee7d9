#include "api/changes/gateway_warnings.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <numeric>

#include "api/status/routing_summary.h"
#include "api/status/service_alerts.h"
#include "controller/allocation/floor_plan.h"
#include "state/resources/defaults.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

/// A gateway as it is after a change set.
struct ProjectedGateway {
  const proto::Gateway* declaration = nullptr;
  std::map<std::uint32_t, std::uint32_t> vm_counts_by_host;
};

/// Returns, by UID, the gateways that `change_set` writes or in which it writes a VM.
std::map<std::uint32_t, ProjectedGateway> project_gateways(
    const ResourceSet& resources, const proto::ResourceChangeSet& change_set) {
  std::map<std::uint32_t, ProjectedGateway> gateways;
  boost::unordered_flat_set<std::uint64_t> changed_vm_uids;
  for (const proto::ResourceChange& change : change_set.changes()) {
    if (change.has_gateway()) {
      gateways[change.gateway().uid()].declaration = &change.gateway();
    } else if (change.has_vm()) {
      changed_vm_uids.insert(change.vm().uid());
      ++gateways[change.vm().gateway_uid()].vm_counts_by_host[change.vm().host_uid()];
    } else if (change.deletion().kind() == proto::RESOURCE_KIND_VM) {
      changed_vm_uids.insert(change.deletion().uid());
    }
  }
  for (auto& [gateway_uid, gateway] : gateways) {
    if (gateway.declaration == nullptr) {
      gateway.declaration = resources.get_gateways().find_by_uid(gateway_uid);
    }
    for (const std::uint64_t vm_uid : resources.get_gateway_vm_uids(gateway_uid)) {
      if (!changed_vm_uids.contains(vm_uid)) {
        ++gateway.vm_counts_by_host[resources.get_vms().find_by_uid(vm_uid)->host_uid()];
      }
    }
  }
  return gateways;
}

void append_floor_warning(const ProjectedGateway& projected, json::array& warnings) {
  const proto::Gateway& gateway = *projected.declaration;
  std::vector<std::uint32_t> vm_counts;
  vm_counts.reserve(projected.vm_counts_by_host.size());
  for (const auto& [host_uid, vm_count] : projected.vm_counts_by_host) {
    vm_counts.push_back(vm_count);
  }
  const controller::FloorPlan plan = controller::plan_floors(gateway, vm_counts);
  const std::uint32_t floor_ports = plan.ports_per_vm;
  if (gateway.addresses().empty()) {
    warnings.emplace_back(fmt::format(
        "gateway {} has no addresses: every connection of its VMs is refused", gateway.name()));
  } else if (controller::count_declared_blocks(gateway) == 0) {
    warnings.emplace_back(fmt::format(
        "gateway {} has only draining addresses: every new connection of its VMs is refused",
        gateway.name()));
  } else if (plan.is_oversubscribed) {
    warnings.emplace_back(
        fmt::format("gateway {} is oversubscribed: {} VMs on {} hosts need more than its {} "
                    "blocks; the floor in force is {} ports per VM",
                    gateway.name(), std::reduce(vm_counts.begin(), vm_counts.end()),
                    vm_counts.size(), controller::count_declared_blocks(gateway), floor_ports));
  } else if (floor_ports < gateway.min_ports_per_vm()) {
    warnings.emplace_back(
        fmt::format("gateway {}: min_ports_per_vm={} for {} VMs does not fit its addresses; the "
                    "floor in force is {} ports per VM",
                    gateway.name(), gateway.min_ports_per_vm(),
                    std::reduce(vm_counts.begin(), vm_counts.end()), floor_ports));
  }
  if (plan.slice_count > 1 && plan.block_count == controller::count_declared_blocks(gateway)) {
    warnings.emplace_back(
        fmt::format("gateway {}: slices fill all {} blocks, so a VM that joins a host, or replaces "
                    "another, may "
                    "get no port until an address is added",
                    gateway.name(), plan.block_count));
  }
}

void append_address_warnings(const LeaseMap& leases, const proto::Gateway& gateway,
                             json::array& warnings) {
  for (const std::uint32_t address : gateway.addresses()) {
    const AddressBlocks* blocks = leases.find_address(Ipv4Address(address));
    if (blocks != nullptr && blocks->gateway_id != GatewayId(gateway.uid()) &&
        blocks->free_count < blocks->blocks.size()) {
      warnings.emplace_back(fmt::format(
          "gateway {} can use {} only after its previous gateway's {} blocks are free",
          gateway.name(), to_string(blocks->address), blocks->blocks.size() - blocks->free_count));
    }
  }
}

void append_timeout_warnings(const proto::Gateway& gateway, json::array& warnings) {
  for (const auto& [field, timeout_ms] : {std::pair{"udp_timeout", gateway.udp_timeout_ms()},
                                          {"icmp_timeout", gateway.icmp_timeout_ms()}}) {
    if (const Duration total = (timeout_ms + gateway.reuse_delay_ms()) * 1ms;
        total <= kMaxTransitTime) {
      warnings.emplace_back(fmt::format(
          "gateway {}: {} plus reuse_delay is {}, but overload can delay a reply by {}, so each "
          "hold lasts 1s longer than that",
          gateway.name(), field, format_duration(total), format_duration(kMaxTransitTime)));
    }
  }
}

}  // namespace

json::array list_gateway_warnings(const controller::ControlPlane& control_plane,
                                  const proto::ResourceChangeSet& change_set) {
  const ClusterState& state = control_plane.get_state();
  const AnnouncedPrefixes prefixes(summarize_borders(control_plane));
  json::array warnings;
  for (const auto& [gateway_uid, gateway] : project_gateways(state.get_resources(), change_set)) {
    if (gateway.declaration != nullptr) {
      append_floor_warning(gateway, warnings);
      append_timeout_warnings(*gateway.declaration, warnings);
      append_address_warnings(state.get_leases(), *gateway.declaration, warnings);
      if (const auto addresses = prefixes.list_missing_addresses(*gateway.declaration);
          !addresses.empty()) {
        warnings.emplace_back(fmt::format(
            "gateway {}: no border announces {}, so connections from there get no reply",
            gateway.declaration->name(), summarize_items(addresses, ", ")));
      }
    }
  }
  return warnings;
}

}  // namespace blocknat::api
