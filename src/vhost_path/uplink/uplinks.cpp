#include "vhost_path/uplink/uplinks.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include "vhost_path/nic/tap_nic.h"
#include "vhost_path/uplink/dpdk_nic.h"
#include "vhost_path/uplink/local_delivery.h"
#include "vhost_path/uplink/xdp_nic.h"

namespace blocknat::vhost_path {
namespace {

std::uint32_t query_receive_queue_count(const std::string& interface_name) {
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  ifreq request{};
  interface_name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&channels);
  const FileDescriptor control_socket(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ioctl(control_socket.get(), SIOCETHTOOL, &request);
  return std::max(channels.combined_count + channels.rx_count, 1U);
}

}  // namespace

Result<UplinkOptions> parse_uplink(std::string_view text) {
  constexpr std::string_view kXdpScheme = "af-xdp:";
  constexpr std::string_view kDpdkScheme = "dpdk:";
  if (text.starts_with(kXdpScheme) && text.size() > kXdpScheme.size()) {
    return UplinkOptions{.interface_name = std::string(text.substr(kXdpScheme.size()))};
  }
  if (const std::size_t colon_index = text.find(':', kDpdkScheme.size());
      text.starts_with(kDpdkScheme) && colon_index > kDpdkScheme.size() &&
      colon_index < text.size() - 1) {
    return UplinkOptions{
        std::string(text.substr(kDpdkScheme.size(), colon_index - kDpdkScheme.size())),
        std::string(text.substr(colon_index + 1))};
  }
  return make_error("expected af-xdp:INTERFACE or dpdk:INTERFACE:DEVICE; found {:?}", text);
}

Status Uplinks::open_uplinks(std::span<const UplinkOptions> uplinks, ForwardingState& state) {
  std::vector<std::string> device_arguments;
  for (const UplinkOptions& options : uplinks) {
    if (std::ranges::count(uplinks, options.interface_name, &UplinkOptions::interface_name) > 1) {
      return make_error("--uplink on {} is given twice", options.interface_name);
    }
    if (!options.device_arguments.empty()) {
      device_arguments.push_back(options.device_arguments);
    }
  }
  has_dpdk_ = !device_arguments.empty();
  if (has_dpdk_) {
    BLOCKNAT_RETURN_IF_ERROR(initialize_dpdk(device_arguments));
  }
  for (const UplinkOptions& options : uplinks) {
    if (const Status status = open_uplink(options, state); !status) {
      return make_error("--uplink on {}: {}", options.interface_name, status.error().message);
    }
  }
  return {};
}

Status Uplinks::open_uplink(const UplinkOptions& options, ForwardingState& state) {
  BLOCKNAT_ASSIGN_OR_RETURN(links, LinkTable::query());
  const Link* const link = links.find_by_name(options.interface_name);
  if (link == nullptr || !link->is_ethernet) {
    return make_error("no such Ethernet interface");
  }
  Devices& devices = devices_.emplace_back();
  if (options.device_arguments.empty()) {
    BLOCKNAT_RETURN_IF_ERROR(open_xdp_devices(*link, state, devices));
  } else {
    BLOCKNAT_ASSIGN_OR_RETURN(tap, TapNic::open(link->name));
    BLOCKNAT_ASSIGN_OR_RETURN(
        nic, open_dpdk_nic(options.device_arguments, link->mtu, state.thread_count));
    devices.tap = std::move(tap);
    devices.nic = std::move(nic);
  }
  state.uplinks.push_back({link->index, devices.nic.get(),
                           devices.tap ? devices.tap.get() : devices.local_delivery.get()});
  return {};
}

Status Uplinks::open_xdp_devices(const Link& link, ForwardingState& state, Devices& devices) {
  if (!steering_table_) {
    BLOCKNAT_ASSIGN_OR_RETURN(
        table, fastpath::BpfMap::create(
                   {.value_size = sizeof(fastpath::SteeringTable), .flags = BPF_F_MMAPABLE}));
    steering_table_ = table;
    state.steering = table.get_elements<fastpath::SteeringTable>().data();
    state.steering->thread_count = state.thread_count;
  }
  const std::uint32_t queue_count = query_receive_queue_count(link.name);
  BLOCKNAT_ASSIGN_OR_RETURN(sockets, fastpath::BpfMap::create({.type = BPF_MAP_TYPE_XSKMAP,
                                                               .value_size = sizeof(int),
                                                               .capacity = queue_count}));
  BLOCKNAT_ASSIGN_OR_RETURN(local_delivery, LocalDelivery::open(state));
  BLOCKNAT_ASSIGN_OR_RETURN(
      nic, open_xdp_nic({link.name, link.mtu, queue_count, sockets.get_descriptor()}));
  BLOCKNAT_ASSIGN_OR_RETURN(program, fastpath::load_steering_program(*steering_table_, sockets));
  BLOCKNAT_ASSIGN_OR_RETURN(program_link,
                            fastpath::create_link(program.get_program_descriptor("steer_replies"),
                                                  {link.index, fastpath::Hook::Xdp}, {}));
  devices = {std::move(nic), nullptr, std::move(local_delivery), sockets, std::move(program_link)};
  return {};
}

Status Uplinks::register_thread() const {
  return has_dpdk_ ? register_dpdk_thread() : Status();
}

void Uplinks::add_sources(const ForwardingState& state, PacketThreads& threads) const {
  for (std::size_t index = 0; index < devices_.size(); ++index) {
    threads.add_nic({.nic = devices_[index].nic.get(), .uplink = &state.uplinks[index]}, 0);
    if (Nic* const tap = devices_[index].tap.get()) {
      threads.add_nic({.nic = tap, .uplink = &state.uplinks[index], .is_from_host = true}, 0);
    }
  }
}

}  // namespace blocknat::vhost_path
