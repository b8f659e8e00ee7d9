#include "dev/dev_network.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <cstring>

#include "base/hash.h"
#include "io/device/ethernet.h"
#include "io/device/guest_label.h"
#include "state/resources/vm_interface.h"

namespace blocknat::dev {
namespace {

using launcher::NodeKind;
using launcher::NodeSpec;

constexpr std::size_t kMaxSetupThreadCount = 16;
constexpr std::string_view kTapPrefix = "tap:";
/// Such an interface belongs to a guest of libvirt.
constexpr std::string_view kLibvirtPrefix = "bn-";

std::string get_device_name(const VmAttachment& attachment) {
  return attachment.interface.substr(
      attachment.interface.starts_with(kTapPrefix) ? kTapPrefix.size() : 0);
}

/// Like a real guest, a VM keeps its MAC address when it gets a new interface.
std::string make_guest_mac_address(const std::string& vm_name) {
  MacAddress mac_address{0x06};
  const std::uint64_t hash = hash_bytes(vm_name);
  std::memcpy(&mac_address[1], &hash, mac_address.size() - 1);
  return format_mac_address(mac_address);
}

/// Only such names are written into ip commands.
bool is_plain_device_name(const std::string& name) {
  return parse_device_interface(name).has_value();
}

}  // namespace

std::string get_management_device_name(const launcher::AddressClaim& claim) {
  return fmt::format("blocknat{}", claim.get_network().get_value() >> 16 & 0xff);
}

Ipv4Address get_uplink_address(std::size_t border_index) {
  return {192, 0, 2, static_cast<std::uint8_t>(4 * border_index + 2)};
}

DevNetwork::DevNetwork(launcher::AddressClaim claim, NamespaceReaper& reaper, unsigned underlay_mtu)
    : claim_(std::move(claim)), reaper_(reaper), underlay_mtu_(underlay_mtu) {}

Status DevNetwork::create_nodes(std::vector<NodeSpec>& nodes) {
  BLOCKNAT_RETURN_IF_ERROR(create_underlay());
  BLOCKNAT_RETURN_IF_ERROR(create_internet());
  // A manifest may declare underlay addresses outside the claimed range; they are on-link too.
  std::string routes;
  for (const NodeSpec& node : nodes) {
    if (node.metrics_address) {
      routes += fmt::format("route replace {}/32 dev eth0\n", to_string(node.address));
    }
  }
  std::size_t border_count = 0;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    BLOCKNAT_RETURN_IF_ERROR(connect_node(nodes[index], index, routes));
    if (nodes[index].kind == NodeKind::Border) {
      BLOCKNAT_RETURN_IF_ERROR(connect_uplink(nodes[index], border_count++));
    }
  }
  return {};
}

Result<const NetworkNamespace*> DevNetwork::ensure_namespace(Namespaces& namespaces,
                                                             const std::string& name) {
  std::unique_lock lock(namespace_mutex_);
  if (!namespaces.contains(name)) {
    lock.unlock();
    BLOCKNAT_ASSIGN_OR_RETURN(created, NetworkNamespace::create());
    lock.lock();
    BLOCKNAT_RETURN_IF_ERROR(reaper_.watch_namespace(created));
    namespaces.emplace(name, std::move(created));
  }
  return &namespaces.at(name);
}

Result<const NetworkNamespace*> DevNetwork::find_namespace(const std::string& name) const {
  std::string known_names;
  for (const Namespaces* namespaces : {&vm_namespaces_, &node_namespaces_}) {
    for (const auto& [known_name, network_namespace] : *namespaces) {
      if (known_name == name) {
        return &network_namespace;
      }
      known_names += " " + known_name;
    }
  }
  return make_error("no namespace is named '{}'; the namespaces are:{}", name, known_names);
}

Status DevNetwork::create_underlay() {
  BLOCKNAT_ASSIGN_OR_RETURN(underlay, ensure_namespace(node_namespaces_, "underlay"));
  BLOCKNAT_RETURN_IF_ERROR(NetworkNamespace::open_current().run_ip_commands(
      fmt::format("link add {0} mtu {1} type veth peer name launcher mtu {1} netns {2}\n"
                  "address add {3}/16 dev {0}\n"
                  "link set {0} up\n",
                  get_management_device_name(claim_), underlay_mtu_, underlay->get_path(),
                  to_string(claim_.get_address(launcher::AddressGroup::Launcher, 0)))));
  return underlay->run_ip_commands(
      "link add switch up type bridge\n"
      "link set launcher master switch up\n");
}

