#include "io/device/virtual_links.h"

#include <linux/if_bridge.h>
#include <linux/ip.h>
#include <linux/rtnetlink.h>
#include <linux/veth.h>
#include <net/if.h>
#include <sys/socket.h>

#include "io/device/routing_request.h"

namespace blocknat {
namespace {

constexpr MacAddress kHighestMacAddress{0xfe, 0xff, 0xff, 0xff, 0xff, 0xff};

RoutingRequest make_link_request(std::uint16_t type, unsigned interface_index,
                                 std::uint8_t family = AF_UNSPEC) {
  return {type, NLM_F_ACK,
          ifinfomsg{.ifi_family = family, .ifi_index = static_cast<int>(interface_index)}};
}

bool change_alternative_name(std::uint16_t type, unsigned interface_index,
                             const std::string& name) {
  RoutingRequest request = make_link_request(type, interface_index);
  nlattr* properties = mnl_attr_nest_start(request.get_message(), IFLA_PROP_LIST);
  mnl_attr_put_strz(request.get_message(), IFLA_ALT_IFNAME, name.c_str());
  mnl_attr_nest_end(request.get_message(), properties);
  return request.execute();
}

RoutingRequest make_neighbor_request(std::uint16_t type, std::uint16_t flags,
                                     unsigned interface_index, Ipv4Address address) {
  RoutingRequest request(type, NLM_F_ACK | flags,
                         ndmsg{.ndm_family = AF_INET,
                               .ndm_ifindex = static_cast<int>(interface_index),
                               .ndm_state = NUD_PERMANENT});
  mnl_attr_put_u32(request.get_message(), NDA_DST, convert_byte_order(address.get_value()));
  return request;
}

/// Fails harmlessly on a kernel without IPv6.
void disable_ipv6_addresses(unsigned interface_index) {
  RoutingRequest request = make_link_request(RTM_SETLINK, interface_index);
  nlmsghdr* message = request.get_message();
  nlattr* families = mnl_attr_nest_start(message, IFLA_AF_SPEC);
  nlattr* ipv6 = mnl_attr_nest_start(message, AF_INET6);
  mnl_attr_put_u8(message, IFLA_INET6_ADDR_GEN_MODE, IN6_ADDR_GEN_MODE_NONE);
  mnl_attr_nest_end(message, ipv6);
  mnl_attr_nest_end(message, families);
  request.execute();
}

}  // namespace

Result<VethPair> create_veth_pair(const VethPairOptions& options) {
  const ifinfomsg body{.ifi_flags = IFF_NOARP, .ifi_change = IFF_NOARP};
  RoutingRequest request(RTM_NEWLINK, NLM_F_ACK | NLM_F_CREATE | NLM_F_EXCL, body);
  nlmsghdr* message = request.get_message();
  const auto describe_end = [&](const std::string& name) {
    mnl_attr_put_strz(message, IFLA_IFNAME, name.c_str());
    mnl_attr_put_u32(message, IFLA_MTU, options.mtu);
    mnl_attr_put(message, IFLA_ADDRESS, kHighestMacAddress.size(), kHighestMacAddress.data());
    if (options.queue_count != 0) {
      mnl_attr_put_u32(message, IFLA_NUM_TX_QUEUES, options.queue_count);
      mnl_attr_put_u32(message, IFLA_NUM_RX_QUEUES, options.queue_count);
    }
  };
  describe_end(options.name);
  if (options.bridge_index != 0) {
    mnl_attr_put_u32(message, IFLA_MASTER, options.bridge_index);
  }
  nlattr* info = mnl_attr_nest_start(message, IFLA_LINKINFO);
  mnl_attr_put_strz(message, IFLA_INFO_KIND, "veth");
  nlattr* data = mnl_attr_nest_start(message, IFLA_INFO_DATA);
  nlattr* peer = mnl_attr_nest_start(message, VETH_INFO_PEER);
  *static_cast<ifinfomsg*>(mnl_nlmsg_put_extra_header(message, sizeof body)) = body;
  describe_end(options.peer_name);
  for (nlattr* nest : {peer, data, info}) {
    mnl_attr_nest_end(message, nest);
  }
  if (!request.execute()) {
    return make_system_error("cannot create veth {}", options.name);
  }
  const VethPair pair{if_nametoindex(options.name.c_str()),
                      if_nametoindex(options.peer_name.c_str())};
  if (pair.index == 0 || pair.peer_index == 0) {
    return make_system_error("cannot find veth {}", options.name);
  }
  disable_ipv6_addresses(pair.index);
  disable_ipv6_addresses(pair.peer_index);
  return pair;
}

Status delete_link(unsigned interface_index) {
  if (!make_link_request(RTM_DELLINK, interface_index).execute() && errno != ENODEV) {
    return make_system_error("cannot delete interface_index={}", interface_index);
  }
  return {};
}

Status set_link_alias(unsigned interface_index, const std::string& alias) {
  RoutingRequest request = make_link_request(RTM_SETLINK, interface_index);
  mnl_attr_put_str(request.get_message(), IFLA_IFALIAS, alias.c_str());
  if (!request.execute()) {
    return make_system_error("cannot set the alias of interface_index={}", interface_index);
  }
  return {};
}

Status add_alternative_name(unsigned interface_index, const std::string& name) {
  if (!change_alternative_name(RTM_NEWLINKPROP, interface_index, name)) {
    return make_system_error("cannot add the name {} to interface_index={}", name, interface_index);
  }
  return {};
}

Status delete_alternative_name(unsigned interface_index, const std::string& name) {
  if (!change_alternative_name(RTM_DELLINKPROP, interface_index, name)) {
    return make_system_error("cannot remove the name {} from interface_index={}", name,
                             interface_index);
  }
  return {};
}

Status set_link_mtu(unsigned interface_index, unsigned mtu) {
  RoutingRequest request = make_link_request(RTM_SETLINK, interface_index);
  mnl_attr_put_u32(request.get_message(), IFLA_MTU, mtu);
  if (!request.execute()) {
    return make_system_error("cannot set mtu={} on interface_index={}", mtu, interface_index);
  }
  return {};
}

Status sync_link_state(unsigned interface_index) {
  if (!RoutingRequest(RTM_GETLINK, /*flags=*/0,
                      ifinfomsg{.ifi_index = static_cast<int>(interface_index)})
           .execute()) {
    return make_system_error("cannot query interface_index={}", interface_index);
  }
  return {};
}

// Both requests are in one system call, so that no reload or crash leaves the interface down.
Status restart_link(unsigned interface_index) {
  struct Request {
    nlmsghdr header;
    ifinfomsg body;
  };
  const auto make_request = [&](int message_flags, unsigned link_flags) {
    return Request{{.nlmsg_len = sizeof(Request),
                    .nlmsg_type = RTM_SETLINK,
                    .nlmsg_flags = static_cast<std::uint16_t>(NLM_F_REQUEST | message_flags)},
                   {.ifi_index = static_cast<int>(interface_index),
                    .ifi_flags = link_flags,
                    .ifi_change = IFF_UP}};
  };
  const std::array requests{make_request(0, 0), make_request(NLM_F_ACK, IFF_UP)};
  const FileDescriptor socket = open_routing_socket();
  alignas(nlmsghdr) std::array<char, 1024> response{};
  const ssize_t size = send(socket.get(), requests.data(), sizeof requests, 0) < 0
                           ? -1
                           : recv(socket.get(), response.data(), response.size(), 0);
  if (size < 0 || mnl_cb_run(response.data(), size, 0, 0, nullptr, nullptr) == MNL_CB_ERROR) {
    return make_system_error("cannot set interface_index={} down and up", interface_index);
  }
  return {};
}

Status set_ipv4_setting(unsigned interface_index, std::uint16_t setting, std::uint32_t value) {
  RoutingRequest request = make_link_request(RTM_SETLINK, interface_index);
  nlmsghdr* message = request.get_message();
  nlattr* families = mnl_attr_nest_start(message, IFLA_AF_SPEC);
  nlattr* ipv4 = mnl_attr_nest_start(message, AF_INET);
  nlattr* settings = mnl_attr_nest_start(message, IFLA_INET_CONF);
  mnl_attr_put_u32(message, setting, value);
  for (nlattr* nest : {settings, ipv4, families}) {
    mnl_attr_nest_end(message, nest);
  }
  if (!request.execute()) {
    return make_system_error("cannot set the IPv4 setting={} of interface_index={}", setting,
                             interface_index);
  }
  return {};
}

Status set_link_tag(unsigned interface_index, std::uint32_t tag) {
  return set_ipv4_setting(interface_index, IPV4_DEVCONF_TAG, tag);
}

Status add_permanent_neighbor(unsigned interface_index, Ipv4Address address,
                              const MacAddress& mac_address, std::uint32_t port_id) {
  RoutingRequest request =
      make_neighbor_request(RTM_NEWNEIGH, NLM_F_CREATE | NLM_F_REPLACE, interface_index, address);
  mnl_attr_put(request.get_message(), NDA_LLADDR, mac_address.size(), mac_address.data());
  if (!request.bind_socket(port_id) || !request.execute()) {
    return make_system_error("cannot add a neighbor entry to interface_index={}", interface_index);
  }
  return {};
}

bool delete_neighbor(unsigned interface_index, Ipv4Address address) {
  return make_neighbor_request(RTM_DELNEIGH, /*flags=*/0, interface_index, address).execute() ||
         errno == ENOENT || errno == ENODEV;
}

Status lock_bridge_port(unsigned port_index, bool gets_broadcasts) {
  RoutingRequest request = make_link_request(RTM_SETLINK, port_index, AF_BRIDGE);
  nlmsghdr* message = request.get_message();
  nlattr* options = mnl_attr_nest_start(message, IFLA_PROTINFO);
  mnl_attr_put_u8(message, IFLA_BRPORT_LOCKED, 1);
  mnl_attr_put_u8(message, IFLA_BRPORT_BCAST_FLOOD, gets_broadcasts ? 1 : 0);
  for (const auto option :
       {IFLA_BRPORT_LEARNING, IFLA_BRPORT_UNICAST_FLOOD, IFLA_BRPORT_MCAST_FLOOD}) {
    mnl_attr_put_u8(message, option, 0);
  }
  mnl_attr_nest_end(message, options);
  if (!request.execute()) {
    return make_system_error("cannot lock bridge port_index={}", port_index);
  }
  return {};
}

Result<std::map<unsigned, std::uint16_t>> list_port_vlans() {
  std::map<unsigned, std::uint16_t> vlan_ids;
  const auto add_port = [&](const nlmsghdr* message) {
    for (const nlattr* attribute :
         list_nested_attributes(find_attribute<ifinfomsg>(message, IFLA_AF_SPEC))) {
      const auto vlan = read_value<bridge_vlan_info>(attribute);
      if (mnl_attr_get_type(attribute) == IFLA_BRIDGE_VLAN_INFO &&
          (vlan.flags & BRIDGE_VLAN_INFO_PVID) != 0) {
        vlan_ids[get_body<ifinfomsg>(message).ifi_index] = vlan.vid;
      }
    }
    return true;
  };
  RoutingRequest request(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{.ifi_family = AF_BRIDGE});
  mnl_attr_put_u32(request.get_message(), IFLA_EXT_MASK, RTEXT_FILTER_BRVLAN_COMPRESSED);
  if (!request.execute_dump(add_port, [&] { vlan_ids.clear(); })) {
    return make_system_error("cannot list the VLANs of the bridge ports");
  }
  return vlan_ids;
}

Status set_port_vlan(unsigned port_index, std::uint16_t vlan_id) {
  RoutingRequest request = make_link_request(RTM_SETLINK, port_index, AF_BRIDGE);
  nlmsghdr* message = request.get_message();
  const bridge_vlan_info vlan{BRIDGE_VLAN_INFO_PVID | BRIDGE_VLAN_INFO_UNTAGGED, vlan_id};
  nlattr* options = mnl_attr_nest_start(message, IFLA_AF_SPEC);
  mnl_attr_put(message, IFLA_BRIDGE_VLAN_INFO, sizeof vlan, &vlan);
  mnl_attr_nest_end(message, options);
  if (!request.execute()) {
    return make_system_error("cannot add vlan_id={} to port_index={}", vlan_id, port_index);
  }
  return {};
}

Status add_bridge_entry(unsigned port_index, const MacAddress& mac_address, BridgeEntry entry) {
  const bool is_local = entry == BridgeEntry::Local;
  RoutingRequest request(
      RTM_NEWNEIGH, NLM_F_ACK | NLM_F_CREATE | NLM_F_REPLACE,
      ndmsg{.ndm_family = AF_BRIDGE,
            .ndm_ifindex = static_cast<int>(port_index),
            .ndm_state = static_cast<std::uint16_t>(is_local ? NUD_PERMANENT : NUD_NOARP),
            .ndm_flags = static_cast<std::uint8_t>(NTF_MASTER | (is_local ? 0 : NTF_STICKY))});
  mnl_attr_put(request.get_message(), NDA_LLADDR, mac_address.size(), mac_address.data());
  if (!request.execute()) {
    return make_system_error("cannot add {} to the bridge of port_index={}",
                             format_mac_address(mac_address), port_index);
  }
  return {};
}

Status delete_bridge_entry(unsigned port_index, const MacAddress& mac_address) {
  RoutingRequest request(RTM_DELNEIGH, NLM_F_ACK,
                         ndmsg{.ndm_family = AF_BRIDGE,
                               .ndm_ifindex = static_cast<int>(port_index),
                               .ndm_flags = NTF_MASTER});
  mnl_attr_put(request.get_message(), NDA_LLADDR, mac_address.size(), mac_address.data());
  if (!request.execute()) {
    return make_system_error("cannot delete {} from the bridge of port_index={}",
                             format_mac_address(mac_address), port_index);
  }
  return {};
}

}  // namespace blocknat
