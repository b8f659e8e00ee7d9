#include "sim/standin/processes/manifests.h"

#include <set>
#include <span>

#include "sim/standin/processes/device_names.h"
#include "sim/standin/traffic/address_plan.h"
#include "state/resources/underlay.h"

namespace blocknat::sim {
namespace {

template <typename Resource>
void declare_node(Resource& resource, const std::string& name, const RunContext& context,
                  FaultTarget kind, std::uint32_t index) {
  blocknat::declare_node(resource, name,
                         context.layout.get_node(kind, index).get_tunnel_endpoint());
  if (context.plan.scenario.zone_count > 1) {
    resource.set_zone(get_zone_name(context.plan.scenario.get_zone(kind, index)));
  }
}

/// Returns the gateway as it is after the first `fault_count` faults.
proto::Gateway make_gateway(const Plan& plan, std::uint32_t index, std::size_t fault_count) {
  const PlannedGateway& planned = plan.gateways[index];
  std::set<std::uint32_t> addresses(planned.addresses.begin(), planned.addresses.end());
  for (const PlannedFault& fault : std::span(plan.faults).first(fault_count)) {
    for (const AddressMove& move : fault.moves) {
      if (move.destination_gateway == index) {
        addresses.insert(move.address);
      } else {
        addresses.erase(move.address);
      }
    }
  }
  proto::Gateway gateway = plan.scenario.groups[planned.group_index].gateway_settings;
  gateway.set_name(planned.name);
  gateway.set_tenant(planned.name);
  for (const std::uint32_t address : addresses) {
    gateway.add_addresses(get_public_address(address).get_value());
  }
  return gateway;
}

proto::Vm make_vm(const RunContext& context, std::uint32_t index) {
  const Plan& plan = context.plan;
  const PlannedVm& planned = plan.vms[index];
  const std::uint32_t worker = context.get_vm_worker_index(index);
  proto::Vm vm;
  vm.set_name(get_vm_name(plan, index));
  vm.set_gateway(plan.gateways[planned.gateway].name);
  vm.set_host(get_host_name(planned.host));
  vm.set_address(planned.private_address);
  if (plan.migrating_vms.contains(index)) {
    vm.set_guest_id(vm.name());  // Makes a change of the host a live migration.
  }
  // An evacuated VM gets its former blocks only with the same guest ID or interface. On the other
  // paths it keeps its interface.
  if (context.settings.packet_path == PacketPath::Datagram &&
      std::ranges::count(plan.scenario.faults, FaultAction::EvacuateVms, &Fault::action) != 0) {
    vm.set_guest_id(vm.name());
  }
  switch (context.settings.packet_path) {
    case PacketPath::Datagram:
      vm.set_interface(
          fmt::format("udp:{}/{}", to_string(context.layout.vm_workers[worker].endpoint), index));
      break;
    case PacketPath::Tap:
    case PacketPath::VhostUser:
      vm.set_interface(get_guest_device_name(plan.get_name_index(index)));
  }
  return vm;
}

}  // namespace

std::string get_zone_name(std::uint32_t zone) {
  return fmt::format("zone-{}", zone);
}

std::string get_vm_name(const Plan& plan, std::uint32_t vm) {
  return fmt::format("vm-{}", plan.get_name_index(vm));
}

std::string get_host_name(std::uint32_t host) {
  return fmt::format("host-{}", host);
}

std::vector<proto::ApplyRequest> make_region_manifests(const RunContext& context) {
  constexpr int kMaxVmsPerRequest = 64'000;
  const Plan& plan = context.plan;
  proto::ApplyRequest request;
  if (plan.scenario.settings) {
    *request.mutable_settings() = *plan.scenario.settings;
  }
  for (std::uint32_t border = 0; border < plan.scenario.border_count; ++border) {
    declare_node(*request.add_borders(), context.layout.borders[border].name, context,
                 FaultTarget::Border, border);
  }
  for (std::uint32_t host = 0; host < plan.scenario.host_count; ++host) {
    declare_node(*request.add_hosts(), get_host_name(host), context, FaultTarget::Host, host);
  }
  for (std::uint32_t gateway = 0; gateway < plan.gateways.size(); ++gateway) {
    *request.add_gateways() = make_gateway(plan, gateway, 0);
  }
  std::vector requests{std::move(request)};
  for (std::uint32_t vm = 0; vm < plan.initial_vm_count; ++vm) {
    if (requests.back().vms_size() == kMaxVmsPerRequest) {
      requests.emplace_back();
    }
    *requests.back().add_vms() = make_vm(context, vm);
  }
  return requests;
}

proto::ApplyRequest make_fault_manifest(const RunContext& context, std::size_t fault_index) {
  const PlannedFault& fault = context.plan.faults[fault_index];
  proto::ApplyRequest request;
  std::set<std::uint32_t> gateways;
  for (const AddressMove& move : fault.moves) {
    gateways.insert({move.source_gateway, move.destination_gateway});
  }
  for (const std::uint32_t gateway : gateways) {
    *request.add_gateways() = make_gateway(context.plan, gateway, fault_index + 1);
  }
  for (const VmReplacement& replacement : fault.replacements) {
    if (fault.definition.action == FaultAction::ReplaceVms) {
      proto::ResourceReference& deletion = *request.add_deletions();
      deletion.set_kind(proto::RESOURCE_KIND_VM);
      deletion.set_name(get_vm_name(context.plan, replacement.old_vm));
    }
    *request.add_vms() = make_vm(context, replacement.new_vm);
  }
  for (const VmMigration& migration : fault.migrations) {
    (*request.add_vms() = make_vm(context, migration.vm)).set_host(get_host_name(migration.host));
  }
  return request;
}

}  // namespace blocknat::sim
