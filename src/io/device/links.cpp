#include "io/device/links.h"

#include <linux/if_bridge.h>
#include <linux/ip.h>
#include <linux/net_namespace.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <unistd.h>

#include <algorithm>

#include "io/device/routing_request.h"

namespace blocknat {
namespace {

void parse_link_info(const nlattr* info, Link& link) {
  link.kind = read_string(find_nested_attribute(info, IFLA_INFO_KIND));
  link.master_kind = read_string(find_nested_attribute(info, IFLA_INFO_SLAVE_KIND));
  if (link.master_kind == "bridge") {
    const nlattr* port = find_nested_attribute(info, IFLA_INFO_SLAVE_DATA);
    link.is_forwarding = read_value<std::uint8_t>(find_nested_attribute(port, IFLA_BRPORT_STATE)) ==
                         BR_STATE_FORWARDING;
  }
  if (link.kind == "tun") {
    const nlattr* options = find_nested_attribute(info, IFLA_INFO_DATA);
    link.is_persistent =
        read_value<std::uint8_t>(find_nested_attribute(options, IFLA_TUN_PERSIST)) != 0;
  }
  if (link.kind == "bridge") {
    const nlattr* options = find_nested_attribute(info, IFLA_INFO_DATA);
    const auto read_option = [options](int type) {
      return read_value<std::uint8_t>(find_nested_attribute(options, type)) != 0;
    };
    link.filters_vlans = read_option(IFLA_BR_VLAN_FILTERING);
    link.calls_iptables = read_option(IFLA_BR_NF_CALL_IPTABLES);
    link.has_stp =
        read_value<std::uint32_t>(find_nested_attribute(options, IFLA_BR_STP_STATE)) != 0;
  }
}

}  // namespace

Link parse_link(const nlmsghdr* message) {
  const auto find = [&](std::uint16_t type) { return find_attribute<ifinfomsg>(message, type); };
  const auto& body = get_body<ifinfomsg>(message);
  const auto statistics = read_value<rtnl_link_stats64>(find(IFLA_STATS64));
  Link link{.index = static_cast<unsigned>(body.ifi_index),
            .name = read_string(find(IFLA_IFNAME)),
            .alias = read_string(find(IFLA_IFALIAS)),
            .is_ethernet = body.ifi_type == ARPHRD_ETHER,
            .is_up = (body.ifi_flags & IFF_UP) != 0,
            .is_promiscuous = (body.ifi_flags & IFF_PROMISC) != 0,
            .mac_address = read_value<MacAddress>(find(IFLA_ADDRESS)),
            .mtu = read_value<std::uint32_t>(find(IFLA_MTU)),
            .has_carrier = read_value<std::uint8_t>(find(IFLA_CARRIER)) != 0,
            .carrier_loss_count = read_value<std::uint32_t>(find(IFLA_CARRIER_DOWN_COUNT)),
            .receive_drop_count = statistics.rx_dropped,
            .transmit_drop_count = statistics.tx_dropped,
            .master_index = read_value<std::uint32_t>(find(IFLA_MASTER))};
  for (const nlattr* name : list_nested_attributes(find(IFLA_PROP_LIST))) {
    link.alternative_names.push_back(read_string(name));
  }
  parse_link_info(find(IFLA_LINKINFO), link);
  const nlattr* ipv4 = find_nested_attribute(find(IFLA_AF_SPEC), AF_INET);
  // The attribute is an array of the settings, whose numbers start at 1.
  const auto settings = read_value<std::array<std::uint32_t, IPV4_DEVCONF_TAG>>(
      find_nested_attribute(ipv4, IFLA_INET_CONF));
  link.forwards_ipv4 = settings[IPV4_DEVCONF_FORWARDING - 1] != 0;
  link.tag = settings[IPV4_DEVCONF_TAG - 1];
  link.peer_index = link.kind == "veth" ? read_value<std::uint32_t>(find(IFLA_LINK)) : 0;
  link.parent_index = link.kind == "vlan" ? read_value<std::uint32_t>(find(IFLA_LINK)) : 0;
  link.has_remote_peer = link.kind == "veth" && find(IFLA_LINK_NETNSID) != nullptr;
  if (link.has_remote_peer) {
    link.peer_namespace_id = read_value<std::uint32_t>(find(IFLA_LINK_NETNSID));
  }
  return link;
}

Result<Link> query_veth_peer(const Link& veth) {
  RoutingRequest request(RTM_GETLINK, /*flags=*/0,
                         ifinfomsg{.ifi_index = static_cast<int>(veth.peer_index)});
  if (veth.has_remote_peer) {
    mnl_attr_put_u32(request.get_message(), IFLA_TARGET_NETNSID, veth.peer_namespace_id);
  }
  if (!request.execute()) {
    return make_system_error("cannot query the peer of interface {}", veth.name);
  }
  return parse_link(request.get_message());
}

std::optional<std::uint32_t> query_namespace_id_at_peer(const Link& veth) {
  RoutingRequest request(RTM_GETNSID, /*flags=*/0, rtgenmsg{});
  mnl_attr_put_u32(request.get_message(), NETNSA_PID, gettid());
  mnl_attr_put_u32(request.get_message(), NETNSA_TARGET_NSID, veth.peer_namespace_id);
  const nlattr* id =
      request.execute() ? find_attribute<rtgenmsg>(request.get_message(), NETNSA_NSID) : nullptr;
  return id != nullptr && read_value<std::int32_t>(id) != NETNSA_NSID_NOT_ASSIGNED
             ? std::optional(read_value<std::uint32_t>(id))
             : std::nullopt;
}

Result<LinkTable> LinkTable::query() {
  LinkTable table;
  const auto add_link = [&](const nlmsghdr* message) {
    Link link = parse_link(message);
    table.indexes_by_name_[link.name] = link.index;
    for (const std::string& name : link.alternative_names) {
      table.indexes_by_name_[name] = link.index;
    }
    table.links_[link.index] = std::move(link);
    return true;
  };
  if (!RoutingRequest(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{}).execute_dump(add_link, [&] {
        table = {};
      })) {
    return make_system_error("cannot list the network interfaces");
  }
  return table;
}

const Link* LinkTable::find_by_name(const std::string& name) const {
  const auto entry = indexes_by_name_.find(name);
  return entry == indexes_by_name_.end() ? nullptr : find_by_index(entry->second);
}

const Link* LinkTable::find_by_index(unsigned index) const {
  const auto entry = links_.find(index);
  return entry == links_.end() ? nullptr : &entry->second;
}

std::size_t LinkTable::count_ports(unsigned master_index) const {
  return std::ranges::count_if(
      links_, [&](const auto& entry) { return entry.second.master_index == master_index; });
}

}  // namespace blocknat
