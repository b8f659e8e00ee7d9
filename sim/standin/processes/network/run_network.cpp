#include "sim/standin/processes/network/run_network.h"

#include "io/file.h"
#include "io/script_runner.h"
#include "sim/standin/processes/network/receive_threads.h"

namespace blocknat::sim {
namespace {

using dev::NetworkNamespace;
using launcher::NodeSpec;

constexpr const char* kFabricName = "fabric";
/// Holds a 1,500-byte packet in any of the tunnels.
constexpr unsigned kUnderlayMtu = 1600;
constexpr unsigned kUplinkMtu = 1500;
constexpr unsigned kGuestQueueLength = 8192;

std::filesystem::path get_namespace_path(const RunContext& context, const std::string& name) {
  return std::filesystem::path(context.settings.work_directory) / "namespaces" / name;
}

std::string format_neighbor_command(const std::string& address, const std::string& device) {
  return fmt::format("neighbor add {} lladdr {} dev {} nud permanent\n", address,
                     kLinkMacAddressText, device);
}

/// Adds one end of a VirtualNic's link.
std::string format_tap_commands(const std::string& device) {
  return fmt::format(
      "tuntap add {0} mode tap vnet_hdr\nlink set {0} address {1} mtu {2} txqueuelen 16384 up\n",
      device, kLinkMacAddressText, kUnderlayMtu);
}

/// `device` is either end of a veth pair. XDP selects a queue by CPU, so twice as many queues as
/// senders make collisions rare.
std::size_t get_queue_count(const RunSettings& settings, std::string_view device) {
  const auto role = static_cast<DeviceRole>(
      device[device.starts_with(static_cast<char>(DeviceRole::FabricPort)) ? 1 : 0]);
  const std::size_t sender_count = settings.get_border_queue_count();
  return role == DeviceRole::HostUnderlay || sender_count == 1 ? 1 : 2 * sender_count;
}

std::string format_qdisc_commands(const std::string& device, std::size_t queue_count) {
  if (queue_count == 1) {
    return fmt::format("qdisc add dev {} root pfifo limit 16384\n", device);
  }
  std::string commands = fmt::format("qdisc add dev {} root handle 1: mq\n", device);
  for (std::size_t queue = 1; queue <= queue_count; ++queue) {
    commands += fmt::format("qdisc add dev {} parent 1:{:x} pfifo limit 16384\n", device, queue);
  }
  return commands;
}

/// Runs `ip_commands`, which set the veth `devices` up, and then makes those behave like NICs.
/// From Linux 6.16 on, a queueing discipline holds what does not fit the peer's 256-packet ring.
Status configure_namespace(const NetworkNamespace& network_namespace, const RunSettings& settings,
                           const std::vector<std::string>& devices, const std::string& ip_commands,
                           std::string tc_commands = "") {
  for (const std::string& device : devices) {
    tc_commands += format_qdisc_commands(device, get_queue_count(settings, device));
  }
  BLOCKNAT_RETURN_IF_ERROR(network_namespace.run_ip_commands(ip_commands));
  BLOCKNAT_RETURN_IF_ERROR(
      run_script({"tc", "-batch"}, tc_commands, network_namespace.get_descriptor()));
  return enable_receive_threads(network_namespace, devices, settings);
}

std::vector<Ipv4Address> list_fabric_addresses(const Layout& layout) {
  std::vector<Ipv4Address> addresses{layout.fabric_address};
  for (const NodeSpec& controller : layout.controllers) {
    if (controller.is_local) {
      addresses.push_back(controller.address);
    }
  }
  for (const auto* workers : {&layout.internet_workers, &layout.uplinks}) {
    for (const WorkerSpec& worker : *workers) {
      if (worker.is_local) {
        addresses.push_back(worker.endpoint.address);
      }
    }
  }
  return addresses;
}

}  // namespace

Result<RunNetwork> RunNetwork::create(const RunContext& context) {
  const Layout& layout = context.layout;
  RunNetwork network(context);
  BLOCKNAT_RETURN_IF_ERROR(ensure_directory(get_namespace_path(context, "")));
  BLOCKNAT_RETURN_IF_ERROR(network.add_namespace(kFabricName));
  for (const auto* nodes : {&layout.borders, &layout.agents}) {
    for (const NodeSpec& node : *nodes) {
      BLOCKNAT_RETURN_IF_ERROR(node.is_local ? network.add_namespace(node.name) : Status{});
    }
  }
  BLOCKNAT_RETURN_IF_ERROR(network.create_links());
  for (std::size_t index = 0; index < layout.borders.size(); ++index) {
    if (layout.borders[index].is_local) {
      BLOCKNAT_RETURN_IF_ERROR(network.configure_border(index));
    }
  }
  const auto vms_by_host = list_vms_by_host(context.plan);
  for (std::size_t index = 0; index < vms_by_host.size(); ++index) {
    if (layout.get_node(FaultTarget::Host, index).is_local) {
      BLOCKNAT_RETURN_IF_ERROR(network.configure_host(index, vms_by_host[index]));
    }
  }
  BLOCKNAT_RETURN_IF_ERROR(confine_receive_threads(context.settings, 2 * network.link_count_));
  return network;
}

const NetworkNamespace& RunNetwork::get_fabric() const {
  return get_namespace(kFabricName);
}

Status RunNetwork::add_namespace(const std::string& name) {
  BLOCKNAT_ASSIGN_OR_RETURN(created, NetworkNamespace::create());
  const std::filesystem::path path = get_namespace_path(*context_, name);
  if (symlink(created.get_path().c_str(), path.c_str()) != 0) {
    return make_system_error("cannot create {}", path.string());
  }
  namespaces_.emplace(name, std::move(created));
  return {};
}

Status RunNetwork::create_links() {
  const Layout& layout = context_->layout;
  std::string commands;
  std::vector<std::string> ports;
  for (const Ipv4Address address : list_fabric_addresses(layout)) {
    commands += fmt::format("address add {}/32 dev lo\n", to_string(address));
  }
  const auto add_link = [&](const NodeSpec& node, DeviceRole role, std::size_t index) {
    if (!node.is_local) {
      return;
    }
    const bool is_uplink = role == DeviceRole::BorderUplink;
    const std::string device = get_device_name(context_->settings, role, index);
    const std::string port = get_fabric_port_name(device);
    const bool has_virtual_nic =
        role == DeviceRole::HostUnderlay && context_->settings.uplink == UplinkKind::Dpdk;
    if (!has_virtual_nic) {
      ports.push_back(port);
    }
    const std::string parameters = fmt::format("mtu {0} numtxqueues {1} numrxqueues {1}",
                                               is_uplink ? kUplinkMtu : kUnderlayMtu,
                                               get_queue_count(context_->settings, device));
    // An uplink's port has another address, so that only the router port process takes its frames.
    commands +=
        has_virtual_nic
            ? format_tap_commands(port)
            : fmt::format(
                  "link add {} address {} {} up type veth peer name {} address {} {} netns {}\n",
                  port, is_uplink ? "02:00:00:00:00:02" : kLinkMacAddressText, parameters, device,
                  kLinkMacAddressText, parameters, get_namespace(node.name).get_path());
    if (!is_uplink) {
      commands += fmt::format("route add {} dev {} src {}\n", to_string(node.address), port,
                              to_string(layout.fabric_address));
      commands += format_neighbor_command(to_string(node.address), port);
    }
  };
  for (std::size_t index = 0; index < layout.borders.size(); ++index) {
    add_link(layout.borders[index], DeviceRole::BorderUnderlay, index);
    add_link(layout.borders[index], DeviceRole::BorderUplink, index);
  }
  for (std::size_t index = 0; index < layout.agent_by_host.size(); ++index) {
    add_link(layout.get_node(FaultTarget::Host, index), DeviceRole::HostUnderlay, index);
  }
  link_count_ = ports.size();
  if (!layout.egress_ports.empty()) {
    commands += fmt::format(
                    "link add egress up type veth peer name {0}\n"
                    "link set {0} up\n"
                    "route add 198.18.0.0/15 via {1} dev egress onlink\n",
                    kEgressPortName, kUplinkNextHop) +
                format_neighbor_command(kUplinkNextHop, "egress");
  }
  BLOCKNAT_RETURN_IF_ERROR(get_fabric().set_parameters({{"ipv4/ip_forward", "1"}}));
  return configure_namespace(get_fabric(), context_->settings, ports, commands);
}

std::string RunNetwork::format_underlay_commands(const NodeSpec& node,
                                                 const std::string& device) const {
  return fmt::format(
             "link set {0} up\n"
             "address add {1}/32 dev {0}\n"
             "route add {2}/16 via {3} dev {0} onlink\n",
             device, to_string(node.address),
             to_string(Ipv4Address(node.address.get_value() & 0xffff'0000)), kFabricNextHop) +
         format_neighbor_command(kFabricNextHop, device);
}

Status RunNetwork::configure_host(std::size_t host_index,
                                  const std::vector<std::uint32_t>& vms) const {
  const RunSettings& settings = context_->settings;
  const NodeSpec& host = context_->layout.get_node(FaultTarget::Host, host_index);
  const std::string device = get_device_name(settings, DeviceRole::HostUnderlay, host_index);
  const bool has_virtual_nic = settings.uplink == UplinkKind::Dpdk;
  std::string ip_commands =
      (has_virtual_nic ? format_tap_commands(device) : "") + format_underlay_commands(host, device);
  if (!context_->layout.egress_ports.empty()) {
    ip_commands += fmt::format("route add default via {} dev {} onlink\n", kFabricNextHop, device);
  }
  std::string tc_commands;
  for (const std::uint32_t vm : vms) {
    // libvirt configures a guest's TAP device in the same way.
    const std::string tap = get_guest_device_name(context_->plan.get_name_index(vm));
    ip_commands += fmt::format("tuntap add {0} mode tap vnet_hdr\nlink set {0} txqueuelen {1} up\n",
                               tap, kGuestQueueLength);
    tc_commands += fmt::format("qdisc add dev {} root noqueue\n", tap);
  }
  return configure_namespace(get_namespace(host.name), settings,
                             std::vector(has_virtual_nic ? 0 : 1, device), ip_commands,
                             tc_commands);
}

Status RunNetwork::configure_border(std::size_t border_index) const {
  const RunSettings& settings = context_->settings;
  const NodeSpec& border = context_->layout.borders[border_index];
  const std::string underlay = get_device_name(settings, DeviceRole::BorderUnderlay, border_index);
  const std::string uplink = get_device_name(settings, DeviceRole::BorderUplink, border_index);
  std::string commands = format_underlay_commands(border, underlay) +
                         fmt::format(
                             "link set {0} up\n"
                             "address add {2}/30 dev {0}\n"
                             "route add default via {1}\n",
                             uplink, kUplinkNextHop, to_string(kUplinkAddress)) +
                         format_neighbor_command(kUplinkNextHop, uplink);
  if (settings.nat == NatKind::Blocknat) {
    // BIRD installs the same route, by which the daemon gets the ICMP errors of its own kernel.
    commands += fmt::format(
        "tuntap add {0} mode tun multi_queue\n"
        "link set {0} up\n"
        "route add 198.18.0.0/16 dev {0}\n"
        "route add default dev {0} table 100\n"
        "rule add iif {1} lookup 100\n",
        kBorderTunName, uplink);
  }
  const NetworkNamespace& network_namespace = get_namespace(border.name);
  BLOCKNAT_RETURN_IF_ERROR(network_namespace.set_parameters({{"ipv4/ip_forward", "1"}}));
  return configure_namespace(network_namespace, settings, {underlay, uplink}, commands);
}

Result<NetworkNamespace> open_node_namespace(const RunContext& context, const std::string& name) {
  return NetworkNamespace::open_path(get_namespace_path(context, name));
}

std::vector<std::vector<std::uint32_t>> list_vms_by_host(const Plan& plan) {
  std::vector<std::vector<std::uint32_t>> vms_by_host(plan.scenario.host_count);
  for (std::uint32_t vm = 0; vm < plan.vms.size(); ++vm) {
    vms_by_host[plan.vms[vm].host].push_back(vm);
  }
  return vms_by_host;
}

}  // namespace blocknat::sim
