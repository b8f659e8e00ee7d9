#include "api/changes/gateway_warnings.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "api/status/routing_summary.h"
#include "api/status/service_alerts.h"
#include "controller/allocation/floor_plan.h"
#include "state/resources/address_pools.h"
#include "state/resources/defaults.h"
#include "state/resources/tenant_usage.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

/// Counting one host again costs about as much as counting this many VMs of a gateway.
constexpr std::size_t kVmsPerHostCost = 8;

/// A gateway as it is after a change set.
struct ProjectedGateway {
  const proto::Gateway* declaration = nullptr;
  /// For each host whose VMs change, the number of the gateway's VMs that are written there.
  std::map<std::uint32_t, std::uint32_t> written_vm_counts;
  controller::VmDistribution vms;
};

void project_vms(controller::ControlPlane& control_plane, std::uint32_t gateway_uid,
                 const boost::unordered_flat_set<std::uint64_t>& changed_vm_uids,
                 ProjectedGateway& gateway) {
  const ResourceSet& resources = control_plane.get_state().get_resources();
  const VmUidSet& gateway_vm_uids = resources.get_gateway_vm_uids(gateway_uid);
  // The present VMs and the unchanged ones, for each host that is counted again.
  std::map<std::uint32_t, std::pair<std::uint32_t, std::uint32_t>> vm_counts;
  const auto count_vm = [&](std::uint32_t host_uid, std::uint64_t vm_uid) {
    auto& [present_count, unchanged_count] = vm_counts[host_uid];
    ++present_count;
    unchanged_count += changed_vm_uids.contains(vm_uid) ? 0 : 1;
  };
  if (gateway_vm_uids.size() <= kVmsPerHostCost * gateway.written_vm_counts.size()) {
    for (const proto::Vm* vm : resources.list_vms(gateway_vm_uids)) {
      count_vm(vm->host_uid(), vm->uid());
      gateway.written_vm_counts.try_emplace(vm->host_uid());
    }
    for (const auto& [host_uid, written_count] : gateway.written_vm_counts) {
      gateway.vms.update_host(0, vm_counts[host_uid].second + written_count);
    }
    return;
  }
  gateway.vms = control_plane.get_vm_distribution(GatewayId(gateway_uid));
  for (const auto& [host_uid, written_count] : gateway.written_vm_counts) {
    for (const std::uint64_t vm_uid : resources.get_host_vm_uids(host_uid)) {
      if (gateway_vm_uids.contains(vm_uid)) {
        count_vm(host_uid, vm_uid);
      }
    }
    gateway.vms.update_host(vm_counts[host_uid].first, vm_counts[host_uid].second + written_count);
  }
}

/// Returns, by UID, the gateways that `change_set` writes or in which it writes a VM.
std::map<std::uint32_t, ProjectedGateway> project_gateways(
    controller::ControlPlane& control_plane, const proto::ResourceChangeSet& change_set) {
  const ResourceSet& resources = control_plane.get_state().get_resources();
  std::map<std::uint32_t, ProjectedGateway> gateways;
  boost::unordered_flat_set<std::uint64_t> changed_vm_uids;
  for (const proto::ResourceChange& change : change_set.changes()) {
    if (change.has_gateway()) {
      gateways[change.gateway().uid()].declaration = &change.gateway();
    } else if (change.has_vm()) {
      changed_vm_uids.insert(change.vm().uid());
      ++gateways[change.vm().gateway_uid()].written_vm_counts[change.vm().host_uid()];
    } else if (change.deletion().kind() == proto::RESOURCE_KIND_VM) {
      changed_vm_uids.insert(change.deletion().uid());
    }
  }
  for (const std::uint64_t vm_uid : changed_vm_uids) {
    const proto::Vm* vm = resources.get_vms().find_by_uid(vm_uid);
    if (vm != nullptr && gateways.contains(vm->gateway_uid())) {
      gateways[vm->gateway_uid()].written_vm_counts.try_emplace(vm->host_uid());
    }
  }
  for (auto& [gateway_uid, gateway] : gateways) {
    if (gateway.declaration == nullptr) {
      gateway.declaration = resources.get_gateways().find_by_uid(gateway_uid);
    }
    project_vms(control_plane, gateway_uid, changed_vm_uids, gateway);
  }
  return gateways;
}

