#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "dev/namespace_reaper.h"
#include "launcher/cluster_layout.h"

namespace blocknat::dev {

/// The TUN device into which each border's namespace routes the router's packets.
inline constexpr const char* kBorderTunName = "nat0";
inline constexpr std::size_t kMaxBorderCount = 62;

struct VmAttachment {
  std::string host;
  std::string address;
  std::string interface;
  std::string guest_id;

  /// A VM's first `guest_id` names its present guest.
  bool keeps_guest(const VmAttachment& previous) const {
    return host == previous.host && address == previous.address &&
           interface == previous.interface &&
           (previous.guest_id.empty() || guest_id == previous.guest_id);
  }
};

/// The namespaces and links of a development cluster. None has a route off the machine.
///
///     vm-N eth0 -- vnetN host-N eth0 --+
///               controller-N eth0 -----+-- underlay (bridge) -- the launcher's own namespace
///                                      |
///     internet -- router == uplink border-N eth0
///
/// Not thread-safe.
class DevNetwork {
 public:
  DevNetwork(launcher::AddressClaim claim, NamespaceReaper& reaper, unsigned underlay_mtu);

  /// Creates everything but the VMs, and sets each node's `network_namespace`.
  Status create_nodes(std::vector<launcher::NodeSpec>& nodes);

  /// Links the router to the underlay, and makes it the hosts' default gateway, for direct egress.
  Status connect_fabric(const std::vector<launcher::NodeSpec>& nodes);

  /// Creates, moves and disconnects VMs until they match `vms`. A VM keeps its namespace and
  /// sockets when it moves. Returns an error after attempting every VM.
  Status reconcile_vms(const std::map<std::string, VmAttachment>& vms);

  /// `name` is a VM, a node, "internet", "router" or "underlay".
  Result<const NetworkNamespace*> find_namespace(const std::string& name) const;

 private:
  using Namespaces = std::map<std::string, NetworkNamespace>;

  struct VmLink {
    VmAttachment attachment;
    /// The bridge between the VM's link and the agent's TAP device, if it has one.
    std::string bridge_name;
    bool has_devices = false;
    bool is_complete = false;
  };

  Result<const NetworkNamespace*> ensure_namespace(Namespaces& namespaces, const std::string& name);
  Status create_underlay();
  Status create_internet();
  Status connect_node(launcher::NodeSpec& node, std::size_t node_index, const std::string& routes);
  Status connect_uplink(const launcher::NodeSpec& border, std::size_t border_index);
  /// May run for several VMs at once.
  Status complete_vm_link(const std::string& name, VmLink& link);
  Status connect_vm(const std::string& name, VmLink& link);
  void disconnect_vm(const std::string& name, const VmLink& link);

  launcher::AddressClaim claim_;
  NamespaceReaper& reaper_;
  unsigned underlay_mtu_;
  Namespaces node_namespaces_;
  Namespaces vm_namespaces_;
  std::map<std::string, VmLink> vm_links_;
  std::atomic<unsigned> bridge_count_ = 0;
  /// Guards `vm_namespaces_` and `reaper_` while VMs are connected.
  std::mutex namespace_mutex_;
};

/// Returns the name of the device that connects the launcher's namespace to the underlay.
std::string get_management_device_name(const launcher::AddressClaim& claim);

/// Returns a border's address on its link to the router. The router has the previous address.
Ipv4Address get_uplink_address(std::size_t border_index);

}  // namespace blocknat::dev