Status DevNetwork::create_internet() {
  BLOCKNAT_ASSIGN_OR_RETURN(router, ensure_namespace(node_namespaces_, "router"));
  BLOCKNAT_ASSIGN_OR_RETURN(internet, ensure_namespace(node_namespaces_, "internet"));
  // All VMs of a public address would share one limit on ICMP errors.
  BLOCKNAT_RETURN_IF_ERROR(router->set_parameters({{"ipv4/ip_forward", "1"},
                                                   {"ipv4/fib_multipath_hash_policy", "1"},
                                                   {"ipv4/icmp_ratelimit", "0"}}));
  BLOCKNAT_RETURN_IF_ERROR(
      router->run_ip_commands(fmt::format("link add internet up type veth peer name eth0 netns {}\n"
                                          "address add 198.51.100.254/24 dev internet\n",
                                          internet->get_path())));
  std::string commands = "link set eth0 up\n";
  for (int octet = 1; octet <= 8; ++octet) {
    commands += fmt::format("address add 198.51.100.{}/24 dev eth0\n", octet);
  }
  return internet->run_ip_commands(commands + "route add default via 198.51.100.254\n");
}

Status DevNetwork::connect_node(NodeSpec& node, std::size_t node_index, const std::string& routes) {
  if (node_namespaces_.contains(node.name)) {
    return make_error("two nodes or namespaces are named '{}'", node.name);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(node_namespace, ensure_namespace(node_namespaces_, node.name));
  node.network_namespace = node_namespace->get_descriptor();
  BLOCKNAT_RETURN_IF_ERROR(
      node_namespaces_.at("underlay")
          .run_ip_commands(fmt::format("link add port{0} mtu {1} master switch up type veth peer "
                                       "name eth0 mtu {1} netns {2}\n",
                                       node_index, underlay_mtu_, node_namespace->get_path())));
  std::string commands = "link set eth0 up\n";
  if (node.metrics_address) {
    commands += fmt::format("address add {}/32 dev eth0\n", to_string(node.address));
  }
  commands +=
      fmt::format("address add {}/16 dev eth0\n", to_string(node.get_metrics_endpoint().address));
  return node_namespace->run_ip_commands(commands + routes);
}

Status DevNetwork::connect_uplink(const NodeSpec& border, std::size_t border_index) {
  const NetworkNamespace& border_namespace = node_namespaces_.at(border.name);
  const Ipv4Address border_address = get_uplink_address(border_index);
  const std::string router_address = to_string(Ipv4Address(border_address.get_value() - 1));
  BLOCKNAT_RETURN_IF_ERROR(node_namespaces_.at("router").run_ip_commands(
      fmt::format("link add border{0} up type veth peer name uplink netns {1}\n"
                  "address add {2}/30 dev border{0}\n",
                  border_index, border_namespace.get_path(), router_address)));
  BLOCKNAT_RETURN_IF_ERROR(border_namespace.run_ip_commands(
      fmt::format("link set uplink up\n"
                  "address add {0}/30 dev uplink\n"
                  "route add default via {1}\n"
                  "tuntap add {2} mode tun multi_queue\n"
                  "link set {2} up\n"
                  "route add default dev {2} table 100\n"
                  "rule add iif uplink lookup 100\n",
                  to_string(border_address), router_address, kBorderTunName)));
  // This kernel's ICMP errors to a public address go through the router, which may hash them back
  // to this border. Without accept_local, they are dropped for their local source address.
  return border_namespace.set_parameters(
      {{"ipv4/ip_forward", "1"}, {"ipv4/conf/uplink/accept_local", "1"}});
}

Status DevNetwork::connect_fabric(const std::vector<NodeSpec>& nodes) {
  const NetworkNamespace& router = node_namespaces_.at("router");
  const std::string gateway = to_string(claim_.get_address(launcher::AddressGroup::Router, 0));
  BLOCKNAT_RETURN_IF_ERROR(
      node_namespaces_.at("underlay")
          .run_ip_commands(
              fmt::format("link add router master switch up type veth peer name fabric netns {}\n",
                          router.get_path())));
  BLOCKNAT_RETURN_IF_ERROR(router.run_ip_commands(
      fmt::format("link set fabric up\naddress add {}/16 dev fabric\n", gateway)));
  for (const NodeSpec& node : nodes) {
    if (node.kind == NodeKind::Agent) {
      BLOCKNAT_RETURN_IF_ERROR(node_namespaces_.at(node.name).run_ip_commands(
          fmt::format("route add default via {}\n", gateway)));
    }
  }
  return {};
}

Status DevNetwork::reconcile_vms(const std::map<std::string, VmAttachment>& vms) {
  std::erase_if(vm_links_, [&](const auto& entry) {
    const auto declared = vms.find(entry.first);
    const bool is_stale =
        declared == vms.end() || !declared->second.keeps_guest(entry.second.attachment);
    if (is_stale && entry.second.has_devices) {
      disconnect_vm(entry.first, entry.second);
    }
    return is_stale;
  });
  std::map<std::string, Status> results;
  for (const auto& [name, attachment] : vms) {
    if (const auto link = vm_links_.find(name);
        link != vm_links_.end() && link->second.attachment.guest_id != attachment.guest_id) {
      link->second.attachment.guest_id = attachment.guest_id;
      link->second.is_complete = false;
    }
    if (node_namespaces_.contains(attachment.host) &&
        !get_device_name(attachment).starts_with(kLibvirtPrefix) &&
        is_plain_device_name(get_device_name(attachment)) &&
        !vm_links_.try_emplace(name, VmLink{attachment}).first->second.is_complete) {
      results[name] = {};
    }
  }
  if (!results.empty()) {
    // Most of a VM's time is spent starting ip and waiting for the kernel's routing lock.
    boost::asio::thread_pool pool(std::min(results.size(), kMaxSetupThreadCount));
    for (auto& entry : results) {
      boost::asio::post(pool, [this, &entry] {
        entry.second = complete_vm_link(entry.first, vm_links_.at(entry.first));
      });
    }
    pool.join();
  }
  for (const auto& [name, status] : results) {
    if (!status) {
      return make_error("cannot connect VM '{}': {}", name, status.error().message);
    }
  }
  return {};
}

Status DevNetwork::complete_vm_link(const std::string& name, VmLink& link) {
  if (!link.has_devices) {
    BLOCKNAT_RETURN_IF_ERROR(connect_vm(name, link));
  }
  if (!link.bridge_name.empty()) {
    // This fails until the agent has created its TAP device.
    BLOCKNAT_RETURN_IF_ERROR(
        node_namespaces_.at(link.attachment.host)
            .run_ip_commands(fmt::format("link set dev {} master {} up\n",
                                         get_device_name(link.attachment), link.bridge_name)));
  }
  if (const VmAttachment& attachment = link.attachment; !attachment.guest_id.empty()) {
    BLOCKNAT_RETURN_IF_ERROR(node_namespaces_.at(attachment.host).call_inside([&] {
      return label_guest_device(attachment.guest_id, get_device_name(attachment));
    }));
  }
  link.is_complete = true;
  return {};
}

Status DevNetwork::connect_vm(const std::string& name, VmLink& link) {
  const VmAttachment& attachment = link.attachment;
  BLOCKNAT_ASSIGN_OR_RETURN(vm_namespace, ensure_namespace(vm_namespaces_, name));
  std::string commands = "link add name " + attachment.interface;
  if (attachment.interface.starts_with(kTapPrefix)) {
    link.bridge_name = fmt::format("tenant{}", bridge_count_++);
    commands =
        fmt::format("link add {0} up type bridge\nlink add {0}vm master {0}", link.bridge_name);
  }
  BLOCKNAT_RETURN_IF_ERROR(
      node_namespaces_.at(attachment.host)
          .run_ip_commands(fmt::format("{} up type veth peer name eth0 netns {}\n", commands,
                                       vm_namespace->get_path())));
  link.has_devices = true;
  return vm_namespace->run_ip_commands(
      fmt::format("link set eth0 address {} up\n"
                  "address add {}/32 dev eth0\n"
                  "route add default via 169.254.1.1 dev eth0 onlink\n",
                  make_guest_mac_address(name), attachment.address));
}

// Errors are ignored: the user may have deleted the devices already.
void DevNetwork::disconnect_vm(const std::string& name, const VmLink& link) {
  std::ignore = vm_namespaces_.at(name).run_ip_commands("link delete eth0\n");
  if (!link.bridge_name.empty()) {
    std::ignore = node_namespaces_.at(link.attachment.host)
                      .run_ip_commands(fmt::format("link delete {}\n", link.bridge_name));
  }
}

}  // namespace blocknat::dev
