#include "dev/dev_region.h"

#include "config/manifest.h"
#include "config/yaml_reader.h"
#include "dev/dev_network.h"
#include "state/resources/underlay.h"
#include "state/resources/zones.h"

namespace blocknat::dev {
namespace {

using launcher::NodeKind;
using launcher::NodeSpec;

/// A Linux bridge has at most 1,023 ports.
constexpr std::size_t kMaxHostCount = 900;

/// vm-0 and vm-2 have the same private address and the same host.
Result<proto::ApplyRequest> make_default_manifest(std::size_t host_count) {
  const std::string text = fmt::format(R"(
gateways:
  - {{name: shop, tenant: acme, addresses: [203.0.113.1]}}
  - {{name: blog, tenant: globex, addresses: [203.0.113.2]}}
vms:
  - {{name: vm-0, gateway: shop, host: host-0, address: 10.0.0.5, interface: vnet0}}
  - {{name: vm-1, gateway: shop, host: host-{}, address: 10.0.0.6, interface: vnet1}}
  - {{name: vm-2, gateway: blog, host: host-0, address: 10.0.0.5, interface: vnet2}}
  - {{name: vm-3, gateway: blog, host: host-{}, address: 10.0.0.6, interface: vnet3}}
)",
                                       1 % host_count, 2 % host_count);
  BLOCKNAT_ASSIGN_OR_RETURN(document, config::parse_yaml(text, "default region"));
  return config::decode_document(*document, config::decode_manifest);
}

/// Makes `node` and element `index` of `declarations` agree. An existing declaration prevails.
template <typename Declarations>
Status match_declaration(NodeSpec& node, Declarations& declarations, int index) {
  if (index == declarations.size()) {
    declare_node(*declarations.Add(), node.name, {node.address, node.tunnel_port});
    return {};
  }
  const auto& declared = declarations[index];
  node.name = declared.name();
  node.metrics_address = std::exchange(node.address, Ipv4Address(declared.underlay_address()));
  node.tunnel_port = static_cast<std::uint16_t>(declared.underlay_port());
  if (node.address.get_value() >> 24 == 127) {
    return make_error(
        "the underlay address {} of '{}' is a loopback address, but each node has its own "
        "namespace: use one such as 10.1.0.1",
        to_string(node.address), node.name);
  }
  return {};
}

}  // namespace

Result<DevRegion> make_dev_region(const launcher::AddressClaim& claim, launcher::ClusterSize size,
                                  const std::optional<proto::ApplyRequest>& manifest) {
  if (manifest && !manifest->borders().empty()) {
    size.border_count = manifest->borders_size();
  }
  if (manifest && !manifest->hosts().empty()) {
    size.host_count = manifest->hosts_size();
  }
  if (size.border_count == 0 || size.border_count > kMaxBorderCount || size.host_count == 0 ||
      size.host_count > kMaxHostCount) {
    return make_error("a development cluster has 1 to {} borders and 1 to {} hosts, not {} and {}",
                      kMaxBorderCount, kMaxHostCount, size.border_count, size.host_count);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(nodes, launcher::make_node_specs(claim, size));
  BLOCKNAT_ASSIGN_OR_RETURN(default_manifest, make_default_manifest(size.host_count));
  DevRegion region{nodes, manifest.value_or(default_manifest)};
  int border_index = 0;
  int host_index = 0;
  const auto zones = count_nodes_by_zone(region.manifest.borders());
  std::size_t controller_index = 0;
  for (NodeSpec& node : region.nodes) {
    if (node.kind == NodeKind::Controller && !zones.empty()) {
      const auto zone = std::next(zones.begin(), controller_index++ % zones.size());
      node.extra_arguments = {"--zone", std::string(zone->first)};
    } else if (node.kind == NodeKind::Border) {
      BLOCKNAT_RETURN_IF_ERROR(
          match_declaration(node, *region.manifest.mutable_borders(), border_index++));
      node.extra_arguments = {"--tun", kBorderTunName};
    } else if (node.kind == NodeKind::Agent) {
      BLOCKNAT_RETURN_IF_ERROR(
          match_declaration(node, *region.manifest.mutable_hosts(), host_index++));
      node.host_names = {node.name};
    }
  }
  return region;
}

}  // namespace blocknat::dev
