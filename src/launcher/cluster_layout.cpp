#include "launcher/cluster_layout.h"

namespace blocknat::launcher {
namespace {

Status check_range(const char* name, std::size_t value, std::size_t minimum, std::size_t maximum) {
  if (value < minimum || value > maximum) {
    return make_error("{} is {}: expected {} to {}", name, value, minimum, maximum);
  }
  return {};
}

}  // namespace

Endpoint NodeSpec::get_metrics_endpoint() const {
  std::uint16_t default_port = kAgentMetricsPort;
  if (kind != NodeKind::Agent) {
    default_port = kind == NodeKind::Border ? kBorderMetricsPort : kControllerMetricsPort;
  }
  return {metrics_address.value_or(address), metrics_port != 0 ? metrics_port : default_port};
}

Result<std::vector<NodeSpec>> make_node_specs(const AddressClaim& claim, const ClusterSize& size) {
  BLOCKNAT_RETURN_IF_ERROR(check_range("the controller count", size.controller_count, 1, 7));
  BLOCKNAT_RETURN_IF_ERROR(
      check_range("the border count", size.border_count, 0, AddressClaim::kMaxGroupSize));
  BLOCKNAT_RETURN_IF_ERROR(
      check_range("the host count", size.host_count, 0, AddressClaim::kMaxHostCount));
  std::vector<NodeSpec> nodes;
  nodes.reserve(size.controller_count + size.border_count + size.host_count);
  for (std::size_t index = 0; index < size.controller_count; ++index) {
    nodes.push_back({.kind = NodeKind::Controller,
                     .name = fmt::format("controller-{}", index),
                     .address = claim.get_address(AddressGroup::Controller, index)});
  }
  for (std::size_t index = 0; index < size.border_count; ++index) {
    nodes.push_back({.kind = NodeKind::Border,
                     .name = fmt::format("border-{}", index),
                     .address = claim.get_address(AddressGroup::Border, index)});
  }
  for (std::size_t index = 0; index < size.host_count; ++index) {
    const std::string name = fmt::format("host-{}", index);
    nodes.push_back({.kind = NodeKind::Agent,
                     .name = name,
                     .address = claim.get_address(AddressGroup::Host, index),
                     .host_names = {name}});
  }
  return nodes;
}

}  // namespace blocknat::launcher
