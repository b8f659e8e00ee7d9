#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/default_ports.h"
#include "launcher/address_claim.h"

namespace blocknat::launcher {

enum class NodeKind { Controller, Border, Agent };

/// One daemon process of a cluster.
struct NodeSpec {
  NodeKind kind = NodeKind::Agent;
  /// "controller-0" or "border-0". An agent process has the name of its first host.
  std::string name;
  Ipv4Address address;
  /// The hosts that an agent process runs.
  std::vector<std::string> host_names;

  /// Agents or borders that share `address` need distinct ports.
  std::uint16_t tunnel_port = kTunnelPort;
  std::uint16_t link_port = kLinkPort;
  /// 0 selects the default port of `kind`.
  std::uint16_t metrics_port = 0;
  /// The address of the metrics and health server, if it is not `address`.
  std::optional<Ipv4Address> metrics_address;

  /// False if the launcher of another machine runs this node.
  bool is_local = true;
  /// Descriptor of the network namespace to run in, or -1.
  int network_namespace = -1;
  /// Program and arguments that execute the daemon, such as taskset.
  std::vector<std::string> command_prefix;
  /// Appended to the daemon's command line.
  std::vector<std::string> extra_arguments;

  Endpoint get_tunnel_endpoint() const { return {address, tunnel_port}; }
  Endpoint get_link_endpoint() const { return {address, link_port}; }
  Endpoint get_metrics_endpoint() const;
};

struct ClusterSize {
  std::size_t controller_count = 3;
  std::size_t border_count = 3;
  std::size_t host_count = 3;
};

/// Returns the nodes of a one-machine cluster: controller-0..., border-0..., then host-0....
Result<std::vector<NodeSpec>> make_node_specs(const AddressClaim& claim, const ClusterSize& size);

}  // namespace blocknat::launcher