void append_floor_warning(const ProjectedGateway& projected, json::array& warnings) {
  const proto::Gateway& gateway = *projected.declaration;
  const controller::FloorPlan plan = controller::plan_floors(gateway, projected.vms);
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
                    gateway.name(), projected.vms.get_vm_count(), projected.vms.get_host_count(),
                    controller::count_declared_blocks(gateway), floor_ports));
  } else if (floor_ports < gateway.min_ports_per_vm()) {
    warnings.emplace_back(fmt::format(
        "gateway {}: min_ports_per_vm={} for {} VMs does not fit its addresses; the "
        "floor in force is {} ports per VM",
        gateway.name(), gateway.min_ports_per_vm(), projected.vms.get_vm_count(), floor_ports));
  }
  if (plan.slice_count > 1 && plan.block_count != 0 &&
      plan.block_count == controller::count_declared_blocks(gateway)) {
    warnings.emplace_back(
        fmt::format("gateway {}: slices fill all {} blocks, so a VM that joins a host, or replaces "
                    "another, may "
                    "get no port until an address is added",
                    gateway.name(), plan.block_count));
  }
}

/// Returns whether the leader is about to replace a draining address.
bool awaits_replacement(const ResourceSet& resources, const proto::Gateway& gateway) {
  const proto::AddressPool* pool =
      resources.get_address_pools().find_by_name(gateway.address_pool());
  const auto rate_address = [&](Ipv4Address address) {
    return resources.find_address_gateway(address.get_value()) == nullptr
               ? AddressReadiness::Ready
               : AddressReadiness::Unavailable;
  };
  return pool != nullptr && count_active_addresses(gateway) < gateway.min_address_count() &&
         !select_pool_addresses(*pool, 1, rate_address).empty();
}

void append_drain_warnings(const proto::Gateway& gateway, json::array& warnings) {
  for (const proto::AddressDrain& drain : gateway.draining_addresses()) {
    if (!gateway.address_pool().empty() && !drain.is_automatic()) {
      warnings.emplace_back(
          fmt::format("gateway {}: once {} has drained, an address pool that has it may give it to "
                      "any gateway, also to this one",
                      gateway.name(), to_string(Ipv4Address(drain.address()))));
    }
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

json::array list_gateway_warnings(controller::ControlPlane& control_plane,
                                  const proto::ResourceChangeSet& change_set) {
  const ClusterState& state = control_plane.get_state();
  const AnnouncedPrefixes prefixes(summarize_borders(control_plane));
  // The borders announce a pool's new prefix only after the commit.
  const bool changes_pool =
      std::ranges::any_of(change_set.changes(), &proto::ResourceChange::has_address_pool);
  json::array warnings;
  for (const auto& [gateway_uid, gateway] : project_gateways(control_plane, change_set)) {
    if (gateway.declaration != nullptr) {
      if (!awaits_replacement(state.get_resources(), *gateway.declaration)) {
        append_floor_warning(gateway, warnings);
      }
      append_drain_warnings(*gateway.declaration, warnings);
      append_timeout_warnings(*gateway.declaration, warnings);
      append_address_warnings(state.get_leases(), *gateway.declaration, warnings);
      if (const auto addresses = prefixes.list_missing_addresses(*gateway.declaration);
          !addresses.empty() && !changes_pool) {
        warnings.emplace_back(fmt::format(
            "gateway {}: no border announces {}, so connections from there get no reply",
            gateway.declaration->name(), summarize_items(addresses, ", ")));
      }
    }
  }
  return warnings;
}

}  // namespace blocknat::api
