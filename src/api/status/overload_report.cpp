#include "api/status/overload_report.h"

#include <algorithm>

#include "api/status/service_alerts.h"
#include "protocol/diagnostics.pb.h"

namespace blocknat::api {

void OverloadReport::add_host(controller::ControlPlane& control_plane, const proto::Host& host) {
  const ResourceSet& resources = control_plane.get_state().get_resources();
  const controller::HostStatus status = control_plane.get_host_status(HostId(host.uid()));
  proto::HostSummary summary;
  if (!status.is_connected || !summary.ParseFromString(status.statistics) ||
      !summary.has_overload()) {
    return;
  }
  const proto::HostOverload& overload = summary.overload();
  // A host can name only its own VMs.
  VmsByNode::mapped_type vms;
  for (const std::uint64_t vm_uid : resources.get_host_vm_uids(host.uid())) {
    const proto::Vm& vm = *resources.get_vms().find_by_uid(vm_uid);
    const auto cause = std::ranges::find(overload.causes(), vm.attachment_id(),
                                         &proto::HostOverload::Cause::vm_id);
    if (cause != overload.causes().end()) {
      vms.emplace(cause->excess_count(), vm.name());
    }
  }
  if (overload.is_own()) {
    hosts[host.name()] = vms;
  }
  for (const proto::Border& border : resources.get_borders()) {
    if (std::ranges::count(overload.border_addresses(), border.underlay_address()) != 0) {
      borders[border.name()].insert(vms.begin(), vms.end());
    }
  }
}

std::vector<std::string> describe_overloads(const OverloadReport::VmsByNode& nodes,
                                            bool names_vms) {
  std::vector<std::string> descriptions;
  for (const auto& [node_name, vms] : nodes) {
    std::vector<std::string> vm_names;
    for (const auto& [excess_count, name] : vms) {
      vm_names.push_back(name);
    }
    descriptions.push_back(names_vms && !vms.empty() ? fmt::format("{} (by {})", node_name,
                                                                   summarize_items(vm_names, ", "))
                                                     : node_name);
  }
  return descriptions;
}

}  // namespace blocknat::api
